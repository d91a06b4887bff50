// Package bench measures an S3 store from outside. Its main workload is the
// listing wave: many listers page through one bucket while writers change it.
//
// Every answer that is timed is also checked. A run is valid only if each pass
// returned exactly the expected keys in order (G2, G3), reflected every write
// acknowledged before it began (G4) and had none of its tokens refused (G5).
package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/s3client"
)

const (
	// failedEndpointBackoff is how long new requests avoid an endpoint that gave no response.
	failedEndpointBackoff = 2 * time.Second
	// maxAttemptCount and maxRetryDelay let a request outlast an outage of about 40 s.
	maxAttemptCount = 50
	maxRetryDelay   = time.Second
	// adminConcurrency bounds requests that go to every node.
	adminConcurrency = 32
)

// Target is the store under test.
type Target struct {
	Bucket string
	// MetricsURLs are optional Prometheus endpoints of the servers.
	MetricsURLs []string
	// RequestTimeout bounds each attempt of a request.
	RequestTimeout time.Duration
	// Progress receives one line of text every few seconds.
	Progress io.Writer

	clients []*s3client.Client
	// avoidUntil holds a Unix time in nanoseconds for each client.
	avoidUntil []atomic.Int64
}

// NewTarget returns a target with one client for each endpoint and no progress output.
func NewTarget(clients []*s3client.Client, bucket string) *Target {
	return &Target{
		Bucket:         bucket,
		RequestTimeout: time.Minute,
		Progress:       io.Discard,
		clients:        clients,
		avoidUntil:     make([]atomic.Int64, len(clients)),
	}
}

// Close closes idle connections.
func (t *Target) Close() {
	for _, client := range t.clients {
		client.Close()
	}
}

// withBucket returns a target for another bucket of the same store.
func (t *Target) withBucket(bucket string) *Target {
	other := *t
	other.Bucket = bucket
	return &other
}

// requestFunc sends one request through client.
type requestFunc func(ctx context.Context, client *s3client.Client) error

// attempt describes one finished request.
type attempt struct {
	endpointIndex int
	latency       time.Duration
	err           error
}

// send makes one attempt on the first endpoint, from preferredIndex on, that has not failed recently.
func (t *Target) send(ctx context.Context, preferredIndex int, request requestFunc) attempt {
	start := time.Now()
	index := preferredIndex % len(t.clients)
	for range t.clients {
		if t.avoidUntil[index].Load() <= start.UnixNano() {
			break
		}
		index = (index + 1) % len(t.clients)
	}
	attemptContext, cancel := context.WithTimeout(ctx, t.RequestTimeout)
	defer cancel()
	err := request(attemptContext, t.clients[index])
	if s3client.IsTransient(err) && s3client.GetStatusCode(err) == 0 && ctx.Err() == nil {
		t.avoidUntil[index].Store(time.Now().Add(failedEndpointBackoff).UnixNano())
	}
	return attempt{endpointIndex: index, latency: time.Since(start), err: err}
}

// sendWithFailover moves to the next endpoint after each failure that
// isRetryable accepts. It passes every failure to onFailure and returns the last attempt.
func (t *Target) sendWithFailover(ctx context.Context, preferredIndex int, request requestFunc, isRetryable func(error) bool, onFailure func(attempt)) attempt {
	for attemptCount := 1; ; attemptCount++ {
		last := t.send(ctx, preferredIndex, request)
		if last.err == nil || ctx.Err() != nil {
			return last
		}
		onFailure(last)
		if !isRetryable(last.err) || attemptCount == maxAttemptCount {
			return last
		}
		preferredIndex = last.endpointIndex + 1
		sleepUntil(ctx, time.Now().Add(min(time.Millisecond<<min(attemptCount, 20), maxRetryDelay)))
	}
}

// retry sends an unmeasured request that is safe to repeat.
func (t *Target) retry(ctx context.Context, preferredIndex int, request requestFunc) error {
	refusedCount := 0
	isRetryable := func(err error) bool {
		if s3client.IsNotSent(err) { // A wrong endpoint list must fail at once.
			refusedCount++
			return refusedCount <= len(t.clients)
		}
		return s3client.IsTransient(err)
	}
	return t.sendWithFailover(ctx, preferredIndex, request, isRetryable, func(attempt) {}).err
}

// DropCaches empties the listing cache of every node. It needs a Shardwalk target.
func (t *Target) DropCaches(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(adminConcurrency)
	for index := range t.clients {
		group.Go(func() error {
			return t.postAdmin(ctx, index, s3client.Request{Path: "/-/admin/cache/drop"})
		})
	}
	return group.Wait()
}

func (t *Target) postAdmin(ctx context.Context, endpointIndex int, request s3client.Request) error {
	ctx, cancel := context.WithTimeout(ctx, t.RequestTimeout)
	defer cancel()
	request.Method = http.MethodPost
	if _, err := t.clients[endpointIndex].Fetch(ctx, request); err != nil {
		return fmt.Errorf("admin request %s to %s: %w", request.Path, t.clients[endpointIndex].Endpoint(), err)
	}
	return nil
}

// sleepUntil returns false if ctx ended first.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	if delay := time.Until(deadline); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// runPeriodically calls action every interval until the returned function is called.
func runPeriodically(interval time.Duration, action func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for sleepUntil(ctx, time.Now().Add(interval)) {
			action()
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// ClientShare is one client machine's part of a workload that several run together.
// The zero value is the whole workload.
type ClientShare struct {
	Index, Count int
	// StartAt, if set, is when all clients begin the measured phase.
	StartAt time.Time
}

func (s ClientShare) getCount() int {
	return max(s.Count, 1)
}

func (s ClientShare) ownsItem(itemIndex int) bool {
	return itemIndex%s.getCount() == s.Index
}

func (s ClientShare) waitForStart(ctx context.Context) error {
	if s.StartAt.IsZero() {
		return nil
	}
	if lateness := time.Since(s.StartAt); lateness > 0 {
		return fmt.Errorf("preparation ended %s after the start time %s; choose a later --start-at", lateness.Round(time.Millisecond), s.StartAt.Format(time.RFC3339))
	}
	sleepUntil(ctx, s.StartAt)
	return ctx.Err()
}
