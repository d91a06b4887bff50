// Package relay sends the N requests of a small write through one node of the set's group. Socket writes
// and thread wake-ups are most of a call's cost, and a gateway's calls are too sparse to share them; at the
// relay, the calls of all gateways do (journal/write-relay.md).
//
// A relay keeps no state and decides nothing. If it fails or is slow, the gateway sends the same requests
// directly, so only idempotent requests may be relayed.
package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

const (
	// minGroupSize is the number of nodes below which a gateway's own calls share writes well enough.
	minGroupSize = 8
	// maxRequestBytes is the size beyond which copying through the relay costs more than it saves.
	maxRequestBytes = 48 << 10
	minTimeout      = 100 * time.Millisecond
	// avoidanceTime is how long a gateway avoids a relay that was slow.
	avoidanceTime = time.Second
	// wideTimeout is how long a gateway of a wide cluster tries a group's relays before it sends directly.
	wideTimeout = 2 * time.Second
)

// Client is a gateway's access to the relays. A nil *Client relays nothing.
type Client struct {
	layout    *layout.Layout
	self      layout.NodeIndex
	transport rpc.Transport
	policy    *hedge.Policy
	load      loadMeter
	latest    atomic.Pointer[candidateLists]
}

// candidateLists holds the relays of one placement.
type candidateLists struct {
	placement *layout.Placement
	// relays has each group's candidates, in order of preference.
	relays [][]candidate
	// ownRelays replaces relays under a high load, with one candidate in each group. Those of all gateways cover the group's nodes evenly.
	ownRelays [][]candidate
}

type candidate struct {
	node         layout.NodeIndex
	avoidedUntil atomic.Pointer[time.Time]
}

// NewClient returns the client of the gateway self.
func NewClient(cluster *layout.Layout, self layout.NodeIndex, transport rpc.Transport) *Client {
	return &Client{layout: cluster, self: self, transport: transport, policy: &hedge.Policy{Transport: transport, MinDelay: minTimeout}}
}

// getCandidates returns the relays of the current placement.
func (c *Client) getCandidates() *candidateLists {
	placement := c.layout.GetPlacement()
	if lists := c.latest.Load(); lists != nil && lists.placement == placement {
		return lists
	}
	groups, relayCount := placement.Groups(), c.layout.Parity()+1
	lists := &candidateLists{placement: placement, relays: make([][]candidate, len(groups)), ownRelays: make([][]candidate, len(groups))}
	for index, group := range groups {
		if len(group.Nodes) >= minGroupSize {
			lists.ownRelays[index] = []candidate{{node: group.Nodes[int(c.self)%len(group.Nodes)]}}
			lists.relays[index] = make([]candidate, relayCount)
			for rank, node := range layout.RankNodes(group.Nodes, c.getRoleHash(layout.GroupIndex(index)), relayCount) {
				lists.relays[index][rank].node = node
			}
		}
	}
	c.latest.Store(lists)
	return lists
}

func (c *Client) selectRelay(candidates []candidate) *candidate {
	for rank := range candidates {
		if until := candidates[rank].avoidedUntil.Load(); (until == nil || time.Now().After(*until)) && !c.transport.IsSuspect(candidates[rank].node) {
			return &candidates[rank]
		}
	}
	return nil
}

var requestPool = sync.Pool{New: func() any { return new(fanOutRequest) }}

// Send sends each disk of set the request that build returns, and calls receive for up to Q successful replies.
// It does nothing if relaying would not pay. Whenever the replies do not suffice, the caller sends the requests directly.
func Send[Request, Reply any](ctx context.Context, c *Client, set layout.SetIndex, method rpc.Method[Request, Reply], build func(layout.DiskID) *Request, receive func(layout.DiskIndex, *Reply)) {
	if c == nil {
		return
	}
	lists := c.getCandidates()
	if !lists.placement.IsServing(set) {
		return
	}
	relays := lists.relays
	if isHigh := c.load.beginRequest(time.Now()); isHigh && !c.layout.IsWide() {
		relays = lists.ownRelays
	}
	defer c.load.endRequest()
	relay := c.selectRelay(relays[lists.placement.GetGroup(set)])
	if relay == nil {
		return
	}
	request := requestPool.Get().(*fanOutRequest)
	defer requestPool.Put(request)
	*request = fanOutRequest{Set: set, Method: method.ID, Requests: request.Requests[:0], Sizes: request.Sizes[:0]}
	for index := range c.layout.AllDisks().All() {
		encoded, err := any(build(layout.DiskID{Set: set, Index: index})).(rpc.Message).MarshalMsg(request.Requests)
		size := len(encoded) - len(request.Requests)
		if err != nil || size*c.layout.SetSize() > maxRequestBytes {
			return
		}
		request.Requests, request.Sizes = encoded, append(request.Sizes, uint32(size))
	}
	var reply *fanOutReply
	if c.layout.IsWide() {
		reply = c.callAnyRelay(ctx, lists.placement, request)
	} else {
		reply = c.callRelay(ctx, relay, request)
	}
	if reply == nil {
		return
	}
	replies, remaining := make([]Reply, len(reply.Disks)), reply.Replies
	for index, disk := range reply.Disks {
		var err error
		if remaining, err = any(&replies[index]).(rpc.Message).UnmarshalMsg(remaining); err != nil || int(disk) >= c.layout.SetSize() {
			return
		}
		receive(disk, &replies[index])
	}
}

// callRelay returns nil if the relay fails or is slow.
func (c *Client) callRelay(ctx context.Context, relay *candidate, request *fanOutRequest) *fanOutReply {
	replies, startTime := make(chan *fanOutReply, 1), time.Now()
	fanOutMethod.Start(c.transport, relay.node, request, func(reply *fanOutReply, err error) {
		if err == nil {
			c.policy.RecordLatency(time.Since(startTime))
		}
		replies <- reply
	})
	timer := time.NewTimer(c.policy.GetDelay())
	defer timer.Stop()
	select {
	case reply := <-replies:
		return reply
	case <-timer.C:
		relay.avoidedUntil.Store(new(time.Now().Add(avoidanceTime)))
	case <-ctx.Done():
	}
	return nil
}

// callAnyRelay hedges to the group's other relays, and returns nil if none answers within wideTimeout. In a wide
// cluster, direct requests would open a connection to each disk, whose handshakes make more relays slow.
func (c *Client) callAnyRelay(ctx context.Context, placement *layout.Placement, request *fanOutRequest) *fanOutReply {
	ctx, cancel := context.WithTimeout(ctx, wideTimeout)
	defer cancel()
	group := placement.GetGroup(request.Set)
	relays := hedge.SelectNodes(c.transport, placement.Groups()[group].Nodes, c.getRoleHash(group), c.layout.Parity()+1)
	reply, _ := hedge.Call(ctx, c.policy, fanOutMethod, relays, request) // The direct requests report the cause of a failure.
	return reply
}

// getRoleHash selects a group's relays. The gateways of a wide cluster spread over all of its nodes, because
// one small node would limit the group's write rate (journal/wide-rig.md).
func (c *Client) getRoleHash(group layout.GroupIndex) uint64 {
	if c.layout.IsWide() {
		return uint64(c.self)
	}
	return ^uint64(group)
}
