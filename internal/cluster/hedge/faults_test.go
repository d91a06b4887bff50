package hedge_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

// shortDelay is below rpctest.SuspicionDelay, like the delays of relays and of single disks.
const shortDelay = 3 * hedge.CheckInterval

var (
	hungNode       = behavior{latency: 30 * time.Second}
	pausedNode     = behavior{isPaused: true}
	overloadedNode = behavior{err: rpc.ErrOverloaded}
	offlineNode    = behavior{err: diskapi.ErrOffline}
)

// startGroup starts 16 nodes, of which the first have faults.
func startGroup(t *testing.T, faults []behavior) (*hedge.Policy, *rpctest.Network) {
	policy, network := startNodes(t, slices.Concat(faults, make([]behavior, 16-len(faults))))
	policy.MinDelay = shortDelay
	return policy, network
}

// expectConcurrentCalls makes 100 calls at once, of which the policy lets one probe. maxElapsed is in simulated time.
func expectConcurrentCalls(t *testing.T, maxElapsed time.Duration, call func() error, isExpected func(error) bool) {
	var calls sync.WaitGroup
	startTime, errs := time.Now(), make([]error, 100)
	for index := range errs {
		calls.Go(func() { errs[index] = call() })
	}
	calls.Wait()
	if elapsed := time.Since(startTime); elapsed > maxElapsed {
		t.Errorf("elapsed=%v, expected at most %v", elapsed, maxElapsed)
	}
	if errs = slices.DeleteFunc(errs, isExpected); len(errs) > 0 {
		t.Errorf("%d calls have an unexpected result, the first with the error %v", len(errs), errs[0])
	}
}

// I7. The bounds are the sum of the doubling delays or the time until suspicion, and up to two checks.
func TestSeveralFaultyNodesAreBypassed(t *testing.T) {
	const slowRoundTrip = 600 * time.Millisecond
	for name, test := range map[string]struct {
		faults                []behavior
		targetsDisks          bool
		roundTrip, maxElapsed time.Duration
	}{
		"two hung":                       {faults: []behavior{hungNode, hungNode}, maxElapsed: 3 * shortDelay},
		"four hung":                      {faults: slices.Repeat([]behavior{hungNode}, 4), maxElapsed: 15 * shortDelay},
		"two paused":                     {faults: []behavior{pausedNode, pausedNode}, maxElapsed: rpctest.SuspicionDelay},
		"four paused":                    {faults: slices.Repeat([]behavior{pausedNode}, 4), maxElapsed: rpctest.SuspicionDelay},
		"hung and paused":                {faults: []behavior{hungNode, pausedNode}, maxElapsed: rpctest.SuspicionDelay},
		"two refuse":                     {faults: []behavior{overloadedNode, overloadedNode}, maxElapsed: shortDelay},
		"four refuse":                    {faults: slices.Repeat([]behavior{overloadedNode}, 4), maxElapsed: shortDelay},
		"two disks with full queues":     {faults: []behavior{overloadedNode, overloadedNode}, targetsDisks: true},
		"offline disk on a slow network": {faults: []behavior{offlineNode}, roundTrip: slowRoundTrip, maxElapsed: 2 * slowRoundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				policy, network := startGroup(t, test.faults)
				policy.TargetsDisks = test.targetsDisks
				network.SetConditions(rpctest.Conditions{MinDelay: test.roundTrip / 2})
				expectConcurrentCalls(t, test.maxElapsed+2*hedge.CheckInterval, func() error {
					_, err := hedge.Call(t.Context(), policy, diskapi.Reserve, []layout.NodeIndex{0, 1, 2, 3, 4}, &diskapi.ReserveRequest{})
					return err
				}, func(err error) bool { return err == nil })
			})
		})
	}
}

