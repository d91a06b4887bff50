package listcache

import (
	"context"
	"errors"

	"shardwalk/internal/disk/record"
	"shardwalk/internal/listing/block"
	"shardwalk/internal/listing/boundary"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/replication/walk"
)

const (
	// minBucketProbes is the number of a bucket's recent probes from which a gateway asks owners for them.
	minBucketProbes = 8
	// minSliceFetches is the number of recent slices of a block from which a gateway copies all of it.
	minSliceFetches = 3
	// maxSplitHops bounds the pieces of an oversized range that a request passes through to reach its position.
	maxSplitHops = 3
	// maxJoinedEntries bounds the entries that a page copies to join the slices of two blocks.
	maxJoinedEntries = 2048
)

// ErrNotWorthwhile means that a fresh walk is the cheaper way to answer the query. It is not a failure.
var ErrNotWorthwhile = errors.New("no block is worth walking for the query")

// Access is what a gateway knows about the lister behind a query. It affects only speed.
type Access uint8

// The kinds of access.
const (
	// AccessProbe may be a listing's only page.
	AccessProbe Access = iota
	// AccessRoaming continues a pass whose previous page another gateway served.
	AccessRoaming
	// AccessSticky continues a pass whose previous page this gateway served.
	AccessSticky
)

// Query asks for the objects of a bucket from Start on.
type Query struct {
	Bucket record.BucketID
	// Start is less than End, where the listing ends.
	Start, End string
	// EntryCount is the number of objects that the caller expects to use.
	EntryCount int
	// Epoch is from TakeEpoch. Zero asks for the state after the call began.
	Epoch  uint64
	Access Access
	// ListedCount estimates the objects that the pass has listed so far. Readahead grows with it.
	ListedCount int
	// IsSparse is set if the caller skips common prefixes, and so wants no block unless the range is short.
	IsSparse bool
}

// Get returns a block that contains query.Start, and that may start earlier and end before or after query.End.
func (c *Cache) Get(ctx context.Context, query *Query) (walk.Objects, error) {
	if query.Epoch == 0 && c.rewalks {
		return walk.Objects{}, ErrNotWorthwhile
	}
	found := c.memory.find(query.Bucket, query.Start)
	if found != nil && query.IsSparse && found.Block.End < query.End {
		found = nil
	}
	c.readAhead(query, found)
	found, err := c.findEntry(ctx, query, found)
	if err != nil {
		return walk.Objects{}, err
	}
	if query.Epoch != 0 {
		_, err = c.feed.CheckQuorum(ctx)
		return walk.Objects{Block: found.Block, BucketFence: found.BucketFence}, err
	}
	current, err := c.revalidate(ctx, c.slicePage(query, found), 0)
	if errors.Is(err, changefeed.ErrNotCovered) {
		// An epoch taken now proves freshness too, and all listers then share one new walk of the block.
		withEpoch := *query
		if withEpoch.Epoch, err = c.TakeEpoch(ctx, query.Bucket); err == nil {
			return c.Get(ctx, &withEpoch)
		}
	}
	if err != nil {
		return walk.Objects{}, err
	}
	return walk.Objects{Block: current.Block, BucketFence: current.BucketFence}, nil
}

// slicePage returns the part of found that query needs. It continues into the next block if that is in memory,
// so that a page across a boundary also needs only one revalidation.
func (c *Cache) slicePage(query *Query, found *entry) *entry {
	part, next := *found, *query
	part.Block = found.Block.Slice(query.Start, query.End, query.EntryCount)
	if next.Start = found.Block.End; part.Block.End < next.Start || next.Start >= query.End || query.EntryCount > maxJoinedEntries {
		return &part
	}
	following := c.memory.get(blockKey{query.Bucket, next.Start})
	if !following.satisfies(0) {
		return &part
	}
	if positions := changefeed.MergePositions(found.Positions, following.Positions); positions != nil {
		c.readAhead(&next, following)
		rest := following.Block.Slice(next.Start, query.End, query.EntryCount-part.Block.Count())
		part.Block, part.Positions = block.Concatenate([]*block.Block{part.Block, rest}), positions
		part.BucketFence = max(found.BucketFence, following.BucketFence)
	}
	return &part
}

// findEntry returns an entry that contains query.Start and satisfies query.Epoch. local is the one in memory, or nil.
func (c *Cache) findEntry(ctx context.Context, query *Query, local *entry) (*entry, error) {
	if local.satisfies(query.Epoch) {
		return local, nil
	}
	if query.Access == AccessProbe && c.bucketProbes.add(query.Bucket) < minBucketProbes {
		return nil, ErrNotWorthwhile
	}
	span, err := c.locate(ctx, query.Bucket, query.Start, local)
	if err != nil {
		return nil, err
	}
	if query.IsSparse && span.End < query.End {
		// A directory that straddles one boundary is as cheap as any other.
		if next, err := c.boundaries.Locate(ctx, query.Bucket, span.End); err != nil || next.End < query.End {
			return nil, errors.Join(ErrNotWorthwhile, err)
		}
	}
	for hopCount := 1; ; hopCount++ {
		found, err := c.fetchSpan(ctx, query, span, local != nil)
		if err != nil || found.Block.Contains(query.Start) {
			return found, err
		}
		if span.Start, local = found.Block.End, nil; hopCount >= maxSplitHops {
			span.Start = query.Start
		}
	}
}

// locate returns the span of local, or if that is nil, the span that contains name.
func (c *Cache) locate(ctx context.Context, bucket record.BucketID, name string, local *entry) (boundary.Span, error) {
	if local != nil {
		return boundary.Span{Bucket: bucket, Start: local.Block.Start, End: local.Block.End}, nil
	}
	return c.boundaries.Locate(ctx, bucket, name)
}

// fetchSpan returns the block that starts span, or only a slice of it if the gateway is unlikely to need the rest.
func (c *Cache) fetchSpan(ctx context.Context, query *Query, span boundary.Span, isLocal bool) (*entry, error) {
	// A page that skips common prefixes may ask for the whole block, and each such slice costs as much as a copy.
	mayCopy := query.Access == AccessRoaming || query.EntryCount >= c.blockRecords
	if c.keepsCopies && (isLocal || query.Access == AccessSticky || mayCopy && c.sliceFetches.add(getSpanKey(span)) >= minSliceFetches) {
		return c.obtain(ctx, &c.copyRefreshes, c.refreshCopy, span, query.Epoch)
	}
	c.metrics.sliceFetches.Inc()
	return c.fetch(ctx, &fetchRequest{
		Bucket: span.Bucket, Start: span.Start, End: span.End, Epoch: query.Epoch,
		SliceStart: query.Start, SliceEnd: min(query.End, block.EndOfBucket), SliceCount: query.EntryCount, IsProbe: query.Access == AccessProbe,
	})
}
