package coalesce

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestKeyedSerialCoalescerMergesEqualKeysAndThenForgetsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, callerCount = 3, 30
		var coalescer KeyedSerialCoalescer[int, int]
		var executionCount atomic.Int64
		var callers sync.WaitGroup
		for caller := range callerCount {
			callers.Go(func() {
				key := caller % keyCount
				actual, err := coalescer.Do(t.Context(), key, func() (int, error) {
					executionCount.Add(1)
					time.Sleep(time.Second)
					return key, nil
				})
				if actual != key || err != nil {
					t.Errorf("key=%d: actual result %d, error %v", key, actual, err)
				}
			})
		}
		callers.Wait()
		if executionCount.Load() > 2*keyCount || len(coalescer.coalescers) != 0 {
			t.Errorf("executionCount=%d, remainingKeyCount=%d", executionCount.Load(), len(coalescer.coalescers))
		}
	})
}
