package s3api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3/usage"
	"shardwalk/internal/s3api/admission"
)

func newAdmissionRequest(accessKeyID, operationName string) *request {
	r := &request{operation: &operation{name: operationName}}
	r.identity.AccessKeyID, r.stream.createdAt = accessKeyID, time.Now()
	return r
}

// fillPool acquires slots, and never releases them, until one is refused.
func fillPool(t *testing.T, pool *admission.Pool, accessKeyID string, byteCount int64) (heldCount int) {
	for ; ; heldCount++ {
		if _, err := newAdmissionRequest(accessKeyID, "").waitForSlot(t.Context(), pool, byteCount, true); err != nil {
			return heldCount
		}
	}
}

func TestLongRequestsOfOneKeyDoNotExcludeOtherKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(512, nil)
		for _, test := range []struct {
			pool      *admission.Pool
			byteCount int64
			capacity  int
		}{
			{handler.streams, 0, 512}, {handler.mediumWrites, 0, 64}, {handler.smallWrites, 0, 512}, {handler.listings, 0, 512}, {handler.requests, 0, 512},
			{handler.responses, responseFactor * initialResponseSize, 128}, {handler.documents, 2 << 20, 96},
		} {
			totalCount := fillPool(t, test.pool, "flood", test.byteCount)
			if totalCount != test.capacity {
				t.Errorf("%s: expected %d slots for the only key, actual %d", test.pool.Name, test.capacity, totalCount)
			}
			for index := range 20 {
				heldCount := fillPool(t, test.pool, fmt.Sprint("key", index), test.byteCount)
				if totalCount += heldCount; heldCount == 0 && index < 3 {
					t.Errorf("%s: key %d has no slot", test.pool.Name, index)
				}
			}
			if totalCount > test.capacity*9/8 {
				t.Errorf("%s: %d slots are held at a capacity of %d", test.pool.Name, totalCount, test.capacity)
			}
		}
	})
}

func TestSlowListingsDoNotDelayTheFirstListingOfAnotherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &modelNode{T: t}
		node.handler = newTestHandler(512, func(r *request) error {
			return node.handler.limitResponse(func(r *request) error {
				if r.identity.AccessKeyID == "writer" {
					time.Sleep(2 * admission.QueueTimeout)
				}
				return r.writeBody(http.StatusOK, nil)
			})(r)
		})
		node.startFlood(200, http.MethodGet, "/bucket")
		time.Sleep(time.Second)
		if slowest := node.measureSlowest(3, "reader", http.MethodGet, "/bucket?max-keys=7"); slowest != 0 {
			t.Errorf("the listing waited for %v", slowest)
		}
	})
}

// runClosedLoop returns the number of refusals that clientCount clients get within 10 s.
func runClosedLoop(t *testing.T, pool *admission.Pool, accessKeyID string, clientCount int, serviceTime time.Duration) int64 {
	var clients sync.WaitGroup
	var refusalCount atomic.Int64
	for range clientCount {
		clients.Go(func() {
			for start := time.Now(); time.Since(start) < 10*time.Second; {
				held, err := newAdmissionRequest(accessKeyID, "").waitForSlot(t.Context(), pool, 0, true)
				if time.Sleep(serviceTime); errors.Is(err, errSlowDown) {
					refusalCount.Add(1)
				} else {
					held.Release()
				}
			}
		})
	}
	clients.Wait()
	return refusalCount.Load()
}

func TestLongQueueThatDrainsInTimeIsNotCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if refusalCount := runClosedLoop(t, newTestHandler(512, nil).mediumWrites, "writer", 1000, 64*time.Millisecond); refusalCount != 0 {
			t.Errorf("%d requests were refused", refusalCount)
		}
	})
}

// Each request waits for less than 2 s, which is within admission.QueueTimeout.
func TestSlowClosedLoopIsNotCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if refusalCount := runClosedLoop(t, newTestHandler(512, nil).mediumWrites, "writer", 1000, 120*time.Millisecond); refusalCount != 0 {
			t.Errorf("%d requests were refused", refusalCount)
		}
	})
}

