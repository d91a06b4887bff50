package listing

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"shardwalk/internal/cluster/rpc"
)

func TestWalksOfOnePageShareTheQueueTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{walkSlots: semaphore.NewWeighted(1)}
		reader, startTime := &pageReader{service: service}, time.Now()
		time.AfterFunc(walkQueueTimeout*3/4, func() { service.walkSlots.Release(1) })
		for range 2 {
			if err := reader.acquireWalkSlot(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		err := reader.acquireWalkSlot(t.Context())
		if elapsed := time.Since(startTime); !errors.Is(err, rpc.ErrOverloaded) || elapsed != walkQueueTimeout {
			t.Errorf("expected ErrOverloaded after %v, actual %v after %v", walkQueueTimeout, err, elapsed)
		}
	})
}
