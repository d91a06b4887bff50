package disk

import (
	"cmp"
	"crypto/md5"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// The benchmarks use the real file system under TMPDIR, and call the disk without RPC.

func newBenchmarkKey(random *rand.Rand) record.Key {
	leaf := random.Uint64N(20000)
	return newObjectKey(fmt.Sprintf("projects/project-%04d/run-2026-%06d/sample-%08x/lane-%02d/reads-%016x.fastq.gz.idx",
		leaf%97, leaf%1009, leaf*2654435761%(1<<32), leaf%8, random.Uint64()))
}

// writeGroup deletes the keys of deleted, and prepares and commits an object for each key of stored.
func writeGroup(b *testing.B, d *Disk, stored, deleted []record.Key, shardSize int) {
	var replies sync.WaitGroup
	finish := func(err error) {
		if err != nil {
			b.Error(err)
		}
		replies.Done()
	}
	commit := func(key record.Key, kind record.Kind, id record.WriteID) {
		committed := record.Record{Kind: kind, Version: record.Version{Counter: uint64(time.Now().UnixMicro()), WriteID: id}}
		if kind == record.KindObject {
			committed.Summary = record.Summary{ETag: md5.Sum(id[:]), ModifiedMillis: time.Now().UnixMilli(), Size: 2 * int64(shardSize)}
		}
		d.commit(&diskapi.CommitRequest{Key: key, Record: committed}, func(_ *diskapi.StateReply, err error) { finish(err) })
	}
	prepares := make([]diskapi.PrepareRequest, len(stored))
	replies.Add(len(stored))
	for index, key := range stored {
		payload := diskapi.Payload{Header: make([]byte, 40), Shard: make([]byte, shardSize)}
		_, _ = cryptorand.Read(payload.Shard[:min(shardSize, 512)])
		prepares[index] = diskapi.PrepareRequest{Key: key, WriteID: record.NewWriteID(time.Now()), Payload: payload}
		d.prepare(&prepares[index], func(_ *diskapi.PrepareReply, err error) { finish(err) })
	}
	replies.Wait()
	replies.Add(len(stored) + len(deleted))
	for _, prepared := range prepares {
		commit(prepared.Key, record.KindObject, prepared.WriteID)
	}
	for _, key := range deleted {
		commit(key, record.KindTombstone, record.NewWriteID(time.Now()))
	}
	replies.Wait()
}

// putObjects writes count new objects, groupSize at a time, and returns their keys.
func putObjects(b *testing.B, d *Disk, count, groupSize int) []record.Key {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	keys := make([]record.Key, count)
	for index := range keys {
		keys[index] = newBenchmarkKey(random)
	}
	for group := range slices.Chunk(keys, groupSize) {
		writeGroup(b, d, group, nil, 256)
	}
	return keys
}

func openBenchmarkDisk(b *testing.B, objectCount int) (*Disk, []record.Key) {
	f := newHostFixture(b, vfs.Default, b.TempDir())
	f.options.CacheBytes = 32 << 20                                   // One disk's share of a node's default.
	f.options.ChangeLogBytes = segmentsPerCheckpoint * maxSegmentSize // As while no peer is absent.
	f.openHost()
	f.startVoting()
	return f.getDisk(), putObjects(b, f.getDisk(), objectCount, 100)
}

func waitForCompactions(d *Disk) *pebble.Metrics {
	metrics := d.database.Metrics()
	for ; metrics.Compact.NumInProgress+metrics.Flush.NumInProgress > 0; metrics = d.database.Metrics() {
		time.Sleep(5 * time.Millisecond)
	}
	return metrics
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCPU restarts the timer, and returns a function that reports the process's CPU time for each unit since.
func measureCPU(b *testing.B) func(unitCount int, unit string) {
	b.ReportAllocs()
	b.ResetTimer()
	start := readCPUTime(b)
	return func(unitCount int, unit string) {
		b.ReportMetric(float64(readCPUTime(b)-start)/float64(unitCount), "cpu-ns/"+unit)
	}
}

func BenchmarkPut(b *testing.B) {
	for _, groupSize := range []int{1, 8, 64} {
		b.Run(fmt.Sprintf("group=%d", groupSize), func(b *testing.B) {
			d, _ := openBenchmarkDisk(b, 40000)
			report := measureCPU(b)
			putObjects(b, d, b.N, groupSize)
			report(b.N, "put")
		})
	}
}

// BenchmarkChurn repeats the writes of the listing wave: new keys, mostly under a few hot prefixes, deletes of
// recent keys, and a few overwrites. It times a scan and a read now and then, in every state of the tree.
func BenchmarkChurn(b *testing.B) {
	const groupSize, recentCount, hotKeyCount, roundsPerRead = 10, 200, 500, 20
	for _, objectCount := range []int{83_000, 1_670_000} {
		b.Run(fmt.Sprintf("objects=%d", objectCount), func(b *testing.B) {
			d, keys := openBenchmarkDisk(b, objectCount)
			slices.Sort(keys)
			pickKey := func() record.Key {
				if rand.IntN(5) == 0 {
					return keys[rand.IntN(len(keys))]
				}
				return keys[rand.IntN(4)*len(keys)/4+rand.IntN(hotKeyCount/4)]
			}
			countCompactedBytes := func() uint64 { return d.database.Metrics().Total().TableBytesCompacted }
			var recent []record.Key
			var scanTime, readTime time.Duration
			initialBytes, readCount, report := countCompactedBytes(), 0, measureCPU(b)
			for round := range b.N {
				stored := []record.Key{pickKey()}
				for len(stored) < groupSize {
					stored = append(stored, pickKey()+record.Key(fmt.Sprint("~", rand.Uint32())))
				}
				recent = append(recent, stored[1:]...)
				deletedCount := max(len(recent)-recentCount, 0)
				writeGroup(b, d, stored, recent[:deletedCount], 256)
				if recent = recent[deletedCount:]; round%roundsPerRead != 0 {
					continue
				}
				waitForCompactions(d) // As at a realistic rate. A backlog would make each compaction more efficient.
				start := time.Now()
				_, scanErr := d.scan(&diskapi.ScanRequest{Start: keys[rand.IntN(len(keys))], End: newObjectKey("\xff"), Limit: 400}, nil)
				middle := time.Now()
				_, readErr := d.read(&diskapi.ReadRequest{Key: keys[rand.IntN(len(keys))], Detail: diskapi.DetailShard})
				if err := errors.Join(scanErr, readErr); err != nil {
					b.Fatal(err)
				}
				scanTime, readTime, readCount = scanTime+middle.Sub(start), readTime+time.Since(middle), readCount+1
			}
			writeCount := b.N * (2*groupSize - 1)
			report(writeCount, "write")
			b.ReportMetric(float64(countCompactedBytes()-initialBytes)/float64(writeCount), "compacted-B/write")
			b.ReportMetric(float64(scanTime)/float64(readCount), "ns/scan")
			b.ReportMetric(float64(readTime)/float64(readCount), "ns/get")
		})
	}
}

func BenchmarkRead(b *testing.B) {
	for _, objectCount := range []int{83_000, 1_670_000} {
		b.Run(fmt.Sprintf("objects=%d", objectCount), func(b *testing.B) {
			d, _ := openBenchmarkDisk(b, objectCount)
			metrics := waitForCompactions(d)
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

// BenchmarkCatchUp fills a blank disk with records in key order, whose write ids are scattered. It includes all compactions.
func BenchmarkCatchUp(b *testing.B) {
	const recordCount, pageSize = 1_670_000, 2048
	random, changes, now := rand.New(rand.NewPCG(1, 1)), make([]diskapi.Change, recordCount), time.Now()
	for index := range changes {
		id := record.NewWriteID(now.Add(-time.Duration(random.Int64N(int64(time.Hour)))))
		changes[index] = diskapi.Change{Key: newBenchmarkKey(random), Record: record.Record{
			Kind: record.KindObject, Version: record.Version{Counter: uint64(id.GetUnixMillis()), WriteID: id},
			Summary: record.Summary{ETag: md5.Sum(id[:]), ModifiedMillis: id.GetUnixMillis(), Size: 64},
		}}
	}
	slices.SortFunc(changes, func(first, second diskapi.Change) int { return cmp.Compare(first.Key, second.Key) })
	report := measureCPU(b)
	for range b.N {
		f := newHostFixture(b, vfs.Default, b.TempDir())
		f.options.CacheBytes = 32 << 20
		f.openHost()
		d, startTime := f.getDisk(), readCPUTime(b)
		f.mutate(func(b *batch) { b.editState().WasComplete = false })
		for page := range slices.Chunk(changes, pageSize) {
			f.requireSuccess(f.host.StoreCatchUpRecords(b.Context(), d.id, d.view.Load().state.BootID, page, true))
		}
		b.ReportMetric(float64(readCPUTime(b)-startTime)/recordCount, "cpu-ns/record-until-vote")
		f.startVoting()
		metrics := waitForCompactions(d)
		b.ReportMetric(float64(metrics.Total().TableBytesCompacted)/recordCount, "compacted-B/record")
		b.ReportMetric(float64(metrics.Total().TableBytesFlushed)/recordCount, "flushed-B/record")
		b.Log(metrics)
		f.closeHost()
	}
	report(b.N*recordCount, "record")
}
