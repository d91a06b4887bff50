package s3api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests                    *prometheus.CounterVec
	requestSeconds              *prometheus.HistogramVec
	receivedBytes, sentBytes    prometheus.Counter
	failedListings, sharedPages prometheus.Counter
	listingFailureTime          prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "shardwalk_s3_requests_total",
			Help: "Finished S3 requests. Status 499 means that the client disconnected.",
		}, []string{"operation", "status"}),
		requestSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "shardwalk_s3_request_seconds",
			Help:    "Duration of S3 requests, including queueing and the transfer of bodies.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
		}, []string{"operation"}),
		listingFailureTime: factory.NewGauge(prometheus.GaugeOpts{
			Name: "shardwalk_s3_last_failed_listing_timestamp_seconds", Help: "Time of the last listing request that got status 500 or 503.",
		}),
		failedListings: newCounter("shardwalk_s3_failed_listings_total", "Listing requests that got status 500 or 503."),
		sharedPages:    newCounter("shardwalk_s3_shared_pages_total", "Listing pages with XML that the node rendered once for several passes."),
		receivedBytes:  newCounter("shardwalk_s3_received_bytes_total", "Bytes of request bodies."),
		sentBytes:      newCounter("shardwalk_s3_sent_bytes_total", "Bytes of response bodies."),
	}
}

func (m *metrics) observe(r *request, duration time.Duration) {
	m.requests.WithLabelValues(r.operation.name, strconv.Itoa(r.statusCode)).Inc()
	m.requestSeconds.WithLabelValues(r.operation.name).Observe(duration.Seconds())
	if r.statusCode >= http.StatusInternalServerError && r.statusCode != http.StatusNotImplemented && r.operation.isListing() {
		m.failedListings.Inc()
		m.listingFailureTime.SetToCurrentTime()
	}
	m.receivedBytes.Add(float64(r.stream.receivedBytes))
	m.sentBytes.Add(float64(r.stream.sentBytes))
}
