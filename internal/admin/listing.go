package admin

import (
	"maps"
	"math"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
)

const failureMemory = 15 * time.Second

// ListingStatus describes listing traffic. Counts start when each node started; rates and latencies cover
// the sampling window of the status request.
type ListingStatus struct {
	CachePages uint64 `json:"cache_pages"`
	WalkPages  uint64 `json:"walk_pages"`
	// HitRate and FallbackRate are fractions of all pages. A pass's first page is a walk but not a fallback.
	HitRate            float64           `json:"hit_rate"`
	FallbackRate       float64           `json:"fallback_rate"`
	FallbacksByReason  map[string]uint64 `json:"fallbacks_by_reason"`
	BlockWalks         uint64            `json:"block_walks"`
	BlockRevalidations uint64            `json:"block_revalidations"`
	PagesPerSecond     float64           `json:"pages_per_second"`
	// RecentHitRate is the fraction of PagesPerSecond that came from the cache.
	RecentHitRate float64 `json:"recent_hit_rate"`
	// FallbacksPerSecond are those of PagesPerSecond that fell back to a walk.
	FallbacksPerSecond float64 `json:"fallbacks_per_second"`
	// ProxiedPagesPerSecond are the pages that proxies answered. No other field includes them.
	ProxiedPagesPerSecond float64 `json:"proxied_pages_per_second"`
	// FailuresPerSecond are the listing requests that got status 500 or 503. HasRecentFailures is true for
	// failureMemory after one, because clients back off for longer than the sampling window.
	FailuresPerSecond float64 `json:"failures_per_second"`
	HasRecentFailures bool    `json:"recent_failures"`
	// The latencies are rounded down by at most 5%. They are zero if no page was served.
	PageP50Seconds float64 `json:"page_p50_seconds"`
	PageP99Seconds float64 `json:"page_p99_seconds"`
}

// listingReport is one node's share of ListingStatus.
type listingReport struct {
	PagesBySource, FallbacksByReason                       map[string]uint64
	BlockWalks, BlockRevalidations, FallbackPages          uint64
	PagesPerSecond, CachePagesPerSecond, FailuresPerSecond float64
	FallbacksPerSecond                                     float64
	HasRecentFailures                                      bool
	// Latencies covers the sampling window.
	Latencies []latencyBucket
}

type latencyBucket struct {
	LowerBound float64
	PageCount  uint64
}

// metricSample holds a node's metrics by name.
type metricSample map[string][]*dto.Metric

func newMetricSample(families []*dto.MetricFamily) metricSample {
	sample := metricSample{}
	for _, family := range families {
		sample[family.GetName()] = family.GetMetric()
	}
	return sample
}

