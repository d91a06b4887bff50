package listcache

import (
	"context"
	"errors"
	"time"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/listing/block"
	"shardwalk/internal/listing/boundary"
	"shardwalk/internal/listing/changefeed"
)

// recentAge is the age beyond which a block is refreshed as a whole before pages without an epoch use it.
// It keeps short the list of changes that each such page must fetch.
const recentAge = 2 * time.Second

// maxPatchedFactor times the mean block is the size beyond which a refreshed block is cut.
const maxPatchedFactor = 2 * maxBlockFactor

// satisfies reports whether the entry may serve a pass with epoch. For epoch zero it is only a basis, which each page revalidates.
func (e *entry) satisfies(epoch uint64) bool {
	if epoch == 0 {
		return e != nil && time.Since(e.refreshTime) < recentAge
	}
	return e != nil && e.Stamp >= epoch
}

func getSpanKey(span boundary.Span) blockKey { return blockKey{span.Bucket, span.Start} }

type refreshFunc func(span boundary.Span, epoch uint64) (*entry, error)

// obtain returns the block that starts span, fresh enough for epoch.
func (c *Cache) obtain(ctx context.Context, flights *coalesce.Flights[blockKey, *entry], refresh refreshFunc, span boundary.Span, epoch uint64) (*entry, error) {
	if current := c.memory.get(getSpanKey(span)); current.satisfies(epoch) {
		return current, nil
	}
	for {
		// A shared refresh may have begun before this pass did, so its stamp is checked again.
		refreshed, err := flights.Do(ctx, getSpanKey(span), func() (*entry, error) { return refresh(span, epoch) })
		if err != nil || epoch == 0 || refreshed.satisfies(epoch) {
			return refreshed, err
		}
	}
}

// refreshStale brings stale, which may be nil, up to date: by revalidation if possible, or else by replace.
func (c *Cache) refreshStale(stale *entry, epoch uint64, replace func() (*entry, error)) (refreshed *entry, err error) {
	switch {
	case stale.satisfies(epoch):
		refreshed = stale
	case stale != nil && !c.rewalks:
		if refreshed, err = c.revalidate(c.lifetime, stale, epoch); !errors.Is(err, changefeed.ErrNotCovered) {
			break
		}
		fallthrough
	default:
		refreshed, err = replace()
	}
	if err != nil {
		return nil, err
	}
	refreshed = c.cutOversized(refreshed)
	c.memory.put(refreshed)
	return refreshed, nil
}

// cutOversized keeps only the start of a block that patches have made too large. The rest of its range is walked as other blocks.
func (c *Cache) cutOversized(source *entry) *entry {
	whole := source.Block
	if whole.Count() <= maxPatchedFactor*c.blockRecords {
		return source
	}
	cut := *source
	// Concatenate copies the slice, which would otherwise retain the whole block.
	cut.Block = block.Concatenate([]*block.Block{whole.Slice(whole.Start, whole.End, c.blockRecords)})
	return &cut
}

// revalidate returns stale as of a time after the call began.
func (c *Cache) revalidate(ctx context.Context, stale *entry, epoch uint64) (*entry, error) {
	refreshed := &entry{Bucket: stale.Bucket, Stamp: c.getMarker(stale.Bucket).observe(max(epoch, stale.Stamp)), refreshTime: time.Now()}
	result, err := c.feed.Revalidate(ctx, stale.Bucket, stale.Block.Start, stale.Block.End, stale.Positions)
	if err != nil {
		if errors.Is(err, changefeed.ErrNotCovered) {
			c.metrics.uncovered.Inc()
		}
		return nil, err
	}
	c.metrics.revalidations.Inc()
	refreshed.Block, refreshed.Positions = block.Patch(stale.Block, result.Changes), result.Positions
	refreshed.BucketFence = max(stale.BucketFence, result.BucketFence)
	return refreshed, nil
}

// refreshCopy refreshes a gateway's copy of a block.
func (c *Cache) refreshCopy(span boundary.Span, epoch uint64) (*entry, error) {
	return c.refreshStale(c.memory.get(getSpanKey(span)), epoch, func() (*entry, error) {
		c.metrics.copyFetches.Inc()
		return c.fetch(c.lifetime, &fetchRequest{Bucket: span.Bucket, Start: span.Start, End: span.End, Epoch: epoch})
	})
}
