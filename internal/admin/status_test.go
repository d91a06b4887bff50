package admin

import (
	"math"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/store/rebalance"
)

func TestBuildStatus(t *testing.T) {
	cluster, err := config.NewFile(8, 2, []config.NodeEntry{config.NewNodeEntry("store{1..8}", "/cache", []string{"/disk"})}).Resolve("/")
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		// disks replace the first healthy ones. Nil marks an unreachable node.
		disks          []*DiskStatus
		health         Health
		faultTolerance int
		detail         string
	}{
		"healthy":     {nil, HealthOK, 2, ""},
		"jitter":      {[]*DiskStatus{{State: DiskHealthy, ReadLatencySeconds: 0.001}}, HealthOK, 2, ""},
		"slow":        {[]*DiskStatus{{State: DiskHealthy, SyncLatencySeconds: 0.05}}, HealthOK, 2, "slow: a read takes 0.0 ms and a sync 50.0 ms"},
		"full":        {[]*DiskStatus{{State: DiskHealthy, IsFull: true}}, HealthDegraded, 2, "full: refuses new objects"},
		"healing":     {[]*DiskStatus{{State: DiskHealing, RebuiltObjects: 1, MissingObjects: 3}, nil, nil}, HealthDegraded, -1, "rebuilt 1 of 4 objects (25%)"},
		"retired":     {[]*DiskStatus{nil, {State: DiskHealthy, RetiredPeers: []int{0}}}, HealthDegraded, 1, "retired"},
		"unavailable": {[]*DiskStatus{{State: DiskCatchingUp}, {State: DiskOffline}, nil}, HealthUnavailable, -1, "holds 0 records"},
	} {
		reports := make([]nodeReport, len(cluster.Nodes))
		for index := range reports {
			disk := &DiskStatus{State: DiskHealthy, ReadLatencySeconds: 0.00005, SyncLatencySeconds: 0.005}
			if index < len(test.disks) {
				disk = test.disks[index]
			}
			if disk != nil {
				disk.Index = layout.DiskIndex(index)
				reports[index] = nodeReport{Node: NodeStatus{IsReady: disk.State == DiskHealthy}, Disks: []DiskStatus{*disk}}
			}
		}
		status := buildStatus(cluster, reports)
		if set := status.Sets[0]; status.Health != test.health || set.FaultTolerance != test.faultTolerance || set.Disks[0].Detail != test.detail {
			t.Errorf("%s: expected %s, %d, %q; actual %s, %d, %q", name, test.health, test.faultTolerance, test.detail, status.Health, set.FaultTolerance, set.Disks[0].Detail)
		}
	}
}

func TestListingRatesCoverOnlyTheWindow(t *testing.T) {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	pages := factory.NewCounterVec(prometheus.CounterOpts{Name: "shardwalk_list_pages_total"}, []string{"source"})
	fallbacks := factory.NewCounterVec(prometheus.CounterOpts{Name: "shardwalk_list_fallbacks_total"}, []string{"reason"})
	latencies := factory.NewHistogram(prometheus.HistogramOpts{Name: "shardwalk_list_page_seconds", NativeHistogramBucketFactor: 1.05})
	recordPages := func(source string, count int, seconds float64) {
		for range count {
			pages.WithLabelValues(source).Inc()
			latencies.Observe(seconds)
		}
	}
	recordPages("walk", 25, 5)
	fallbacks.WithLabelValues("timeout").Add(5)
	fallbacks.WithLabelValues("shared_walk_failed").Add(5) // The same pages fell back again.
	fallbackPages := factory.NewCounter(prometheus.CounterOpts{Name: "shardwalk_list_fallback_pages_total"})
	fallbackPages.Add(2)
	first := sampleMetrics(registry)
	recordPages("cache", 98, 0.015)
	recordPages("cache", 2, 0.21)
	fallbackPages.Add(3)
	report := nodeReport{Listing: buildListingReport(first, sampleMetrics(registry), 2)}

	status := summarizeListing([]nodeReport{report, {}, report})
	for name, values := range map[string][2]float64{
		"hit rate": {0.8, status.HitRate}, "fallback rate": {0.04, status.FallbackRate}, "fallbacks": {10, float64(status.FallbacksByReason["timeout"])},
		"page rate": {100, status.PagesPerSecond}, "fallbacks a second": {3, status.FallbacksPerSecond},
	} {
		if math.Abs(values[0]-values[1]) > 1e-9 {
			t.Errorf("%s: expected %v, actual %v", name, values[0], values[1])
		}
	}
	for latency, actual := range map[float64]float64{0.015: status.PageP50Seconds, 0.21: status.PageP99Seconds} {
		if actual > latency || actual < 0.95*latency {
			t.Errorf("expected a quantile at most 5%% below %v, actual %v", latency, actual)
		}
	}
}

