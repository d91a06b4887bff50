package heal

import (
	"context"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// maxFenceSources bounds the other sets that one disk asks. In a larger cluster, a set's disks ask different ones.
	maxFenceSources = 4
	// fenceTimeout bounds the wait for them, because a set must be able to start without any other.
	fenceTimeout = time.Second
)

// copyRecoveryFence stores the newest fence of a recovery that other sets have, if the disk's set lacks it.
//
// A recovery cannot fence a set that needs one itself. If that set's original disks return instead, all of its disks
// catch up together, and a gateway could go on writing to a lost bucket there. Each disk asks its own index in the other
// sets, so any quorum includes one that has found the fence. A set with a voting quorum has been fenced directly.
func (c *catchUp) copyRecoveryFence(ctx context.Context) error {
	if c.recovery != nil || c.registered.selectDisks(isVoting).Count() >= c.client.layout.Quorum() {
		return nil
	}
	sets := c.client.layout.GetPlacement().Sets
	stride := (len(sets) + maxFenceSources - 1) / maxFenceSources
	var sources []layout.DiskID
	for position, set := range sets {
		source := layout.DiskID{Set: set.ID, Index: c.id.Index}
		if source != c.id && (position+int(c.id.Index))%stride == 0 && !c.client.transport.IsSuspect(c.client.layout.GetNode(source)) {
			sources = append(sources, source)
		}
	}
	fence := c.client.readRecoveryFence(ctx, sources)
	if fence == 0 || fence <= c.client.readRecoveryFence(ctx, []layout.DiskID{c.id}) {
		return nil
	}
	// The record must be above every floor of this set, or absence would beat it.
	version := record.Version{Counter: fence}
	for index := range c.sources.All() {
		version.Counter = max(version.Counter, record.RoundUpCounter(c.registered.byDisk[index].State.Highest+1))
	}
	copied := diskapi.Change{Key: record.NewFenceKey(record.AllBuckets, fence), Record: record.Record{Kind: record.KindValue, Version: version}}
	return c.storeRecords(ctx, []diskapi.Change{copied}, false)
}

// readRecoveryFence returns the highest fence of all buckets on those of disks that answer in time, or zero.
func (c setClient) readRecoveryFence(ctx context.Context, disks []layout.DiskID) (fence uint64) {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	key, fences := record.NewFenceKey(record.AllBuckets, 0), make(chan uint64, len(disks))
	for _, id := range disks {
		request := &diskapi.ScanRequest{Disks: []layout.DiskID{id}, Start: key, End: key, AllowsNonVoting: true}
		diskapi.Scan.Start(c.transport, c.layout.GetNode(id), request, func(reply *diskapi.ScanReply, err error) {
			if err != nil || len(reply.Results) != 1 {
				fences <- 0
				return
			}
			fences <- reply.Results[0].State.BucketFence
		})
	}
	for range disks {
		select {
		case found := <-fences:
			fence = max(fence, found)
		case <-ctx.Done():
		}
	}
	return fence
}
