package node

import (
	"context"
	"math/rand/v2"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/s3api/admission"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/system/timing"
)

// In each interval, a busy gateway polls polledNodeCount random nodes in each of up to maxPolledGroups groups.
const polledNodeCount, maxPolledGroups = 3, 4

var loadMethod = rpc.Method[rpc.JSONMessage[struct{}], rpc.JSONMessage[admission.Load]]{ID: 110, Timeout: time.Second, IsUrgent: true}

// registerLoad answers the polls of runLimiter.
func registerLoad(mux *rpc.Mux, limiter *admission.Limiter, healing *heal.Service) {
	var meter coreWaitMeter
	loadMethod.Handle(mux, func(context.Context, *rpc.JSONMessage[struct{}]) (*rpc.JSONMessage[admission.Load], error) {
		load := limiter.GetLoad()
		load.CoreWait, load.IsHealingBehind = meter.getMeanWait(admission.LimitInterval), healing.IsBehind()
		return &rpc.JSONMessage[admission.Load]{Value: load}, nil
	})
}

// runLimiter runs until Close.
func (c *Core) runLimiter(limiter *admission.Limiter) {
	for timing.Sleep(c.lifetime, admission.LimitInterval) {
		// More relays need more socket writes, whose CPU time the listings would lose.
		if limiter.HasExclusiveBacklog() {
			c.Client.Relay.RecordBacklog()
		}
		placement := c.Client.Layout.GetPlacement()
		if !limiter.AdjustLimits(len(placement.StorageNodes())) {
			continue
		}
		for _, group := range selectPolledGroups(placement, c.node) {
			nodes := placement.Groups()[group].Nodes
			for range polledNodeCount {
				start, node := time.Now(), nodes[rand.IntN(len(nodes))]
				loadMethod.Start(c.Client.Transport, node, new(rpc.JSONMessage[struct{}]), func(reply *rpc.JSONMessage[admission.Load], err error) {
					if err == nil {
						limiter.AddReport(admission.LoadReport{Load: reply.Value, Node: node, Group: group, RoundTrip: time.Since(start)})
					}
				})
			}
		}
	}
}

// selectPolledGroups returns all groups of a small cluster. Otherwise it returns one, if possible that of self, to whose nodes self is connected anyway.
func selectPolledGroups(placement *layout.Placement, self layout.NodeIndex) (selected []layout.GroupIndex) {
	groups, own := placement.Groups(), placement.FindGroup(self)
	for index := range groups {
		if len(groups) <= maxPolledGroups || own == &groups[index] || own == nil && index == int(self)%len(groups) {
			selected = append(selected, layout.GroupIndex(index))
		}
	}
	return selected
}
