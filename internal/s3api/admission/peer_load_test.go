package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
)

func newClusterLoad() *clusterLoad {
	return &clusterLoad{baselines: map[layout.NodeIndex]roundTripBaseline{}}
}

func expectQueueDelay(t *testing.T, cluster *clusterLoad, expected time.Duration) {
	t.Helper()
	if summary, _ := cluster.summarize(); summary.queueDelay != expected {
		t.Errorf("expected the queue delay %v, actual %v", expected, summary.queueDelay)
	}
}

func TestBusiestGroupSetsTheDelayAndOneSlowNodeDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterLoad()
		for group, coreWaits := range [][]time.Duration{{1, 2, 900}, {4, 5, 6}, {3, 900}} {
			for _, coreWait := range coreWaits {
				cluster.addReport(LoadReport{Load: Load{CoreWait: coreWait}, Group: layout.GroupIndex(group)})
			}
		}
		expectQueueDelay(t, cluster, 5*coreWaitsPerCall)
	})
}

func TestLatencyOfTheNetworkIsNoQueueDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterLoad()
		pollNodes := func(duration, addedLatency time.Duration) {
			for start := time.Now(); time.Since(start) < duration; time.Sleep(LimitInterval) {
				for node, latency := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 80 * time.Millisecond} {
					cluster.addReport(LoadReport{Node: layout.NodeIndex(node), RoundTrip: latency + addedLatency})
				}
			}
		}
		pollNodes(time.Second, 0)
		expectQueueDelay(t, cluster, 0)
		pollNodes(time.Second, 30*time.Millisecond)
		expectQueueDelay(t, cluster, 30*time.Millisecond)
		pollNodes(2*baselineWindow, 30*time.Millisecond)
		expectQueueDelay(t, cluster, 0)
	})
}
