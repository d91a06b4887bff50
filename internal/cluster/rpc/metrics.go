package rpc

import (
	"errors"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics has no label for the peer, so its size is independent of the cluster's.
type metrics struct {
	calls, rejectedCalls, refusedHandshakes, suspicions prometheus.Counter
	sentBytes, receivedBytes, sentFrames, socketWrites  prometheus.Counter
	failedCalls, repeats                                *prometheus.CounterVec
	handshakes                                          prometheus.Counter
	servedCalls, replyBytes                             methodCounters
}

// methodCounters creates the counter of a method at its first use. It ignores ids that no Mux can register.
type methodCounters struct {
	vector   *prometheus.CounterVec
	counters [methodIDCount]atomic.Pointer[prometheus.Counter]
}

func (m *methodCounters) add(method MethodID, value int) {
	if int(method) >= len(m.counters) {
		return
	}
	counter := m.counters[method].Load()
	if counter == nil {
		counter = new(m.vector.WithLabelValues(strconv.Itoa(int(method))))
		m.counters[method].Store(counter)
	}
	(*counter).Add(float64(value))
}

func newMetrics(registerer prometheus.Registerer, endpoint *Endpoint) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "shardwalk_rpc_" + name, Help: help})
	}
	registerGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardwalk_rpc_" + name, Help: help}, getValue)
	}
	registerGauge("connections", "Connections that are open or being opened.", func() float64 { return float64(len(endpoint.listConnections())) })
	registerGauge("suspect_peers", "Peers that appear down, paused or unreachable.", func() float64 { return float64(endpoint.countSuspects()) })
	registerGauge("send_queue_bytes", "Memory held by frames that await a socket write.", func() float64 { return float64(endpoint.sendBudget.usedBytes.Load()) })
	registerGauge("serving_bytes", "Memory charged to incoming calls that have not been answered.", func() float64 { return float64(endpoint.serveBudget.usedBytes.Load()) })
	registerGauge("batch_delay_seconds", "Time for which small frames currently wait to share a socket write.", func() float64 { return endpoint.batcher.getDelay().Seconds() })
	registerGauge("round_trip_seconds", "Time in which half of the peers answered a ping. It is zero while no call is slow.", func() float64 { return endpoint.roundTrips.getMeasured().Seconds() })
	newMethodVector := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: "shardwalk_rpc_" + name, Help: help}, []string{"method"})
	}
	return &metrics{
		handshakes:        newCounter("handshakes_total", "TLS handshakes that this node has started or accepted."),
		servedCalls:       methodCounters{vector: newMethodVector("served_calls_total", "Incoming calls from other nodes, by the id of the method.")},
		replyBytes:        methodCounters{vector: newMethodVector("reply_bytes_total", "Bytes of the replies to other nodes, by the id of the method.")},
		calls:             newCounter("calls_total", "Outgoing calls, local ones included."),
		rejectedCalls:     newCounter("rejected_calls_total", "Incoming calls refused, or replies discarded, at a memory limit."),
		refusedHandshakes: newCounter("refused_handshakes_total", "Handshakes with a peer of another cluster, index or protocol version."),
		suspicions:        newCounter("suspicions_total", "Transitions of a peer from healthy to suspect."),
		sentBytes:         newCounter("sent_bytes_total", "Bytes written to sockets after the handshake."),
		receivedBytes:     newCounter("received_bytes_total", "Bytes read from sockets after the handshake."),
		sentFrames:        newCounter("sent_frames_total", "Requests, replies, pings and pongs sent."),
		socketWrites:      newCounter("socket_writes_total", "Socket writes. Each carries one or more frames, or part of a large one."),
		failedCalls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "shardwalk_rpc_failed_calls_total", Help: "Outgoing calls that the transport failed.",
		}, []string{"reason"}),
		repeats: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "shardwalk_rpc_repeats_total", Help: "Hedges, retries, fallbacks and overload refusals, by the id of the method.",
		}, []string{"method", "cause"}),
	}
}

// CountRepeat implements Transport.
func (e *Endpoint) CountRepeat(method MethodID, cause RepeatCause) {
	e.metrics.repeats.WithLabelValues(strconv.Itoa(int(method)), string(cause)).Inc()
}

// failCall counts a failure of the transport and reports it to the caller.
func (m *metrics) failCall(done func(error), err error) {
	reason := "unreachable"
	switch {
	case errors.Is(err, ErrTimeout):
		reason = "timeout"
	case errors.Is(err, ErrOverloaded):
		reason = "overloaded"
	case errors.Is(err, ErrBadRequest):
		reason = "bad_request"
	}
	m.failedCalls.WithLabelValues(reason).Inc()
	done(err)
}
