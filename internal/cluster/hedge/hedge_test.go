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

func startNodes(t *testing.T, behaviors []behavior) (*hedge.Policy, *rpctest.Network) {
	network := rpctest.NewNetwork(1)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Calls in flight reach their timeouts.
	for node := range layout.NodeIndex(len(behaviors)) {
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
	return &hedge.Policy{Transport: network.Attach(layout.NodeIndex(len(behaviors)), nil), MinDelay: minDelay}, network
}

// The clock is simulated, so the bounds are on the hedging delays and not on the machine's speed.
func TestCallSelectsTheNextNode(t *testing.T) {
	slow, overloaded := behavior{latency: 10 * minDelay}, behavior{err: rpc.ErrOverloaded}
	for name, test := range map[string]struct {
		behaviors       [3]behavior
		expectedNode    uint64
		expectedErr     error
		expectedLatency time.Duration
	}{
		"never before the delay":     {[3]behavior{{latency: minDelay / 2}}, 0, nil, minDelay / 2},
		"at once after a failure":    {[3]behavior{{err: diskapi.ErrOffline}}, 1, nil, 0},
		"after the delay":            {[3]behavior{slow}, 1, nil, minDelay},
		"after a doubled delay":      {[3]behavior{slow, slow}, 2, nil, 3 * minDelay},
		"undoubled after a failure":  {[3]behavior{{err: diskapi.ErrOffline}, slow}, 2, nil, minDelay},
		"once the node is suspect":   {[3]behavior{{isPaused: true}}, 1, nil, rpctest.SuspicionDelay},
		"late reply after errors":    {[3]behavior{{latency: 2 * minDelay}, {err: diskapi.ErrOffline}, {err: diskapi.ErrOffline}}, 0, nil, 2 * minDelay},
		"first error if all fail":    {[3]behavior{{err: diskapi.ErrFull}, {err: diskapi.ErrOffline}, {err: diskapi.ErrOffline}}, 0, diskapi.ErrFull, 0},
		"after the delay if refused": {[3]behavior{overloaded}, 1, nil, minDelay},
		"a probe after two refusals": {[3]behavior{overloaded, overloaded}, 2, nil, minDelay},
		"refused if all refuse":      {[3]behavior{overloaded, overloaded, overloaded}, 0, rpc.ErrOverloaded, minDelay},
		"until the context ends":     {[3]behavior{slow, slow, slow}, 0, context.DeadlineExceeded, 4 * minDelay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 4*minDelay)
				defer cancel()
				startTime := time.Now()
				policy, _ := startNodes(t, test.behaviors[:])
				reply, err := hedge.Call(ctx, policy, diskapi.Reserve, nodes, &diskapi.ReserveRequest{})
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

// callConcurrently makes requestCount calls at once, and returns how many succeeded and the time until the last ended.
func callConcurrently(ctx context.Context, policy *hedge.Policy, requestCount int) (successCount int, elapsed time.Duration) {
	startTime, errs := time.Now(), make(chan error)
	for range requestCount {
		go func() {
			_, err := hedge.Call(ctx, policy, diskapi.Reserve, nodes, &diskapi.ReserveRequest{})
			errs <- err
		}()
	}
	for range requestCount {
		if <-errs == nil {
			successCount++
		}
	}
	return successCount, time.Since(startTime)
}

func TestOnlyComparativelySlowNodesAreHedged(t *testing.T) {
	const requestCount = 100
	slow := behavior{latency: 5 * minDelay / 2}
	for name, test := range map[string]struct {
		behaviors                                [3]behavior
		roundTrip, maxElapsed                    time.Duration
		expectedSuccessCount, expectedHedgeCount int
	}{
		"one slow handler: the probe releases all": {[3]behavior{slow}, 0, minDelay + 2*hedge.CheckInterval, requestCount, requestCount},
		"all handlers slow: only probes":           {[3]behavior{slow, slow, slow}, 0, slow.latency, requestCount, 2},
		"slow network":                             {[3]behavior{}, 8 * minDelay, 8 * minDelay, requestCount, 0},
		"timeouts on a slow network":               {[3]behavior{}, 2 * diskapi.Reserve.Timeout, diskapi.Reserve.Timeout, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				policy, network := startNodes(t, test.behaviors[:])
				network.SetConditions(rpctest.Conditions{MinDelay: test.roundTrip / 2})
				successCount, elapsed := callConcurrently(t.Context(), policy, requestCount)
				counts := network.GetRepeatCounts()
				if successCount != test.expectedSuccessCount || elapsed > test.maxElapsed || counts[rpc.CauseSlow] != test.expectedHedgeCount || counts[rpc.CauseFailure] != 0 {
					t.Fatalf("successCount=%d, elapsed=%v, repeats=%v, expected %+v", successCount, elapsed, counts, test)
				}
			})
		})
	}
}

func TestSuspicionOfAllNodesKeepsTheBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paused := behavior{isPaused: true}
		policy, network := startNodes(t, []behavior{paused, paused, paused})
		time.Sleep(rpctest.SuspicionDelay)
		ctx, cancel := context.WithTimeout(t.Context(), minDelay/2)
		defer cancel()
		if callConcurrently(ctx, policy, 1); len(network.GetRepeatCounts()) != 0 {
			t.Fatalf("repeats=%v, expected none", network.GetRepeatCounts())
		}
	})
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
		policy, _ := startNodes(t, behaviors[:])
		time.Sleep(rpctest.SuspicionDelay)
		if actual, expected := hedge.SelectNodes(policy.Transport, nodes, 1, len(nodes)), slices.Concat(ranked[1:], ranked[:1]); !slices.Equal(actual, expected) {
			t.Fatalf("expected %v, actual %v", expected, actual)
		}
	})
}
