package disk

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/rangedigest"
	"shardwalk/internal/record"
)

// A disk cuts its object records into ranges, and keeps a digest of each current as it commits. All disks of a walk
// but one then answer without reading their index (journal/decisions/listing/range-digests.md). The digests are in memory only, and
// every start computes them from the index, so no crash or migration can leave a stale one.

const (
	// The digests may take the disk's share of the cache size, or minDigestBytes if that is more. Beyond it, ranges grow.
	minDigestBytes = 1 << 20

	objectsStart = record.Key(rune(record.SpaceObject))
	objectsEnd   = record.Key(rune(record.SpaceObject + 1))
)

// rangeDigests holds the ranges of a disk. Only the committer sets its fields.
type rangeDigests struct {
	seed rangedigest.Seed
	// built delivers the ranges as of the disk's start. It is nil once it has.
	built chan *rangedigest.Table
	// buildEnded is closed when the build has delivered the ranges or has failed.
	buildEnded chan struct{}
	// updates are those of the current batch, and during the build of all batches.
	updates []rangedigest.Update

	// mutex guards ranges, and makes its updates atomic with the publication of a view.
	mutex sync.Mutex
	// Invariant: ranges is nil, or has exactly the object records of the disk's current view, hidden ones included.
	ranges *rangedigest.Table
}

func newRecordBounds(start, end record.Key) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: keyspace.Record.EncodeKey(start), UpperBound: keyspace.Record.EncodeKey(end)}
}

func (d *Disk) newRangeBuilder() *rangedigest.Builder {
	return rangedigest.NewBuilder(rangedigest.Options{Seed: d.digests.seed, Start: objectsStart, End: objectsEnd, MaxBytes: max(d.getCacheShare(), minDigestBytes)})
}

// noteReplacement records that the batch replaces the record of key. Either record may be absent.
func (r *rangeDigests) noteReplacement(key record.Key, current, incoming *record.Record) {
	if key.Space() != record.SpaceObject || r.ranges == nil && r.built == nil {
		return
	}
	r.updates = append(r.updates, r.seed.NewUpdate(key, current, incoming))
}

// discard drops the ranges, and the result of their build.
func (r *rangeDigests) discard() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ranges, r.built, r.updates = nil, nil, nil
}

// publishBatch publishes the view of a batch that is in the index, unless next is nil, and updates the digests in the
// same step. If they lagged, a walk could miss a write that a read has already found synced on this disk.
func (d *Disk) publishBatch(next *view) (err error) {
	digests := &d.digests
	digests.mutex.Lock()
	select {
	case digests.ranges = <-digests.built:
		digests.built = nil
	default:
	}
	var newStarts []record.Key
	if digests.ranges != nil {
		newStarts = digests.ranges.AddUpdates(digests.updates)
		if start, end, isFound := digests.ranges.TakeDepletedRange(); isFound {
			d.markedRange.Store(&diskapi.KeyRange{Start: start, End: end})
		}
	}
	if next != nil {
		err = d.publishView(next)
	}
	digests.mutex.Unlock()
	if digests.built == nil {
		digests.updates = rangedigest.ResetUpdates(digests.updates)
	}
	// In descending order, each split reads only the records of its own range.
	slices.Sort(newStarts)
	for index := len(newStarts) - 1; index >= 0 && err == nil; index-- {
		err = d.splitRange(newStarts[index])
	}
	// AddUpdates has deferred nothing if it returned a start, so readers leave the table unchanged during Coarsen.
	if len(newStarts) > 0 && digests.ranges.IsOversized() {
		coarser := digests.ranges.Coarsen()
		digests.mutex.Lock()
		digests.ranges = coarser
		digests.mutex.Unlock()
	}
	return err
}

// splitRange makes start, which has a record, the start of a range.
func (d *Disk) splitRange(start record.Key) error {
	// This needs no mutex, because readers change only the sums.
	end := d.digests.ranges.FindRangeEnd(start)
	iterator, err := d.database.NewIter(newRecordBounds(start, end))
	if err != nil {
		return err
	}
	var sum rangedigest.Sum
	for valid := iterator.First(); valid; valid = iterator.Next() {
		sum = sum.Add(d.digests.seed.SumRecord(iterator.Key()[1:], iterator.Value()))
	}
	d.noteDeletionMarkers(iterator, sum.GetRecordCount(), start, end)
	if err := iterator.Close(); err != nil {
		return err
	}
	d.digests.mutex.Lock()
	defer d.digests.mutex.Unlock()
	d.digests.ranges.SplitRange(start, sum)
	return nil
}
