package mirror

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/storage"
)

// After a rotation, the content that a copy replaces belongs to another name of the source, and the destination has no
// other copy of it. So a replacement waits for every copy that may have that content. If such a copy fails or its object
// vanishes, it waits for the next listing, and fails after the last (journal/decisions/tools/sync-safety.md).

const (
	// maxRoundCount bounds the length of a chain of replacements that is carried out in order.
	maxRoundCount = 100
	// maxHashedBytes is the size up to which a file is hashed to tell whether the destination has it under another name.
	maxHashedBytes = 4 << 20
)

var errOnlyCopy = errors.New("not replaced, because it may be the only copy of an object that has moved to another name, and has failed or was skipped there; repair or exclude that one")

// replacementGuard is the state of one listing's replacements.
type replacementGuard struct {
	// pending has the objects of the current round, or is nil if that has no order.
	pending *contentSet
	// uncopied has the objects that have vanished or failed, and copiedDigests and copiedNames those that are published.
	uncopied                   contentSet
	copiedDigests, copiedNames numberSet
	growingFiles               growingFiles
	// inexactSince is the start of the listing, or zero if that is exact.
	inexactSince time.Time
	// blocked has the objects of the blocked copies and of postponed. It is nil once those copies have ended.
	blocked *contentSet
	// isFinal means that no listing follows.
	isFinal bool

	// The run's mutex guards the fields below. waiting has the tasks of the next round.
	waiting      sorted.Table
	waitingCount int64
	// postponed has the replacements that wait for the blocked copies.
	postponed sorted.Table
	// needsListing means that a waiting task matches uncopied.
	needsListing bool
}

func (g *replacementGuard) noteCopied(object storage.Object) {
	g.copiedNames.add(xxh3.HashString(object.Name))
	if digest := parseDigest(object.ETag); digest != nil {
		g.copiedDigests.add(shortenDigest(*digest))
	}
}

// applyInRounds carries out the tasks of iterate, except the replacements that it leaves waiting for another listing.
func (r *run) applyInRounds(ctx context.Context, iterate func() sorted.Iterator) (err error) {
	guard, isOrdered := r.replacements, r.options.Mode == Write && !r.isDestinationEmpty
	var current sorted.Table
	defer current.Close()
	for roundCount := 1; ; roundCount++ {
		var taskCount int64
		if guard.pending, guard.needsListing = nil, false; isOrdered {
			if taskCount, err = r.collectPending(ctx, iterate(), roundCount == 1 && !guard.isFinal); err != nil {
				return err
			}
		}
		if err := r.applyTasks(ctx, iterate()); err != nil {
			return err
		}
		// Without progress, the tasks wait for each other, as after a swap, or for themselves. The second round knows more about files.
		isOrdered = roundCount < maxRoundCount && guard.waitingCount > 1 && (guard.waitingCount < taskCount || roundCount == 1 && r.source.IsDirectory())
		isLast := guard.waitingCount == 0 || !isOrdered && guard.needsListing
		if roundCount == 1 || isLast { // Each confirmation may list the whole destination.
			if err := r.confirmCopies(ctx); err != nil || isLast {
				return err
			}
		}
		current.Close()
		current, iterate = guard.takeWaiting(), current.Iterate
	}
}

// collectPending counts the tasks of a round. It hashes files only after the first, when just replacements remain.
func (r *run) collectPending(ctx context.Context, tasks sorted.Iterator, isFirstRound bool) (int64, error) {
	pending, taskCount := new(contentSet), new(atomic.Int64)
	r.replacements.pending = pending
	if !isFirstRound {
		err := r.forEachTask(ctx, tasks, func(next task) {
			pending.add(r.describeContent(ctx, next.object), r.source)
			r.noteIfMoved(ctx, next.object)
			taskCount.Add(1)
		})
		return taskCount.Load(), err
	}
	err := sorted.Visit(tasks, func(name, encoded []byte) error {
		if next := decodeTask(name, encoded); next.action != actionDelete {
			pending.add(next.object, r.source)
			r.noteIfGrowing(next.object)
		}
		taskCount.Add(1)
		return nil
	})
	return taskCount.Load(), err
}

// noteIfMoved finds a file that has left its name before its own copy does, which may be in a round without order.
func (r *run) noteIfMoved(ctx context.Context, object storage.Object) {
	if !r.source.IsDirectory() {
		return
	}
	if current, err := r.source.FindListed(ctx, object.Name); errors.Is(err, storage.ErrNotFound) || err == nil && !directory.IsWrittenInPlace(object, current) {
		r.vanished.add(object, r.source)
		r.noteUncopied(object, err != nil)
	}
}

// describeContent gives a small file of the source its MD5 as the ETag, because many such files share a size.
func (r *run) describeContent(ctx context.Context, object storage.Object) storage.Object {
	if r.source.IsDirectory() && object.Size > 0 && object.Size <= maxHashedBytes {
		if digest := r.copier.FindFileDigest(ctx, r.source, object); digest != nil {
			object.ETag = storage.ETag{Digest: *digest}.String()
		}
	}
	return object
}

