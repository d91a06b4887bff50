package bench

import (
	"errors"
	"fmt"
	"time"
)

const (
	// minAcknowledgedShare is the share of offered writes that a valid run needs.
	minAcknowledgedShare = 0.99
	maxViolationExamples = 10
	// maxFailureCauses bounds the causes that one client tells apart, because a store's messages may name the request.
	maxFailureCauses = 20
	// maxStartDifference bounds the length of a merged series.
	maxStartDifference = 24 * time.Hour
)

// Result is one measured run: a wave, whose requests are pages, an import, or a closed
// loop of other requests. Results of several client machines can be merged.
type Result struct {
	Name string `json:"name"`
	// Note states a condition that affects how the figures are read.
	Note        string    `json:"note,omitempty"`
	Seed        uint64    `json:"seed,string"`
	ObjectCount int       `json:"objects"`
	Concurrency int       `json:"concurrency"`
	Start       time.Time `json:"start"`
	End         time.Time `json:"end"`

	// Latency covers successful requests, with the retries that preceded them.
	Latency Histogram `json:"latency"`
	Bytes   int64     `json:"bytes"`
	// FailedCount counts requests that were given up; in a wave each ends a pass.
	FailedCount int `json:"failed_requests"`
	// ErrorCount counts failed attempts of any request, retried or not.
	ErrorCount int `json:"errors"`

	// Passes holds the wall time of every complete pass.
	Passes           Histogram      `json:"passes,omitzero"`
	CutPassCount     int            `json:"cut_passes,omitzero"`
	FirstPageLatency Histogram      `json:"first_page_latency,omitzero"`
	Sources          map[string]int `json:"list_sources,omitempty"`
	// WaitPercents has, for each pass of a lister that pauses, its time in requests as a percentage of its pauses.
	WaitPercents []float64 `json:"wait_percents,omitempty"`

	// WriteLatency covers acknowledged background writes, from their scheduled time.
	WriteLatency      Histogram `json:"write_latency,omitzero"`
	OfferedWriteCount int       `json:"offered_writes,omitzero"`
	// WriteFailures counts the offered writes that were not acknowledged, by cause.
	WriteFailures map[string]int `json:"write_failures,omitempty"`

	Import ImportOutcomes `json:"import,omitzero"`

	FreshnessCheckCount int                   `json:"freshness_checks,omitzero"`
	Violations          map[ViolationKind]int `json:"violations"`
	ViolationExamples   []*ViolationError     `json:"violation_examples,omitempty"`

	ClientCPUSeconds float64           `json:"client_cpu_seconds"`
	Server           *ServerUsage      `json:"server,omitempty"`
	Proxies          []ProxyUsage      `json:"proxies,omitempty"`
	Endpoints        []*EndpointResult `json:"endpoints"`

	// Series has one point for each seriesInterval from Start on.
	Series []SeriesPoint `json:"series,omitempty"`
	// isWindow is set for a part of another result.
	isWindow bool
}

// EndpointResult is the part of a run that one endpoint served. Its latencies
// are those of single attempts.
type EndpointResult struct {
	Endpoint     string    `json:"endpoint"`
	Latency      Histogram `json:"latency"`
	WriteLatency Histogram `json:"write_latency,omitzero"`
	ErrorCount   int       `json:"errors"`
	FirstError   string    `json:"first_error,omitempty"`
}

func (e *EndpointResult) merge(other *EndpointResult) {
	e.Latency.Merge(&other.Latency)
	e.WriteLatency.Merge(&other.WriteLatency)
	e.ErrorCount += other.ErrorCount
	if e.FirstError == "" {
		e.FirstError = other.FirstError
	}
}

// GetSeconds returns the run's wall time.
func (r *Result) GetSeconds() float64 {
	return r.End.Sub(r.Start).Seconds()
}

// GetRate returns the successful requests, or pages, in a second.
// For an import it excludes the answers that came after End.
func (r *Result) GetRate() float64 {
	if r.Import.isPresent() {
		return r.getRateBeforeEnd(func(point *SeriesPoint) int { return point.Latency.Count })
	}
	return divide(float64(r.Latency.Count), r.GetSeconds())
}

