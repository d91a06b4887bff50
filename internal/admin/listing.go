package admin

import (
	"maps"
	"slices"

	dto "github.com/prometheus/client_model/go"
)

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
	// The latencies are interpolated within histogram buckets. They are zero if no page was served.
	PageP50Seconds float64 `json:"page_p50_seconds"`
	PageP99Seconds float64 `json:"page_p99_seconds"`
}

// listingReport is one node's share of ListingStatus.
type listingReport struct {
	PagesBySource, FallbacksByReason map[string]uint64
	BlockWalks, BlockRevalidations   uint64
	PagesPerSecond                   float64
	// Latencies is cumulative and covers the sampling window.
	Latencies []latencyBucket
}

type latencyBucket struct {
	UpperBound float64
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

// sumBuckets maps each upper bound of a histogram to its cumulative count. The last bound also takes
// the observations above it.
func (s metricSample) sumBuckets(name string) map[float64]uint64 {
	counts := map[float64]uint64{}
	for _, metric := range s[name] {
		buckets := metric.GetHistogram().GetBucket()
		for index, bucket := range buckets {
			count := bucket.GetCumulativeCount()
			if index == len(buckets)-1 {
				count = metric.GetHistogram().GetSampleCount()
			}
			counts[bucket.GetUpperBound()] += count
		}
	}
	return counts
}

func buildListingReport(first, last metricSample, windowSeconds float64) listingReport {
	const pagesMetric, latencyMetric = "shardwalk_list_pages_total", "shardwalk_list_page_seconds"
	report := listingReport{
		PagesBySource:      last.sumByLabel(pagesMetric, "source"),
		FallbacksByReason:  last.sumByLabel("shardwalk_list_fallbacks_total", "reason"),
		BlockWalks:         last.sumValues("shardwalk_list_block_walks_total"),
		BlockRevalidations: last.sumValues("shardwalk_list_block_revalidations_total"),
		PagesPerSecond:     float64(last.sumValues(pagesMetric)-first.sumValues(pagesMetric)) / windowSeconds,
	}
	firstCounts := first.sumBuckets(latencyMetric)
	for bound, count := range last.sumBuckets(latencyMetric) {
		report.Latencies = append(report.Latencies, latencyBucket{bound, count - firstCounts[bound]})
	}
	return report
}

func summarizeListing(reports []nodeReport) ListingStatus {
	status := ListingStatus{FallbacksByReason: map[string]uint64{}}
	latencies := map[float64]uint64{}
	var fallbackCount uint64
	for _, report := range reports {
		listing := report.Listing
		status.CachePages += listing.PagesBySource["cache"]
		status.WalkPages += listing.PagesBySource["walk"]
		status.BlockWalks += listing.BlockWalks
		status.BlockRevalidations += listing.BlockRevalidations
		status.PagesPerSecond += listing.PagesPerSecond
		for reason, count := range listing.FallbacksByReason {
			if count > 0 {
				status.FallbacksByReason[reason] += count
				fallbackCount += count
			}
		}
		for _, bucket := range listing.Latencies {
			latencies[bucket.UpperBound] += bucket.PageCount
		}
	}
	if pageCount := float64(status.CachePages + status.WalkPages); pageCount > 0 {
		status.HitRate, status.FallbackRate = float64(status.CachePages)/pageCount, float64(fallbackCount)/pageCount
	}
	status.PageP50Seconds, status.PageP99Seconds = estimateQuantile(latencies, 0.5), estimateQuantile(latencies, 0.99)
	return status
}

// estimateQuantile interpolates as Prometheus's histogram_quantile does.
func estimateQuantile(cumulativeCounts map[float64]uint64, quantile float64) float64 {
	bounds := slices.Sorted(maps.Keys(cumulativeCounts))
	if len(bounds) == 0 {
		return 0
	}
	rank := quantile * float64(cumulativeCounts[bounds[len(bounds)-1]])
	var lowerBound, lowerCount float64
	for _, bound := range bounds {
		count := float64(cumulativeCounts[bound])
		if count >= rank && count > lowerCount {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bound, count
	}
	return 0
}
