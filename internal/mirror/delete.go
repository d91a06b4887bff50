package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"unicode/utf8"

	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/state"
	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/mirror/transfer"
	"shardwalk/internal/s3/s3client"
)

// deleteExtras deletes all extras or, if they exceed the limit, none. Those that are in the way of a copy go first.
func (r *run) deleteExtras(ctx context.Context, last *plan) error {
	if err := r.deferDoubtfulExtras(ctx, last); err != nil {
		return err
	}
	var deleteCount int64
	err := sorted.Visit(r.extras.Iterate(), func(name, _ []byte) error {
		deleteCount++
		if destination, isDirectory := r.destination.(*directory.Directory); isDirectory && r.options.Mode != Check {
			return destination.CheckNotPeerFile(string(name))
		}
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
		if err := r.replaceBlockers(ctx); err != nil {
			return err
		}
	}
	return r.deleteSelected(ctx, func(name []byte) bool { return !r.blocked.isBlocker(name) }, r.destination.Delete)
}

// deferDoubtfulExtras removes from extras what may be the only copy of an object that the source has under another name.
// A source that never gives a conclusive listing would keep them for ever, so there the next run decides.
func (r *run) deferDoubtfulExtras(ctx context.Context, last *plan) error {
	if r.options.Mode != Write || last.isConclusive && !r.hasSkippedChangingObject {
		return nil
	}
	all, records, deferredCount := r.extras, r.state.NewCursor(), 0
	defer all.Close()
	r.extras = new(sorted.Table)
	err := sorted.Visit(all.Iterate(), func(name, encoded []byte) error {
		extra := decodeTask(name, encoded).object
		switch absence := state.NewAbsenceRecord(toEntry(extra)); {
		case r.hasSkippedChangingObject:
		case records.Peek(name) == absence:
			return r.extras.Put(name, encoded)
		case !r.mayBeVanished(ctx, extra):
			r.state.Put(name, absence)
		}
		deferredCount++
		return context.Cause(ctx)
	})
	if reason := "the source changed during each listing, so they may have been renamed; the next run deletes them"; deferredCount > 0 {
		if r.hasSkippedChangingObject {
			reason = "they may be earlier copies of a skipped object; exclude that if it never stops changing"
		}
		r.report(Event{Kind: Warned, Err: fmt.Errorf("%d objects are not deleted, because %s", deferredCount, reason)})
	}
	return err
}

// removeFunc is storage.Destination.Delete, or a substitute.
type removeFunc func(ctx context.Context, name string) error

func (r *run) deleteSelected(ctx context.Context, selects func(name []byte) bool, remove removeFunc) error {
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
		isDeleted, err := r.deleteIfAbsent(ctx, next.object.Name, remove)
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
func (r *run) deleteIfAbsent(ctx context.Context, name string, remove removeFunc) (isDeleted bool, err error) {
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
	if err = r.retrier.Do(ctx, func() error { return remove(ctx, name) }); errors.Is(err, storage.ErrChanged) {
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
		if isDeleted, err := r.deleteIfAbsent(ctx, name, r.destination.Delete); !isDeleted {
			return err
		}
	}
	return nil
}
