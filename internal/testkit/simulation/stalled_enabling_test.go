package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
)

// runStalledEnabling calls body between the first fence and the settlement of an enabling, and returns the enabling's result.
func (s *expiryScript) runStalledEnabling(ctx context.Context, body func()) error {
	buckets := s.getProcess(4).Buckets
	buckets.Settler = &hookedSettler{Settler: buckets.Settler, afterFence: body}
	return s.getProcess(4).Objects.EnableVersioning(ctx, expiryBucket)
}

func TestListPartsContinuesDuringTheEnabling(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		uploadID, err := s.getObjects().CreateUpload(s.ctx, expiryBucket, scriptKey, object.UploadOptions{})
		s.requireNoError(err)
		// A request that waits aborts the enabling.
		s.requireNoError(s.runStalledEnabling(s.ctx, func() {
			if _, err := s.getObjects().ListParts(s.ctx, expiryBucket, scriptKey, uploadID, 0, 10); err != nil {
				t.Error(err)
			}
		}))
	})
}

func TestStalledEnablingHoldsABoundedNumberOfWrites(t *testing.T) {
	t.Parallel()
	const excessCount = 8
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		var writers sync.WaitGroup
		var refusedCount atomic.Int32
		s.requireNoError(s.runStalledEnabling(s.ctx, func() {
			for index := range bucket.MaxStalledWriteCount + excessCount {
				writers.Go(func() {
					_, err := s.getObjects().Put(s.ctx, expiryBucket, fmt.Sprint(index), nil, object.Body{Reader: strings.NewReader("x"), Size: 1})
					if errors.Is(err, bucket.ErrConflict) {
						refusedCount.Add(1)
					} else if err != nil {
						t.Error(err)
					}
				})
			}
			time.Sleep(5 * time.Second)
		}))
		writers.Wait()
		if actual := refusedCount.Load(); actual != excessCount {
			t.Errorf("expected %d refused writes, actual %d", excessCount, actual)
		}
	})
}

// The enabling goes on during the deletion, or never does.
func TestProtectedDeletionEndsOnlyAnAbandonedEnabling(t *testing.T) {
	t.Parallel()
	errProtected := errors.New("the bucket is protected")
	for stallTime, expected := range map[time.Duration]error{time.Second: errProtected, time.Minute: nil} {
		runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
			result := make(chan error, 1)
			_ = s.runStalledEnabling(s.ctx, func() {
				go func() { result <- s.getProcess(0).Buckets.DeleteUnlessProtected(s.ctx, expiryBucket, errProtected) }()
				time.Sleep(stallTime)
			})
			if actual := <-result; !errors.Is(actual, expected) {
				t.Errorf("stallTime=%v: expected %v, actual %v", stallTime, expected, actual)
			}
		})
	}
}
