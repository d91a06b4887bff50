package coalesce

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSerialCoalescerSharesOnlyExecutionsThatStartLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var coalescer SerialCoalescer[time.Time]
		var executionCount atomic.Int32
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				arrivalTime := time.Now()
				startTime, err := coalescer.Do(t.Context(), func() (time.Time, error) {
					executionCount.Add(1)
					defer time.Sleep(25 * time.Millisecond)
					return time.Now(), nil
				})
				if err != nil || startTime.Before(arrivalTime) {
					t.Errorf("arrival at %v got the execution from %v, error %v", arrivalTime, startTime, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		if count := executionCount.Load(); count > 6 {
			t.Errorf("100 callers caused %d executions", count)
		}
	})
}
