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
	// excerptMargin is how many entries an excerpt may keep beyond those of its request.
	excerptMargin = 1000
	// positionTimeout is how long an ordinary walk waits for the positions without which it cannot be kept.
	// An idle feed may take longer to start, and the first pages of a wave must not wait for that.
	positionTimeout = 20 * time.Millisecond
)

// excerptKind marks an entry as an excerpt: the result of a repeated shared walk, which is kept and
// revalidated like a block. It serves the pages that would pass many blocks for few entries, such as a
// top-level directory or a queue behind deleted keys.
//
// Invariant: with a delimiter, an excerpt has exactly the first object of its range under each common prefix.
type excerptKind struct {
	// level is one more than the size of the listing's prefix if there is a delimiter, and otherwise one.
	level     int
	delimiter string
}

func (k excerptKind) compare(other excerptKind) int {
	return cmp.Or(cmp.Compare(k.level, other.level), cmp.Compare(k.delimiter, other.delimiter))
}

func (k excerptKind) getRollup() record.Rollup {
	return record.Rollup{Offset: k.level - 1, Delimiter: []byte(k.delimiter)}
}

func (r *walkRequest) getExcerptKind() excerptKind {
	if r.Range.Delimiter == "" {
		return excerptKind{level: 1}
	}
	return excerptKind{r.Range.PrefixSize + 1, r.Range.Delimiter}
}

// readExcerpt is walkEntries, except that it walks only what a revalidated excerpt lacks, and keeps the result
// if the feed's positions arrive within timeout.
func (w *sharedWalker) readExcerpt(ctx context.Context, request walkRequest, timeout time.Duration) (walkReply, error) {
	held, err := w.refreshExcerpt(ctx, &request)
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
	kept := &entry{Bucket: request.Range.Bucket, HistoryID: w.GetHistoryID(), refreshTime: time.Now(), excerpt: request.getExcerptKind()}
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
	kept.Block = kept.Block.Slice(window.Start, window.End, window.EntryCount+excerptMargin).Compact()
	if kept.Positions != nil {
		w.memory.put(kept)
	} else if held != nil {
		w.memory.remove(held.getKey())
	}
	reply.Objects = kept.getObjects()
	return reply, nil
}

// refreshExcerpt returns the excerpt that contains the request's start, as of a time after the call began, or nil.
func (w *sharedWalker) refreshExcerpt(ctx context.Context, request *walkRequest) (*entry, error) {
	start := request.Range.Start
	held := w.memory.findInScope(scope{request.Range.Bucket, request.getExcerptKind()}, start)
	// An excerpt from an earlier start may have skipped the rest of the common prefix that contains this one.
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

// patchRollup is block.Patch for an excerpt with a delimiter. If the first object under a common prefix is
// deleted, the excerpt cannot tell whether another follows, so it ends there; if nothing remains, the result is nil.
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
