package disk

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

func TestScanCoversRangeAndSkipsLivePrefixes(t *testing.T) {
	f, _ := startVotingFixture(t)
	for index, name := range []string{"a", "b/1", "b/2", "b/3", "c", "d/1"} {
		f.write(name, record.KindValue, uint64(index+1))
	}
	f.write("b/1", record.KindTombstone, 10)
	for _, scenario := range []struct {
		start, end, delimiter string
		limit                 int
		names, next           string
	}{
		{"", "z", "", 100, "a b/1 b/2 b/3 c d/1", "z"},
		{"b/1", "c", "", 100, "b/1 b/2 b/3", "c"},
		{"", "z", "", 2, "a b/1", "b/2"},
		{"", "z", "", 0, "a", "b/1"},
		{"", "z", "/", 100, "a b/1 b/2 c d/1", "z"},
		{"", "z", "/", 3, "a b/1 b/2", "c"},
		{"", "b/3", "/", 100, "a b/1 b/2", "b/3"},
		{"c", "a", "", 100, "", "a"},
	} {
		names, result := f.scanNames(diskapi.ScanRequest{
			Start: newObjectKey(scenario.start), End: newObjectKey(scenario.end), Limit: scenario.limit,
			DelimiterOffset: record.KeyPrefixSize, Delimiter: []byte(scenario.delimiter),
		})
		requireEqual(t, fmt.Sprint(scenario), [2]string{strings.Join(names, " "), result.Next.Name()}, [2]string{scenario.names, scenario.next})
	}
}

// holdNextBatch starts a batch with start, and returns while the batch is in Pebble but not yet acknowledged.
func (f *hostFixture) holdNextBatch(start func()) {
	f.requireSuccess(f.host.SetSlowdown("/disk", 10000))
	go start()
	time.Sleep(100 * time.Millisecond)
	f.requireSuccess(f.host.SetSlowdown("/disk", 1))
}

func TestReadsReportUnsyncedRecords(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		synced, unsynced := f.write("a", record.KindValue, 1), newWrite("b", record.KindValue, 2)
		f.holdNextBatch(func() { _ = f.tryWrite(unsynced) })
		f.requireStored(unsynced)
		requireEqual(t, "IsSynced of a", mustCall(f, diskapi.Read, diskapi.ReadRequest{Key: synced.key}).IsSynced, true)
		requireEqual(t, "IsSynced of b", mustCall(f, diskapi.Read, diskapi.ReadRequest{Key: unsynced.key}).IsSynced, false)
		_, result := f.scanNames(newFullScan())
		requireEqual(t, "UnsyncedKeys is [b]", slices.Equal(result.UnsyncedKeys, []record.Key{unsynced.key}), true)
		requireEqual(t, "changes before the sync", len(f.readChanges(result.Cursor, 10).Changes), 0)
		time.Sleep(time.Second)
		requireEqual(t, "changes after the sync", len(f.readChanges(result.Cursor, 10).Changes), 1)
		requireEqual(t, "IsSynced of b", mustCall(f, diskapi.Read, diskapi.ReadRequest{Key: unsynced.key}).IsSynced, true)
	})
}

func TestAbsenceIsPairedWithItsFloor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		deleted := f.write("a", record.KindTombstone, 5)
		f.holdNextBatch(func() {
			f.mutate(func(b *batch) {
				b.editState().Floor = 5
				f.requireSuccess(b.dropTombstones([]record.Key{deleted.key}))
			})
		})
		for _, expected := range [][2]uint64{{1, 0}, {0, 5}} {
			names, result := f.scanNames(newFullScan())
			requireEqual(t, "record count and floor", [2]uint64{uint64(len(names)), result.State.Floor}, expected)
			time.Sleep(time.Second)
		}
	})
}

