package relay

import (
	"errors"
	"fmt"
	"sync"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// Register makes the node self a relay.
func Register(mux *rpc.Mux, cluster *layout.Layout, self layout.NodeIndex, transport rpc.Transport) {
	fanOutMethod.HandleInline(mux, func(request *fanOutRequest, respond func(*fanOutReply, error)) {
		totalSize := 0
		for _, size := range request.Sizes {
			totalSize += int(size)
		}
		if cluster.GetPlacement().GetSet(request.Set) == nil || len(request.Sizes) != cluster.SetSize() || totalSize != len(request.Requests) {
			respond(nil, fmt.Errorf("%w: set=%d, requestCount=%d, totalSize=%d", rpc.ErrBadRequest, request.Set, len(request.Sizes), totalSize))
			return
		}
		shared := &fanOut{respond: respond, quorum: cluster.Quorum(), pendingCount: cluster.SetSize()}
		shared.reply = fanOutReply{Relay: self, Replies: make([]byte, 0, 80*shared.quorum), Disks: make([]layout.DiskIndex, 0, shared.quorum)}
		calls, remaining := make([]forwardedCall, len(request.Sizes)), request.Requests
		finishAwaited := func(error) { shared.finishCalls(1) }
		for index, size := range request.Sizes {
			call := &calls[index]
			*call, remaining = forwardedCall{shared, layout.DiskIndex(index), remaining[:size]}, remaining[size:]
			node, done := cluster.GetNode(layout.DiskID{Set: request.Set, Index: call.disk}), finishAwaited
			// A suspect node is asked but not waited for, because the gateway may have a working link to it.
			if transport.IsSuspect(node) {
				done = func(error) { shared.finishCalls(0) }
				shared.finishCalls(1)
			}
			transport.Start(rpc.Call{Node: node, Method: request.Method, Timeout: fanOutMethod.Timeout, Request: call, Reply: call, Done: done})
			call.request = nil
		}
	})
}

// fanOut collects the replies for one fanOutRequest.
type fanOut struct {
	respond func(*fanOutReply, error)
	quorum  int

	mutex        sync.Mutex // guards the fields below
	reply        fanOutReply
	pendingCount int
	isAnswered   bool
}

// finishCalls answers once a quorum has replied or no awaited call is pending.
func (f *fanOut) finishCalls(awaitedCount int) {
	f.mutex.Lock()
	f.pendingCount -= awaitedCount
	isLast := !f.isAnswered && (len(f.reply.Disks) >= f.quorum || f.pendingCount == 0)
	f.isAnswered = f.isAnswered || isLast
	f.mutex.Unlock()
	if isLast {
		f.respond(&f.reply, nil)
	}
}

// forwardedCall is both messages of one disk's call, which the relay copies without decoding.
type forwardedCall struct {
	fanOut  *fanOut
	disk    layout.DiskIndex
	request []byte
}

func (c *forwardedCall) Msgsize() int { return len(c.request) }

func (c *forwardedCall) MarshalMsg(buffer []byte) ([]byte, error) {
	return append(buffer, c.request...), nil
}

var errEmptyReply = errors.New("the reply is empty")

func (c *forwardedCall) UnmarshalMsg(encodedReply []byte) ([]byte, error) {
	if len(encodedReply) == 0 {
		return nil, errEmptyReply
	}
	f := c.fanOut
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isAnswered {
		f.reply.Replies, f.reply.Disks = append(f.reply.Replies, encodedReply...), append(f.reply.Disks, c.disk)
	}
	return nil, nil
}
