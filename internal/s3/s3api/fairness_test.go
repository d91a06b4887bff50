package s3api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// modelNode is a Handler on simulated cores, for which requests queue in the order of their arrival.
type modelNode struct {
	*testing.T
	handler     *Handler
	servedCount atomic.Int64
}

func newModelNode(t *testing.T, slotCount, coreCount int, serviceTime time.Duration) *modelNode {
	cores := make(chan struct{}, coreCount)
	var hasQueued atomic.Bool
	node := &modelNode{T: t}
	node.handler = newTestHandler(slotCount, func(r *request) error {
		if len(cores) == coreCount {
			hasQueued.Store(true)
		}
		cores <- struct{}{}
		time.Sleep(serviceTime)
		<-cores
		node.servedCount.Add(1)
		return r.writeBody(http.StatusOK, nil)
	})
	node.handler.throttle.isOverloaded = func() bool { return hasQueued.Swap(false) }
	return node
}

func (n *modelNode) sendRequest(ctx context.Context, accessKeyID, method, target string) (statusCode int, latency time.Duration) {
	start, response := time.Now(), httptest.NewRecorder()
	n.handler.ServeHTTP(response, signRequest(n, httptest.NewRequestWithContext(ctx, method, target, nil), accessKeyID))
	return response.Code, time.Since(start)
}

// startFlood sends requests of the key "writer" from clientCount closed loops until the test ends.
func (n *modelNode) startFlood(clientCount int, method, target string) {
	var clients sync.WaitGroup
	n.Cleanup(clients.Wait)
	for range clientCount {
		clients.Go(func() {
			for n.Context().Err() == nil {
				if statusCode, _ := n.sendRequest(context.Background(), "writer", method, target); statusCode != http.StatusOK {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
}

// measureSlowestPage sends pageCount listings of the key "reader", which must all succeed.
func (n *modelNode) measureSlowestPage(pageCount int) (slowest time.Duration) {
	for range pageCount {
		statusCode, latency := n.sendRequest(n.Context(), "reader", http.MethodGet, "/bucket")
		if statusCode != http.StatusOK {
			n.Fatalf("expected status 200, actual %d", statusCode)
		}
		slowest = max(slowest, latency)
		time.Sleep(33 * time.Millisecond)
	}
	return slowest
}

func TestFloodLeavesCoresForAnotherKey(t *testing.T) {
	const coreCount, serviceTime = 10, 10 * time.Millisecond
	for method, target := range map[string]string{http.MethodGet: "/bucket", http.MethodPut: "/bucket/key"} {
		synctest.Test(t, func(t *testing.T) {
			node := newModelNode(t, 512, coreCount, serviceTime)
			node.startFlood(200, method, target)
			measureUtilization := func(run func()) float64 {
				start, initialCount := time.Now(), node.servedCount.Load()
				run()
				return float64(node.servedCount.Load()-initialCount) * serviceTime.Seconds() / time.Since(start).Seconds() / coreCount
			}
			node.measureSlowestPage(10)
			utilization := measureUtilization(func() {
				if slowest := node.measureSlowestPage(100); slowest > 2*serviceTime {
					t.Errorf("%s flood: a page of %v took %v", method, serviceTime, slowest)
				}
			})
			if utilization < 0.4 {
				t.Errorf("%s flood: the cores were busy for only %.2f of the time", method, utilization)
			}
			time.Sleep(activityTimeout + time.Second)
			if utilization := measureUtilization(func() { time.Sleep(time.Second) }); utilization < 0.98 {
				t.Errorf("%s flood: the only active key used only %.2f of the cores", method, utilization)
			}
		})
	}
}

func TestFloodLeavesSlotsForAnotherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, serviceTime = 4, 10 * time.Millisecond
		node := newModelNode(t, slotCount, 2*slotCount, serviceTime)
		node.startFlood(10*slotCount, http.MethodGet, "/bucket")
		synctest.Wait()
		if slowest := node.measureSlowestPage(20); slowest > 2*serviceTime {
			t.Errorf("a page of %v took %v", serviceTime, slowest)
		}
	})
}

func TestStalledRequestsDoNotBlockTheirThrottledKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestHandler(512, nil).throttle
		limiter.isOverloaded = func() bool { return true }
		start := time.Now()
		for index := range 4 * freeConcurrency {
			time.Sleep(adjustInterval / freeConcurrency)
			id := flowID{"writer", true}
			if index == 0 {
				id.accessKeyID = "reader"
			}
			held, err := limiter.acquire(t.Context(), id)
			if err != nil {
				t.Fatalf("request %d after %v: %v", index, time.Since(start), err)
			}
			defer limiter.release(held)
		}
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		if limit := limiter.flows[flowID{"writer", true}].limit; limit != 1 {
			t.Errorf("expected the limit 1, actual %d", limit)
		}
	})
}

func TestFloodYieldsToAnotherKeyOnOverloadedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, serviceTime = 50, 10 * time.Millisecond
		const fullRate = int64(clientCount * time.Second / serviceTime)
		node := newModelNode(t, 512, 2*clientCount, serviceTime)
		node.startFlood(clientCount, http.MethodPut, "/bucket/key")
		for _, test := range []struct {
			peer        Load
			isThrottled bool
		}{
			{Load{[]string{"writer"}, true}, false}, {Load{[]string{"reader"}, true}, true}, {Load{[]string{"reader"}, false}, false},
		} {
			for range 4 {
				node.servedCount.Store(0)
				for range time.Second / adjustInterval {
					time.Sleep(adjustInterval)
					if node.handler.HasBusyKey() {
						node.handler.AddPeerLoad(test.peer)
					}
				}
			}
			if rate := node.servedCount.Load(); (rate < fullRate/2) != test.isThrottled {
				t.Errorf("%+v: the flood has %d of %d requests a second", test, rate, fullRate)
			}
		}
	})
}

func TestModerateKeyKeepsItsRateOnOverloadedNode(t *testing.T) {
	for method, target := range map[string]string{http.MethodGet: "/bucket", http.MethodPut: "/bucket/key"} {
		synctest.Test(t, func(t *testing.T) {
			// The requests are slow enough for more than freeConcurrency of them to be in progress.
			const requestsPerSecond, serviceTime = 750, 100 * time.Millisecond
			node := newModelNode(t, 512, 512, serviceTime)
			node.handler.throttle.isOverloaded = func() bool { return true }
			var clients sync.WaitGroup
			var delayedCount atomic.Int64
			clients.Go(func() { node.measureSlowestPage(15) })
			for range 2 * requestsPerSecond {
				time.Sleep(time.Second / requestsPerSecond)
				clients.Go(func() {
					if statusCode, latency := node.sendRequest(t.Context(), "writer", method, target); statusCode != http.StatusOK || latency > serviceTime {
						delayedCount.Add(1)
					}
				})
			}
			clients.Wait()
			if count := delayedCount.Load(); count != 0 {
				t.Errorf("%d %s requests were delayed or refused", count, method)
			}
		})
	}
}