// CountViolations returns the number of wrong answers.
func (r *Result) CountViolations() int {
	total := 0
	for _, count := range r.Violations {
		total += count
	}
	return total
}

// Validate returns why the run's figures do not count, or nil.
func (r *Result) Validate() error {
	var reasons []error
	if count := r.CountViolations(); count > 0 {
		reasons = append(reasons, fmt.Errorf("%s: %d violations", r.Name, count))
	}
	if r.FailedCount > 0 {
		reasons = append(reasons, fmt.Errorf("%s: %d requests failed", r.Name, r.FailedCount))
	}
	if float64(r.WriteLatency.Count) < minAcknowledgedShare*float64(r.OfferedWriteCount) {
		reasons = append(reasons, fmt.Errorf("%s: %d of %d offered writes were acknowledged, below %g%%",
			r.Name, r.WriteLatency.Count, r.OfferedWriteCount, 100*minAcknowledgedShare))
	}
	if !r.isWindow && r.Import.FailedCount > 0 && r.Import.RefusedCount+r.Latency.Count == 0 {
		reasons = append(reasons, fmt.Errorf("%s: all %d PUTs that were sent failed", r.Name, r.Import.FailedCount))
	}
	return errors.Join(reasons...)
}

// merge adds the result of another client machine in the same run.
func (r *Result) merge(other *Result) error {
	if other.Name != r.Name || other.Seed != r.Seed || other.ObjectCount != r.ObjectCount {
		return fmt.Errorf("result %q (seed %d, %d objects) is not from the same run as %q (seed %d, %d objects)",
			other.Name, other.Seed, other.ObjectCount, r.Name, r.Seed, r.ObjectCount)
	}
	if other.Start.Sub(r.Start).Abs() > maxStartDifference {
		return fmt.Errorf("results that start at %s and %s are not from the same run", r.Start.Format(time.RFC3339), other.Start.Format(time.RFC3339))
	}
	r.mergeSeries(other)
	if other.End.After(r.End) {
		r.End = other.End
	}
	r.Concurrency += other.Concurrency
	r.Latency.Merge(&other.Latency)
	r.Bytes += other.Bytes
	r.FailedCount += other.FailedCount
	r.ErrorCount += other.ErrorCount
	r.Passes.Merge(&other.Passes)
	r.CutPassCount += other.CutPassCount
	r.FirstPageLatency.Merge(&other.FirstPageLatency)
	r.Sources = addCounts(r.Sources, other.Sources)
	r.WaitPercents = append(r.WaitPercents, other.WaitPercents...)
	r.Proxies = append(r.Proxies, other.Proxies...)
	r.WriteLatency.Merge(&other.WriteLatency)
	r.OfferedWriteCount += other.OfferedWriteCount
	r.WriteFailures = addCounts(r.WriteFailures, other.WriteFailures)
	r.Import.merge(&other.Import)
	r.FreshnessCheckCount += other.FreshnessCheckCount
	r.Violations = addCounts(r.Violations, other.Violations)
	r.ViolationExamples = append(r.ViolationExamples, other.ViolationExamples...)
	r.ClientCPUSeconds += other.ClientCPUSeconds
	if r.Server == nil { // Every client that reads the metrics sees the whole cluster.
		r.Server = other.Server
	}
	r.mergeEndpoints(other.Endpoints)
	return nil
}

func (r *Result) mergeEndpoints(others []*EndpointResult) {
	byURL := map[string]*EndpointResult{}
	for _, endpoint := range r.Endpoints {
		byURL[endpoint.Endpoint] = endpoint
	}
	for _, other := range others {
		if endpoint, ok := byURL[other.Endpoint]; ok {
			endpoint.merge(other)
		} else {
			r.Endpoints = append(r.Endpoints, other)
		}
	}
}

func addCounts[Key comparable](total, other map[Key]int) map[Key]int {
	if total == nil {
		total = map[Key]int{}
	}
	for key, count := range other {
		total[key] += count
	}
	return total
}

// divide returns 0 for a zero denominator, since JSON has no infinity.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
