package hedge_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

const minDelay = time.Second

var nodes = []layout.NodeIndex{0, 1, 2}

// behavior is how a node answers. A successful reply has the node's index in State.Highest.
type behavior struct {
	latency  time.Duration
	err      error
	isPaused bool
}

func startNodes(t *testing.T, behaviors [3]behavior) *hedge.Policy {
	network := rpctest.NewNetwork(1)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Calls in flight reach their timeouts.
	for _, node := range nodes {
		mux := new(rpc.Mux)
		diskapi.Reserve.Handle(mux, func(context.Context, *diskapi.ReserveRequest) (*diskapi.ReserveReply, error) {
			time.Sleep(behaviors[node].latency)
			return &diskapi.ReserveReply{State: diskapi.State{Highest: uint64(node)}}, behaviors[node].err
		})
		network.Attach(node, mux)
		if behaviors[node].isPaused {
			network.Pause(node)
		}
	}
	return &hedge.Policy{Transport: network.Attach(3, nil), MinDelay: minDelay}
}

// The clock is simulated, so the bounds are on the hedging delays and not on the machine's speed.
func TestCallSelectsTheNextNode(t *testing.T) {
	slow := behavior{latency: 10 * minDelay}
	for name, test := range map[string]struct {
		behaviors       [3]behavior
		expectedNode    uint64
		expectedErr     error
		expectedLatency time.Duration
	}{
		"never before the delay":    {[3]behavior{{latency: minDelay / 2}}, 0, nil, minDelay / 2},
		"at once after a failure":   {[3]behavior{{err: diskapi.ErrOffline}}, 1, nil, 0},
		"after the delay":           {[3]behavior{slow}, 1, nil, minDelay},
		"after a doubled delay":     {[3]behavior{slow, slow}, 2, nil, 3 * minDelay},
		"undoubled after a failure": {[3]behavior{{err: diskapi.ErrOffline}, slow}, 2, nil, minDelay},
		"once the node is suspect":  {[3]behavior{{isPaused: true}}, 1, nil, rpctest.SuspicionDelay},
		"late reply after errors":   {[3]behavior{{latency: 2 * minDelay}, {err: diskapi.ErrOffline}, {err: diskapi.ErrOffline}}, 0, nil, 2 * minDelay},
		"first error if all fail":   {[3]behavior{{err: diskapi.ErrFull}, {err: diskapi.ErrOffline}, {err: diskapi.ErrOffline}}, 0, diskapi.ErrFull, 0},
		"until the context ends":    {[3]behavior{slow, slow, slow}, 0, context.DeadlineExceeded, 4 * minDelay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 4*minDelay)
				defer cancel()
				startTime := time.Now()
				reply, err := hedge.Call(ctx, startNodes(t, test.behaviors), diskapi.Reserve, nodes, &diskapi.ReserveRequest{})
				if !errors.Is(err, test.expectedErr) || err == nil && reply.State.Highest != test.expectedNode {
					t.Fatalf("reply=%+v, err=%v, expected node %d and error %v", reply, err, test.expectedNode, test.expectedErr)
				}
				if latency := time.Since(startTime); latency < test.expectedLatency || latency > test.expectedLatency+minDelay/10 {
					t.Fatalf("latency=%v, expected %v", latency, test.expectedLatency)
				}
			})
		})
	}
}

func TestDelayFollowsLastingLatencyOnly(t *testing.T) {
	policy := hedge.Policy{MinDelay: minDelay}
	if policy.RecordLatency(time.Hour); policy.GetDelay() != minDelay {
		t.Fatalf("one slow call raised the delay to %v", policy.GetDelay())
	}
	for range 100 {
		policy.RecordLatency(2 * minDelay)
	}
	if delay := policy.GetDelay(); delay < 5*minDelay || delay > 6*minDelay {
		t.Fatalf("delay=%v, expected three times the latency of %v", delay, 2*minDelay)
	}
}

func TestSelectNodesOrdersSuspectsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ranked := layout.RankNodes(nodes, 1, len(nodes))
		var behaviors [3]behavior
		behaviors[ranked[0]].isPaused = true
		policy := startNodes(t, behaviors)
		time.Sleep(rpctest.SuspicionDelay)
		if actual, expected := hedge.SelectNodes(policy.Transport, nodes, 1, len(nodes)), slices.Concat(ranked[1:], ranked[:1]); !slices.Equal(actual, expected) {
			t.Fatalf("expected %v, actual %v", expected, actual)
		}
	})
}