// takeWaiting returns the waiting tasks, which the caller closes.
func (g *replacementGuard) takeWaiting() sorted.Table {
	waiting := g.waiting
	g.waiting, g.waitingCount = sorted.Table{}, 0
	return waiting
}

// finishReplacements follows the last listing.
func (r *run) finishReplacements(ctx context.Context) error {
	if r.replacements.waitingCount == 0 {
		return nil
	}
	r.replacements.isFinal = true
	waiting := r.replacements.takeWaiting()
	defer waiting.Close()
	return r.applyInRounds(ctx, waiting.Iterate)
}

// applyPostponed follows the publication or the failure of the blocked copies.
func (r *run) applyPostponed(ctx context.Context) error {
	guard, postponed := r.replacements, r.replacements.postponed
	defer postponed.Close()
	guard.blocked, guard.postponed, guard.isFinal = nil, sorted.Table{}, true
	if _, _, hasTask := postponed.Iterate().Next(); !hasTask {
		return nil
	}
	return r.applyInRounds(ctx, postponed.Iterate)
}

func (t task) encodeReplacement() []byte {
	return appendTask(nil, t.action, toEntry(t.object), toEntry(t.other), toEntry(t.otherContent))
}

// admitReplacement reports whether next may be copied now. Otherwise the task fails, or waits for a later round.
func (r *run) admitReplacement(ctx context.Context, next task) (bool, error) {
	guard, old := r.replacements, next.other
	if old.Size <= 0 || old.ETag == next.object.ETag && old.Size == next.object.Size { // Only the headers differ.
		return true, nil
	}
	findDigest := func() *storage.Digest { return r.findOtherDigest(ctx, &next) }
	match := guard.uncopied.matchContent(old.Size, findDigest)
	if match == matchDigest && guard.copiedDigests.contains(shortenDigest(*findDigest())) {
		match = matchNone
	}
	isPending := guard.pending != nil && guard.pending.matchContent(old.Size, findDigest) > matchUnproven
	for _, file := range r.findGrownFiles(ctx, old) {
		if isPending = isPending || guard.pending != nil && guard.pending.sizes.contains(uint64(file.Size)); guard.uncopied.sizes.contains(uint64(file.Size)) {
			match = matchDigest
		}
	}
	// Where all objects have one size, that is no evidence, and would stop every replacement from a busy source.
	if guard.isFinal && (match == matchDigest || match == matchSize && old.Size != next.object.Size) {
		return false, errOnlyCopy
	}
	// The listing may have missed the old content under its new name. A later listing has the same gap for another
	// replacement, so it leaves that to the next run: its object has changed during this one.
	nameHash, isRecent := xxh3.HashString(old.Name), r.isWrittenDuringListing(next.object)
	if isRecent && r.listingCount > 1 && !r.owedNames.contains(nameHash) {
		r.vanished.add(next.object, r.source) // It may have been renamed to this name.
		r.noteUncopied(next.object, false)
		r.skipObject(next, next.object, true)
		return false, nil
	}
	needsListing := (match != matchNone || isRecent && r.listingCount == 1) && !guard.isFinal
	if needsListing || r.listingCount == 1 {
		r.owedNames.add(nameHash)
	}
	if !needsListing && !isPending && guard.blocked != nil && guard.blocked.matchContent(old.Size, findDigest) > matchUnproven {
		guard.blocked.add(next.object, r.source)
		r.update(func() error { return guard.postponed.Put([]byte(old.Name), next.encodeReplacement()) })
		r.options.Progress.FinishedCount.Add(-1)
		return false, nil
	} else if !needsListing && !isPending {
		return true, nil
	}
	r.update(func() error {
		guard.waitingCount++
		guard.needsListing = guard.needsListing || needsListing
		return guard.waiting.Put([]byte(next.object.Name), next.encodeReplacement())
	})
	r.options.Progress.FinishedCount.Add(-1) // The task is counted again.
	return false, nil
}

// isWrittenDuringListing is false after an exact listing.
func (r *run) isWrittenDuringListing(object storage.Object) bool {
	const maxKernelTick = 10 * time.Millisecond
	startTime := r.replacements.inexactSince
	if r.source.IsDirectory() {
		return !startTime.IsZero() && directory.GetChangeTime(object).After(startTime.Add(-maxKernelTick))
	}
	return !startTime.IsZero() && object.ModifiedMillis/1000 >= startTime.Unix()
}

// findOtherDigest keeps its result in next, because it may hash a file.
func (r *run) findOtherDigest(ctx context.Context, next *task) *storage.Digest {
	if next.otherContent.ETag == "" {
		next.otherContent.ETag = "unknown"
		if digest := r.copier.FindDestinationDigest(ctx, next.other); digest != nil {
			next.otherContent.ETag = storage.ETag{Digest: *digest}.String()
		}
	}
	return parseDigest(next.otherContent.ETag)
}

// failCopy is failTask for an object of the source.
func (r *run) failCopy(ctx context.Context, object storage.Object, err error) {
	if err != nil {
		r.replacements.uncopied.add(r.describeContent(ctx, object), r.source)
		r.failTask(ctx, object.Name, err)
	}
}
