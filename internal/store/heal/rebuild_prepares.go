package heal

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/store/object"
)

const (
	// maxPrepareCount bounds the uncommitted prepares that a rebuild reads from one disk.
	maxPrepareCount = 1 << 16
	// maxConcurrentPrepares is small because the size of an uncommitted write is not known in advance.
	maxConcurrentPrepares = 4
)

// rebuildPrepares gives the disk its shard of each write that its peers have prepared but not committed (I4).
// An absent disk may hold that write's only record, which wins when the disk returns. Replacing the other
// disks one after another would otherwise destroy its shards, and the acknowledged version with them.
func (d *diskSupervisor) rebuildPrepares(ctx context.Context) error {
	own, err := d.inspectDisk()
	if err != nil {
		return err
	}
	lacking, err := d.listLackingPrepares(ctx)
	if err != nil {
		return err
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentPrepares)
	for writeID, key := range lacking {
		tasks.Go(func() error {
			if err := d.service.rebuildThrottle(ctx, minRebuildCost); err != nil {
				return err
			}
			err := d.service.options.Payloads.RebuildPrepare(ctx, d.id, key, writeID, own.MayLackPrepares)
			// Such a write never had enough shards to commit, or has been overwritten or aborted.
			if errors.Is(err, object.ErrShardsLost) || errors.Is(err, diskapi.ErrCommitTooLate) {
				return nil
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil || !own.MayLackPrepares {
		return err
	}
	return d.service.options.Disks.MarkPreparesRebuilt(ctx, d.id, own.Head.BootID)
}

func (d *diskSupervisor) listLackingPrepares(ctx context.Context) (map[record.WriteID]record.Key, error) {
	listed, err := setCall[diskapi.OrphansRequest, diskapi.OrphanMarksReply]{
		operation: "list prepares", method: diskapi.ListOrphans,
		disks: d.client.layout.AllDisks(), required: d.client.layout.Quorum(), essential: newMask(d.id.Index),
		build: func(id layout.DiskID) *diskapi.OrphansRequest {
			return &diskapi.OrphansRequest{Disk: id, Limit: maxPrepareCount}
		},
		check: func(_ layout.DiskIndex, reply *diskapi.OrphanMarksReply) error {
			if reply.HasMore {
				return fmt.Errorf("more than %d uncommitted writes await their clean-up", maxPrepareCount)
			}
			return nil
		},
	}.run(ctx, d.client)
	if err != nil {
		return nil, err
	}
	lacking := map[record.WriteID]record.Key{}
	for index := range listed.disks.All() {
		for _, prepared := range listed.byDisk[index].Marks {
			lacking[prepared.WriteID] = prepared.Key
		}
	}
	for _, held := range listed.byDisk[d.id.Index].Marks {
		delete(lacking, held.WriteID)
	}
	return lacking, nil
}
