package disk

import (
	"slices"
	"testing"
	"testing/synctest"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

func TestScanOverManyDeletionMarkersCompactsThem(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// The bubble keeps the maintenance loops from running.
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		d, changes := f.getDisk(), newValueChanges("deleted/%06d", minMarkerSteps*5/4)
		for range 2 {
			for batch := range slices.Chunk(changes, 4096) {
				f.replaceRecords(batch)
			}
			f.requireSuccess(d.writeCheckpoint(t.Context()))
			for index := range changes {
				changes[index].Record = record.Record{}
			}
		}
		requireEqual(t, "the digests have requested a compaction", d.markedRange.Swap(nil) != nil, true)
		for _, expectsRequest := range []bool{true, false} {
			_, err := d.scan(&diskapi.ScanRequest{Start: objectsStart, End: objectsEnd, Limit: 1}, nil)
			f.requireSuccess(err)
			requireEqual(t, "a compaction is requested", d.markedRange.Load() != nil, expectsRequest)
			f.requireSuccess(d.compactMarkedRange())
		}
	})
}
