package disk

import (
	"github.com/cockroachdb/pebble/v2"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// A purged tombstone leaves a deletion marker in the index, which every scan steps over until a compaction reaches it.
// A deleted prefix can leave millions, and still too few of the disk's records for a compaction of all of them. So the
// range digests report where many records have gone, and a scan reports the markers that an earlier boot has left.

// A range is compacted if reading it took minMarkerSteps, about 10 ms, beyond maxStepsPerRecord for each record.
const minMarkerSteps, maxStepsPerRecord = 1 << 16, 8

// noteDeletionMarkers requests a compaction of [start, end) if iterator has passed many markers for its recordCount records there.
func (d *Disk) noteDeletionMarkers(iterator *pebble.Iterator, recordCount int, start, end record.Key) {
	if iterator.Stats().ForwardStepCount[pebble.InternalIterCall] > minMarkerSteps+maxStepsPerRecord*recordCount {
		d.markedRange.Store(&diskapi.KeyRange{Start: start, End: end})
	}
}

// compactMarkedRange serves the last request. The next scan of another range repeats its request.
func (d *Disk) compactMarkedRange() error {
	marked := d.markedRange.Load()
	if marked == nil || d.space.IsFull() {
		return nil
	}
	if err := d.acquire(); err != nil {
		return err
	}
	defer d.release()
	defer d.markedRange.Store(nil)
	return d.containError(d.database.Compact(d.guard.Context(), keyspace.Record.EncodeKey(marked.Start), keyspace.Record.EncodeKey(marked.End), true))
}
