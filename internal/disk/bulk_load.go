package disk

import (
	"math/rand/v2"
	"slices"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// A catch-up fills a blank disk in key order. Until the disk is complete it serves no client, so it postpones the work that
// is cheaper in bulk: compactions, range digests and the key filter (journal/decisions/growth/bulk-catch-up.md).
// The journal and the index get the same entries as without that, so a crash needs no special recovery.

const (
	// minBulkRecordCount new records in one part of a catch-up start a bulk load.
	minBulkRecordCount = 256
	// maxBulkSublevels bounds the flushes that one compaction merges. Each adds a table to a lookup of a missing payload.
	maxBulkSublevels = 64
	// minBulkFreeBytes leaves room for that compaction, which exceeds maxCompactionBytes.
	minBulkFreeBytes = 4 * maxBulkSublevels * maxMemTableSize
)

// bulkLoad is the committer's state of a bulk load.
type bulkLoad struct {
	isActive bool
	// sublevelLimit is the depth of level 0 at which compactions run.
	sublevelLimit int
}

// storeNewRecords stores changes without a lookup of each, if the disk is not complete and has no record in their range.
// Otherwise it changes nothing.
func (b *batch) storeNewRecords(changes []diskapi.Change) (isStored bool, err error) {
	// The index does not have the earlier changes of this batch yet.
	if b.state.WasComplete || len(changes) < minBulkRecordCount || len(b.changes) > 0 || !areAscendingRecords(changes) {
		return false, nil
	}
	iterator, err := b.disk.database.NewIter(newRecordBounds(changes[0].Key, record.Successor(changes[len(changes)-1].Key)))
	if err != nil {
		return false, err
	}
	hasRecord := iterator.First()
	if err := iterator.Close(); hasRecord || err != nil {
		return false, err
	}
	b.startBulkLoad()
	b.changes = slices.Grow(b.changes, len(changes))
	for index := range changes {
		if change := &changes[index]; !b.disk.isOutOfRange(b.state, change.Key) {
			if err := b.replaceKnownRecord(change.Key, new(record.Record), &change.Record); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// areAscendingRecords reports whether changes have strictly ascending keys, and none is a removal.
func areAscendingRecords(changes []diskapi.Change) bool {
	for index := range changes {
		if changes[index].Record.Kind == record.KindAbsent || index > 0 && changes[index].Key <= changes[index-1].Key {
			return false
		}
	}
	return true
}

func (b *batch) startBulkLoad() {
	if b.bulk.isActive {
		return
	}
	// The disks of a node are filled at the same rate, and would all compact at once.
	limit := min(maxBulkSublevels, divideOpenFiles(b.disk.options.OpenFilesPerDisk).tables/2)
	b.bulk = bulkLoad{isActive: true, sublevelLimit: limit - rand.IntN(limit/2+1)}
	b.disk.digests.discard()
}

// updateBulkLoad follows each batch of a bulk load. It ends the load once the disk is complete.
func (b *batch) updateBulkLoad() error {
	d := b.disk
	if b.state.WasComplete {
		b.bulk = bulkLoad{}
		d.compactions.SetClosed(false)
		return d.scanRecords(b, func() {})
	}
	usage := d.space.GetUsage()
	hasRoom := usage.TotalBytes == 0 || usage.AvailableBytes >= minBulkFreeBytes
	d.compactions.SetClosed(hasRoom && int(d.database.Metrics().Levels[0].Sublevels) < b.bulk.sublevelLimit)
	return nil
}
