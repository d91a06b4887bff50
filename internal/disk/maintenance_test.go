package disk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

func (f *hostFixture) measureTables(space keyspace.Prefix) uint64 {
	bounds := space.GetBounds()
	usedBytes, err := f.getDisk().database.EstimateDiskUsage(bounds.LowerBound, bounds.UpperBound)
	f.requireSuccess(err)
	return usedBytes
}

// listIndexFiles returns the paths of the first disk's index files whose names contain part.
func (f *hostFixture) listIndexFiles(part string) (paths []string) {
	directory := f.options.FS.PathJoin(f.options.Paths[0], identity.IndexDirectory)
	names, err := f.options.FS.List(directory)
	f.requireSuccess(err)
	for _, name := range names {
		if strings.Contains(name, part) {
			paths = append(paths, f.options.FS.PathJoin(directory, name))
		}
	}
	return paths
}

func (f *hostFixture) measureFiles(part string) (size int64) {
	for _, path := range f.listIndexFiles(part) {
		if info, err := f.options.FS.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return size
}

// newSizedWrite returns an object whose shard has ShardSize bytes.
func newSizedWrite(name string, counter uint64, shardSize int) testWrite {
	written := newWrite(name, record.KindObject, counter)
	written.record.Size = 2 * int64(shardSize)
	return written
}

func TestJournalIsKeptOnlyWhileAPeerMayNeedIt(t *testing.T) {
	t.Parallel()
	for name, newStep := range map[string]func(head diskapi.Cursor) diskapi.AdvanceRequest{
		"purges": func(head diskapi.Cursor) diskapi.AdvanceRequest {
			return diskapi.AdvanceRequest{Floor: head.Sequence / 2}
		},
		"cursors of all disks": func(head diskapi.Cursor) diskapi.AdvanceRequest {
			return diskapi.AdvanceRequest{SyncCursors: []diskapi.Cursor{head, head, head, head}}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			counter := uint64(0)
			writeEntries := func(newStep func(diskapi.Cursor) diskapi.AdvanceRequest) (head diskapi.Cursor) {
				for range 10 {
					head = f.readChanges(diskapi.Cursor{}, 0).Next
					f.mutate(func(b *batch) { f.requireSuccess(b.applyStep(new(newStep(head)))) })
					for range 60 {
						counter++
						f.write(strings.Repeat("a", 1<<10), record.KindTombstone, counter)
					}
					synctest.Wait()
				}
				return head
			}
			start := f.readChanges(diskapi.Cursor{}, 0).Next
			writeEntries(func(head diskapi.Cursor) diskapi.AdvanceRequest {
				return diskapi.AdvanceRequest{SyncCursors: []diskapi.Cursor{head, head, head, {}}}
			})
			f.restartAfterPowerLoss(memory)
			requireEqual(t, name+": changes for the absent disk", len(f.readChanges(start, 1<<20).Changes), int(counter))

			recent := writeEntries(newStep)
			f.restartAfterPowerLoss(f.options.FS.(*vfs.MemFS))
			f.requireError(f.readChanges(start, 1).Failure.Err(), diskapi.ErrCursorInvalid)
			f.requireSuccess(f.readChanges(recent, 1).Failure.Err())
			if size, limit := f.measureFiles("journal"), int64(2*segmentsPerCheckpoint*minSegmentSize); size > limit {
				t.Errorf("%s: the journal has %d bytes, expected at most %d", name, size, limit)
			}
		})
	}
}

func TestIdleDiskReleasesDeletedPayloads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const objectCount = 1100
		f, _ := startVotingFixture(t)
		for index := range uint64(objectCount) {
			f.requireSuccess(f.tryWrite(newSizedWrite(fmt.Sprint(index), 1+index, 1500)))
		}
		f.requireSuccess(f.getDisk().database.Flush())
		for index := range uint64(objectCount) {
			f.write(fmt.Sprint(index), record.KindTombstone, 2*objectCount)
		}
		time.Sleep(time.Minute)
		requireEqual(t, "bytes of location tables", f.measureTables(keyspace.Payload), 0)
		requireEqual(t, "bytes of payload files", f.measureFiles("payloads"), 0)
	})
}