func TestOnlyTwoRefusalsPreventTheFallback(t *testing.T) {
	for name, test := range map[string]struct {
		faults       []behavior
		isOverloaded bool
		maxElapsed   time.Duration
	}{
		"paused":                   {[]behavior{pausedNode}, false, rpctest.SuspicionDelay},
		"offline and paused":       {[]behavior{offlineNode, pausedNode}, false, rpctest.SuspicionDelay},
		"one refusal":              {[]behavior{overloadedNode}, false, 0},
		"one refusal and offline":  {[]behavior{overloadedNode, offlineNode}, false, shortDelay},
		"offline and two refusals": {[]behavior{offlineNode, overloadedNode, overloadedNode}, true, 2 * shortDelay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				policy, _ := startGroup(t, test.faults)
				expectConcurrentCalls(t, test.maxElapsed+2*hedge.CheckInterval, func() error {
					_, err := hedge.CallBeforeFallback(t.Context(), policy, diskapi.Reserve, nodes[:len(test.faults)], &diskapi.ReserveRequest{})
					return err
				}, func(err error) bool { return err != nil && errors.Is(err, rpc.ErrOverloaded) == test.isOverloaded })
			})
		})
	}
}

// I19. Each request asks two nodes, and one probe in each delay asks the other three.
func TestGeneralOverloadAddsOnlyProbesToTwoRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy, network := startGroup(t, slices.Repeat([]behavior{overloadedNode}, 5))
		expectConcurrentCalls(t, 2*shortDelay+hedge.CheckInterval, func() error {
			_, err := hedge.Call(t.Context(), policy, diskapi.Reserve, []layout.NodeIndex{0, 1, 2, 3, 4}, &diskapi.ReserveRequest{})
			return err
		}, func(err error) bool { return errors.Is(err, rpc.ErrOverloaded) })
		const maxCallCount = 100*2 + 2*3
		if callCount := network.GetRepeatCounts()[rpc.CauseRefusal]; callCount > maxCallCount {
			t.Errorf("callCount=%d, expected at most %d", callCount, maxCallCount)
		}
	})
}

func TestPausedNeighborsDelayNoHedge(t *testing.T) {
	for pausedCount := 4; pausedCount <= 8; pausedCount++ {
		synctest.Test(t, func(t *testing.T) {
			policy, _ := startGroup(t, slices.Repeat([]behavior{pausedNode}, pausedCount))
			startTime := time.Now()
			_, err := hedge.Call(t.Context(), policy, diskapi.Reserve, []layout.NodeIndex{0, 15}, &diskapi.ReserveRequest{})
			if latency := time.Since(startTime); err != nil || latency > shortDelay+2*hedge.CheckInterval {
				t.Errorf("pausedCount=%d: latency=%v, err=%v", pausedCount, latency, err)
			}
		})
	}
}

// countRepeatsOfOpenLoop sends 2,000 calls in 10 s. The first node takes latency, and the second otherLatency.
// Quick replies to other calls keep the policy's delay low, and release each hedge.
func countRepeatsOfOpenLoop(t *testing.T, latency, otherLatency time.Duration) map[rpc.RepeatCause]int {
	policy, network := startGroup(t, []behavior{{latency: latency}, {latency: otherLatency}})
	var calls sync.WaitGroup
	for range 2000 {
		calls.Go(func() {
			if _, err := hedge.Call(t.Context(), policy, diskapi.Reserve, nodes[:2], &diskapi.ReserveRequest{}); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(5 * time.Millisecond)
		for range 16 {
			policy.RecordReply(time.Now())
		}
	}
	calls.Wait()
	return network.GetRepeatCounts()
}

// I19. The budget allows 50 wasted repeats a second, and those that start before the first of them is charged.
func TestWastedRepeatsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRepeatCount = 700
		counts := countRepeatsOfOpenLoop(t, 2*shortDelay, 2*shortDelay)
		if counts[rpc.CauseSlow] > maxRepeatCount || counts[rpc.CauseWasted] == 0 {
			t.Errorf("repeats=%v, expected at most %d", counts, maxRepeatCount)
		}
	})
}

// I7. The last calls may stay unhedged, because only slow replies follow them.
func TestRepeatsThatBypassAVerySlowNodeAreNotCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if counts := countRepeatsOfOpenLoop(t, 10*shortDelay, 0); counts[rpc.CauseSlow] < 1950 || counts[rpc.CauseWasted] != 0 {
			t.Errorf("repeats=%v, expected at least 1950 and no wasted one", counts)
		}
	})
}
