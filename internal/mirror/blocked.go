package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/mirror/transfer"
	"shardwalk/internal/system/timing"
)

const (
	// maxBlockerCount bounds the memory of blockedCopies. Further blocked copies fail.
	maxBlockerCount = 500_000
	// lookupCacheTimeout exceeds the second for which FUSE caches a lookup by default.
	lookupCacheTimeout  = 10 * time.Second
	lookupRetryInterval = 250 * time.Millisecond
)

// blockedCopies are the copies that wait for a delete, as when a file of the source has become a directory.
// They stay staged, so that no failure of the source can come between that delete and their rename.
type blockedCopies struct {
	// tasks are encoded by add.
	tasks sorted.Table
	count int
	// paths has the results of foldPath for the entries that are in the way.
	paths map[string]struct{}
	// foldsNames is that of the destination.
	foldsNames bool
	// isClosed makes further blocked copies fail.
	isClosed bool
}

func (b *blockedCopies) hasRoom() bool { return !b.isClosed && len(b.paths) < maxBlockerCount }

func (b *blockedCopies) foldPath(path string) string {
	if b.foldsNames {
		return storage.FoldName(path)
	}
	return path
}

func (b *blockedCopies) add(blocked *pendingCopy, cause *storage.BlockedError) error {
	if b.paths == nil {
		b.paths, b.foldsNames = map[string]struct{}{}, cause.FoldsNames
	}
	b.paths[b.foldPath(cause.Path)] = struct{}{}
	b.count++
	encoded := msgp.AppendString(msgp.AppendBool(msgp.AppendUint64(nil, blocked.StagedID), blocked.IsSettled), cause.Error())
	return b.tasks.Put([]byte(blocked.object.Name), append(encoded, blocked.encode()...))
}

// drain passes each copy to take, with its error as Err, and forgets it. It may be added again meanwhile.
func (b *blockedCopies) drain(take func(*pendingCopy)) error {
	drained := b.tasks
	b.tasks, b.count = sorted.Table{}, 0
	defer drained.Close()
	return sorted.Visit(drained.Iterate(), func(name, encoded []byte) error {
		stagedID, encoded, idErr := msgp.ReadUint64Bytes(encoded)
		isSettled, encoded, settledErr := msgp.ReadBoolBytes(encoded)
		message, encoded, messageErr := msgp.ReadStringBytes(encoded)
		if err := errors.Join(idErr, settledErr, messageErr); err != nil {
			return err
		}
		source := decodeTask(name, encoded)
		written := storage.Written{
			Object:   storage.Object{Name: source.object.Name, Size: source.object.Size},
			StagedID: stagedID, Replaces: source.action == actionReplace, Err: errors.New(message),
		}
		if stagedID == 0 { // It is a directory, which may be a marker.
			written.ETag = source.object.ETag
		}
		take(&pendingCopy{source, transfer.Result{Written: written, IsSettled: isSettled}})
		return nil
	})
}

// isBlocker reports whether name is an entry that is in the way, or lies under one.
func (b *blockedCopies) isBlocker(name []byte) bool {
	if len(b.paths) == 0 {
		return false
	}
	for path := b.foldPath(string(name)); path != ""; path = path[:max(strings.LastIndexByte(path, '/'), 0)] {
		if _, isFound := b.paths[path]; isFound {
			return true
		}
	}
	return false
}

func (b *blockedCopies) reset() {
	b.tasks.Close()
	*b = blockedCopies{}
}

// checkBlockersAreDeletable fails if an entry that is in the way will remain. Deleting the others could remove the old
// name of an object whose copy then fails.
func (r *run) checkBlockersAreDeletable(ctx context.Context) error {
	destination, extras := r.destination.(*directory.Directory), sorted.NewCursor(r.extras.Iterate())
	destination.SkipsTree = func(name []byte) bool { return r.filter.excludesTree(name) && !r.blocked.isBlocker(name) }
	err := destination.NewListing(false).VisitEntries(ctx, func(entry *inventory.Entry) error {
		switch {
		case !r.blocked.isBlocker(entry.Key):
		case entry.Size == storage.SizeOfParent && r.filter.selectsName(entry.Key):
		case !extras.Seek(entry.Key) || r.mayBeVanished(ctx, decodeTask(extras.Key, extras.Value).object):
			return fmt.Errorf("nothing is deleted, because a copy needs the name or a directory of %q, which the destination keeps", entry.Key)
		}
		return nil
	})
	return cmp.Or(extras.Err(), err)
}

// failBlockedCopies reports those that no delete has made room for.
func (r *run) failBlockedCopies(ctx context.Context) error {
	return r.blocked.drain(func(blocked *pendingCopy) {
		r.replacements.uncopied.add(r.describeContent(ctx, blocked.object), r.source)
		r.fail(blocked.Name, blocked.Err)
	})
}

// discardBlockedCopies precedes a listing, which plans them again.
func (r *run) discardBlockedCopies() error {
	defer r.blocked.reset()
	return r.blocked.drain(func(blocked *pendingCopy) { r.destination.Discard(blocked.Written) })
}

// replaceBlockers moves the entries that are in the way, publishes the blocked copies, and only then deletes those entries.
func (r *run) replaceBlockers(ctx context.Context) error {
	if err := r.checkBlockersAreDeletable(ctx); err != nil {
		return err
	}
	displacement, err := r.destination.(*directory.Directory).BeginDisplacement()
	if err != nil {
		return err
	}
	// The copies are published even if the run ends after some of the moves.
	err = errors.Join(r.deleteSelected(ctx, r.blocked.isBlocker, displacement.Displace), r.publishBlockedCopies(ctx))
	if err == nil {
		err = r.applyPostponed(ctx)
	}
	if err = cmp.Or(err, context.Cause(ctx)); err == nil && r.summary.FailedCount == 0 {
		return displacement.DeleteFiles()
	}
	r.report(Event{Kind: Warned, Err: fmt.Errorf("the files that were in the way of a copy remain in %s until a run succeeds", displacement)})
	return cmp.Or(err, fmt.Errorf("%d of the keys failed", r.summary.FailedCount))
}

// publishBlockedCopies follows the moves that make room for them. A mount that ignores letter case may have cached the
// lookup of a name in another spelling, which the move does not invalidate. So a copy that is still blocked is repeated.
func (r *run) publishBlockedCopies(ctx context.Context) error {
	deadline := time.Now().Add(lookupCacheTimeout)
	for {
		r.blocked.isClosed = !r.blocked.foldsNames || r.summary.FailedCount > 0 || ctx.Err() != nil || time.Now().After(deadline)
		publisher := r.startPublisher()
		err := r.blocked.drain(func(blocked *pendingCopy) { publisher.add(blocked.task, blocked.Result) })
		if publisher.finish(); err != nil || r.blocked.count == 0 {
			return err
		}
		timing.Sleep(ctx, lookupRetryInterval)
	}
}
