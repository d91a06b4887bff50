package disk

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/diskapi"
	"shardwalk/internal/record"
)

// The benchmarks use the real file system under TMPDIR, and call the disk without RPC.

func newBenchmarkKey(random *rand.Rand) record.Key {
	leaf := random.Uint64N(20000)
	return newObjectKey(fmt.Sprintf("projects/project-%04d/run-2026-%06d/sample-%08x/lane-%02d/reads-%016x.fastq.gz.idx",
		leaf%97, leaf%1009, leaf*2654435761%(1<<32), leaf%8, random.Uint64()))
}

// putObjects prepares and commits count objects with 256-byte shards, groupSize at a time.
func putObjects(b *testing.B, d *Disk, count, groupSize int) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	payload := diskapi.Payload{Manifest: make([]byte, 40), Shard: make([]byte, 256)}
	prepares := make([]diskapi.PrepareRequest, groupSize)
	var replies sync.WaitGroup
	finish := func(err error) {
		if err != nil {
			b.Error(err)
		}
		replies.Done()
	}
	for ; count > 0; count -= groupSize {
		replies.Add(groupSize)
		for index := range prepares {
			prepares[index] = diskapi.PrepareRequest{Key: newBenchmarkKey(random), WriteID: record.NewWriteID(time.Now()), Payload: payload}
			d.prepare(&prepares[index], func(_ *diskapi.PrepareReply, err error) { finish(err) })
		}
		replies.Wait()
		replies.Add(groupSize)
		for _, prepared := range prepares {
			committed := record.Record{Kind: record.KindObject, Version: record.Version{Counter: 1, WriteID: prepared.WriteID}}
			d.commit(&diskapi.CommitRequest{Key: prepared.Key, Record: committed}, func(_ *diskapi.StateReply, err error) { finish(err) })
		}
		replies.Wait()
	}
}

func openBenchmarkDisk(b *testing.B, objectCount int) *Disk {
	f := newHostFixture(b, vfs.Default, b.TempDir())
	f.options.CacheBytes = 32 << 20 // One disk's share of a node's default.
	f.openHost()
	f.startVoting()
	putObjects(b, f.getDisk(), objectCount, 100)
	return f.getDisk()
}

// measureCPU restarts the timer, and returns a function that reports the process's CPU time for each unit since.
func measureCPU(b *testing.B) func(unitCount int, unit string) {
	readCPU := func() time.Duration {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.ReportAllocs()
	b.ResetTimer()
	start := readCPU()
	return func(unitCount int, unit string) {
		b.ReportMetric(float64(readCPU()-start)/float64(unitCount), "cpu-ns/"+unit)
	}
}

func BenchmarkPut(b *testing.B) {
	for _, groupSize := range []int{1, 8, 64} {
		b.Run(fmt.Sprintf("group=%d", groupSize), func(b *testing.B) {
			d := openBenchmarkDisk(b, 40000)
			report := measureCPU(b)
			putObjects(b, d, b.N, groupSize)
			report(b.N, "put")
		})
	}
}

func BenchmarkRead(b *testing.B) {
	for _, objectCount := range []int{83_000, 1_670_000} {
		b.Run(fmt.Sprintf("objects=%d", objectCount), func(b *testing.B) {
			d := openBenchmarkDisk(b, objectCount)
			metrics := d.database.Metrics()
			for ; metrics.Compact.NumInProgress+metrics.Flush.NumInProgress > 0; metrics = d.database.Metrics() {
				time.Sleep(time.Second)
			}
			b.Logf("bytes for each object: %d, read amplification: %d", int(metrics.DiskSpaceUsage())/objectCount, metrics.ReadAmp())
			random := rand.New(rand.NewPCG(1, 1))
			starts := make([]record.Key, 1<<14)
			for index := range starts {
				result, err := d.scan(&diskapi.ScanRequest{Start: newBenchmarkKey(random), End: newObjectKey("\xff"), Limit: 1}, nil)
				if err != nil {
					b.Fatal(err)
				}
				starts[index] = result.Next
			}
			for _, limit := range []int{1, 60, 400} {
				b.Run(fmt.Sprintf("scan=%d", limit), func(b *testing.B) {
					var result diskapi.ScanResult
					var err error
					report := measureCPU(b)
					for index := 0; index < b.N && err == nil; index++ {
						result, err = d.scan(&diskapi.ScanRequest{Start: starts[index%len(starts)], End: newObjectKey("\xff"), Limit: limit}, result.Run)
					}
					if report(b.N*limit, "key"); err != nil {
						b.Fatal(err)
					}
				})
			}
			b.Run("get", func(b *testing.B) {
				report := measureCPU(b)
				for index := range b.N {
					if _, err := d.read(&diskapi.ReadRequest{Key: starts[index%len(starts)], Detail: diskapi.DetailShard}); err != nil {
						b.Fatal(err)
					}
				}
				report(b.N, "get")
			})
		})
	}
}
