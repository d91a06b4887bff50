// Package relay sends the N requests of a small write through one node of the set's group. Socket writes
// and thread wake-ups are most of a call's cost, and a gateway's calls to all disks are too sparse to share them.
// At a relay the calls of many writes do (journal/decisions/writes/write-relay.md).
//
// A relay keeps no state and decides nothing. If it fails or is slow, the gateway sends the same requests
// through another one or directly, so only idempotent requests may be relayed.
package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

const (
	// minGroupSize is the number of nodes below which a gateway's own calls share writes well enough.
	minGroupSize = 8
	// maxRequestBytes is the size beyond which copying through the relay costs more than it saves.
	maxRequestBytes = 48 << 10
	minHedgeDelay   = 100 * time.Millisecond
	// avoidanceTime is how long a gateway avoids a relay that another one has overtaken.
	avoidanceTime = time.Second
)

// Client is a gateway's access to the relays. A nil *Client relays nothing.
type Client struct {
	layout    *layout.Layout
	self      layout.NodeIndex
	transport rpc.Transport
	// Reads have their own policy, because they wait for no sync.
	policy, readPolicy *hedge.Policy
	demand             demandMeter
	// avoidedUntil maps the layout.NodeIndex of a relay that another one has overtaken to a time.Time.
	avoidedUntil sync.Map
}

// NewClient returns the client of the gateway self.
func NewClient(cluster *layout.Layout, self layout.NodeIndex, transport rpc.Transport) *Client {
	return &Client{
		layout: cluster, self: self, transport: transport,
		policy: &hedge.Policy{Transport: transport, MinDelay: minHedgeDelay}, readPolicy: &hedge.Policy{Transport: transport, MinDelay: minHedgeDelay},
	}
}

// RecordBacklog notes that requests wait for admission at this gateway. For backlogLifetime, every node of a group is then a relay.
func (c *Client) RecordBacklog() {
	if c != nil {
		c.demand.backlogTime.Store(new(time.Now()))
	}
}

// Route carries the phases of one write to one set. Each phase first tries the relay that answered the one before,
// which reaches the same disks and delivers the requests in order. One goroutine uses it.
type Route struct {
	client *Client
	policy *hedge.Policy
	set    layout.SetIndex
	// nodes are the usable relays, in the order in which they are tried.
	nodes []layout.NodeIndex
}

// SelectRoute returns the route to set, or nil if it has no usable relay.
func (c *Client) SelectRoute(set layout.SetIndex) *Route { return c.selectRoute(set, false) }

// SelectUrgentRoute is SelectRoute for a rare write that a listing waits for. It starts as if every node were
// a relay, so that the write does not queue behind those of the clients.
func (c *Client) SelectUrgentRoute(set layout.SetIndex) *Route { return c.selectRoute(set, true) }

func (c *Client) selectRoute(set layout.SetIndex, isUrgent bool) *Route {
	if c == nil {
		return nil
	}
	placement := c.layout.GetPlacement()
	if !placement.IsServing(set) {
		return nil
	}
	group := &placement.Groups()[placement.GetGroup(set)]
	members := group.Nodes
	var first int
	switch {
	case placement.IsWide():
		first = grid.Router{Self: c.self}.GetColumn(placement)
	case len(members) < minGroupSize:
		return nil
	default:
		members = orderRelays(group)
		// If every node of a group is a relay, each is its own, which saves two hops.
		if first = slices.Index(members, c.self); first < 0 {
			first = int(c.self)
		}
		if !isUrgent {
			first %= c.demand.countRelays(time.Now(), len(members), len(placement.Groups()))
		}
	}
	nodes := make([]layout.NodeIndex, 0, min(c.layout.Parity()+1, len(members)))
	for rank := range cap(nodes) {
		if node := members[(first+rank)%len(members)]; c.isUsable(node) {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return &Route{client: c, policy: c.policy, set: set, nodes: nodes}
}

// orderRelays returns the nodes of group, with the feed server and the standby of its change feed last. A relay is
// the busiest node of its group, and each barrier of a listing would wait behind the writes that it forwards.
func orderRelays(group *layout.Group) []layout.NodeIndex {
	feedServers := layout.RankNodes(group.Nodes, group.ID, 2)
	others := slices.DeleteFunc(slices.Clone(group.Nodes), func(node layout.NodeIndex) bool { return slices.Contains(feedServers, node) })
	return append(others, feedServers[1], feedServers[0])
}

// SelectReadRoute is SelectRoute for a request that waits for no sync. It returns nil unless direct calls would leave
// the node's row and column in a wide cluster (I21).
func (c *Client) SelectReadRoute(set layout.SetIndex) *Route {
	if c == nil {
		return nil
	}
	placement := c.layout.GetPlacement()
	if !placement.IsWide() || slices.Contains(grid.Router{Self: c.self}.GetRow(placement).Sets, set) {
		return nil
	}
	route := c.SelectRoute(set)
	if route != nil {
		route.policy = c.readPolicy
	}
	return route
}

func (c *Client) isUsable(node layout.NodeIndex) bool {
	until, isAvoided := c.avoidedUntil.Load(node)
	return (!isAvoided || time.Since(until.(time.Time)) > 0) && !c.transport.IsSuspect(node)
}

// preferRelay moves the relay that has answered to the front, and avoids those that it has overtaken.
func (r *Route) preferRelay(node layout.NodeIndex) {
	position := slices.Index(r.nodes, node)
	if position <= 0 {
		return
	}
	for _, overtaken := range r.nodes[:position] {
		r.client.avoidedUntil.Store(overtaken, time.Now().Add(avoidanceTime))
	}
	r.nodes = slices.Concat(r.nodes[position:], r.nodes[:position])
}

var requestPool = sync.Pool{New: func() any { return new(fanOutRequest) }}

// Send sends each disk of the route's set the request that build returns, and calls receive for up to Q successful replies.
// It does nothing if relaying would not pay. Whenever the replies do not suffice, the caller sends the requests directly.
// Those come last, because in a wide cluster they open a connection to each disk.
func Send[Request, Reply any](ctx context.Context, route *Route, method rpc.Method[Request, Reply], build func(layout.DiskID) *Request, receive func(layout.DiskIndex, *Reply)) error {
	c := route.client
	request := requestPool.Get().(*fanOutRequest)
	defer requestPool.Put(request)
	*request = fanOutRequest{Set: route.set, Method: method.ID, Requests: request.Requests[:0], Sizes: request.Sizes[:0]}
	for index := range c.layout.AllDisks().All() {
		encoded, err := any(build(layout.DiskID{Set: route.set, Index: index})).(rpc.Message).MarshalMsg(request.Requests)
		size := len(encoded) - len(request.Requests)
		if err != nil || size*c.layout.SetSize() > maxRequestBytes {
			return err
		}
		request.Requests, request.Sizes = encoded, append(request.Sizes, uint32(size))
	}
	reply, err := hedge.CallBeforeFallback(ctx, route.policy, fanOutMethod, route.nodes, request)
	if err != nil {
		return err
	}
	if len(reply.Disks) < c.layout.Quorum() {
		c.transport.CountRepeat(fanOutMethod.ID, rpc.CauseFallback)
	}
	route.preferRelay(reply.Relay)
	replies, remaining := make([]Reply, len(reply.Disks)), reply.Replies
	for index, disk := range reply.Disks {
		if remaining, err = any(&replies[index]).(rpc.Message).UnmarshalMsg(remaining); err != nil || int(disk) >= c.layout.SetSize() {
			return err
		}
		receive(disk, &replies[index])
	}
	return nil
}
