package s3client

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// DefaultAttemptTimeout is the initial value of EndpointGroup.AttemptTimeout.
	DefaultAttemptTimeout = time.Minute
	// avoidDuration is how long new requests avoid an endpoint that gave no response.
	avoidDuration = 2 * time.Second
	// maxAttemptCount and maxRetryDelay let a request outlast an outage of about 40 s.
	maxAttemptCount = 50
	maxRetryDelay   = time.Second
	// retryTimeoutCount bounds the retries of one request, in attempt timeouts.
	retryTimeoutCount = 4
)

// EndpointGroup fails requests over between the endpoints of one store. The
// caller decides which failures are safe to retry. It is safe for concurrent use.
type EndpointGroup struct {
	Clients        []*Client
	AttemptTimeout time.Duration

	// avoidUntil holds a Unix time in nanoseconds for each client.
	avoidUntil   []atomic.Int64
	hasResponded atomic.Bool
}

// NewEndpointGroup returns a group of at least one client.
func NewEndpointGroup(clients []*Client) *EndpointGroup {
	return &EndpointGroup{Clients: clients, AttemptTimeout: DefaultAttemptTimeout, avoidUntil: make([]atomic.Int64, len(clients))}
}

// Close closes idle connections.
func (g *EndpointGroup) Close() {
	for _, client := range g.Clients {
		client.Close()
	}
}

// RequestFunc sends one request through client.
type RequestFunc func(ctx context.Context, client *Client) error

// Attempt describes one finished call of a RequestFunc.
type Attempt struct {
	EndpointIndex int
	Latency       time.Duration
	Err           error
}

// Send tries the endpoint at preferredIndex, modulo the endpoint count, and
// moves to the next after each failure that isRetryable accepts. It passes
// every failure to onFailure and returns the last attempt. If no endpoint has
// ever responded, it gives up after trying each once.
func (g *EndpointGroup) Send(ctx context.Context, preferredIndex int, request RequestFunc, isRetryable func(error) bool, onFailure func(Attempt)) Attempt {
	var failedTime time.Duration
	for attemptCount := 1; ; attemptCount++ {
		last := g.sendOnce(ctx, preferredIndex, request)
		if last.Err == nil || ctx.Err() != nil {
			return last
		}
		onFailure(last)
		failedTime += last.Latency
		isUnreachable := !g.hasResponded.Load() && attemptCount >= len(g.Clients)
		if !isRetryable(last.Err) || isUnreachable || attemptCount == maxAttemptCount || failedTime >= retryTimeoutCount*g.AttemptTimeout {
			return last
		}
		preferredIndex = last.EndpointIndex + 1
		select {
		case <-time.After(min(time.Millisecond<<min(attemptCount, 20), maxRetryDelay)):
		case <-ctx.Done():
		}
	}
}

// Retry sends a request that is safe to repeat until it succeeds or fails permanently.
func (g *EndpointGroup) Retry(ctx context.Context, preferredIndex int, request RequestFunc) error {
	return g.Send(ctx, preferredIndex, request, IsTransient, func(Attempt) {}).Err
}

// sendOnce uses the first endpoint, from preferredIndex on, that has not failed recently.
func (g *EndpointGroup) sendOnce(ctx context.Context, preferredIndex int, request RequestFunc) Attempt {
	start := time.Now()
	index := preferredIndex % len(g.Clients)
	for range g.Clients {
		if g.avoidUntil[index].Load() <= start.UnixNano() {
			break
		}
		index = (index + 1) % len(g.Clients)
	}
	attemptContext, cancel := context.WithTimeout(ctx, g.AttemptTimeout)
	defer cancel()
	err := request(attemptContext, g.Clients[index])
	if GetStatusCode(err) == 0 && IsTransient(err) && ctx.Err() == nil {
		g.avoidUntil[index].Store(time.Now().Add(avoidDuration).UnixNano())
	} else if !g.hasResponded.Load() {
		g.hasResponded.Store(true)
	}
	return Attempt{EndpointIndex: index, Latency: time.Since(start), Err: err}
}