// Beyond a short credit, the handler answers a refusal after 1 s. The clients would otherwise get 100 refusals a second each.
func TestHandlerBoundsTheRefusalsOfClientsThatRetryAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, clientCount, secondCount, serviceTime = 16, 100, 3, 100 * time.Millisecond
		node := newModelNode(t, slotCount, slotCount, 0, serviceTime)
		node.startFlood(clientCount, http.MethodPut, "/bucket/key")
		time.Sleep(secondCount * time.Second)
		counts := node.handler.options.Usage.GetCounts()[usage.Account{AccessKeyID: "writer", Bucket: "bucket"}]
		if limit := uint64(secondCount*clientCount + node.servedCount.Load()/2); counts.Refused == 0 || counts.Refused > limit {
			t.Errorf("expected 1 to %d refusals in %d s, actual %d", limit, secondCount, counts.Refused)
		}
	})
}

func TestGrowingClosedLoopIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(t, 64, 1, 11*time.Millisecond, 0)
		for range 10 {
			node.startFlood(28, http.MethodPut, "/bucket/key")
			time.Sleep(2 * time.Second)
		}
		time.Sleep(20 * time.Second)
		if count := node.handler.options.Usage.GetCounts()[usage.Account{AccessKeyID: "writer", Bucket: "bucket"}].Refused; count != 0 {
			t.Errorf("%d requests were refused", count)
		}
	})
}

func TestStandingQueueDoesNotShortenTheTimeoutOfAnotherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime = 450 * time.Millisecond
		pool, floodRefusals := newTestHandler(512, nil).mediumWrites, make(chan int64)
		go func() { floodRefusals <- runClosedLoop(t, pool, "flood", 1500, serviceTime) }()
		if refusalCount := runClosedLoop(t, pool, "writer", 150, serviceTime); refusalCount != 0 {
			t.Errorf("%d requests of the other key were refused", refusalCount)
		}
		if <-floodRefusals == 0 {
			t.Error("the queue of the flood was not cut")
		}
	})
}

// The pool serves 167 keys a second, which is 7 batches within deleteObjectsTimeout.
func TestOldestBatchDeletesCompleteOnASlowCluster(t *testing.T) {
	for slotCount, deleteTime := range map[int]time.Duration{50: 300 * time.Millisecond, 500: 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pool := newTestHandler(slotCount, nil).smallWrites
			var batches sync.WaitGroup
			var completeCount atomic.Int32
			for range 16 {
				time.Sleep(time.Millisecond)
				batches.Go(func() {
					r, group := newAdmissionRequest("writer", deleteObjectsName), newDeleteGroup()
					var deletedCount atomic.Int32
					for range maxDeleteKeyCount {
						group.startDelete(func() error {
							for ; time.Since(r.stream.createdAt) < deleteObjectsTimeout; time.Sleep(deleteRetryDelay) {
								if held, err := r.waitForSlot(t.Context(), pool, 0, true); err == nil {
									defer held.Release()
									time.Sleep(deleteTime)
									deletedCount.Add(1)
									return nil
								}
							}
							return errSlowDown
						})
					}
					if group.running.Wait(); deletedCount.Load() == maxDeleteKeyCount {
						completeCount.Add(1)
					}
				})
			}
			if batches.Wait(); completeCount.Load() < 5 {
				t.Errorf("slotCount=%d: expected at least 5 complete batches, actual %d", slotCount, completeCount.Load())
			}
		})
	}
}

// The handler has no object store, so an admitted key would panic.
func TestBatchKeyIsNotAdmittedAfterTheTimeout(t *testing.T) {
	r := newAdmissionRequest("writer", deleteObjectsName)
	r.ctx = t.Context()
	ctx, cancel := context.WithTimeout(r.ctx, 0)
	defer cancel()
	if err := newTestHandler(512, nil).deleteBatchKey(ctx, r, &deleteTarget{Key: "key"}); !errors.Is(err, errSlowDown) {
		t.Errorf("expected SlowDown, actual %v", err)
	}
}