func TestPurgeRemovesTombstonesAndTheirSamples(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const tombstoneCount = 6000
		f, _ := startVotingFixture(t)
		d := f.getDisk()
		var sampled []record.Key
		f.mutate(func(b *batch) {
			for counter := uint64(1); counter <= tombstoneCount; counter++ {
				written := newWrite(fmt.Sprintf("%05d", counter), record.KindTombstone, counter)
				f.requireSuccess(b.storeIfNewer(written.key, written.record))
				if d.sampler.IsSampled(written.key) {
					sampled = append(sampled, written.key)
				}
			}
			b.editState().Floor = tombstoneCount - 1
		})
		f.write(sampled[1].Name(), record.KindValue, tombstoneCount+1)
		request := diskapi.SamplesRequest{Key: sampled[2], CountBefore: 2, CountAfter: 1}
		expected := []diskapi.Sample{{Key: sampled[0]}, {Key: sampled[1], IsLive: true}, {Key: sampled[2]}}
		requireEqual(t, "samples", fmt.Sprint(mustCall(f, diskapi.Samples, request).Samples), fmt.Sprint(expected))

		droppedCount, err := d.dropTombstones(t.Context(), 0)
		f.requireSuccess(err)
		requireEqual(t, "dropped tombstones", droppedCount, tombstoneCount-2)
		requireEqual(t, "samples", fmt.Sprint(mustCall(f, diskapi.Samples, request).Samples), fmt.Sprint(expected[1:2]))
		time.Sleep(time.Minute)
		f.requireSuccess(d.readIndex(keyspace.Record.GetBounds(), func(index reader) error {
			for valid := index.First(); valid; {
				valid = index.Next()
			}
			requireEqual(t, "entries that a scan steps over", index.Stats().InternalStats.PointCount, 2)
			return nil
		}))
	})
}

func TestChangeLogAcrossBootsRestoresAndTrims(t *testing.T) {
	f, memory := startVotingFixture(t)
	f.options.ChangeLogBytes = 128 << 10
	requireCounters := func(cursor diskapi.Cursor, first, last uint64) diskapi.Cursor {
		t.Helper()
		for hasMore := true; hasMore; {
			result := f.readChanges(cursor, 3)
			f.requireSuccess(result.Failure.Err())
			for _, change := range result.Changes {
				requireEqual(t, "counter", change.Record.Version.Counter, first)
				first++
			}
			cursor, hasMore = result.Next, result.HasMore
		}
		requireEqual(t, "last counter", first-1, last)
		return cursor
	}
	writeCounters := func(first, last uint64) {
		for counter := first; counter <= last; counter++ {
			f.write("a", record.KindObject, counter)
		}
	}
	start := f.readChanges(diskapi.Cursor{}, 0).Next
	writeCounters(1, 10)
	oldCopy := memory.CrashClone(vfs.CrashCloneCfg{})
	writeCounters(11, 20)
	afterCopy := requireCounters(start, 1, 20)

	f.restartAfterPowerLoss(memory)
	writeCounters(21, 25)
	requireCounters(start, 1, 25)
	laterBoot := requireCounters(afterCopy, 21, 25)

	f.restartAfterPowerLoss(oldCopy)
	writeCounters(11, 30)
	f.requireError(f.readChanges(afterCopy, 3).Failure.Err(), diskapi.ErrCursorInvalid)
	f.requireError(f.readChanges(laterBoot, 3).Failure.Err(), diskapi.ErrCursorInvalid)
	requireCounters(start, 1, 30)

	writeCounters(31, 290)
	recent := f.readChanges(diskapi.Cursor{}, 0).Next
	writeCounters(291, 300)
	f.restartAfterPowerLoss(f.options.FS.(*vfs.MemFS))
	f.requireError(f.readChanges(start, 3).Failure.Err(), diskapi.ErrCursorInvalid)
	requireCounters(recent, 291, 300)
	if size := f.measureFiles("journal"); size > 3*f.options.ChangeLogBytes {
		t.Fatalf("the journal has %d bytes, and its limit is %d", size, f.options.ChangeLogBytes)
	}
}

func TestSlowdownProlongsScans(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		f.requireSuccess(f.host.SetSlowdown("/disk", 10))
		_, result := f.scanNames(newFullScan())
		requireEqual(t, "elapsed time", result.Elapsed, time.Millisecond)
		if f.host.SetSlowdown("/disk", 0.5) == nil || f.host.SetSlowdown("/other", 2) == nil {
			t.Fatal("expected errors for an invalid factor and an unknown path")
		}
	})
}
