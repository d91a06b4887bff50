package coalesce

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsOverlapAndStartAfterEachQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callDuration, overlap, callerCount = 40 * time.Millisecond, 4, 4000
		var callCount atomic.Int32
		calls := NewCalls(overlap, 100, func(queries []struct{}) ([]time.Time, error) {
			callCount.Add(1)
			defer time.Sleep(callDuration)
			return slices.Repeat([]time.Time{time.Now()}, len(queries)), nil
		})
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				arrivalTime := time.Now()
				startTimes, err := calls.Do(t.Context(), make([]struct{}, 1))
				if err != nil || startTimes[0].Before(arrivalTime) || startTimes[0].Sub(arrivalTime) > callDuration/2 {
					t.Errorf("arrival at %v got the call from %v, error %v", arrivalTime, startTimes, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		if actual, expected := callCount.Load(), int32(overlap*callerCount*time.Millisecond/callDuration); actual > expected*5/4 {
			t.Errorf("%d callers caused %d calls, expected about %d", callerCount, actual, expected)
		}
	})
}

func TestBlockedCallDelaysNoLaterQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := NewCalls(2, 1, func(durations []time.Duration) ([]time.Duration, error) {
			time.Sleep(durations[0])
			return durations, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := calls.Do(ctx, []time.Duration{time.Hour}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("expected the caller's timeout, actual %v", err)
		}
		startTime := time.Now()
		if _, err := calls.Do(t.Context(), []time.Duration{0}); err != nil || time.Since(startTime) > 0 {
			t.Errorf("the second query waited for %v, error %v", time.Since(startTime), err)
		}
		time.Sleep(time.Hour)
	})
}

func TestSlowCallsBoundTheCallsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callDuration, overlap, maxInFlight = 4 * time.Second, 3, 21
		var inFlight atomic.Int32
		batcher := NewBatcher(overlap, 1<<20, func([]struct{}) {
			if count := inFlight.Add(1); count > maxInFlight {
				t.Errorf("%d calls are in flight, expected at most %d", count, maxInFlight)
			}
			time.Sleep(callDuration)
			inFlight.Add(-1)
		})
		for range 5 * callDuration / time.Millisecond {
			batcher.Add(struct{}{})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(2 * callDuration)
	})
}

func TestCallsSplitLargeBatchesAndKeepOrder(t *testing.T) {
	calls := NewCalls(1, 3, func(queries []int) ([]int, error) { return queries[:min(len(queries), 3)], nil })
	queries := []int{1, 2, 3, 4, 5, 6, 7}
	if results, err := calls.Do(t.Context(), queries); err != nil || !slices.Equal(results, queries) {
		t.Errorf("expected %v, actual %v, error %v", queries, results, err)
	}
}

func TestCallWithMissingResultsFails(t *testing.T) {
	calls := NewCalls(1, 3, func([]int) ([]int, error) { return nil, nil })
	if results, err := calls.Do(t.Context(), []int{1}); err == nil {
		t.Errorf("expected an error, actual results %v", results)
	}
}
