package listcache

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/listing/boundary"
)

func TestQueueBehindFailingWalksIsNoOverload(t *testing.T) {
	for successCount, expectedErr := range []error{rpc.ErrTimeout, rpc.ErrOverloaded} {
		synctest.Test(t, func(t *testing.T) {
			node := &owner{blockStore: &blockStore{epochs: &epochs{dependencies: &dependencies{lifetime: t.Context()}}}, walks: semaphore.NewWeighted(0)}
			time.AfterFunc(time.Second, func() { node.walkedBlockCount.Add(uint64(successCount)) })
			if _, err := node.walkBlock(boundary.Span{}); !errors.Is(err, expectedErr) {
				t.Errorf("successCount=%d: expected %v, actual %v", successCount, expectedErr, err)
			}
		})
	}
}
