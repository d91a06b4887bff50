package heal

import (
	"context"
	"errors"
	"slices"
	"sync"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/system/timing"
)

// A set that serves during a search for lost objects can link the files of one into a record behind the cursor.

// retainLinks keeps disks from pruning their links until finish, which fails if one has pruned any meanwhile.
func (c setClient) retainLinks(ctx context.Context, disks layout.DiskMask) (finish func() error, _ error) {
	call := setCall[diskapi.DiskRequest, diskapi.RetainLinksReply]{
		operation: "retain links", method: diskapi.RetainLinks, disks: disks, required: disks.Count(),
		build: func(id layout.DiskID) *diskapi.DiskRequest { return &diskapi.DiskRequest{Disk: id} },
	}
	first, err := call.run(ctx, c)
	if err != nil {
		return nil, err
	}
	var renewals sync.WaitGroup
	renewalContext, stopRenewals := context.WithCancel(ctx)
	renewals.Go(func() {
		for timing.Sleep(renewalContext, diskapi.LinkRetention/8) {
			_, _ = call.run(renewalContext, c) // finish shows whether a failure has mattered.
		}
	})
	return func() error {
		stopRenewals()
		renewals.Wait()
		last, err := call.run(ctx, c)
		for index := range disks.All() {
			if err == nil && last.byDisk[index].PruneCount != first.byDisk[index].PruneCount {
				err = errors.New("the search for lost objects was interrupted for so long that it may have missed a version; run the command again")
			}
		}
		return err
	}, nil
}

// visitLinkedObjects calls check with the current records of the writes that the disks of reader have linked. For a write that
// has been replaced, or that check returns as replaced, it continues with the writes that have linked its files.
func (r *pageReader) visitLinkedObjects(ctx context.Context, check func([]diskapi.Change) (replaced []record.WriteID, _ error)) error {
	isVisited := map[record.WriteID]bool{}
	var visit func([]diskapi.LinkedWrite) error
	visit = func(writes []diskapi.LinkedWrite) error {
		keys, isPending := keySet{}, map[record.WriteID]bool{}
		for _, write := range writes {
			if !isVisited[write.WriteID] {
				keys[write.Key], isVisited[write.WriteID], isPending[write.WriteID] = struct{}{}, true, true
			}
		}
		objects, err := r.lookUpObjects(ctx, keys)
		if err != nil {
			return err
		}
		objects = slices.DeleteFunc(objects, func(item diskapi.Change) bool { return !isPending[item.Record.Version.WriteID] })
		for _, item := range objects {
			delete(isPending, item.Record.Version.WriteID)
		}
		replaced, err := check(objects)
		for id := range isPending {
			replaced = append(replaced, id)
		}
		for index := range r.disks.All() {
			if err == nil {
				err = r.client.visitLinkTargets(ctx, index, replaced, visit)
			}
		}
		return err
	}
	for index := range r.disks.All() {
		if err := r.client.visitLinkedWrites(ctx, index, record.WriteID{}, visit); err != nil {
			return err
		}
	}
	return nil
}
