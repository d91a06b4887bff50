package listcache

import (
	"shardwalk/internal/listing/boundary"
)

// announcement identifies a request to walk a block ahead. epoch is set only if a new epoch needs a new walk.
type announcement struct {
	key   blockKey
	epoch uint64
}

// readAhead starts the blocks that follow the query's. The nearest are copied to this gateway if the
// lister stays on it; the owners of the others only walk them. It runs when a pass starts or enters a block.
func (c *Cache) readAhead(query *Query, local *entry) {
	if query.Access == AccessProbe || c.ownerDepth == 0 {
		return
	}
	// A pass that ends early has then wasted no more than a multiple of what it listed.
	depth := min(c.ownerDepth, 1+2*boundary.SamplesPerBlock*query.ListedCount/c.blockRecords)
	if local != nil && local.Block.Start != query.Start && query.ListedCount > c.blockRecords/2 {
		return
	}
	copyDepth := 0
	if query.Access == AccessSticky || local != nil {
		copyDepth = c.copyDepth
	}
	go c.startFollowingBlocks(*query, depth, copyDepth)
}

func (c *Cache) startFollowingBlocks(query Query, depth, copyDepth int) {
	position := query.Start
	for distance := 0; distance <= depth && position < query.End; distance++ {
		local := c.memory.find(query.Bucket, position)
		span, err := c.locate(c.lifetime, query.Bucket, position, local)
		if err != nil {
			return // The request that needs the block reports the error.
		}
		position = span.End
		switch {
		case distance == 0 || local.satisfies(query.Epoch):
		case distance <= copyDepth:
			c.copyRefreshes.Start(getSpanKey(span), func() (*entry, error) { return c.refreshCopy(span, query.Epoch) })
		case local == nil || c.rewalks:
			c.announce(span, query.Epoch)
		}
	}
}

func (c *Cache) announce(span boundary.Span, epoch uint64) {
	key := announcement{key: getSpanKey(span)}
	if c.rewalks {
		key.epoch = epoch
	}
	if c.announcements.add(key) == 1 {
		request := &fetchRequest{Bucket: span.Bucket, Start: span.Start, End: span.End, Epoch: epoch}
		prepareMethod.Start(c.client.Transport, c.selectOwners(key.key)[0], request, func(*fetchReply, error) {})
	}
}
