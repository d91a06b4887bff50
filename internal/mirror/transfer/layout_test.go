package transfer

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestObjectsShareTheConcurrencyOfTheirParts(t *testing.T) {
	for uploadCount, expectedCount := range map[int32]int32{0: 8, 1: 8, 4: 2, 9: 1} {
		synctest.Test(t, func(t *testing.T) {
			const partCount = 20
			copier := &Copier{retrier: NewRetrier(8, time.Minute)}
			copier.uploadCount.Store(uploadCount)
			var startedCount atomic.Int32
			isReleased, result := make(chan struct{}), make(chan error)
			go func() {
				result <- copier.forEachIndex(t.Context(), partCount, func(context.Context, int) error {
					startedCount.Add(1)
					<-isReleased
					return nil
				})
			}()
			if synctest.Wait(); startedCount.Load() != expectedCount {
				t.Errorf("uploadCount=%d: expected %d parts in progress, actual %d", uploadCount, expectedCount, startedCount.Load())
			}
			close(isReleased)
			if err := <-result; err != nil || startedCount.Load() != partCount {
				t.Errorf("uploadCount=%d: %d of %d parts were visited (%v)", uploadCount, startedCount.Load(), partCount, err)
			}
		})
	}
}
