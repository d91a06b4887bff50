package rpctest_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
)

func TestRoundTripFollowsTheTypicalPeer(t *testing.T) {
	const fast, slow, nodeCount = 2 * time.Millisecond, 2 * time.Second, 16
	pause := func(pausedCount layout.NodeIndex) func(*rpctest.Network) {
		return func(network *rpctest.Network) {
			for node := range pausedCount {
				network.Pause(1 + node)
			}
		}
	}
	slowDown := func(network *rpctest.Network) { network.SetConditions(rpctest.Conditions{MinDelay: slow / 2}) }
	for name, test := range map[string]struct {
		injectFault              func(*rpctest.Network)
		duration                 time.Duration
		minExpected, maxExpected time.Duration
	}{
		"four paused peers":              {pause(4), 200 * time.Millisecond, fast, fast},
		"most peers, once suspect":       {pause(12), time.Second, fast, fast},
		"a rise before any ping returns": {slowDown, slow / 2, slow/2 - 100*time.Millisecond, slow / 2},
		"a lasting rise":                 {slowDown, 5 * slow, slow, slow},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // Pings in flight reach their timeouts.
				network := rpctest.NewNetwork(1)
				network.SetConditions(rpctest.Conditions{MinDelay: fast / 2})
				for node := range layout.NodeIndex(nodeCount - 1) {
					network.Attach(1+node, new(rpc.Mux))
				}
				caller := network.Attach(0, nil)
				measure := func(duration time.Duration) time.Duration {
					for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
						caller.GetRoundTrip()
					}
					return caller.GetRoundTrip()
				}
				measure(time.Second + 20*time.Millisecond)
				if messageCount := network.CountMessages(); messageCount > 2*8*21 {
					t.Errorf("messageCount=%d in a second, expected 8 pings and their answers every 50 ms", messageCount)
				}
				test.injectFault(network)
				if roundTrip := measure(test.duration); roundTrip < test.minExpected || roundTrip > test.maxExpected {
					t.Errorf("roundTrip=%v, expected %v to %v", roundTrip, test.minExpected, test.maxExpected)
				}
			})
		})
	}
}

// A gateway of a wide cluster may have few connections. If its round trip grew, it would never ask another node.
func TestFewSuspectPeersDoNotRaiseTheRoundTrip(t *testing.T) {
	for name, test := range map[string]struct{ pausedCount, runningCount layout.NodeIndex }{
		"one other node":             {4, 1},
		"20 other nodes":             {4, 20},
		"14 of 16 others are paused": {18, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // Pings in flight reach their timeouts.
			network := rpctest.NewNetwork(1)
			for node := range test.pausedCount + test.runningCount {
				if network.Attach(1+node, new(rpc.Mux)); node < test.pausedCount {
					network.Pause(1 + node)
				}
			}
			caller := network.Attach(0, nil)
			caller.ConnectedPeers = slices.Values([]layout.NodeIndex{1, 2, 3, 4})
			for range 60 {
				caller.GetRoundTrip()
				time.Sleep(10 * time.Millisecond)
			}
			if roundTrip := caller.GetRoundTrip(); roundTrip != 0 {
				t.Errorf("%s: roundTrip=%v, expected 0", name, roundTrip)
			}
		})
	}
}
