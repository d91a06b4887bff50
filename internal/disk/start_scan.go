package disk

import (
	"github.com/zeebo/xxh3"

	"shardwalk/internal/record"
)

// startRecordScan builds the range digests and the key filter in one background scan (journal/small-writes.md). It runs
// before the committer does, so each change is either visible to the scan or a later update, never both.
func (d *Disk) startRecordScan(b *batch) error {
	iterator, err := d.database.NewIter(keyspaceRecord.getBounds())
	if err != nil {
		return err
	}
	built := make(chan *rangeTree, 1)
	d.digests.seed, d.digests.built = d.options.Layout.HashName(0, "range digests"), built
	b.filters.building = d.newKeyFilter(b.liveRecords + b.tombstones)
	filter, builder := b.filters.building, d.newRangeBuilder()
	d.users.Go(func() {
		for valid := iterator.First(); valid && (filter != nil || builder.ranges != nil) && d.guard.ctx.Err() == nil; valid = iterator.Next() {
			key := iterator.Key()[1:]
			if filter != nil {
				filter.add(xxh3.Hash(key))
			}
			if record.Space(key[0]) == record.SpaceObject {
				builder.addRecord(key, iterator.Value())
			}
		}
		// This also fails if the disk went offline during the scan.
		if d.containError(iterator.Close()) != nil {
			return
		}
		if filter != nil {
			filter.isComplete.Store(true)
		}
		built <- builder.ranges
		d.queue.signal()
	})
	return nil
}
