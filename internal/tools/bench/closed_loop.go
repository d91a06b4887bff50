package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"shardwalk/internal/s3/s3client"
)

// errDurationOver stops the workers of a closed loop.
var errDurationOver = errors.New("the duration is over")

// runConcurrently calls work for each index below count, from concurrency
// goroutines, and stops at the first error.
func runConcurrently(ctx context.Context, concurrency, count int, work func(ctx context.Context, index int) error) error {
	var group errgroup.Group
	var nextIndex atomic.Int64
	for range min(concurrency, count) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				if err := errors.Join(ctx.Err(), work(ctx, index)); err != nil {
					nextIndex.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// newRateLimiter returns no limit for a rate of 0. Its burst allows for timers that fire up to 10 ms late.
func newRateLimiter(eventsPerSecond float64) *rate.Limiter {
	return rate.NewLimiter(cmp.Or(rate.Limit(eventsPerSecond), rate.Inf), 1+int(eventsPerSecond/100))
}

// closedLoop is a workload in which each worker sends its next request when
// the previous one ends. Requests must be safe to repeat.
type closedLoop struct {
	name        string
	concurrency int
	// The loop ends after requestCount requests or after duration, whichever is set.
	requestCount int
	duration     time.Duration
	// maxRequestsPerSecond, if set, limits the rate.
	maxRequestsPerSecond float64
	// writesPerSecond adds the wave's background writes.
	writesPerSecond float64
	share           ClientShare
	// send makes request number index and returns the payload bytes that it
	// moved. It returns a *ViolationError for a wrong answer.
	send func(ctx context.Context, client *s3client.Client, index int) (byteCount int, err error)
}

// run stops with an error at the first request that fails despite retries, unless it is refused while others succeed.
func (l closedLoop) run(ctx context.Context, target *Target, dataset *Dataset) (*Result, error) {
	if l.concurrency < 1 {
		return nil, fmt.Errorf("concurrency %d must be at least 1", l.concurrency)
	}
	recorder := newRecorder(target, l.name, dataset)
	recorder.result.Concurrency = l.concurrency
	writer := newWriter(target, newLedger(dataset), recorder, l.writesPerSecond)
	defer writer.removeKeys(ctx)
	if err := writer.prepare(ctx, l.duration); err != nil {
		return nil, err
	}
	requestCount := l.requestCount
	if l.duration > 0 {
		requestCount = MaxObjectCount
	}
	limiter := newRateLimiter(l.maxRequestsPerSecond)
	var loopErr error
	var successCount atomic.Int64
	err := recorder.measure(ctx, l.share, l.requestCount, func(start time.Time) {
		defer writer.start(ctx, start)()
		loopErr = runConcurrently(ctx, l.concurrency, requestCount, func(ctx context.Context, index int) error {
			if err := limiter.Wait(ctx); err != nil {
				return err
			}
			if l.duration > 0 && time.Since(start) > l.duration {
				return errDurationOver
			}
			// A refusal is back pressure for as long as other requests succeed, so the loop ends at any concurrency.
			for {
				previousCount := successCount.Load()
				err := l.sendRequest(ctx, recorder, index)
				if err == nil {
					successCount.Add(1)
				}
				if s3client.GetErrorCode(err) != "SlowDown" || successCount.Load() == previousCount {
					return err
				}
			}
		})
		recorder.recordEnd()
	})
	if err == nil && loopErr != nil && !errors.Is(loopErr, errDurationOver) {
		err = fmt.Errorf("%s: %w", l.name, loopErr)
	}
	return recorder.result, err
}

func (l closedLoop) sendRequest(ctx context.Context, recorder *recorder, index int) error {
	start, byteCount := time.Now(), 0
	last := recorder.target.Send(ctx, index, func(ctx context.Context, client *s3client.Client) (err error) {
		byteCount, err = l.send(ctx, client, index)
		return recorder.filterViolation(err)
	}, s3client.IsTransient, recorder.recordFailure)
	if end := time.Now(); last.Err == nil {
		recorder.update(func(result *Result) { result.addRequest(start, last, end, byteCount) })
	}
	return last.Err
}
