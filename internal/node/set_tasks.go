package node

import (
	"context"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/system/timing"
)

const (
	// firstSetTaskDelay gives the sets time to form their quorums after a start.
	firstSetTaskDelay = 30 * time.Second
	setTaskInterval   = 10 * time.Minute
)

// runSetTasks expires uploads and repairs the copies of bucket records until ctx ends, for each set in which this
// node has the first disk on a reachable node. It is harmless if two nodes work on the same set.
func (c *Core) runSetTasks(ctx context.Context) {
	for delay := firstSetTaskDelay; ; delay = setTaskInterval {
		if !timing.Sleep(ctx, delay) {
			return
		}
		for _, disk := range c.Client.Layout.GetDisks(c.node) {
			if !c.isFirstReachable(disk) {
				continue
			}
			if err := c.Objects.ExpireUploads(ctx, disk.Set); err != nil && ctx.Err() == nil {
				c.logger.Warn("upload expiry failed", "set", disk.Set, "error", err)
			}
			if err := c.Buckets.RepairCopies(ctx, disk.Set); err != nil && ctx.Err() == nil {
				c.logger.Warn("copying bucket records to other sets failed", "set", disk.Set, "error", err)
			}
		}
	}
}

func (c *Core) isFirstReachable(disk layout.DiskID) bool {
	for index := range disk.Index {
		if !c.Client.Transport.IsSuspect(c.Client.Layout.GetNode(layout.DiskID{Set: disk.Set, Index: index})) {
			return false
		}
	}
	return true
}
