package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/system/timing"
)

const (
	// firstSetTaskDelay gives the sets time to form their quorums after a start.
	firstSetTaskDelay = 30 * time.Second
	setTaskInterval   = 10 * time.Minute
	// A repair after a change of the table is repeated after copyRepairDelay, and then after twice the previous delay, up to firstSetTaskDelay.
	copyRepairDelay = time.Second
)

// runSetTasks expires uploads and repairs the copies of bucket records until ctx ends, for each set in which this
// node has the first disk on a node with a quorum. It is harmless if two nodes work on the same set.
func (c *Core) runSetTasks(ctx context.Context) {
	for delay := firstSetTaskDelay; ; delay = setTaskInterval {
		if !timing.Sleep(ctx, delay) {
			return
		}
		for _, disk := range c.Client.Layout.GetDisks(c.node) {
			if !c.Heal.IsFirstWithQuorum(ctx, disk) {
				continue
			}
			if err := c.Objects.ExpireUploads(ctx, disk.Set); err != nil && ctx.Err() == nil {
				c.logger.Warn("upload expiry failed", "set", disk.Set, "error", err)
			}
		}
		if err := c.repairBucketCopies(ctx); err != nil && ctx.Err() == nil {
			c.logger.Warn("copying bucket records to other sets failed", "error", err)
		}
	}
}

// followSetChanges repairs the copies of bucket records after each switch of a move, which changes the sets that must hold them.
// It also does so after each cluster restart and recovery, since an upgrade or a recovered set may lack some.
func (c *Core) followSetChanges(ctx context.Context) {
	placement := c.Client.Layout.GetPlacement()
	for {
		select {
		case <-ctx.Done():
			return
		case <-placement.Superseded():
		}
		previous := placement
		placement = c.Client.Layout.GetPlacement()
		isRepaired := previous.GetLineageID() == placement.GetLineageID() && slices.EqualFunc(previous.Sets, placement.Sets, func(a, b layout.Set) bool { return a.ID == b.ID })
		for delay := copyRepairDelay; !isRepaired && timing.Sleep(ctx, delay); delay = min(2*delay, firstSetTaskDelay) {
			isRepaired = c.repairBucketCopies(ctx) == nil
		}
	}
}

func (c *Core) repairBucketCopies(ctx context.Context) (failures error) {
	for _, disk := range c.Client.Layout.GetDisks(c.node) {
		if !c.Heal.IsFirstWithQuorum(ctx, disk) {
			continue
		}
		if err := c.Buckets.RepairCopies(ctx, disk.Set); err != nil {
			failures = errors.Join(failures, fmt.Errorf("set %d: %w", disk.Set, err))
		}
	}
	return failures
}

// listAssignedSets returns the sets in which this node has the first disk on a node with a quorum.
func (c *Core) listAssignedSets() (sets []layout.SetIndex) {
	placement := c.Client.Layout.GetPlacement()
	for _, disk := range placement.GetDisks(c.node) {
		if placement.IsServing(disk.Set) && c.Heal.IsFirstWithQuorum(c.lifetime, disk) {
			sets = append(sets, disk.Set)
		}
	}
	return sets
}
