package bench

import "slices"

// measure is a figure derived from a Result: a table row and a JSON summary key.
type measure struct {
	key, label string
	// getValue returns false if the figure does not apply to the result.
	getValue func(*Result) (float64, bool)
}

var (
	slowestPassMeasure = measure{"slowest_pass_seconds", "slowest pass (s)", func(r *Result) (float64, bool) {
		return r.Passes.Max.Seconds(), r.Passes.Count > 0
	}}
	rateMeasure = measure{"requests_per_second", "pages or requests/s", func(r *Result) (float64, bool) {
		return r.GetRate(), true
	}}
	p50Measure       = newQuantileMeasure("p50_ms", "latency p50 (ms)", 0.5, getLatency)
	p99Measure       = newQuantileMeasure("p99_ms", "latency p99 (ms)", 0.99, getLatency)
	writeP99Measure  = newQuantileMeasure("write_p99_ms", "write p99 (ms)", 0.99, func(r *Result) *Histogram { return &r.WriteLatency })
	serverCPUMeasure = newServerMeasure("server_cpu_ms_per_request", "server CPU (ms/request)", func(r *Result) float64 {
		return divide(1000*r.Server.CPUSeconds, float64(r.Latency.Count))
	})
	maxLatencyMeasure     = newQuantileMeasure("max_ms", "latency max (ms)", 1, getLatency)
	offeredRateMeasure    = newImportRateMeasure("offered_per_second", "PUTs offered/s", func(o *ImportOutcomes) int { return o.OfferedCount })
	refusedRateMeasure    = newImportRateMeasure("refused_per_second", "PUTs refused/s", func(o *ImportOutcomes) int { return o.RefusedCount })
	failedRateMeasure     = newImportRateMeasure("failed_per_second", "PUTs failed/s", func(o *ImportOutcomes) int { return o.FailedCount })
	unsentRateMeasure     = newImportRateMeasure("unsent_per_second", "PUTs not sent/s", func(o *ImportOutcomes) int { return o.UnsentCount })
	answerP99Measure      = newQuantileMeasure("answer_p99_ms", "all answers p99 (ms)", 0.99, getAnswerLatency)
	scannedRecordsMeasure = newServerMeasure("scanned_records_per_request", "scanned records/request", func(r *Result) float64 {
		return divide(r.Server.ScannedRecords, float64(r.Latency.Count))
	})
)

// tableMeasures are the rows of a report, in order.
var tableMeasures = []measure{
	newOptionalCountMeasure("objects", "objects", func(r *Result) int { return r.ObjectCount }),
	newOptionalCountMeasure("concurrency", "listers or workers", func(r *Result) int { return r.Concurrency }),
	{"seconds", "wall time (s)", func(r *Result) (float64, bool) { return r.GetSeconds(), true }},
	slowestPassMeasure,
	{"median_pass_seconds", "median pass (s)", func(r *Result) (float64, bool) { return r.Passes.GetQuantile(0.5).Seconds(), r.Passes.Count > 0 }},
	newOptionalCountMeasure("complete_passes", "complete passes", func(r *Result) int { return r.Passes.Count }),
	newOptionalCountMeasure("cut_passes", "passes cut short", func(r *Result) int { return r.CutPassCount }),
	newWaitMeasure("median_wait_percent", "waiting adds, median pass (%)", 0.5),
	newWaitMeasure("max_wait_percent", "waiting adds, worst pass (%)", 1),
	rateMeasure,
	{"megabytes_per_second", "MB/s", func(r *Result) (float64, bool) { return divide(float64(r.Bytes)/1e6, r.GetSeconds()), r.Bytes > 0 }},
	p50Measure,
	p99Measure,
	maxLatencyMeasure,
	offeredRateMeasure,
	refusedRateMeasure,
	failedRateMeasure,
	unsentRateMeasure,
	newImportCountMeasure("offered_puts", "PUTs offered", func(r *Result) int { return r.Import.OfferedCount }),
	newImportCountMeasure("acknowledged_puts", "PUTs acknowledged", func(r *Result) int { return r.Latency.Count }),
	newImportCountMeasure("refused_puts", "PUTs refused", func(r *Result) int { return r.Import.RefusedCount }),
	newImportCountMeasure("failed_puts", "PUTs failed", func(r *Result) int { return r.Import.FailedCount }),
	newImportCountMeasure("unsent_puts", "PUTs not sent", func(r *Result) int { return r.Import.UnsentCount }),
	newQuantileMeasure("answer_p50_ms", "all answers p50 (ms)", 0.5, getAnswerLatency),
	answerP99Measure,
	newQuantileMeasure("answer_max_ms", "all answers max (ms)", 1, getAnswerLatency),
	newQuantileMeasure("first_page_p99_ms", "first page p99 (ms)", 0.99, func(r *Result) *Histogram { return &r.FirstPageLatency }),
	newOptionalCountMeasure("cache_pages", "pages from cache", func(r *Result) int { return r.Sources["cache"] }),
	newOptionalCountMeasure("walk_pages", "pages from a fresh walk", func(r *Result) int { return r.Sources["walk"] }),
	newOptionalCountMeasure("offered_writes", "writes offered", func(r *Result) int { return r.OfferedWriteCount }),
	{"acknowledged_percent", "writes acknowledged (%)", func(r *Result) (float64, bool) {
		return divide(100*float64(r.WriteLatency.Count), float64(r.OfferedWriteCount)), r.OfferedWriteCount > 0
	}},
	newOptionalCountMeasure("unacknowledged_writes", "writes not acknowledged", func(r *Result) int { return max(r.OfferedWriteCount-r.WriteLatency.Count, 0) }),
	writeP99Measure,
	newOptionalCountMeasure("freshness_checks", "freshness checks", func(r *Result) int { return r.FreshnessCheckCount }),
	newCountMeasure("errors", "errors", func(r *Result) int { return r.ErrorCount }),
	newOptionalCountMeasure("failed_requests", "failed passes", func(r *Result) int { return r.FailedCount }),
	newCountMeasure("violations", "violations", (*Result).CountViolations),
	{"client_cpu_ms_per_request", "client CPU (ms/request)", func(r *Result) (float64, bool) {
		return divide(1000*r.ClientCPUSeconds, float64(max(r.Latency.Count, r.Import.AnswerLatency.Count))), r.ClientCPUSeconds > 0
	}},
	newProxyMeasure("proxy_cpu_ms_per_request", "proxy CPU (ms/request)", func(r *Result, total ProxyUsage) float64 {
		return divide(1000*total.CPUSeconds, float64(r.Latency.Count))
	}),
	newProxyMeasure("proxy_bytes_per_key", "bytes to a proxy for each object", func(r *Result, total ProxyUsage) float64 {
		return divide(total.ReceivedBytes, float64(len(r.Proxies)*r.ObjectCount))
	}),
	newProxyMeasure("proxy_peak_resident_mib", "peak proxy memory (MiB)", func(_ *Result, total ProxyUsage) float64 { return total.PeakResidentMiB }),
	serverCPUMeasure,
	newServerMeasure("rpc_kib_per_request", "between nodes (KiB/request)", func(r *Result) float64 {
		return divide(r.Server.RPCBytes/1024, float64(r.Latency.Count))
	}),
	scannedRecordsMeasure,
	newServerMeasure("block_walks", "block walks", func(r *Result) float64 { return r.Server.BlockWalks }),
	newServerMeasure("block_walks_per_request", "block walks/request", func(r *Result) float64 {
		return divide(r.Server.BlockWalks, float64(r.Latency.Count))
	}),
	newServerMeasure("block_revalidations", "block revalidations", func(r *Result) float64 { return r.Server.BlockRevalidations }),
	newServerMeasure("fallbacks", "fallbacks", func(r *Result) float64 { return r.Server.Fallbacks }),
	newServerMeasure("peak_resident_mib", "peak node memory (MiB)", func(r *Result) float64 { return r.Server.getPeakResidentMiB() }),
}

