package rpc

import (
	"testing"
	"time"
)

func TestBatchDelayFollowsTheLatencyOfFrequentCalls(t *testing.T) {
	testCases := map[string]struct {
		callCounts map[time.Duration]int
		expected   time.Duration
	}{
		"fast calls":        {map[time.Duration]int{time.Millisecond: 5000}, 0},
		"rare slow calls":   {map[time.Duration]int{time.Second: 50}, 0},
		"some slow calls":   {map[time.Duration]int{time.Millisecond: 3000, time.Second: 2000}, 0},
		"mostly slow calls": {map[time.Duration]int{time.Millisecond: 1000, 13 * time.Millisecond: 4000}, 4 * time.Millisecond},
		"very slow calls":   {map[time.Duration]int{time.Second: 5000}, 4 * time.Millisecond},
	}
	for name, testCase := range testCases {
		var subject batcher
		for latency, callCount := range testCase.callCounts {
			for range callCount {
				subject.recordLatency(latency)
			}
		}
		if subject.adjustDelay(time.Second); subject.getDelay() != testCase.expected {
			t.Errorf("%s: expected delay %s, actual %s", name, testCase.expected, subject.getDelay())
		}
		if subject.adjustDelay(2 * time.Second) {
			t.Errorf("%s: the delay outlasts the calls", name)
		}
	}
}

func TestServingNodeAdoptsItsCallersDelayWithoutEchoingIt(t *testing.T) {
	var subject batcher
	for range 5000 {
		subject.recordRequest(3)
	}
	if subject.adjustDelay(time.Second); subject.getDelay() != 4*time.Millisecond || subject.callLevel.Load() != 0 {
		t.Errorf("expected delay 4ms and call level 0, actual %s and %d", subject.getDelay(), subject.callLevel.Load())
	}
}

func TestOnlyFrequentFramesAreDense(t *testing.T) {
	var gaps frameGaps
	var now time.Duration
	for _, step := range []struct {
		gap        time.Duration
		frameCount int
		expected   bool
	}{{time.Hour, 20, false}, {time.Millisecond, 40, true}, {time.Hour, 1, true}, {2 * maxDenseFrameGap, 20, false}} {
		for range step.frameCount {
			now += step.gap
			gaps.recordFrame(now)
		}
		if gaps.isDense() != step.expected {
			t.Fatalf("after %d frames with gap=%s: mean=%s, expected isDense=%v", step.frameCount, step.gap, gaps.mean, step.expected)
		}
	}
}

func TestUrgentCallSkipsTheBatchDelay(t *testing.T) {
	nodes := startCluster(t, 2, func(endpoint *Endpoint) {
		endpoint.batcher.delay.Store(int64(time.Hour))
		endpoint.batcher.lastAdjustTime = time.Hour
	})
	urgentEchoMethod := echoMethod
	urgentEchoMethod.IsUrgent = true
	// The repetitions make the connection dense.
	for range 200 {
		expectResult(t, startEcho(urgentEchoMethod, nodes[0], 1, 10), nil)
	}
}
