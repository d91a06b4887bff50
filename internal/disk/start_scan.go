package disk

import (
	"context"
	"time"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/rangedigest"
	"shardwalk/internal/record"
)

const (
	// A scan yields to clients after each recordsPerStep records beyond unpacedRecords. Its result makes their requests
	// cheaper, so it pauses for at most maxScanPause, which leaves it about a tenth of a core.
	unpacedRecords, recordsPerStep = 1 << 18, 1 << 13
	maxScanPause                   = 20 * time.Millisecond
)

// scanPacer paces a scan of all records.
type scanPacer struct {
	*background.Pacer
	ctx         context.Context
	recordCount int
}

func (d *Disk) newScanPacer() *scanPacer {
	return &scanPacer{Pacer: d.options.Background.NewPacer(background.ClassScan), ctx: d.guard.Context()}
}

// admitRecord returns false once the disk is offline.
func (p *scanPacer) admitRecord() bool {
	if p.recordCount++; p.recordCount >= unpacedRecords && p.recordCount%recordsPerStep == 0 {
		p.YieldUntil(p.ctx, time.Now().Add(maxScanPause))
	}
	return p.ctx.Err() == nil
}

// startRecordScan starts the first scanRecords of a boot.
func (d *Disk) startRecordScan(b *batch) error {
	d.digests.seed, d.digests.buildEnded = rangedigest.Seed(d.options.Layout.HashName(0, "range digests")), make(chan struct{})
	return d.scanRecords(b, func() { close(d.digests.buildEnded) })
}

// scanRecords builds the range digests and the key filter in one background scan (journal/decisions/writes/small-writes.md), and
// then calls onEnd. The disk must have no digests. No batch may be in progress, so that each change is either visible to
// the scan or a later update, never both.
func (d *Disk) scanRecords(b *batch, onEnd func()) error {
	iterator, err := d.database.NewIter(keyspace.Record.GetBounds())
	if err != nil {
		return err
	}
	built := make(chan *rangedigest.Table, 1)
	d.digests.built = built
	b.filters.building = d.newKeyFilter(b.liveRecords + b.tombstones)
	filter, builder := b.filters.building, d.newRangeBuilder()
	d.users.Go(func() {
		defer onEnd()
		pacer := d.newScanPacer()
		defer pacer.Finish()
		for valid := iterator.First(); valid && pacer.admitRecord(); valid = iterator.Next() {
			key := iterator.Key()[1:]
			filter.AddExisting(key)
			if record.Space(key[0]) == record.SpaceObject {
				builder.AddRecord(key, iterator.Value())
			}
		}
		// This also fails if the disk went offline during the scan.
		if d.containError(iterator.Close()) != nil {
			return
		}
		filter.isComplete.Store(true)
		built <- builder.Finish()
		d.queue.signal()
	})
	return nil
}

// WaitForRangeDigests returns once the scan of the disk's current start has ended, with or without success.
func (h *Host) WaitForRangeDigests(ctx context.Context, id layout.DiskID) error {
	d, err := h.GetDisk(id)
	if err != nil {
		return err
	}
	select {
	case <-d.digests.buildEnded:
		return nil
	case <-d.guard.Context().Done():
		return diskapi.ErrOffline
	case <-ctx.Done():
		return ctx.Err()
	}
}
