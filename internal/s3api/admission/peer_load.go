package admission

import (
	"cmp"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
)

const (
	// reportLifetime is how long a peer's report describes its group.
	reportLifetime = 350 * time.Millisecond
	// The shortest round trip to a peer within the last one or two baselineWindows counts as the network's own.
	baselineWindow = 10 * time.Second
	// coreWaitsPerCall is how often a call waits for a core: in the writer and the reader, at both ends.
	coreWaitsPerCall = 4
)

// Load is what a node tells the gateways that poll it.
type Load struct {
	// CoreWait is the mean time for which its goroutines have recently waited for a core.
	CoreWait time.Duration
	// RequestCount counts its running and waiting requests, except listings and large transfers.
	RequestCount int
	// RequestLimits has its limit for those in its current mode, unless it has too few to adjust one. The other elements are zero.
	RequestLimits [loadModeCount]float64
	// ListingKeyIDs and OtherKeyIDs have some of the access keys of its recent listings and other requests: at least two, if there are several.
	ListingKeyIDs, OtherKeyIDs []string
	// IsHealingBehind is set if the coordinator of one of its disks does not keep up with the writes.
	IsHealingBehind bool
}

// LoadReport is the answer of a storage node to a poll.
type LoadReport struct {
	Load
	Node      layout.NodeIndex
	Group     layout.GroupIndex
	RoundTrip time.Duration
}

// clusterLoad collects the reports of peers.
type clusterLoad struct {
	samples                []loadSample
	baselines              map[layout.NodeIndex]roundTripBaseline
	listingKeys, otherKeys activeKeys
	// healingBehindTime is the arrival of the last report with IsHealingBehind.
	healingBehindTime time.Time
}

type loadSample struct {
	LoadReport
	arrivalTime time.Time
	// queueDelay is the part of the round trip that was spent in queues, those of the kernel and the network included.
	queueDelay time.Duration
}

// roundTripBaseline has the shortest round trips of two windows.
type roundTripBaseline struct {
	current, previous time.Duration
	windowStart       time.Time
}

// loadSummary describes the recent reports.
type loadSummary struct {
	// queueDelay and coreWait are the medians of the busiest group, so one slow node limits nobody.
	queueDelay, coreWait time.Duration
	meanRequestCount     float64
	// requestLimits has the median of the peers in each mode, or zero.
	requestLimits [loadModeCount]float64
}

func (c *clusterLoad) addReport(report LoadReport) {
	now, baseline := time.Now(), c.baselines[report.Node]
	if now.Sub(baseline.windowStart) > baselineWindow {
		baseline = roundTripBaseline{report.RoundTrip, cmp.Or(baseline.current, report.RoundTrip), now}
	}
	baseline.current = min(baseline.current, report.RoundTrip)
	c.baselines[report.Node] = baseline
	// CoreWait covers a node that polls itself, and a baseline that was measured only under load.
	queueDelay := max(report.RoundTrip-min(baseline.current, baseline.previous), coreWaitsPerCall*report.CoreWait)
	c.samples = append(c.samples, loadSample{report, now, queueDelay})
	if c.addKeys(report.Load, now); report.IsHealingBehind {
		c.healingBehindTime = now
	}
}

func (c *clusterLoad) addKeys(load Load, now time.Time) {
	for _, id := range load.ListingKeyIDs {
		c.listingKeys.addKey(id, now)
	}
	for _, id := range load.OtherKeyIDs {
		c.otherKeys.addKey(id, now)
	}
}

func (c *clusterLoad) summarize() (summary loadSummary, isKnown bool) {
	c.samples = slices.DeleteFunc(c.samples, func(sample loadSample) bool { return time.Since(sample.arrivalTime) > reportLifetime })
	queueDelays, coreWaits := map[layout.GroupIndex][]time.Duration{}, map[layout.GroupIndex][]time.Duration{}
	limits := map[int][]float64{}
	for _, sample := range c.samples {
		queueDelays[sample.Group], coreWaits[sample.Group] = append(queueDelays[sample.Group], sample.queueDelay), append(coreWaits[sample.Group], sample.CoreWait)
		summary.meanRequestCount += float64(sample.RequestCount) / float64(len(c.samples))
		for mode, limit := range sample.RequestLimits {
			if limit > 0 {
				limits[mode] = append(limits[mode], limit)
			}
		}
	}
	for group := range queueDelays {
		summary.queueDelay, summary.coreWait = max(summary.queueDelay, selectMedian(queueDelays[group])), max(summary.coreWait, selectMedian(coreWaits[group]))
	}
	for mode := range limits {
		summary.requestLimits[mode] = selectMedian(limits[mode])
	}
	return summary, len(c.samples) > 0
}

// selectMedian sorts values, which must not be empty, and returns the lower median.
func selectMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
