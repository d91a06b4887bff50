package s3api

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3api/admission"
)

// The queue of listings takes 3 s, and the memory holds two large pages.
func TestLargePagesWaitOnceInTheQueueOfListings(t *testing.T) {
	const limit, serviceTime, pollerCount, pageCount = 4, 40 * time.Millisecond, 300, 12
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, initialResponseSize)
		node := &modelNode{T: t, handler: newMemoryTestHandler(2*responseFactor*initialResponseSize, func(handler *Handler, r *request) error {
			if r.query.Get("max-keys") == "1" {
				time.Sleep(serviceTime)
				return r.writeBody(http.StatusOK, nil)
			}
			return handler.limitResponse(func(r *request) error {
				time.Sleep(serviceTime)
				return r.writeBody(http.StatusOK, body)
			})(r)
		})}
		node.handler.listings.ActiveTime = serviceTime
		node.handler.listings.SetLimit(limit)
		node.startFlood(pollerCount, http.MethodGet, "/bucket?max-keys=1")
		synctest.Wait()
		var clients sync.WaitGroup
		for range pageCount {
			clients.Go(func() {
				if statusCode, latency := node.sendRequest(t.Context(), "writer", http.MethodGet, "/bucket"); statusCode != http.StatusOK || latency > admission.QueueTimeout {
					t.Errorf("expected status 200 within %v, actual %d after %v", admission.QueueTimeout, statusCode, latency)
				}
			})
		}
		clients.Wait()
	})
}
