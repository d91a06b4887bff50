// Package hedge sends a request that any of several nodes can answer, so that no single node is ever
// waited for (I7).
package hedge

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// suspicionInterval is how often a waiting call asks whether its node has become suspect.
const suspicionInterval = 40 * time.Millisecond

// Policy decides when a request of one kind is sent to the next node. It is safe for concurrent use.
type Policy struct {
	Transport rpc.Transport
	// MinDelay is the least wait for a node that is not suspect. The wait grows with the observed latency,
	// so that an overloaded cluster does not multiply its own load.
	MinDelay time.Duration
	// RetryError, if set, is the class of errors after which the caller repeats the call. Such an error takes precedence,
	// and ends the call once the other nodes have failed or are slow: one of them may be paused.
	RetryError error
	// meanLatency is an exponential moving average, in nanoseconds.
	meanLatency atomic.Int64
}

// GetDelay returns how long a request waits for one node.
func (p *Policy) GetDelay() time.Duration {
	return max(p.MinDelay, 3*time.Duration(p.meanLatency.Load()))
}

// RecordLatency notes a successful call. One paused node must not raise the delay for long, so a sample is capped.
func (p *Policy) RecordLatency(latency time.Duration) {
	mean := p.meanLatency.Load()
	p.meanLatency.Store(mean + (min(int64(latency), 4*mean+int64(p.MinDelay))-mean)/8)
}

// SelectNodes returns up to count of nodes in the rendezvous order of roleHash, suspect nodes last.
func SelectNodes(transport rpc.Transport, nodes []layout.NodeIndex, roleHash uint64, count int) []layout.NodeIndex {
	ranked := layout.RankNodes(nodes, roleHash, count)
	var suspects []layout.NodeIndex
	ranked = slices.DeleteFunc(ranked, func(node layout.NodeIndex) bool {
		isSuspect := transport.IsSuspect(node)
		if isSuspect {
			suspects = append(suspects, node)
		}
		return isSuspect
	})
	return append(ranked, suspects...)
}

// Call sends request to nodes[0], and to each next node when the last one fails, becomes suspect or is
// slow. It returns the first reply, or if all fail, the first error of a node that was reached.
func Call[Request, Reply any](ctx context.Context, policy *Policy, method rpc.Method[Request, Reply], nodes []layout.NodeIndex, request *Request) (*Reply, error) {
	return CallEach(ctx, policy, method, nodes, func(int) *Request { return request })
}

// CallEach is Call with a request that depends on the node's index in nodes.
func CallEach[Request, Reply any](ctx context.Context, policy *Policy, method rpc.Method[Request, Reply], nodes []layout.NodeIndex, getRequest func(int) *Request) (*Reply, error) {
	replies, err := CallAll(ctx, policy, method, [][]layout.NodeIndex{nodes}, func(_, rank int) *Request { return getRequest(rank) })
	if err != nil {
		return nil, err
	}
	return replies[0], nil
}
