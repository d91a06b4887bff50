package s3client_test

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/s3/s3client"
)

// runHedged sends request to the endpoints of group, starting with the first.
func runHedged(ctx context.Context, group *s3client.EndpointGroup, request func(ctx context.Context, index int) error) error {
	winner, err := s3client.Hedge(ctx, group, &hedge.Policy{MinDelay: 200 * time.Millisecond}, []int{0}, func(ctx context.Context, index int) (struct{}, error) {
		return struct{}{}, request(ctx, index)
	})
	if err == nil {
		winner.Release()
	}
	return err
}

func newUnconnectedGroup() *s3client.EndpointGroup {
	return s3client.NewEndpointGroup(make([]*s3client.Client, 4))
}

func TestNotImplementedDoesNotWaitForAPausedEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := runHedged(ctx, newUnconnectedGroup(), func(ctx context.Context, index int) error {
			if index == 0 {
				<-ctx.Done()
				return ctx.Err()
			}
			return &s3client.Error{StatusCode: http.StatusNotImplemented}
		})
		if s3client.GetStatusCode(err) != http.StatusNotImplemented {
			t.Errorf("expected status 501, actual %v", err)
		}
	})
}

func TestEndpointThatAnswersInTimeWinsOverNotImplemented(t *testing.T) {
	for servingIndex := range 4 {
		synctest.Test(t, func(t *testing.T) {
			err := runHedged(t.Context(), newUnconnectedGroup(), func(_ context.Context, index int) error {
				if index != servingIndex {
					return &s3client.Error{StatusCode: http.StatusNotImplemented}
				}
				time.Sleep(100 * time.Millisecond)
				return nil
			})
			if err != nil {
				t.Errorf("servingIndex=%d: expected success, actual %v", servingIndex, err)
			}
		})
	}
}

// slowBody returns one byte every 100 ms.
type slowBody struct{}

func (slowBody) Read([]byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return 1, nil
}

func TestArrivingReplyGetsOneHedgeAndNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newUnconnectedGroup()
		var attemptCount atomic.Int32
		err := group.Repeat(t.Context(), func(ctx context.Context) error {
			return runHedged(ctx, group, func(ctx context.Context, _ int) error {
				attemptCount.Add(1)
				// An odd byte count ends the reply between two ticks of the hedge timer. A simultaneous tick could start a third attempt.
				_, err := io.CopyN(io.Discard, s3client.NewProgressReader(ctx, slowBody{}), int64(20*group.AttemptTimeout.Seconds())+1)
				return err
			})
		})
		if err != nil || attemptCount.Load() != 2 {
			t.Errorf("expected success with two attempts, actual %d and error %v", attemptCount.Load(), err)
		}
		time.Sleep(time.Hour) // Abandoned attempts end.
	})
}

func TestHedgesOfAllCallsShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 10
		group := newUnconnectedGroup()
		group.MaxHedges = 3
		for range 2 { // The second round needs the slots of the first.
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			var attemptCount atomic.Int64
			var calls sync.WaitGroup
			for range callCount {
				calls.Go(func() {
					_ = runHedged(ctx, group, func(ctx context.Context, _ int) error {
						attemptCount.Add(1)
						<-ctx.Done()
						return ctx.Err()
					})
				})
			}
			time.Sleep(30 * time.Second)
			if expected := callCount + group.MaxHedges; attemptCount.Load() != expected {
				t.Errorf("expected %d attempts, actual %d", expected, attemptCount.Load())
			}
			cancel()
			calls.Wait()
		}
	})
}