func getLatency(r *Result) *Histogram { return &r.Latency }

func getAnswerLatency(r *Result) *Histogram { return &r.Import.AnswerLatency }

// newImportCountMeasure is omitted for a run that is not an import.
func newImportCountMeasure(key, label string, getCount func(*Result) int) measure {
	return measure{key, label, func(r *Result) (float64, bool) { return float64(getCount(r)), r.Import.isPresent() }}
}

func newImportRateMeasure(key, label string, getCount func(*ImportOutcomes) int) measure {
	return measure{key, label, func(r *Result) (float64, bool) {
		return r.getRateBeforeEnd(func(point *SeriesPoint) int { return getCount(&point.Import) }), r.Import.isPresent()
	}}
}

func newCountMeasure(key, label string, getCount func(*Result) int) measure {
	return measure{key, label, func(r *Result) (float64, bool) { return float64(getCount(r)), true }}
}

// newOptionalCountMeasure is omitted when it is zero.
func newOptionalCountMeasure(key, label string, getCount func(*Result) int) measure {
	return measure{key, label, func(r *Result) (float64, bool) { return float64(getCount(r)), getCount(r) > 0 }}
}

func newQuantileMeasure(key, label string, fraction float64, getHistogram func(*Result) *Histogram) measure {
	return measure{key, label, func(r *Result) (float64, bool) {
		histogram := getHistogram(r)
		return histogram.getMilliseconds(fraction), histogram.Count > 0
	}}
}

func newWaitMeasure(key, label string, fraction float64) measure {
	return measure{key, label, func(r *Result) (float64, bool) {
		if len(r.WaitPercents) == 0 {
			return 0, false
		}
		return slices.Sorted(slices.Values(r.WaitPercents))[int(fraction*float64(len(r.WaitPercents)-1))], true
	}}
}

// newProxyMeasure is omitted on the direct route.
func newProxyMeasure(key, label string, getValue func(*Result, ProxyUsage) float64) measure {
	return measure{key, label, func(r *Result) (float64, bool) {
		if len(r.Proxies) == 0 {
			return 0, false
		}
		return getValue(r, combineProxyUsage(r.Proxies)), true
	}}
}

// newServerMeasure is omitted without server metrics, and when it is zero.
func newServerMeasure(key, label string, getValue func(*Result) float64) measure {
	return measure{key, label, func(r *Result) (float64, bool) {
		if r.Server == nil {
			return 0, false
		}
		return getValue(r), getValue(r) != 0
	}}
}
