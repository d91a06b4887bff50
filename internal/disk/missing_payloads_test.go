package disk

import (
	"errors"
	"fmt"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

func TestMissingPayloadsOfBothFormatVersionsAreRebuilt(t *testing.T) {
	t.Parallel()
	f, _ := startVotingFixture(t)
	migrated, current := newWrite("migrated", record.KindObject, 1), newWrite("current", record.KindObject, 2)
	migrated.record.Size, current.record.Size = 10, 20
	f.writeBack(migrated, 1)
	f.writeBack(current, 1)
	f.mutate(func(b *batch) { b.setTracked(keyspace.Missing.EncodeWriteID(migrated.getID()), []byte(migrated.key)) })
	for remaining := []testWrite{migrated, current}; ; remaining = remaining[1:] {
		missing, err := f.getDisk().listMissingPayloads(record.WriteID{}, 10)
		f.requireSuccess(err)
		requireEqual(t, "listed payloads", len(missing), len(remaining))
		requireEqual(t, "missingPayloadCount", int(f.getDisk().view.Load().missingPayloadCount), len(remaining))
		if len(remaining) == 0 {
			return
		}
		expected := remaining[0]
		requireEqual(t, "first payload", fmt.Sprint(missing[0]), fmt.Sprint(diskapi.Change{Key: expected.key, Record: expected.record}))
		misnamed := expected.newPrepare()
		misnamed.Key += "other"
		_, err = call(f, diskapi.StorePayload, misnamed)
		f.requireError(err, diskapi.ErrNoPayload)
		mustCall(f, diskapi.StorePayload, expected.newPrepare())
		f.requireStored(expected)
	}
}

func TestSplitDiskListsNoMissingPayloadOfItsSibling(t *testing.T) {
	t.Parallel()
	f, _ := startVotingFixture(t)
	d, child, expectedCount := f.getDisk(), &layout.Set{ID: 1, Range: layout.HashRange{End: 1 << 31}}, 0
	for counter := uint64(1); counter <= 40; counter++ {
		written := newWrite(fmt.Sprint(counter), record.KindObject, counter)
		if f.writeBack(written, 1); record.IsInRange(f.options.Layout, child.Range, written.key) {
			expectedCount++
		}
	}
	f.requireSuccess(errors.Join(d.Seal(t.Context(), 0), d.StartServing(t.Context(), child)))
	missing, err := d.listMissingPayloads(record.WriteID{}, 100)
	f.requireSuccess(err)
	requireEqual(t, "listed payloads", len(missing), expectedCount)
}
