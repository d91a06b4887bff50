package s3api

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3/usage"
	"shardwalk/internal/s3api/admission"
	"shardwalk/internal/store/object"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/testkit/slowtest"
)

// These restate the targets of the Limiter.
const sharedTargetDelay, exclusiveTargetDelay, activityTimeout = 15 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second

// modelNodeCount is the size of the cluster, whose nodes all behave like the modelNode.
const modelNodeCount = 48

// modelNode is a Handler on simulated cores, for which requests queue in the order of their arrival.
type modelNode struct {
	*testing.T
	handler     *Handler
	servedCount atomic.Int64
	// waitNanoseconds and waitCount describe the waits for a core since the last poll.
	waitNanoseconds, waitCount atomic.Int64
}

// newModelNode returns a node on which a request waits for peers for peerTime, and then computes for serviceTime.
func newModelNode(t *testing.T, slotCount, coreCount int, serviceTime, peerTime time.Duration) *modelNode {
	cores := make(chan struct{}, coreCount)
	node := &modelNode{T: t}
	node.handler = newTestHandler(slotCount, func(r *request) error {
		time.Sleep(peerTime)
		start := time.Now()
		cores <- struct{}{}
		node.waitNanoseconds.Add(int64(time.Since(start)))
		node.waitCount.Add(1)
		time.Sleep(serviceTime)
		<-cores
		node.servedCount.Add(1)
		return r.writeBody(http.StatusOK, nil)
	})
	return node
}

// startLimiter polls the node as its own peer. editReport may change each answer.
func (n *modelNode) startLimiter(editReport func(*admission.LoadReport)) {
	limiter := n.handler.Limiter
	n.Cleanup(timing.RunPeriodically(admission.LimitInterval, func() {
		coreWait := time.Duration(n.waitNanoseconds.Swap(0) / max(n.waitCount.Swap(0), 1))
		if limiter.AdjustLimits(modelNodeCount) {
			report := admission.LoadReport{Load: limiter.GetLoad()}
			report.CoreWait = coreWait
			editReport(&report)
			limiter.AddReport(report)
		}
	}))
}

func keepReport(*admission.LoadReport) {}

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

// measureSlowest sends requestCount requests in sequence, which must all succeed.
func (n *modelNode) measureSlowest(requestCount int, accessKeyID, method, target string) (slowest time.Duration) {
	for range requestCount {
		statusCode, latency := n.sendRequest(n.Context(), accessKeyID, method, target)
		if statusCode != http.StatusOK {
			n.Fatalf("expected status 200, actual %d", statusCode)
		}
		slowest = max(slowest, latency)
		time.Sleep(33 * time.Millisecond)
	}
	return slowest
}

// measureRate returns the requests a second that were served during run.
func (n *modelNode) measureRate(run func()) float64 {
	start, initialCount := time.Now(), n.servedCount.Load()
	run()
	return float64(n.servedCount.Load()-initialCount) / time.Since(start).Seconds()
}

// sendAtRate sends requests of the key "writer" in an open loop, and returns the latencies by status.
func (n *modelNode) sendAtRate(requestsPerSecond int, duration time.Duration, method, target string) map[int][]time.Duration {
	var clients sync.WaitGroup
	var mutex sync.Mutex
	latencies := map[int][]time.Duration{}
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second / time.Duration(requestsPerSecond)) {
		clients.Go(func() {
			statusCode, latency := n.sendRequest(n.Context(), "writer", method, target)
			mutex.Lock()
			defer mutex.Unlock()
			latencies[statusCode] = append(latencies[statusCode], latency)
		})
	}
	clients.Wait()
	return latencies
}

