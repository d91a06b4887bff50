// Package rpc carries authenticated, versioned calls between nodes. A call completes exactly once,
// with a reply or an error, and is executed at most once.
package rpc

import (
	"context"
	"time"

	"shardwalk/internal/cluster/layout"
)

// MethodID identifies a method on the wire. An id is never reused for another message type.
type MethodID uint16

// Lane selects a connection, so that large messages do not delay small ones.
type Lane uint8

// The lanes.
const (
	LaneControl Lane = iota
	LaneBulk
)

// Message is the part of a msgp-generated codec that the transport uses.
type Message interface {
	MarshalMsg(buffer []byte) ([]byte, error)
	UnmarshalMsg(data []byte) ([]byte, error)
}

// BulkReply is a reply whose encoding is one buffer. A connection takes that buffer from the handler's reply, and gives
// its own to the caller's, in place of the copies that MarshalMsg and UnmarshalMsg make.
type BulkReply interface {
	Message
	// SwapEncoding replaces the encoding. Each buffer changes its owner, who may pass it to ReleaseBytes.
	SwapEncoding(encoding []byte) (previous []byte)
}

// DefaultTimeout applies to a call that sets no Timeout.
const DefaultTimeout = 30 * time.Second

// ResolveTimeout returns timeout, or DefaultTimeout if it is not positive.
func ResolveTimeout(timeout time.Duration) time.Duration {
	if timeout <= 0 {
		return DefaultTimeout
	}
	return timeout
}

// Call describes one outgoing call.
type Call struct {
	Node    layout.NodeIndex
	Method  MethodID
	Lane    Lane
	Timeout time.Duration
	// IsUrgent exempts the request and its reply from the batch delay.
	IsUrgent bool
	// Request is encoded before Start returns, so the caller may then reuse it and its buffers.
	Request Message
	// Reply receives the decoded reply before Done runs with a nil error.
	Reply Message
	// Done runs exactly once, possibly before Start returns and possibly on a connection's
	// reader goroutine. It must not block.
	Done func(error)
}

// Transport sends calls to any node of the cluster, the local node included.
type Transport interface {
	// Start never blocks on the network. A call to a peer that is down or whose queue is full fails promptly.
	Start(call Call)
	// IsSuspect reports whether recent traffic shows the node as down, paused or unreachable. It is cheap,
	// and a hint for speed only. A suspect node is pinged in the background while callers ask about it.
	IsSuspect(node layout.NodeIndex) bool
	// GetRoundTrip returns how long a typical peer currently takes to answer a ping. The result is zero at first, and
	// follows the latency while it is called repeatedly. It may start calls, so the caller must hold no lock that a Done takes.
	GetRoundTrip() time.Duration
	// CountRepeat counts a decision about repeating a call of method.
	CountRepeat(method MethodID, cause RepeatCause)
	// GetRepeatBudget returns the budget that all optional repeats of this node share.
	GetRepeatBudget() *RepeatBudget
}

// RepeatCause is a label of shardwalk_rpc_repeats_total.
type RepeatCause string

// The causes.
const (
	// CauseSlow, CauseSuspect and CauseFailure describe the node or disk in whose place another one is asked.
	CauseSlow    RepeatCause = "slow"
	CauseSuspect RepeatCause = "suspect"
	CauseFailure RepeatCause = "failure"
	// CauseIsolation is a scan that is repeated with one call for each disk.
	CauseIsolation RepeatCause = "isolation"
	// CauseFallback is work that a node does itself after the nodes that should have done it have failed.
	CauseFallback RepeatCause = "fallback"
	// CauseRetry is a read or write that starts again.
	CauseRetry RepeatCause = "retry"
	// CauseRefusal is an ErrOverloaded, which by itself repeats nothing.
	CauseRefusal RepeatCause = "refusal"
	// CauseWasted is an earlier repeat that has been charged to the RepeatBudget.
	CauseWasted RepeatCause = "wasted"
)

// Dispatcher executes incoming calls. Mux implements it.
type Dispatcher interface {
	// Dispatch decodes payload before it returns and does not block. It calls respond exactly once;
	// respond encodes the reply before it returns and does not block. ctx ends when the node stops.
	Dispatch(ctx context.Context, method MethodID, timeout time.Duration, payload []byte, respond func(Message, error))
}