func TestOverwritesHaveBoundedSpaceAndRelocations(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const objectCount, writeCount, shardSize = 400, 4000, 25 << 10
		f, memory := startVotingFixture(t)
		random, latest := rand.New(rand.NewPCG(1, 1)), map[int]testWrite{}
		for counter := range uint64(writeCount) {
			index := random.IntN(objectCount)
			latest[index] = newSizedWrite(fmt.Sprint(index), 1+counter, shardSize)
			f.requireSuccess(f.tryWrite(latest[index]))
			time.Sleep(50 * time.Millisecond)
		}
		if size := f.measureFiles("payloads"); size > objectCount*shardSize*9/4 {
			t.Errorf("the payload log has %d bytes for %d live bytes", size, objectCount*shardSize)
		}
		if relocated := testutil.ToFloat64(f.host.metrics.relocatedBytes); relocated == 0 || relocated > writeCount*shardSize*2/5 {
			t.Errorf("%.0f bytes were relocated for %d written bytes", relocated, writeCount*shardSize)
		}
		f.restartAfterPowerLoss(memory)
		for _, written := range latest {
			f.requireStored(written)
		}
	})
}

func TestReadFollowsARelocatedPayload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		d, kept := f.getDisk(), f.write("kept", record.KindObject, 1)
		f.requireSuccess(f.tryWrite(newSizedWrite("dropped", 2, 100<<10)))
		f.write("dropped", record.KindTombstone, 3)
		f.requireSuccess(d.readIndex(keyspace.NewLookupOptions(), func(index reader) error {
			f.requireSuccess((&payloadCollector{disk: d}).runRound(index.view.garbageBytes, 0))
			requireEqual(t, "size of the payload log", d.payloads.GetSize() < 1<<10, true)
			payload, _, err := d.lookUpPayload(index.Iterator, kept.getID(), diskapi.DetailShard, nil)
			requireEqual(t, "shard", string(payload.Shard), kept.getShard())
			return err
		}))
	})
}

func TestRelocationSkipsAPayloadThatItsBatchReplaced(t *testing.T) {
	f, _ := startVotingFixture(t)
	written := f.write("a", record.KindObject, 1)
	stale := relocation{id: written.getID(), payload: written.newPrepare().Payload}
	f.requireSuccess(f.getDisk().scanLocations(nil, func(_ record.WriteID, location payloadlog.Location) bool { stale.location = location; return true }))
	rebuilt := written.newPrepare()
	rebuilt.Payload.Shard = []byte("rebuilt")
	f.mutate(func(b *batch) {
		f.requireSuccess(b.applyStorePayload(&rebuilt, false))
		f.requireSuccess(b.applyRelocations([]relocation{stale}))
	})
	f.mutate(func(b *batch) { f.requireSuccess(b.applyRelocations([]relocation{stale})) })
	actual := mustCall(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: written.getID()}).Shard
	requireEqual(t, "the shard is the rebuilt one", bytes.Equal(actual, rebuilt.Payload.Shard), true)
}

// Another disk may have taken a delete that this one refuses. Listings and the purge then need its write-back, and
// only that purge lets the compaction free any space.
func TestDiskThatAwaitsACompactionTakesWriteBacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 40
		f, memory := startVotingFixture(t)
		random, name := rand.NewChaCha8([32]byte{}), make([]byte, 32<<10)
		for counter := range uint64(keyCount) {
			_, _ = random.Read(name) // It never fails.
			f.write(string(name), record.KindTombstone, 1+counter)
		}
		f.countKeys(keyspace.Record)
		for _, availableBytes := range []uint64{32 << 20, 0} {
			memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: availableBytes})
			time.Sleep(time.Minute)
		}
		deleted := newWrite("a", record.KindTombstone, 2*keyCount)
		f.requireError(f.tryWrite(deleted), diskapi.ErrFull)
		requireEqual(t, "the write-back is accepted", f.writeBack(deleted, 0, 2), true)
	})
}
