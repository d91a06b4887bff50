package relay

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

func TestSendWithPausedRelays(t *testing.T) {
	const setSize, parity, timeout = 16, 4, 2 * time.Second
	for name, test := range map[string]struct {
		groupCount, pausedCount, expectedReplyCount int
	}{
		"healthy":                            {1, 0, setSize - parity},
		"narrow cluster uses the next relay": {1, 1, setSize - parity},
		"wide cluster uses the next relay":   {9, 1, setSize - parity},
		"wide cluster uses the last relay":   {9, parity, setSize - parity},
		"wide cluster without any relay":     {9, parity + 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateway := layout.NodeIndex(test.groupCount * setSize)
				cluster, err := layout.New(layout.Shape{DiskCounts: append(slices.Repeat([]int{1}, int(gateway)), 0), SetSize: setSize, Parity: parity})
				if err != nil {
					t.Fatal(err)
				}
				network := rpctest.NewNetwork(1)
				for _, node := range cluster.GetPlacement().Groups()[0].Nodes {
					mux := new(rpc.Mux)
					diskapi.Reserve.HandleInline(mux, func(_ *diskapi.ReserveRequest, respond func(*diskapi.ReserveReply, error)) {
						respond(&diskapi.ReserveReply{}, nil)
					})
					endpoint := network.NewEndpoint(node)
					Register(mux, cluster, node, endpoint)
					endpoint.Serve(mux)
					defer network.Detach(node)
				}
				client := NewClient(cluster, gateway, network.Attach(gateway, nil))
				defer network.Detach(gateway)
				relays := client.SelectRoute(0).nodes
				for rank := range test.pausedCount {
					network.Pause(relays[rank])
				}
				startTime, replyCount := time.Now(), 0
				_ = Send(t.Context(), client.SelectRoute(0), diskapi.Reserve,
					func(disk layout.DiskID) *diskapi.ReserveRequest { return &diskapi.ReserveRequest{Disk: disk} },
					func(layout.DiskIndex, *diskapi.ReserveReply) { replyCount++ })
				if elapsed := time.Since(startTime); replyCount != test.expectedReplyCount || elapsed > timeout {
					t.Errorf("replyCount=%d after %s, expected %d within %s", replyCount, elapsed, test.expectedReplyCount, timeout)
				}
			})
		})
	}
}
