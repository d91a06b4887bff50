package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics are shared by the pools and the Limiter of one gateway.
type Metrics struct {
	queuedRequests, queueDelay prometheus.Gauge
	limits                     *prometheus.GaugeVec
	rejections                 *prometheus.CounterVec
	evictions                  prometheus.Counter
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		queuedRequests: factory.NewGauge(prometheus.GaugeOpts{
			Name: "shardwalk_s3_queued_requests", Help: "Requests that wait for admission.",
		}),
		queueDelay: factory.NewGauge(prometheus.GaugeOpts{
			Name: "shardwalk_s3_queue_delay_seconds", Help: "Median time that a call to the busiest group spends in queues, or 0 while this node has few requests.",
		}),
		limits: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "shardwalk_s3_admission_limit", Help: "Requests that this node lets run at once.",
		}, []string{"class"}),
		rejections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "shardwalk_s3_admission_rejections_total", Help: "Requests that admission control answered with SlowDown.",
		}, []string{"class"}),
		evictions: factory.NewCounter(prometheus.CounterOpts{
			Name: "shardwalk_s3_stalled_client_evictions_total", Help: "Requests of stalled clients that were interrupted to admit others.",
		}),
	}
}
