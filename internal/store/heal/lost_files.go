package heal

import (
	"context"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
)

// A disk may have millions of shard files, and reads them all only in a scrub. Whatever deletes them from outside
// usually deletes many, so a sample finds the loss before the disk is trusted for long (I12).
const (
	// initialFileCount files are checked before a disk counts as healed.
	initialFileCount = 128
	// The next periodicFileCount files are checked at each fileCheckInterval.
	periodicFileCount = 8
	fileCheckInterval = 2 * time.Second
)

// checkShardFiles looks for fileCount shard files above the write id after, and returns where the next call continues.
// If one is lost, it schedules the rebuild of every payload of the disk that has lost a file.
func (d *diskSupervisor) checkShardFiles(ctx context.Context, after record.WriteID, fileCount int) (record.WriteID, error) {
	lost, next, err := d.service.options.Disks.FindLostShardFiles(d.id, after, fileCount)
	if err == nil && len(lost) > 0 {
		err = d.markLostPayloads(ctx)
	}
	if err != nil {
		return after, err
	}
	return next, nil
}

func (d *diskSupervisor) markLostPayloads(ctx context.Context) error {
	isLost := map[record.WriteID]bool{}
	for after, hasMore := (record.WriteID{}), true; hasMore && ctx.Err() == nil; {
		lost, next, err := d.service.options.Disks.FindLostShardFiles(d.id, after, pageSize)
		if err != nil {
			return err
		}
		for _, id := range lost {
			isLost[id] = true
		}
		after, hasMore = next, next != record.WriteID{}
	}
	return d.visitPayloads(ctx, "", func(held *diskapi.Change) (err error) {
		if isLost[held.Record.Version.WriteID] {
			_, err = d.checkPayload(ctx, held.Key, &held.Record, nil)
		}
		return err
	})
}
