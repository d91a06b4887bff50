package listcache

import (
	"shardwalk/internal/block"
	"shardwalk/internal/listing/boundary"
)

const (
	// traversalDepth is how many blocks are walked ahead of a job that lists one directory after another.
	traversalDepth = 2 * maxPageBlocks
	// The blocks ahead of one lister may take a maxOwnerShare-th of the memory of all owners.
	maxOwnerShare = 8
	// One in copyDepthDivisor of the blocks that may be walked ahead of a lister are copied to its gateway.
	copyDepthDivisor = 4
)

// readahead describes the blocks to start after the span that a lister is in.
type readahead struct {
	span boundary.Span
	// end is where the listing ends.
	end   string
	epoch uint64
	depth int
	// copies is set if the nearest blocks are copied to this gateway. The owners of the others only walk them.
	copies bool
}

// prefetch identifies a request to walk a block ahead. epoch is set only if a new epoch needs a new walk.
type prefetch struct {
	key   blockKey
	epoch uint64
}

// readAhead starts the blocks that follow span, fresh for the query's epoch, once for each block that a lister enters.
func (c *Cache) readAhead(query *Query, span boundary.Span, inputs routeInputs) {
	plan := readahead{span: span, end: query.End, epoch: query.Epoch, copies: c.keepsCopies && (query.IsSticky || inputs.hasCopy)}
	if inputs.isLongPass {
		// A pass that ends early has then wasted no more than a multiple of what it listed.
		plan.depth = 1 + 2*boundary.SamplesPerBlock*query.PageCount*query.PageSize/c.blockRecords
	} else if inputs.blockRequests >= minTraversalRequests && query.PageSize >= minLargePageSize {
		plan.depth, plan.end = traversalDepth, block.EndOfBucket
	}
	if plan.depth = min(plan.depth, c.readaheadBlocks); plan.depth > 0 && span.End < plan.end && c.readaheads.add(plan) == 1 {
		go c.startFollowingBlocks(plan)
	}
}

func (c *Cache) startFollowingBlocks(plan readahead) {
	bucket, position := plan.span.Bucket, plan.span.End
	blockBytes := c.memory.getMeanBlockSize(int64(c.blockRecords * typicalEntryBytes))
	ownerBytes := c.memory.capacity * int64(len(c.client.Layout.GetPlacement().StorageNodes()))
	depth, copyDepth := min(plan.depth, int(ownerBytes/maxOwnerShare/blockBytes)), 0
	if plan.copies {
		copyDepth = min((c.readaheadBlocks+copyDepthDivisor-1)/copyDepthDivisor, max(1, int(c.memory.capacity/minCopyBlocks/blockBytes)))
	}
	// Once one copy needs a barrier, the stale copies within twice the depth share it.
	hasBarrier := false
	for distance := 1; distance <= depth && position < plan.end; distance++ {
		local := c.memory.find(bucket, position)
		span, err := c.locate(c.lifetime, bucket, position, local)
		if err != nil {
			return // The request that needs the block reports the error.
		}
		position = span.End
		canRevalidate := c.canRevalidate(local) && c.revalidatesCopies(plan.epoch)
		switch {
		case local.satisfies(plan.epoch):
		case distance <= copyDepth || local != nil && hasBarrier && distance <= 2*copyDepth:
			hasBarrier = hasBarrier || canRevalidate
			c.asGateway.startRefresh(span, plan.epoch)
		case !canRevalidate || c.barrier.IsUnavailable():
			c.requestPrefetch(span, plan.epoch)
		}
	}
}

func (c *Cache) requestPrefetch(span boundary.Span, epoch uint64) {
	key := prefetch{key: getSpanKey(span)}
	if c.rewalks {
		key.epoch = epoch
	}
	if c.prefetches.add(key) > 1 {
		return
	}
	route := c.fetcher.routeFromGateway(span)
	prefetchMethod.Start(c.client.Transport, route.nodes[0], c.fetcher.newFetchRequest(route, span, epoch), func(*fetchReply, error) {})
}
