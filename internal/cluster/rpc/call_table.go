package rpc

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
)

// maxPendingCalls bounds the incomplete calls of one connection.
const maxPendingCalls = 1 << 15

// pendingCall is a call that awaits its reply. Times are readings of Endpoint.getUptime.
type pendingCall struct {
	method    MethodID
	reply     Message
	done      func(error)
	startTime time.Duration
	deadline  time.Duration
}

// complete decodes a frameReply or a frameError and runs the call's callback.
func (c pendingCall) complete(header frameHeader, payload []byte) {
	if header.kind == frameError {
		c.done(&Error{Code(header.methodOrCode), string(payload)})
	} else if _, err := c.reply.UnmarshalMsg(payload); err != nil {
		c.done(newBadRequestError(c.method, fmt.Errorf("decode reply: %w", err)))
	} else {
		c.done(nil)
	}
}

// callTable holds the pending calls to one node. Whoever removes a call completes it, so a call completes exactly once.
type callTable struct {
	node    layout.NodeIndex
	metrics *metrics

	// mutex guards the fields below.
	mutex      sync.Mutex
	calls      map[uint64]pendingCall
	lastCallID uint64
	// earliestDeadline is a lower bound on the deadlines in calls.
	earliestDeadline time.Duration
	closeErr         error
}

func (t *callTable) add(call pendingCall) (callID uint64, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.closeErr != nil:
		return 0, t.closeErr
	case len(t.calls) >= maxPendingCalls:
		return 0, fmt.Errorf("%w: node=%d: %d calls are pending", ErrOverloaded, t.node, len(t.calls))
	case t.calls == nil:
		t.calls = map[uint64]pendingCall{}
	}
	t.lastCallID++
	t.calls[t.lastCallID] = call
	t.earliestDeadline = min(t.earliestDeadline, call.deadline)
	return t.lastCallID, nil
}

func (t *callTable) take(callID uint64) (call pendingCall, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call, found = t.calls[callID]
	delete(t.calls, callID)
	return call, found
}

// expireCalls fails the calls whose deadline has passed, and reports whether any call was pending.
func (t *callTable) expireCalls(now time.Duration) (hadCalls bool) {
	var expired []pendingCall
	t.mutex.Lock()
	hadCalls = len(t.calls) > 0
	if hadCalls && t.earliestDeadline <= now {
		t.earliestDeadline = math.MaxInt64
		for callID, call := range t.calls {
			if call.deadline <= now {
				expired = append(expired, call)
				delete(t.calls, callID)
			} else {
				t.earliestDeadline = min(t.earliestDeadline, call.deadline)
			}
		}
	}
	t.mutex.Unlock()
	for _, call := range expired {
		t.metrics.failCall(call.done, fmt.Errorf("%w: node=%d method=%d timeout=%s", ErrTimeout, t.node, call.method, call.deadline-call.startTime))
	}
	return hadCalls
}

// drainIfEmpty makes add fail with errDrained, unless a call is pending.
func (t *callTable) drainIfEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.calls) == 0 {
		t.closeErr = cmp.Or(t.closeErr, errDrained)
	}
	return len(t.calls) == 0
}

// failAll fails every pending and future call with err.
func (t *callTable) failAll(err error) {
	t.mutex.Lock()
	calls := t.calls
	t.calls, t.closeErr = nil, cmp.Or(t.closeErr, err)
	t.mutex.Unlock()
	for _, call := range calls {
		t.metrics.failCall(call.done, err)
	}
}
