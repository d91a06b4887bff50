package listcache

import (
	"context"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
)

func (c *Cache) selectOwners(key blockKey) []layout.NodeIndex {
	cluster := c.client.Layout
	return hedge.SelectNodes(c.client.Transport, cluster.GetPlacement().StorageNodes(), cluster.HashName(uint64(key.bucket), key.start), cluster.Parity()+2)
}

// fetch asks a block's owner, or the next in rendezvous order. It fails with ErrNotWorthwhile if the owner declines a probe.
func (c *Cache) fetch(ctx context.Context, request *fetchRequest) (*entry, error) {
	reply, err := hedge.Call(ctx, c.fetchPolicy, fetchMethod, c.selectOwners(getSpanKey(request.getSpan())), request)
	if err != nil {
		return nil, err
	}
	if reply.Entry == nil {
		return nil, ErrNotWorthwhile
	}
	reply.Entry.refreshTime = time.Now().Add(-reply.Age)
	return reply.Entry, nil
}
