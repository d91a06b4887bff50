package object

import (
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/system/timing"
)

// leaseRenewalInterval is a quarter of the time for which a disk keeps an overwritten shard file after its last read.
const leaseRenewalInterval = 5 * time.Second

// startLeaseRenewal keeps the reader's shard files on all disks until it is closed, however slowly its client reads.
// An empty read of any file of a write renews all of them, including those of parity disks that are needed only later.
func (r *Reader) startLeaseRenewal() {
	source := r.source
	r.leaseTimer = time.AfterFunc(leaseRenewalInterval, func() {
		for r.ctx.Err() == nil {
			for index := range source.store.layout.AllDisks().All() {
				request := &diskapi.ReadSegmentRequest{Disk: source.getDisk(index), Segment: diskapi.SegmentID{WriteID: source.stored.Version.WriteID}}
				// A failure needs no handling: the next renewal repeats the call, and a read reports a missing file.
				diskapi.ReadSegment.Start(source.store.client.Transport, source.store.layout.GetNode(request.Disk), request, func(*diskapi.ReadSegmentReply, error) {})
			}
			timing.Sleep(r.ctx, leaseRenewalInterval)
		}
	})
}
