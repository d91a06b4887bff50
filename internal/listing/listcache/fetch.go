package listcache

import (
	"context"
	"slices"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
)

func (c *Cache) selectOwners(key blockKey) []layout.NodeIndex {
	cluster := c.client.Layout
	return hedge.SelectNodes(c.client.Transport, cluster.GetPlacement().StorageNodes(), cluster.HashName(uint64(key.bucket), key.start), cluster.Parity()+2)
}

// selectCandidates returns the nodes to ask for a block, in order. The first refusableCount may answer errOwnerFull.
func (c *Cache) selectCandidates(key blockKey) (nodes []layout.NodeIndex, refusableCount int) {
	owners := c.selectOwners(key)
	if c.keepsCopies {
		return owners, 0
	}
	// If all owners refuse, they are asked again and must evict a block.
	nodes = slices.Repeat(owners, 2)
	if last, isKnown := c.lastOwners.Get(key); isKnown && last != owners[0] && !c.client.Transport.IsSuspect(last) {
		nodes = slices.Insert(nodes, 0, last)
	}
	return nodes, len(nodes) - len(owners)
}

// fetch asks a block's owner, or the next in rendezvous order. It fails with ErrNotWorthwhile if the owner declines a probe.
func (c *Cache) fetch(ctx context.Context, request *fetchRequest) (*entry, error) {
	key := getSpanKey(request.getSpan())
	nodes, refusableCount := c.selectCandidates(key)
	reply, err := hedge.CallEach(ctx, c.fetchPolicy, fetchMethod, nodes, func(rank int) *fetchRequest {
		request.IsRefusable = rank < refusableCount
		return request
	})
	if err != nil {
		return nil, err
	}
	if reply.Entry == nil {
		return nil, ErrNotWorthwhile
	}
	c.lastOwners.Add(key, reply.Owner)
	reply.Entry.refreshTime = time.Now().Add(-reply.Age)
	return reply.Entry, nil
}
