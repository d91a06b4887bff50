package disk

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

func startBlankFixture(t *testing.T) (*hostFixture, *vfs.MemFS) {
	memory := vfs.NewCrashableMem()
	f := newHostFixture(t, memory, "/disk")
	f.openHost()
	f.mutate(func(b *batch) { b.editState().WasComplete = false })
	return f, memory
}

// newBulkPart returns minBulkRecordCount ascending changes, every fourth of which is a tombstone.
func newBulkPart(partIndex int, generation uint64) (changes []diskapi.Change) {
	for index := range minBulkRecordCount {
		number, kind := partIndex*minBulkRecordCount+index, record.KindObject
		if index%4 == 0 {
			kind = record.KindTombstone
		}
		written := newWrite(fmt.Sprintf("%06d", number), kind, generation<<32+uint64(number))
		changes = append(changes, diskapi.Change{Key: written.key, Record: written.record})
	}
	return changes
}

func (f *hostFixture) storeCatchUpRecords(changes []diskapi.Change) {
	f.Helper()
	d := f.getDisk()
	f.requireSuccess(f.host.StoreCatchUpRecords(f.Context(), d.id, d.view.Load().state.BootID, changes, true))
}

// requireBulkParts checks all that a disk derives from its records.
func (f *hostFixture) requireBulkParts(partCount int) {
	f.Helper()
	d, tombstoneCount := f.getDisk(), partCount*minBulkRecordCount/4
	current := d.view.Load()
	requireEqual(f, "live records", int(current.liveRecords), 3*tombstoneCount)
	requireEqual(f, "tombstones", int(current.tombstones), tombstoneCount)
	requireEqual(f, "missing payloads", int(current.missingPayloadCount), 3*tombstoneCount)
	requireEqual(f, "entries of keyspace.Missing", f.countKeys(keyspace.Missing), 3*tombstoneCount)
	requireEqual(f, "entries of keyspace.Tombstone", f.countKeys(keyspace.Tombstone), tombstoneCount)
	f.waitForDigests(d)
	f.requireExactDigest(d, newFullScan())
}

func TestBulkLoadLeavesExactTotalsAndDigests(t *testing.T) {
	t.Parallel()
	f, _ := startBlankFixture(t)
	for partIndex := range 4 {
		f.storeCatchUpRecords(newBulkPart(partIndex, 1))
	}
	request := newFullScan()
	request.AllowsNonVoting = true
	_, hasDigests := f.getDisk().readRangeDigest(&request)
	requireEqual(f, "the disk has digests during the bulk load", hasDigests, false)
	f.storeCatchUpRecords(newBulkPart(1, 2))
	f.storeCatchUpRecords(slices.Concat(newBulkPart(4, 1), newBulkPart(4, 2)))
	f.startVoting()
	// These writes race with the scan that computes the digests and the key filter.
	for _, change := range newBulkPart(2, 3) {
		f.requireSuccess(f.tryWrite(testWrite{change.Key, change.Record}))
	}
	f.replaceRecords(newBulkPart(2, 4))
	f.requireBulkParts(5)
}

func TestBulkLoadContinuesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	f, memory := startBlankFixture(t)
	for partIndex := range 3 {
		f.storeCatchUpRecords(newBulkPart(partIndex, 1))
	}
	survivor := memory.CrashClone(vfs.CrashCloneCfg{})
	f.closeHost()
	f.options.FS = survivor
	f.openHost()
	requireEqual(f, "WasComplete", f.getDisk().GetState().WasComplete, false)
	for partIndex := 2; partIndex < 5; partIndex++ {
		f.storeCatchUpRecords(newBulkPart(partIndex, 2))
	}
	f.startVoting()
	f.requireBulkParts(5)
}

func TestTwoCatchUpPartsInOneBatchSeeEachOther(t *testing.T) {
	t.Parallel()
	f, _ := startBlankFixture(t)
	f.mutate(func(b *batch) {
		for generation, expected := range []bool{true, false} {
			if isStored, err := b.storeNewRecords(newBulkPart(0, uint64(generation+1))); isStored != expected || err != nil {
				t.Errorf("generation=%d: expected isStored=%t, actual %t and error=%v", generation, expected, isStored, err)
			}
		}
	})
}

func TestBulkLoadPostponesCompactionsUpToALimit(t *testing.T) {
	t.Parallel()
	f, _ := startBlankFixture(t)
	d, partCount := f.getDisk(), 0
	flushParts := func(count int) {
		for range count {
			f.storeCatchUpRecords(newBulkPart(partCount, 1))
			f.requireSuccess(d.writeCheckpoint(f.Context()))
			partCount++
		}
	}
	isCompacted := func() bool { return d.database.Metrics().Levels[0].Sublevels < maxBulkSublevels/8 }
	flushParts(maxBulkSublevels/2 - 4)
	requireEqual(f, "compactions", d.database.Metrics().Compact.Count, 0)
	flushParts(maxBulkSublevels/2 + 4)
	f.waitUntil("a compaction has run", func() bool { return d.database.Metrics().Compact.Count > 0 })
	for flushParts(1); isCompacted(); {
		flushParts(1)
	}
	f.startVoting()
	f.waitUntil("level 0 is compacted", isCompacted)
	f.requireBulkParts(partCount)
}
