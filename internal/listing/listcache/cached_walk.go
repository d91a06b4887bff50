package listcache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/listing/revalidation"
	"shardwalk/internal/record"
)

const (
	// cachedWalkMargin is how many entries a cached walk may keep beyond those of its request.
	cachedWalkMargin = 1000
	// positionTimeout is how long an ordinary walk waits for the positions without which it cannot be kept.
	// An idle feed may take longer to start, and the first pages of a wave must not wait for that.
	positionTimeout = 20 * time.Millisecond
)

// cachedWalkKind marks an entry as a cached walk: the result of a repeated shared walk, which is kept and
// revalidated like a block. It serves the pages that would pass many blocks for few entries, such as a
// top-level directory or a queue behind deleted keys.
//
// Invariant: with a delimiter, a cached walk has exactly the first object of its range under each common prefix.
type cachedWalkKind struct {
	// level is one more than the size of the listing's prefix if there is a delimiter, and otherwise one.
	level     int
	delimiter string
}

func (k cachedWalkKind) compare(other cachedWalkKind) int {
	return cmp.Or(cmp.Compare(k.level, other.level), cmp.Compare(k.delimiter, other.delimiter))
}

func (k cachedWalkKind) getRollup() record.Rollup {
	return record.Rollup{Offset: k.level - 1, Delimiter: []byte(k.delimiter)}
}

func (r *walkRequest) getCachedWalkKind() cachedWalkKind {
	if r.Range.Delimiter == "" {
		return cachedWalkKind{level: 1}
	}
	return cachedWalkKind{r.Range.PrefixSize + 1, r.Range.Delimiter}
}

// readCachedWalk is walkEntries, except that it walks only what a revalidated cached walk lacks, and keeps the result
// if the feed's positions arrive within timeout.
func (w *sharedWalker) readCachedWalk(ctx context.Context, request walkRequest, timeout time.Duration) (walkReply, error) {
	held, err := w.refreshCachedWalk(ctx, &request)
	if err != nil {
		return walkReply{}, err
	}
	window, rest := request.getWindow(), request
	if held != nil {
		missing := window.Advance(held.Block)
		if missing.IsEmpty() {
			return walkReply{Objects: held.getObjects()}, nil
		}
		rest.Range.Start = held.Block.End
	}
	kept := &entry{Bucket: request.Range.Bucket, LineageID: w.GetLineageID(), refreshTime: time.Now(), cachedWalk: request.getCachedWalkKind()}
	// The positions are taken before any disk is scanned. The walk itself reports a lost quorum.
	kept.Positions = w.feed.GetPositions(ctx, timeout)
	w.metrics.sharedWalks.Inc()
	reply, err := w.walkEntries(ctx, rest)
	if err != nil {
		return walkReply{}, err
	}
	kept.Block, kept.BucketFence = reply.Objects.Block, reply.Objects.BucketFence
	if held != nil {
		kept.Block = rollUp(block.Join([]*block.Block{held.Block, kept.Block}), window.Start, window.Rollup)
		kept.Positions, kept.BucketFence = changefeed.MergePositions(held.Positions, kept.Positions), max(held.BucketFence, kept.BucketFence)
	}
	kept.Block = kept.Block.Slice(window.Start, window.End, window.EntryCount+cachedWalkMargin).Compact()
	if kept.Positions != nil {
		w.memory.put(kept)
	} else if held != nil {
		w.memory.remove(held.getKey())
	}
	reply.Objects = kept.getObjects()
	return reply, nil
}

// refreshCachedWalk returns the cached walk that contains the request's start, as of a time after the call began, or nil.
func (w *sharedWalker) refreshCachedWalk(ctx context.Context, request *walkRequest) (*entry, error) {
	start := request.Range.Start
	held := w.memory.findInScope(scope{request.Range.Bucket, request.getCachedWalkKind()}, start)
	// A cached walk from an earlier start may have skipped the rest of the common prefix that contains this one.
	if held == nil || held.Block.Start != start && request.startsInCommonPrefix() {
		return nil, nil
	}
	refreshed, err := w.barrier.Refresh(ctx, held)
	if errors.Is(err, revalidation.ErrUnavailable) {
		return nil, nil
	}
	if errors.Is(err, revalidation.ErrNotCovered) || err == nil && !refreshed.Block.Contains(start) {
		w.memory.remove(held.getKey())
		return nil, nil
	}
	return refreshed, err
}

// patchRollup is block.Patch for a cached walk with a delimiter. If the first object under a common prefix is
// deleted, the cached walk cannot tell whether another follows, so it ends there; if nothing remains, the result is nil.
// It also returns those of unstable that can affect the result.
func patchRollup(source *block.Block, rollup record.Rollup, changes []block.Change, unstable []string) (*block.Block, []string) {
	var iterator block.Iterator
	// compareWithFirst compares name with the first object under its common prefix, and returns -1 if there is none.
	compareWithFirst := func(name string) int {
		commonPrefix := name[:len(rollup.FindCommonPrefix([]byte(name)))]
		if commonPrefix == "" || !iterator.Seek(source, commonPrefix) {
			return -1
		}
		return strings.Compare(name, string(iterator.Name))
	}
	var applied []block.Change
	for _, change := range changes {
		order := compareWithFirst(change.Name)
		if order == 0 && change.Record.Kind != record.KindObject {
			if change.Name == source.Start {
				return nil, nil
			}
			source = source.Truncate(change.Name)
			break
		}
		if order <= 0 {
			applied = append(applied, change)
		}
	}
	if len(applied) > 0 {
		source = rollUp(block.Patch(source, applied), source.Start, rollup)
	}
	return source, slices.DeleteFunc(unstable, func(name string) bool { return name >= source.End || compareWithFirst(name) > 0 })
}