func TestFloodLeavesCoresForOtherRequests(t *testing.T) {
	slowtest.SkipIfShort(t)
	const coreCount, serviceTime, peerTime = 4, 4 * time.Millisecond, 40 * time.Millisecond
	const capacity = float64(coreCount * time.Second / serviceTime)
	for _, test := range []struct{ floodMethod, accessKeyID, method, target string }{
		{http.MethodPut, "writer", http.MethodGet, "/bucket"},
		{http.MethodDelete, "reader", http.MethodGet, "/bucket"},
		{http.MethodHead, "reader", http.MethodGet, "/bucket"},
		{http.MethodPut, "admin", http.MethodPut, "/bucket/key"},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := newModelNode(t, 512, coreCount, serviceTime, peerTime)
			node.startLimiter(keepReport)
			node.startFlood(350, test.floodMethod, "/bucket/key")
			node.measureSlowest(30, test.accessKeyID, test.method, test.target)
			rate := node.measureRate(func() {
				// Without a limit, it would take 350 ms.
				if slowest := node.measureSlowest(30, test.accessKeyID, test.method, test.target); slowest > peerTime+serviceTime+sharedTargetDelay*3/2 {
					t.Errorf("%+v: the slowest request took %v", test, slowest)
				}
			})
			if rate < 0.7*capacity {
				t.Errorf("%+v: the node served %.0f of %.0f requests a second", test, rate, capacity)
			}
			time.Sleep(2*activityTimeout + time.Second)
			if rate := node.measureRate(func() { time.Sleep(time.Second) }); rate < 0.98*capacity {
				t.Errorf("%+v: the flood alone has %.0f of %.0f requests a second", test, rate, capacity)
			}
		})
	}
}

func TestListingFloodLeavesCoresForAnotherKey(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, clientCount := range []int{64, 200} {
		synctest.Test(t, func(t *testing.T) {
			const coreCount, serviceTime = 2, 400 * time.Microsecond
			const capacity = float64(coreCount * time.Second / serviceTime)
			node := newModelNode(t, 512, coreCount, serviceTime, 0)
			node.startLimiter(keepReport)
			node.startFlood(clientCount, http.MethodGet, "/bucket")
			if rate := node.measureRate(func() { time.Sleep(time.Second) }); rate < 0.98*capacity {
				t.Errorf("the flood alone has %.0f of %.0f pages a second", rate, capacity)
			}
			node.measureSlowest(50, "reader", http.MethodGet, "/bucket")
			rate := node.measureRate(func() {
				if slowest := node.measureSlowest(40, "reader", http.MethodGet, "/bucket"); slowest > 3*serviceTime {
					t.Errorf("a page of %v took %v", serviceTime, slowest)
				}
			})
			if rate < 0.4*capacity {
				t.Errorf("the node served %.0f of %.0f pages a second", rate, capacity)
			}
			time.Sleep(2*activityTimeout + time.Second)
			if rate := node.measureRate(func() { time.Sleep(time.Second) }); rate < 0.98*capacity {
				t.Errorf("after the other key has stopped, the flood has %.0f of %.0f pages a second", rate, capacity)
			}
		})
	}
}

func TestFloodLeavesSlotsForAnotherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, serviceTime = 4, 10 * time.Millisecond
		node := newModelNode(t, slotCount, 2*slotCount, serviceTime, 0)
		node.startFlood(10*slotCount, http.MethodGet, "/bucket")
		synctest.Wait()
		if slowest := node.measureSlowest(20, "reader", http.MethodGet, "/bucket"); slowest > 2*serviceTime {
			t.Errorf("a page of %v took %v", serviceTime, slowest)
		}
	})
}

func TestBurstIsServedAtCapacityAndAnsweredInTime(t *testing.T) {
	const coreCount, serviceTime, peerTime, duration = 4, 10 * time.Millisecond, 40 * time.Millisecond, 16 * time.Second
	const capacity = int(coreCount * time.Second / serviceTime)
	for _, offeredRate := range []int{capacity * 13 / 10, 3 * capacity} {
		synctest.Test(t, func(t *testing.T) {
			node := newModelNode(t, 512, coreCount, serviceTime, peerTime)
			node.startLimiter(keepReport)
			latencies := node.sendAtRate(offeredRate, duration, http.MethodPut, "/bucket/key")
			if count := len(latencies[http.StatusOK]); count < capacity*int(duration.Seconds()) || len(latencies[http.StatusServiceUnavailable]) == 0 {
				t.Errorf("offeredRate=%d: %d writes were acknowledged, and %d refused", offeredRate, count, len(latencies[http.StatusServiceUnavailable]))
			}
			// A queue holds the work of 4 s, so that a closed loop such as that of TestImportBesideListingsIsNotRefused fits.
			for statusCode, maxLatency := range map[int]time.Duration{http.StatusOK: 4300 * time.Millisecond, http.StatusServiceUnavailable: 2 * time.Second} {
				if slowest := slices.Max(append(latencies[statusCode], 0)); slowest > maxLatency {
					t.Errorf("offeredRate=%d: a status %d took %v", offeredRate, statusCode, slowest)
				}
			}
			if counts := node.handler.options.Usage.GetCounts()[usage.Account{AccessKeyID: "writer", Bucket: "bucket"}]; counts.Delayed == 0 || int(counts.Refused) != len(latencies[http.StatusServiceUnavailable]) {
				t.Errorf("offeredRate=%d: the usage is %+v", offeredRate, counts)
			}
		})
	}
}

