package mirror

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"unicode/utf8"

	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/mirror/transfer"
	"shardwalk/internal/s3/s3client"
)

// deleteExtras deletes all extras or, if they exceed the limit, none. Those that are in the way of a copy go first.
func (r *run) deleteExtras(ctx context.Context, last *plan) error {
	var deleteCount int64
	err := sorted.Visit(r.extras.Iterate(), func(_, _ []byte) error {
		deleteCount++
		return nil
	})
	if err == nil && r.options.Mode != Check {
		err = r.options.DeleteLimit.check(deleteCount, last.sourceCount, r.initialDestinationCount)
	}
	if err != nil || deleteCount == 0 {
		return err
	} else if r.options.Mode != Write {
		return r.reportTasks(r.extras.Iterate())
	}
	r.options.Progress.PlannedCount.Add(deleteCount)
	if len(r.blocked.paths) > 0 {
		if err := r.checkBlockersAreDeletable(ctx); err != nil {
			return err
		}
		// The copies are published even if the run ends after some of the deletes.
		if err := errors.Join(r.deleteSelected(ctx, r.blocked.isBlocker), r.publishBlockedCopies()); err != nil || r.summary.FailedCount > 0 {
			return err
		}
	}
	return r.deleteSelected(ctx, func(name []byte) bool { return !r.blocked.isBlocker(name) })
}

func (r *run) deleteSelected(ctx context.Context, selects func(name []byte) bool) error {
	// The new name of a renamed object must be durable before the old one goes.
	if err := r.destination.Sync(); err != nil {
		return err
	}
	var parents sorted.Table
	defer parents.Close()
	err := r.forEachTask(ctx, sorted.Filter(r.extras.Iterate(), func(name, _ []byte) bool { return selects(name) }), func(next task) {
		defer r.options.Progress.FinishedCount.Add(1)
		if r.mayBeVanished(ctx, next.object) {
			return
		}
		isDeleted, err := r.deleteIfAbsent(ctx, next.object.Name)
		if r.failTask(ctx, next.object.Name, err); isDeleted {
			r.update(func() error {
				if r.reportLocked(next.toEvent()); !r.destination.IsDirectory() {
					return nil
				}
				return parents.Put([]byte(getParentName(next.object.Name)), appendTask(nil, actionDelete))
			})
		}
	})
	if err != nil {
		return err
	}
	return r.forEachTask(ctx, parents.Iterate(), func(next task) { r.failTask(ctx, next.object.Name, r.pruneDirectories(ctx, next.object.Name)) })
}

// deleteIfAbsent asks the source once more, because the key may have been written again since the listing.
func (r *run) deleteIfAbsent(ctx context.Context, name string) (isDeleted bool, err error) {
	_, err = transfer.Fetch(ctx, r.retrier, func() (storage.Info, error) { return r.source.Stat(ctx, name) })
	if source, isDirectory := r.source.(*directory.Directory); isDirectory && err == nil {
		err = source.CheckSpelling(name)
	} else if err != nil && !isDirectory && !utf8.ValidString(name) { // It is the name of a file, and no key.
		err = storage.ErrNotFound
	} else if s3client.GetStatusCode(err) == http.StatusBadRequest { // Not every store accepts every key in a URL.
		_, err = transfer.Fetch(ctx, r.retrier, func() (storage.Object, error) { return r.source.FindListed(ctx, name) })
	}
	if !errors.Is(err, storage.ErrNotFound) {
		return false, err
	}
	if err = r.retrier.Do(ctx, func() error { return r.destination.Delete(ctx, name) }); errors.Is(err, storage.ErrChanged) {
		return false, nil
	}
	return err == nil, err
}

// getParentName returns "" at the top.
func getParentName(name string) string {
	return name[:strings.LastIndexByte(strings.TrimSuffix(name, "/"), '/')+1]
}

// pruneDirectories removes name and its ancestors while they are empty and the source lacks them.
func (r *run) pruneDirectories(ctx context.Context, name string) error {
	for ; name != "" && r.filter.selectsName([]byte(name)); name = getParentName(name) {
		info, err := r.destination.Stat(ctx, name)
		if errors.Is(err, storage.ErrNotFound) { // Another worker has removed it, and continues.
			return nil
		} else if err != nil || info.Size != 0 {
			return err
		}
		if isDeleted, err := r.deleteIfAbsent(ctx, name); !isDeleted {
			return err
		}
	}
	return nil
}
