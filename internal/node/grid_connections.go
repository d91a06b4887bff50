package node

import (
	"time"

	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/system/timing"
)

const (
	gridDialInterval = 25 * time.Millisecond
	// The pause between two rounds of pings doubles within these bounds, because after a restart of the cluster the
	// first rounds meet nodes that are not up yet. maxGridPause is below the idle timeout of a connection.
	minGridPause, maxGridPause = time.Second, time.Minute
)

// keepGridConnected opens both lanes to the node's row and column in a wide cluster, one at a time, and keeps them open
// until Close. The first requests of a wave would otherwise wait for the handshakes of all nodes.
func (c *Core) keepGridConnected() {
	// The LineageTransport refuses calls during a start.
	router := grid.Router{Layout: c.Client.Layout, Transport: c.LineageTransport.Transport, Self: c.node}
	for pause := minGridPause; timing.Sleep(c.lifetime, pause); pause = min(2*pause, maxGridPause) {
		placement := router.Layout.GetPlacement()
		if !placement.IsWide() {
			continue
		}
		for _, lane := range []rpc.Lane{rpc.LaneControl, rpc.LaneBulk} {
			ping := rpc.PingMethod
			ping.Lane = lane
			for _, peer := range router.ListPeers(placement) {
				ping.Start(router.Transport, peer, new(rpc.JSONMessage[struct{}]), func(*rpc.JSONMessage[struct{}], error) {})
				if !timing.Sleep(c.lifetime, gridDialInterval) {
					return
				}
			}
		}
	}
}
