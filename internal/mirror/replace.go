package mirror

import (
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/storage"
)

// After a rotation, the content that a copy replaces belongs to another name of the source, and the destination has no
// other copy of it. So a replacement waits for every copy that may have that content. If such a copy fails or its object
// vanishes, it waits for the next listing, and fails after the last (journal/decisions/tools/sync-safety.md).

// maxRoundCount bounds the length of a chain of replacements that is carried out in order.
const maxRoundCount = 100

var errOnlyCopy = errors.New("not replaced, because it may be the only copy of an object of the source that could not be copied under another name")

// replacementGuard is the state of one listing's replacements.
type replacementGuard struct {
	// pending has the objects of the current round, or is nil if that has no order.
	pending *contentSet
	// uncopied has the objects that have vanished or failed, and copiedDigests and copiedNames those that are published.
	uncopied                   contentSet
	copiedDigests, copiedNames numberSet
	growingFiles               growingFiles
	// isFinal means that no listing follows.
	isFinal bool

	// The run's mutex guards the fields below. waiting has the tasks of the next round.
	waiting      sorted.Table
	waitingCount int64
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
func (r *run) applyInRounds(ctx context.Context, iterate func() sorted.Iterator) error {
	guard, isOrdered := r.replacements, r.options.Mode == Write && !r.isDestinationEmpty
	var current sorted.Table
	defer current.Close()
	for roundCount := 1; ; roundCount++ {
		var taskCount int64
		if guard.pending, guard.needsListing = nil, false; isOrdered {
			guard.pending = new(contentSet)
			err := sorted.Visit(iterate(), func(name, encoded []byte) error {
				if next := decodeTask(name, encoded); next.action != actionDelete {
					if guard.pending.add(next.object, r.source); roundCount == 1 && !guard.isFinal {
						r.noteIfGrowing(next.object)
					}
				}
				taskCount++
				return nil
			})
			if err != nil {
				return err
			}
		}
		if err := r.applyTasks(ctx, iterate()); err != nil || guard.waitingCount == 0 {
			return err
		}
		// Without progress, the tasks wait for each other, as after a swap, or for themselves.
		if isOrdered = guard.waitingCount < taskCount && roundCount < maxRoundCount; !isOrdered && guard.needsListing {
			return nil
		}
		current.Close()
		current, iterate = guard.takeWaiting(), current.Iterate
	}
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
	needsListing := match != matchNone && !guard.isFinal
	if !needsListing && !isPending {
		return true, nil
	}
	r.update(func() error {
		guard.waitingCount++
		guard.needsListing = guard.needsListing || needsListing
		return guard.waiting.Put([]byte(next.object.Name), appendTask(nil, next.action, toEntry(next.object), toEntry(old), toEntry(next.otherContent)))
	})
	r.options.Progress.FinishedCount.Add(-1) // The task is counted again.
	return false, nil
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
		r.replacements.uncopied.add(object, r.source)
		r.failTask(ctx, object.Name, err)
	}
}
