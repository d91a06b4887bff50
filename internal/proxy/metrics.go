package proxy

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"shardwalk/internal/proxy/lister"
)

// reasonOther is any request but a valid listing that is signed with one of the proxy's keys, and has no Origin.
const reasonOther lister.Reason = "other_request"

type metrics struct {
	pageSeconds          prometheus.Histogram
	forwarded            *prometheus.CounterVec
	failures             prometheus.Counter
	unavailableEndpoints prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	forwarded := factory.NewCounterVec(prometheus.CounterOpts{Name: "shardwalk_proxy_forwarded_requests_total", Help: "Requests passed to a node, by reason."}, []string{"reason"})
	for _, reason := range []lister.Reason{reasonOther, lister.ReasonOverload, lister.ReasonSinglePage, lister.ReasonSparse, lister.ReasonForced, lister.ReasonError} {
		forwarded.WithLabelValues(string(reason))
	}
	return &metrics{
		forwarded: forwarded,
		pageSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "shardwalk_proxy_page_seconds", Help: "Time to assemble and send a page from blocks.", Buckets: prometheus.ExponentialBuckets(0.00005, 2, 18),
		}),
		failures:             factory.NewCounter(prometheus.CounterOpts{Name: "shardwalk_proxy_failed_requests_total", Help: "Requests that no node answered."}),
		unavailableEndpoints: factory.NewGauge(prometheus.GaugeOpts{Name: "shardwalk_proxy_unavailable_endpoints", Help: "Endpoints whose last health check failed."}),
	}
}

// shareConcurrentCalls returns gather, of which one call runs at a time and answers all that wait. Requests for MetricsPath need
// no signature, so they must neither take all cores nor, by stalling, a limited number of slots.
func shareConcurrentCalls[Result any](gather func() (Result, error)) func() (Result, error) {
	var calls singleflight.Group
	return func() (Result, error) {
		result, err, _ := calls.Do("", func() (any, error) { return gather() })
		return result.(Result), err
	}
}