func TestStatusExplainsIsolationAndSwitch(t *testing.T) {
	failed := NodeStatus{Error: "timeout"}
	for expected, status := range map[string]*Status{
		"only 1 of 3 nodes": {Nodes: []NodeStatus{{}, failed, failed}},
		"are switching":     {Nodes: make([]NodeStatus, 3), Sets: []SetStatus{{IsSwitching: true}}},
		"are healed":        {Nodes: make([]NodeStatus, 3), Sets: []SetStatus{{Disks: []DiskStatus{{State: DiskHealing}}}}},
	} {
		if notice := status.composeNotice(); !strings.Contains(notice, expected) {
			t.Errorf("expected a notice with %q, actual %q", expected, notice)
		}
	}
}

// A node whose table is older or newer than the reporting node's describes disks of other sets.
func TestSetIsNotUnavailableWhileItSwitches(t *testing.T) {
	cluster, err := config.NewFile(4, 1, []config.NodeEntry{config.NewNodeEntry("store{1..4}", "/cache", []string{"/disk"})}).Resolve("/")
	if err != nil {
		t.Fatal(err)
	}
	switched := nodeReport{Moves: &rebalance.Report{TableVersion: 1, HasRecentSwitch: true}}
	newOfflineReports := func(awaitsHandoff bool) (reports []nodeReport) {
		for index := range cluster.Layout.AllDisks().All() {
			reports = append(reports, nodeReport{Moves: switched.Moves, Disks: []DiskStatus{{Index: index, State: DiskOffline, AwaitsHandoff: awaitsHandoff}}})
		}
		return reports
	}
	stuck := nodeReport{Moves: &rebalance.Report{TableVersion: 1}}
	failing := nodeReport{Moves: switched.Moves, Listing: listingReport{HasRecentFailures: true}}
	unreachable := nodeReport{Node: NodeStatus{Error: "timeout"}}
	for name, test := range map[string]struct {
		reports  []nodeReport
		expected Health
	}{
		"all nodes answer": {[]nodeReport{switched, switched, switched, switched}, HealthDegraded},
		"within parity":    {[]nodeReport{switched, switched, switched, unreachable}, HealthDegraded},
		"beyond parity":    {[]nodeReport{switched, switched, unreachable, unreachable}, HealthUnavailable},
		"before a handoff": {newOfflineReports(true), HealthDegraded},
		"failed drives":    {newOfflineReports(false), HealthUnavailable},
		"no recent switch": {[]nodeReport{stuck, stuck, stuck, stuck}, HealthUnavailable},
		"listings fail":    {[]nodeReport{switched, switched, switched, failing}, HealthUnavailable},
	} {
		if status := buildStatus(cluster, test.reports); status.Health != test.expected || status.Sets[0].IsSwitching != (test.expected == HealthDegraded) {
			t.Errorf("%s: expected %s, actual %s with IsSwitching=%t", name, test.expected, status.Health, status.Sets[0].IsSwitching)
		} else if status.IsInService(nil) {
			t.Errorf("%s: expected that a set without a quorum is not in service", name)
		}
	}
}
