// Package liveness carries, in a request's context, the evidence that its client still waits for the answer.
// A write needs that evidence before its first commit, so that an abandoned write never replaces a later one (I10).
package liveness

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"
)

// MinClientTimeout is the T of I10. A load balancer may hide that a client has closed its connection. Such a
// client is assumed to wait for at least this long after the server last received data from it.
const MinClientTimeout = 500 * time.Millisecond

// Status is what a connection shows of the client of its current request. The zero value is a client that waits.
type Status struct {
	// IsClosed is set once the client's close or reset has arrived, even behind unread data.
	IsClosed bool
	// ClientWaitTime is an upper bound on the time for which the client's timeout has been running, unless the network delayed the request.
	ClientWaitTime time.Duration
	// Age is a lower bound on the time since the client began the request.
	Age time.Duration
	// UnconfirmedTime is an upper bound on the time since a close that has not arrived, whatever the network has delayed.
	// It is the longest duration if no bound is known.
	UnconfirmedTime time.Duration
}

// Observer reports on the client of a request. It is safe for concurrent use, and does not block.
type Observer interface{ Observe() Status }

// Prober is an Observer that can detect a close that has not arrived.
type Prober interface {
	// ProbeClient reports whether the client's socket was still open after sendTime. The first call of a request, unless
	// the response has begun, takes a round trip, and its sendTime is after the call began.
	ProbeClient(ctx context.Context) (sendTime time.Time, isOpen bool)
}

// ProbeRepeater is a Prober that can probe a request at least twice.
type ProbeRepeater interface {
	// RepeatProbe reports whether the client's socket was still open after minSendTime. It sends another probe if the
	// latest one is older, and is false if it cannot.
	RepeatProbe(ctx context.Context, minSendTime time.Time) (isOpen bool)
}

// requestTracker is an Observer that must be told where the requests of its connection begin and end.
type requestTracker interface {
	BeginRequest()
	EndInterimResponse()
	EndRequest()
}

type observerKey struct{}

// NewContext returns a context whose requests are observed by observer. A nil observer detaches the context from its client.
func NewContext(ctx context.Context, observer Observer) context.Context {
	return context.WithValue(ctx, observerKey{}, observer)
}

// Observe returns the current Status of the client of ctx, or the zero value if ctx has no Observer.
func Observe(ctx context.Context) Status {
	if observer, hasObserver := ctx.Value(observerKey{}).(Observer); hasObserver {
		return observer.Observe()
	}
	return Status{}
}

// ProbeClient calls the Prober of ctx, whose request must have been read to its end. It is true if ctx has no Prober.
func ProbeClient(ctx context.Context) (sendTime time.Time, isOpen bool) {
	if prober, isProber := ctx.Value(observerKey{}).(Prober); isProber {
		return prober.ProbeClient(ctx)
	}
	return time.Now(), true
}

// RepeatProbe follows ProbeClient, and calls the ProbeRepeater of ctx. It is true if ctx has none.
func RepeatProbe(ctx context.Context, minSendTime time.Time) (isOpen bool) {
	repeater, isRepeater := ctx.Value(observerKey{}).(ProbeRepeater)
	return !isRepeater || repeater.RepeatProbe(ctx, minSendTime)
}

type signingTimeKey struct{}

// WithSigningTime marks a request that a load balancer has forwarded with the time, by its client's clock, at which it was signed.
func WithSigningTime(ctx context.Context, signingTime time.Time) context.Context {
	return context.WithValue(ctx, signingTimeKey{}, signingTime)
}

// GetSigningTime returns the value of WithSigningTime, or zero if ctx has none or is detached from its client.
func GetSigningTime(ctx context.Context) (signingTime time.Time) {
	if ctx.Value(observerKey{}) != nil {
		signingTime, _ = ctx.Value(signingTimeKey{}).(time.Time)
	}
	return signingTime
}

// TrackRequests wraps the handler of an HTTP/1 server whose ConnContext calls NewContext with each connection.
func TrackRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if tracker, isTracker := request.Context().Value(observerKey{}).(requestTracker); isTracker {
			tracker.BeginRequest()
			if request.Header["Expect"] != nil && request.Body != http.NoBody {
				request = request.WithContext(request.Context()) // net/http inspects the body of the original.
				request.Body = &notifyingBody{request.Body, sync.OnceFunc(tracker.EndInterimResponse)}
			}
			defer tracker.EndRequest()
		}
		handler.ServeHTTP(writer, request)
	})
}

// notifyingBody calls onRead after each read.
type notifyingBody struct {
	io.ReadCloser
	onRead func()
}

func (b *notifyingBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	b.onRead()
	return size, err
}