func TestFloodYieldsToListingsOnOverloadedPeers(t *testing.T) {
	const clientCount, peerTime = 100, 100 * time.Millisecond
	const fullRate = float64(clientCount * time.Second / peerTime)
	for _, test := range []struct {
		peer      admission.Load
		isLimited bool
	}{
		{admission.Load{CoreWait: sharedTargetDelay, RequestCount: clientCount}, false},
		{admission.Load{CoreWait: sharedTargetDelay, RequestCount: clientCount, ListingKeyIDs: []string{"writer"}}, true},
		{admission.Load{CoreWait: sharedTargetDelay, RequestCount: clientCount, OtherKeyIDs: []string{"reader"}}, true},
		{admission.Load{CoreWait: exclusiveTargetDelay, RequestCount: clientCount}, true},
		{admission.Load{RequestCount: clientCount, ListingKeyIDs: []string{"reader"}}, false},
		// The only busy gateway may use the lowest limit of the whole cluster.
		{admission.Load{CoreWait: sharedTargetDelay, ListingKeyIDs: []string{"reader"}}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := newModelNode(t, 512, clientCount, 0, peerTime)
			node.startLimiter(func(report *admission.LoadReport) { report.Load = test.peer })
			node.startFlood(clientCount, http.MethodPut, "/bucket/key")
			time.Sleep(2 * time.Second)
			if rate := node.measureRate(func() { time.Sleep(time.Second) }); (rate < fullRate/2) != test.isLimited {
				t.Errorf("%+v: the flood has %.0f of %.0f requests a second", test, rate, fullRate)
			}
		})
	}
}

// The listings wait for barriers, and the writes are fewer than the lowest limit.
func TestModerateLoadKeepsItsRateOnOverloadedNodes(t *testing.T) {
	for _, test := range []struct {
		method, target    string
		requestsPerSecond int
	}{{http.MethodGet, "/bucket", 750}, {http.MethodPut, "/bucket/key", 200}} {
		synctest.Test(t, func(t *testing.T) {
			const peerTime = 100 * time.Millisecond
			node := newModelNode(t, 512, 512, 0, peerTime)
			node.startLimiter(func(report *admission.LoadReport) {
				report.CoreWait, report.ListingKeyIDs = time.Second, []string{"reader", "admin"}
			})
			latencies := node.sendAtRate(test.requestsPerSecond, 4*time.Second, test.method, test.target)
			if slowest := slices.Max(latencies[http.StatusOK]); len(latencies) != 1 || slowest > peerTime {
				t.Errorf("%+v: %d statuses, and the slowest request took %v", test, len(latencies), slowest)
			}
		})
	}
}

func TestModerateWritesKeepTheirRateOnTheOnlyBusyGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerTime = 100 * time.Millisecond
		node := newModelNode(t, 512, 512, 0, peerTime)
		node.startLimiter(func(report *admission.LoadReport) {
			report.Load = admission.Load{CoreWait: time.Second, ListingKeyIDs: []string{"reader"}}
		})
		latencies := node.sendAtRate(750, 4*time.Second, http.MethodPut, "/bucket/key")
		if slowest := slices.Max(latencies[http.StatusOK]); len(latencies) != 1 || slowest > peerTime {
			t.Errorf("%d statuses, and the slowest request took %v", len(latencies), slowest)
		}
	})
}