// sumByLabel sums a counter or gauge by the value of one label.
func (s metricSample) sumByLabel(name, labelName string) map[string]uint64 {
	sums := map[string]uint64{}
	for _, metric := range s[name] {
		labelValue := ""
		for _, label := range metric.GetLabel() {
			if label.GetName() == labelName {
				labelValue = label.GetValue()
			}
		}
		sums[labelValue] += uint64(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
	}
	return sums
}

func (s metricSample) sumValues(name string) uint64 { return s.sumByLabel(name, "")[""] }

// sumBuckets maps the lower bound of each bucket of a native histogram to its count.
func (s metricSample) sumBuckets(name string) map[float64]uint64 {
	counts := map[float64]uint64{}
	for _, metric := range s[name] {
		histogram := metric.GetHistogram()
		deltas, index, count := histogram.GetPositiveDelta(), int32(0), int64(0)
		for _, span := range histogram.GetPositiveSpan() {
			index += span.GetOffset()
			for range span.GetLength() {
				count, deltas = count+deltas[0], deltas[1:]
				counts[math.Exp2(math.Ldexp(float64(index-1), -int(histogram.GetSchema())))] += uint64(count)
				index++
			}
		}
	}
	return counts
}

func buildListingReport(first, last metricSample, windowSeconds float64) listingReport {
	const pagesMetric, latencyMetric = "shardwalk_list_pages_total", "shardwalk_list_page_seconds"
	const failuresMetric, fallbacksMetric = "shardwalk_s3_failed_listings_total", "shardwalk_list_fallback_pages_total"
	failedAt := time.Unix(int64(last.sumValues("shardwalk_s3_last_failed_listing_timestamp_seconds")), 0)
	report := listingReport{
		FallbackPages:      last.sumValues(fallbacksMetric),
		FallbacksPerSecond: float64(last.sumValues(fallbacksMetric)-first.sumValues(fallbacksMetric)) / windowSeconds,
		PagesBySource:      last.sumByLabel(pagesMetric, "source"),
		FallbacksByReason:  last.sumByLabel("shardwalk_list_fallbacks_total", "reason"),
		BlockWalks:         last.sumValues("shardwalk_list_block_walks_total"),
		BlockRevalidations: last.sumValues("shardwalk_list_block_revalidations_total"),
		PagesPerSecond:     float64(last.sumValues(pagesMetric)-first.sumValues(pagesMetric)) / windowSeconds,
		FailuresPerSecond:  float64(last.sumValues(failuresMetric)-first.sumValues(failuresMetric)) / windowSeconds,
		HasRecentFailures:  time.Since(failedAt) < failureMemory,
	}
	report.CachePagesPerSecond = float64(report.PagesBySource["cache"]-first.sumByLabel(pagesMetric, "source")["cache"]) / windowSeconds
	firstCounts := first.sumBuckets(latencyMetric)
	for bound, count := range last.sumBuckets(latencyMetric) {
		if count > firstCounts[bound] {
			report.Latencies = append(report.Latencies, latencyBucket{bound, count - firstCounts[bound]})
		}
	}
	return report
}

func summarizeListing(reports []nodeReport) ListingStatus {
	status := ListingStatus{FallbacksByReason: map[string]uint64{}}
	latencies := map[float64]uint64{}
	var fallbackCount uint64
	var cachePagesPerSecond float64
	for _, report := range reports {
		listing := report.Listing
		status.CachePages += listing.PagesBySource["cache"]
		status.WalkPages += listing.PagesBySource["walk"]
		fallbackCount += listing.FallbackPages
		status.BlockWalks += listing.BlockWalks
		status.BlockRevalidations += listing.BlockRevalidations
		status.PagesPerSecond += listing.PagesPerSecond
		cachePagesPerSecond += listing.CachePagesPerSecond
		status.FallbacksPerSecond += listing.FallbacksPerSecond
		status.FailuresPerSecond += listing.FailuresPerSecond
		status.HasRecentFailures = status.HasRecentFailures || listing.HasRecentFailures
		for _, account := range report.Accounts {
			status.ProxiedPagesPerSecond += float64(account.LastSecond.ProxiedPages)
		}
		for reason, count := range listing.FallbacksByReason {
			if count > 0 {
				status.FallbacksByReason[reason] += count
			}
		}
		for _, bucket := range listing.Latencies {
			latencies[bucket.LowerBound] += bucket.PageCount
		}
	}
	if pageCount := float64(status.CachePages + status.WalkPages); pageCount > 0 {
		status.HitRate, status.FallbackRate = float64(status.CachePages)/pageCount, float64(fallbackCount)/pageCount
	}
	if status.PagesPerSecond > 0 {
		status.RecentHitRate = cachePagesPerSecond / status.PagesPerSecond
	}
	status.PageP50Seconds, status.PageP99Seconds = estimateQuantile(latencies, 0.5), estimateQuantile(latencies, 0.99)
	return status
}

// estimateQuantile returns the lower bound of the quantile's bucket, so it never exceeds the slowest page.
func estimateQuantile(counts map[float64]uint64, quantile float64) float64 {
	var totalCount, cumulativeCount uint64
	for _, count := range counts {
		totalCount += count
	}
	for _, bound := range slices.Sorted(maps.Keys(counts)) {
		if cumulativeCount += counts[bound]; float64(cumulativeCount) >= quantile*float64(totalCount) {
			return bound
		}
	}
	return 0
}
