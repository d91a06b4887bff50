package disk

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// countWrittenBytes returns the bytes that the process has passed to write calls. A device also gets the file system's metadata.
func countWrittenBytes(b *testing.B) (writtenBytes float64) {
	content, err := os.ReadFile("/proc/self/io")
	if err == nil {
		_, err = fmt.Sscanf(string(content), "rchar: %f\nwchar: %f", new(float64), &writtenBytes)
	}
	if err != nil {
		b.Skip(err)
	}
	return writtenBytes
}

// BenchmarkWriteCost loads a disk, overwrites random objects, and reports what that wrote and what reads then cost.
// Run it with -benchtime 1x.
func BenchmarkWriteCost(b *testing.B) {
	for _, shape := range []struct{ objectCount, overwriteCount, shardSize, groupSize int }{
		{83_000, 0, 136, 20}, {400_000, 0, 136, 20}, {1_670_000, 0, 136, 20},
		{2_000, 10_000, 17 << 10, 4}, {16_000, 80_000, 17 << 10, 4},
	} {
		b.Run(fmt.Sprintf("shard=%d/objects=%d", shape.shardSize, shape.objectCount), func(b *testing.B) {
			d, _ := openBenchmarkDisk(b, 0)
			random, keys := rand.New(rand.NewPCG(1, 1)), make([]record.Key, shape.objectCount)
			for index := range keys {
				keys[index] = newBenchmarkKey(random)
			}
			writeKeys := func(written []record.Key) {
				initialBytes, report := countWrittenBytes(b), measureCPU(b)
				for index := 0; index < len(written); index += shape.groupSize {
					if writeGroup(b, d, written[index:index+shape.groupSize], nil, shape.shardSize); index%(20*shape.groupSize) == 0 {
						waitForCompactions(d) // As at a realistic rate. A backlog would make each compaction more efficient.
						if shape.overwriteCount > 0 {
							const duration = 20 * time.Second // The payload collector runs on a timer.
							time.Sleep(duration / time.Duration(len(written)/(20*shape.groupSize)))
						}
					}
				}
				waitForCompactions(d)
				report(len(written), "put")
				b.ReportMetric((countWrittenBytes(b)-initialBytes)/float64(len(written)), "written-B/put")
			}
			if writeKeys(keys); shape.overwriteCount > 0 {
				overwritten := make([]record.Key, shape.overwriteCount)
				for index := range overwritten {
					overwritten[index] = keys[random.IntN(len(keys))]
				}
				writeKeys(overwritten)
			}
			indexBytes, _ := d.EstimateSize()
			b.ReportMetric(float64(indexBytes)/float64(len(keys)), "stored-B/object")
			reportReadCosts(b, d, keys)
		})
	}
}

func reportReadCosts(b *testing.B, d *Disk, keys []record.Key) {
	const readCount = 4000
	for unit, read := range map[string]func(record.Key) (any, error){
		"cpu-ns/get": func(key record.Key) (any, error) {
			return d.read(&diskapi.ReadRequest{Key: key, Detail: diskapi.DetailShard})
		},
		"cpu-ns/head": func(key record.Key) (any, error) {
			return d.read(&diskapi.ReadRequest{Key: key, Detail: diskapi.DetailPayloadHeader})
		},
		"cpu-ns/scan": func(key record.Key) (any, error) {
			return d.scan(&diskapi.ScanRequest{Start: key, End: newObjectKey("\xff"), Limit: 400}, nil)
		},
	} {
		start := readCPUTime(b)
		for range readCount {
			if _, err := read(keys[rand.IntN(len(keys))]); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(readCPUTime(b)-start)/readCount, unit)
	}
}
