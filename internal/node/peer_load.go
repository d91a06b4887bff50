package node

import (
	"context"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/s3/s3api"
)

const (
	loadPollInterval = 50 * time.Millisecond
	// maxPolledPeers bounds the connections that polling opens in a large cluster.
	maxPolledPeers = 64
)

var loadMethod = rpc.Method[rpc.JSONMessage[struct{}], rpc.JSONMessage[s3api.Load]]{ID: 108, Timeout: 250 * time.Millisecond}

func registerLoad(mux *rpc.Mux, handler *s3api.Handler) {
	loadMethod.Handle(mux, func(context.Context, *rpc.JSONMessage[struct{}]) (*rpc.JSONMessage[s3api.Load], error) {
		return &rpc.JSONMessage[s3api.Load]{Value: handler.GetLoad()}, nil
	})
}

// pollPeerLoad runs until Close. The walks and writes of one gateway load every node, so a gateway with a busy
// access key asks its peers in turn whether they serve another key, and keeps asking the first that does.
func (c *Core) pollPeerLoad(handler *s3api.Handler) {
	ticker := time.NewTicker(loadPollInterval)
	defer ticker.Stop()
	for offset := 0; ; {
		select {
		case <-c.lifetime.Done():
			return
		case <-ticker.C:
		}
		nodeCount := len(c.Client.Layout.GetPlacement().Nodes)
		if nodeCount == 1 || !handler.HasBusyKey() {
			continue
		}
		peer := layout.NodeIndex((int(c.node) + 1 + offset%min(nodeCount-1, maxPolledPeers)) % nodeCount)
		reply, err := loadMethod.Call(c.lifetime, c.Client.Transport, peer, new(rpc.JSONMessage[struct{}]))
		if err != nil || !handler.AddPeerLoad(reply.Value) {
			offset++
		}
	}
}
