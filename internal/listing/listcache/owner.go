package listcache

import (
	"context"
	"fmt"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/listing/block"
	"shardwalk/internal/listing/boundary"
	"shardwalk/internal/replication/walk"
)

const (
	// minBlockProbes is the number of recent probes from which walking a block is cheaper than walking for each.
	minBlockProbes = 4
	// maxBlockFactor times the mean block is the size at which a walk stops. The rest of its range becomes another block.
	maxBlockFactor = 4
)

func (r *fetchRequest) getSpan() boundary.Span {
	return boundary.Span{Bucket: r.Bucket, Start: r.Start, End: r.End}
}

func (c *Cache) serveFetch(ctx context.Context, request *fetchRequest) (*fetchReply, error) {
	span := request.getSpan()
	if span.Start >= span.End {
		return nil, fmt.Errorf("%w: start=%q, end=%q", rpc.ErrBadRequest, span.Start, span.End)
	}
	if request.IsProbe && c.memory.get(getSpanKey(span)) == nil && c.blockProbes.add(getSpanKey(span)) < minBlockProbes {
		return &fetchReply{}, nil
	}
	current, err := c.obtain(ctx, &c.ownerRefreshes, c.refreshOwned, span, request.Epoch)
	if err != nil {
		return nil, err
	}
	served := *current
	if request.SliceCount > 0 {
		served.Block = current.Block.Slice(request.SliceStart, request.SliceEnd, request.SliceCount)
	}
	return &fetchReply{Entry: &served, Age: time.Since(current.refreshTime)}, nil
}

func (c *Cache) servePrepare(request *fetchRequest, respond func(*fetchReply, error)) {
	if span := request.getSpan(); span.Start < span.End && !c.memory.get(getSpanKey(span)).satisfies(request.Epoch) {
		c.ownerRefreshes.Start(getSpanKey(span), func() (*entry, error) { return c.refreshOwned(span, request.Epoch) })
	}
	respond(&fetchReply{}, nil)
}

// refreshOwned refreshes a block as its owner.
func (c *Cache) refreshOwned(span boundary.Span, epoch uint64) (*entry, error) {
	stale := c.memory.get(getSpanKey(span))
	if stale == nil {
		stale = c.files.load(getSpanKey(span))
	}
	return c.refreshStale(stale, epoch, func() (*entry, error) { return c.walkBlock(span, epoch) })
}

func (c *Cache) walkBlock(span boundary.Span, epoch uint64) (*entry, error) {
	ctx, cancel := context.WithTimeout(c.lifetime, fetchMethod.Timeout)
	defer cancel()
	if err := c.walks.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("%w: too many block walks are queued", rpc.ErrOverloaded)
	}
	defer c.walks.Release(1)
	// The stamp and the positions are taken before any disk is scanned (I8).
	stamp := c.readStamp(ctx, span.Bucket, epoch)
	positions, err := c.feed.CheckQuorum(ctx)
	if err != nil {
		return nil, err
	}
	walked := &entry{Bucket: span.Bucket, Stamp: stamp, Positions: positions, refreshTime: time.Now()}
	var parts []*block.Block
	remaining := walk.Range{Bucket: span.Bucket, Start: span.Start, End: span.End}
	// One call normally covers the range. More are needed where a cluster has few sets, each of which returns a bounded batch.
	for count := 0; remaining.Start < remaining.End && count < maxBlockFactor*c.blockRecords && len(parts) < 4*maxBlockFactor; {
		objects, err := c.walker.WalkObjects(ctx, remaining, maxBlockFactor*c.blockRecords)
		if err != nil {
			return nil, err
		}
		parts, count, remaining.Start = append(parts, objects.Block), count+objects.Block.Count(), objects.Block.End
		walked.BucketFence = max(walked.BucketFence, objects.BucketFence)
	}
	walked.Block = block.Concatenate(parts)
	c.metrics.walks.Inc()
	c.files.saveLater(walked)
	return walked, nil
}
