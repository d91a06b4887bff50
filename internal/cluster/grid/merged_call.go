package grid

import (
	"context"
	"fmt"
	"time"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// The least waits for a node that answers pings. A paused or unreachable one is suspect long before. IntermediaryDelay
// is twice OwnerDelay, so that only one level hedges a slow owner (I23).
const (
	OwnerDelay        = time.Second
	IntermediaryDelay = 2 * OwnerDelay
)

// Target says which nodes own a request.
type Target struct {
	// Hash selects the column, and unless HasSet is set, the owner in it.
	Hash uint64
	// With HasSet, the owner is the column's node in the group of Set, so that it reaches the set's disks in its row.
	Set    layout.SetIndex
	HasSet bool
}

// Procedure describes a MergedCall.
type Procedure[Request, Reply any] struct {
	// Method calls an owner. ForwardID is the id of the same method for an intermediary.
	Method    rpc.Method[Request, Reply]
	ForwardID rpc.MethodID
	// Locate must return the same target on all nodes.
	Locate func(*Request) Target
}

// MergedCall executes the equal requests of a wide cluster once in each row and once in the cluster (I22). A request
// shares only an execution that starts after it has arrived, so its reply is as fresh as that of a direct call.
// Callers share a reply, and must not modify it. It is safe for concurrent use.
type MergedCall[Request comparable, Reply any] struct {
	lifetime                        context.Context
	router                          Router
	procedure                       Procedure[Request, Reply]
	forwardMethod                   rpc.Method[Request, Reply]
	intermediaryPolicy, ownerPolicy *hedge.Policy
	// Each role has its own coalescers, because it may wait for the next role on the same node.
	asGateway, asIntermediary, asOwner coalesce.KeyedSerialCoalescer[Request, *Reply]
}

// NewMergedCall returns a call whose executions end with lifetime.
func NewMergedCall[Request comparable, Reply any](lifetime context.Context, router Router, procedure Procedure[Request, Reply]) *MergedCall[Request, Reply] {
	call := &MergedCall[Request, Reply]{
		lifetime: lifetime, router: router, procedure: procedure, forwardMethod: procedure.Method,
		intermediaryPolicy: &hedge.Policy{Transport: router.Transport, MinDelay: IntermediaryDelay},
		ownerPolicy:        &hedge.Policy{Transport: router.Transport, MinDelay: OwnerDelay},
	}
	call.forwardMethod.ID = procedure.ForwardID
	return call
}

// RegisterIntermediary makes the node an intermediary.
func (c *MergedCall[Request, Reply]) RegisterIntermediary(mux *rpc.Mux) {
	c.forwardMethod.Handle(mux, func(ctx context.Context, request *Request) (*Reply, error) {
		return c.asIntermediary.Do(ctx, *request, func() (*Reply, error) { return c.callOwner(request) })
	})
}

// RegisterOwner makes the node an owner that runs execute for one of the equal requests at a time.
func (c *MergedCall[Request, Reply]) RegisterOwner(mux *rpc.Mux, execute func(context.Context, *Request) (*Reply, error)) {
	c.procedure.Method.Handle(mux, func(ctx context.Context, request *Request) (*Reply, error) {
		return c.asOwner.Do(ctx, *request, func() (*Reply, error) {
			ctx, cancel := context.WithTimeout(c.lifetime, c.procedure.Method.Timeout)
			defer cancel()
			return execute(ctx, request)
		})
	})
}

// Call has the errors of hedge.CallBeforeFallback. The cluster must be wide.
func (c *MergedCall[Request, Reply]) Call(ctx context.Context, request Request) (*Reply, error) {
	return c.asGateway.Do(ctx, request, func() (*Reply, error) { return c.CallIntermediary(c.lifetime, &request) })
}

// CallIntermediary is Call without the merging on this node. Each level that merges can double the wait, so it suits
// slow executions of which a node has few in flight.
func (c *MergedCall[Request, Reply]) CallIntermediary(ctx context.Context, request *Request) (*Reply, error) {
	intermediaries := c.router.SelectIntermediaries(c.procedure.Locate(request).Hash)
	return hedge.CallBeforeFallback(ctx, c.intermediaryPolicy, c.forwardMethod, intermediaries, request)
}

func (c *MergedCall[Request, Reply]) callOwner(request *Request) (*Reply, error) {
	target, placement := c.procedure.Locate(request), c.router.Layout.GetPlacement()
	if !target.HasSet {
		if err := c.router.CheckColumn(); err != nil {
			return nil, err
		}
		return hedge.Call(c.lifetime, c.ownerPolicy, c.procedure.Method, c.router.SelectOwners(target.Hash), request)
	}
	if placement.GetSet(target.Set) == nil {
		c.router.Layout.RequestRefresh()
		return nil, fmt.Errorf("node %d does not know set %d", c.router.Self, target.Set)
	}
	group := &placement.Groups()[placement.GetGroup(placement.GetDescendants(target.Set)[0].ID)]
	return c.callUntilSuspect(GetCell(group, c.router.getServingColumn(placement, target.Hash)), request)
}

// callUntilSuspect tries no other node, because the others of owner's group are in the columns of other intermediaries.
func (c *MergedCall[Request, Reply]) callUntilSuspect(owner layout.NodeIndex, request *Request) (*Reply, error) {
	type outcome struct {
		reply *Reply
		err   error
	}
	errSuspect, outcomes := fmt.Errorf("%w: node=%d is suspect", rpc.ErrUnreachable, owner), make(chan outcome, 1)
	if c.router.Transport.IsSuspect(owner) {
		return nil, errSuspect
	}
	c.procedure.Method.Start(c.router.Transport, owner, request, func(reply *Reply, err error) { outcomes <- outcome{reply, err} })
	ticker := time.NewTicker(hedge.CheckInterval)
	defer ticker.Stop()
	for {
		select {
		case received := <-outcomes:
			return received.reply, received.err
		case <-c.lifetime.Done():
			return nil, c.lifetime.Err()
		case <-ticker.C:
			// The transport excuses a silence only while it measures the round trip.
			if roundTrip := c.router.Transport.GetRoundTrip(); roundTrip < OwnerDelay && c.router.Transport.IsSuspect(owner) {
				return nil, errSuspect
			}
		}
	}
}