func TestWriteLimitAppliesOnlyToSmallUploads(t *testing.T) {
	const clientCount, limit = 40, 2
	for size, expectedCount := range map[int64]int32{100: limit, object.MaxInlineSize: limit, object.MaxInlineSize + 1: clientCount} {
		synctest.Test(t, func(t *testing.T) {
			var runningCount atomic.Int32
			handler := newTestHandler(512, func(r *request) error {
				runningCount.Add(1)
				<-t.Context().Done()
				return r.writeBody(http.StatusOK, nil)
			})
			handler.smallWrites.SetLimit(limit)
			handler.mediumWrites.SetLimit(limit)
			for range clientCount {
				upload := httptest.NewRequest(http.MethodPut, "/bucket/key", nil)
				upload.ContentLength = size
				go handler.ServeHTTP(httptest.NewRecorder(), signRequest(t, upload, "writer"))
			}
			if synctest.Wait(); runningCount.Load() != expectedCount {
				t.Errorf("size=%d: expected %d running uploads, actual %d", size, expectedCount, runningCount.Load())
			}
			handler.smallWrites.SetLimit(clientCount)
			handler.mediumWrites.SetLimit(clientCount)
			if synctest.Wait(); runningCount.Load() != clientCount {
				t.Errorf("size=%d: %d uploads run at the limit %d", size, runningCount.Load(), clientCount)
			}
		})
	}
}

func TestStalledRequestsDoNotCountTowardTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(512, serveTransfer)
		server := startPipeServer(t, NewServer(handler))
		handler.smallWrites.SetLimit(2)
		var uploads []net.Conn
		for range 4 {
			uploads = append(uploads, server.sendHeader(http.MethodPut, "/bucket/key", 0)) // Its client does not read the response yet.
		}
		synctest.Wait()
		start := time.Now()
		expectResponse(t, server.sendSmallUpload(), http.StatusOK, "")
		if waited := time.Since(start); waited != 0 {
			t.Errorf("expected no wait, actual %v", waited)
		}
		for _, upload := range uploads {
			expectResponse(t, upload, http.StatusOK, "")
		}
	})
}

func TestClosedLoopOnASlowClusterIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(t, 512, 512, 0, 200*time.Millisecond)
		node.startLimiter(func(report *admission.LoadReport) { report.CoreWait = time.Second })
		node.startFlood(350, http.MethodPut, "/bucket/key")
		if slowest := node.measureSlowest(6, "writer", http.MethodPut, "/bucket/key"); slowest < admission.QueueTimeout/2 {
			t.Errorf("expected a wait beyond %v, actual %v", admission.QueueTimeout/2, slowest)
		}
	})
}

// The importer's requests wait for 3 s, because the limit has yielded to the listings.
func TestImportBesideListingsIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(t, 512, 512, 0, 200*time.Millisecond)
		node.startLimiter(func(report *admission.LoadReport) {
			report.CoreWait, report.ListingKeyIDs = time.Second, []string{"reader"}
		})
		node.startFlood(350, http.MethodPut, "/bucket/key")
		time.Sleep(20 * time.Second)
		if counts := node.handler.options.Usage.GetCounts()[usage.Account{AccessKeyID: "writer", Bucket: "bucket"}]; counts.Delayed == 0 || counts.Refused != 0 {
			t.Errorf("expected delays and no refusal, actual %+v", counts)
		}
	})
}

func TestSlowGatewayKeepsALimitNearThatOfItsPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerLimit = 300
		node := newModelNode(t, 512, 512, 0, 100*time.Millisecond)
		node.startLimiter(func(report *admission.LoadReport) {
			report.CoreWait, report.RequestLimits[0] = time.Second, peerLimit
		})
		node.startFlood(350, http.MethodPut, "/bucket/key")
		time.Sleep(5 * time.Second)
		if limit := node.handler.Limiter.GetLoad().RequestLimits[0]; limit < peerLimit/3 || limit >= peerLimit {
			t.Errorf("the limit is %.0f, and that of the peers %d", limit, peerLimit)
		}
	})
}
