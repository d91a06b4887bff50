package hedge_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/knownbug"
)

func TestKnownBugTwoRefusalsHideAnIdleNode(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		policy, _ := startGroup(t, []behavior{overloadedNode, overloadedNode})
		if _, err := hedge.Call(t.Context(), policy, diskapi.Reserve, nodes, &diskapi.ReserveRequest{}); err != nil {
			violation = fmt.Errorf("the call failed although its third node is idle: %w", err)
		}
	})
	knownbug.ReportOutcome(t, "A3", violation)
}

func TestKnownBugFivePausedPeersDelayAHedge(t *testing.T) {
	measureCall := func(pausedCount int) (latency time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			policy, _ := startGroup(t, slices.Repeat([]behavior{pausedNode}, pausedCount))
			startTime := time.Now()
			if _, err := hedge.Call(t.Context(), policy, diskapi.Reserve, []layout.NodeIndex{0, 15}, &diskapi.ReserveRequest{}); err != nil {
				t.Fatal(err)
			}
			latency = time.Since(startTime)
		})
		return latency
	}
	var violation error
	if baseline, actual := measureCall(4), measureCall(5); actual > baseline+2*hedge.CheckInterval {
		violation = fmt.Errorf("bypassing one paused node took %v with 5 paused peers, and %v with 4", actual, baseline)
	}
	knownbug.ReportOutcome(t, "A4", violation)
}
