package listcache

import (
	"context"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/revalidation"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/walk"
)

const (
	// A walk that does not fill its page is followed by a longer one, of at most maxWalkGrowth times as many
	// records and at most maxWalkRecords.
	maxWalkGrowth  = 8
	maxWalkRecords = 64_000
	// maxWalkTime is the time after which no further walk starts, so that the page can decide to end short.
	maxWalkTime = time.Second
	// After a single walk of over maxWalkTime a longer one could time out, so their size moves toward slowWalkRecords.
	slowWalkRecords = 1024
)

func (r *walkRequest) isValid() bool {
	return r.Range.Start < r.Range.End && r.Range.PrefixSize >= 0 && r.EntryCount > 0
}

func (r *walkRequest) getWindow() revalidation.Window {
	return revalidation.Window{Start: r.Range.Start, End: r.Range.End, EntryCount: r.EntryCount, Rollup: r.getCachedWalkKind().getRollup()}
}

func (r *walkRequest) startsInCommonPrefix() bool {
	return r.getCachedWalkKind().getRollup().FindCommonPrefix([]byte(r.Range.Start)) != nil
}

// WalkEntries walks from query.Start, on this node and without the cache, until it has the entries that the
// query asks for or has spent maxWalkTime. The result has only the first object under each common prefix.
func (c *Cache) WalkEntries(ctx context.Context, query *Query) (walk.Objects, error) {
	reply, err := c.sharedWalker.walkEntries(ctx, *query.getWalkRequest())
	query.recordCount = reply.NextRecordCount
	return reply.Objects, err
}

func (w *sharedWalker) walkEntries(ctx context.Context, request walkRequest) (reply walkReply, err error) {
	var parts []*block.Block
	missing, remaining, recordCount := request.getWindow(), request.Range, max(request.EntryCount, min(request.RecordCount, maxWalkRecords))
	for startTime := time.Now(); len(parts) == 0 || !missing.IsEmpty() && time.Since(startTime) < maxWalkTime; {
		walkStart := time.Now()
		objects, err := w.walker.WalkObjects(ctx, remaining, recordCount)
		if err != nil {
			return walkReply{}, err
		}
		previousCount := missing.EntryCount
		missing = missing.Advance(objects.Block)
		// The next walk starts after the last common prefix, whose first object this part has.
		part := *objects.Block
		part.End = min(max(part.End, missing.Start), remaining.End)
		parts, remaining.Start = append(parts, &part), part.End
		foundCount := previousCount - missing.EntryCount
		reply.Objects.BucketFence = max(reply.Objects.BucketFence, objects.BucketFence)
		reply.HasManyTombstones = reply.HasManyTombstones || foundCount == 0 && recordCount > w.blockRecords
		nextCount := estimateWalkRecords(recordCount, foundCount, missing.EntryCount)
		if time.Since(walkStart) >= maxWalkTime {
			nextCount = min(nextCount, max(recordCount/2, slowWalkRecords))
		}
		recordCount = nextCount
	}
	reply.NextRecordCount = recordCount
	reply.Objects.Block = rollUp(block.Join(parts), request.Range.Start, missing.Rollup)
	return reply, nil
}

// estimateWalkRecords returns the size of the walk that finds missingCount entries, after one of recordCount
// records found foundCount. The others were tombstones, or objects under common prefixes that many sets share.
func estimateWalkRecords(recordCount, foundCount, missingCount int) int {
	limit := min(maxWalkGrowth*recordCount, maxWalkRecords)
	if foundCount == 0 {
		return limit
	}
	return min(limit, recordCount*(missingCount+missingCount/16+1)/foundCount+1)
}

// extractWindow returns the part of source that window needs, with one object for each common prefix.
func extractWindow(source *block.Block, window revalidation.Window) *block.Block {
	if len(window.Rollup.Delimiter) == 0 || !source.Contains(window.Start) {
		return source.Slice(window.Start, window.End, window.EntryCount)
	}
	return rollUp(source.Truncate(min(window.Advance(source).Start, window.End)), window.Start, window.Rollup)
}

// rollUp returns the part of source from start on, with only the first object under each common prefix.
func rollUp(source *block.Block, start string, rollup record.Rollup) *block.Block {
	if len(rollup.Delimiter) == 0 && start == source.Start {
		return source
	}
	var builder block.Builder
	var iterator block.Iterator
	for hasEntry := iterator.Seek(source, start); hasEntry; {
		builder.AddEntry(&iterator)
		if commonPrefix := rollup.FindCommonPrefix(iterator.Name); commonPrefix != nil {
			hasEntry = iterator.Seek(source, record.PrefixEnd(string(commonPrefix)))
		} else {
			hasEntry = iterator.Next()
		}
	}
	return builder.Finish(start, source.End)
}
