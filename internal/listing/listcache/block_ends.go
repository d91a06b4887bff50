package listcache

import (
	"context"
	"slices"
	"sort"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/boundary"
	"shardwalk/internal/record"
)

// A span with too few samples consists of many blocks. This file remembers where they end, so that a page does not
// fetch all earlier ones. Like any boundary, such an end affects only speed.

const (
	maxOversizedSpans = 128
	maxSpanBlockEnds  = 8192
)

// locateBlock returns the span that contains name, from the last known end of a block at or before name.
func (c *Cache) locateBlock(ctx context.Context, bucket record.BucketID, name string) (boundary.Span, error) {
	span, err := c.boundaries.Locate(ctx, bucket, name)
	ends, _ := c.blockEnds.Get(span)
	if next := sort.Search(len(ends), func(index int) bool { return ends[index] > name }); next > 0 {
		span.Start = ends[next-1]
	}
	return span, err
}

// recordBlockEnd replaces the known ends within passed by its own. Of two concurrent calls, one may have no effect.
func (c *Cache) recordBlockEnd(span boundary.Span, passed *block.Block) {
	if passed.End <= span.Start {
		return
	}
	ends, _ := c.blockEnds.Get(span)
	ends = slices.DeleteFunc(slices.Clone(ends), func(end string) bool { return passed.Start < end && end <= passed.End })
	if index, _ := slices.BinarySearch(ends, passed.End); len(ends) < maxSpanBlockEnds {
		c.blockEnds.Add(span, slices.Insert(ends, index, passed.End))
	}
}
