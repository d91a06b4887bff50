package s3api

import (
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/record"
	"shardwalk/internal/s3api/admission"
	"shardwalk/internal/store/object"
)

func resizePool(pool *admission.Pool, capacityBytes int64) *admission.Pool {
	options := pool.PoolOptions
	options.CapacityBytes = capacityBytes
	return admission.NewPool(options, admission.NewMetrics(nil))
}

// newMemoryTestHandler has 512 slots, and poolBytes each for documents and responses.
func newMemoryTestHandler(poolBytes int64, serve func(*Handler, *request) error) (handler *Handler) {
	handler = newTestHandler(512, func(r *request) error { return serve(handler, r) })
	handler.documents, handler.responses = resizePool(handler.documents, poolBytes), resizePool(handler.responses, poolBytes)
	return handler
}

// The responses grow after small ones, so that the first large ones are not expected.
func TestUnreadResponsesStayWithinTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxHeldCount = 4
		body := make([]byte, 2<<20)
		var heldCount atomic.Int32
		server := startPipeServer(t, NewServer(newMemoryTestHandler(maxHeldCount*responseFactor*2<<20, func(handler *Handler, r *request) error {
			return handler.limitResponse(func(r *request) error {
				if time.Sleep(time.Millisecond); r.query.Get("prefix") == "small" {
					return r.writeBody(http.StatusOK, nil)
				}
				heldCount.Add(1)
				defer heldCount.Add(-1)
				return r.writeBody(http.StatusOK, body)
			})(r)
		})))
		for range 10 {
			expectResponse(t, server.sendHeader(http.MethodGet, "/bucket?prefix=small", 0), http.StatusOK, "")
		}
		var connections []net.Conn
		for range 20 {
			connections = append(connections, server.sendHeader(http.MethodGet, "/bucket", 0))
		}
		time.Sleep(evictionStallTime / 2)
		if actual := heldCount.Load(); actual != maxHeldCount {
			t.Errorf("expected %d responses in memory, actual %d", maxHeldCount, actual)
		}
		for _, connection := range connections {
			go func() {
				if statusCode, actual, err := readResponse(connection); statusCode != http.StatusOK || len(actual) != len(body) {
					t.Errorf("status %d with %d bytes, error %v", statusCode, len(actual), err)
				}
			}()
		}
		time.Sleep(admission.QueueTimeout)
	})
}

func TestListingLimitAppliesToLargePages(t *testing.T) {
	const limit, requestCount = 2, 10
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int32
		body := make([]byte, slotBytes+1)
		node := &modelNode{T: t, handler: newMemoryTestHandler(1<<30, func(handler *Handler, r *request) error {
			return handler.limitResponse(func(r *request) error {
				startedCount.Add(1)
				time.Sleep(time.Millisecond)
				return r.writeBody(http.StatusOK, body)
			})(r)
		})}
		node.handler.listings.SetLimit(limit)
		var clients sync.WaitGroup
		for range requestCount {
			clients.Go(func() { node.sendRequest(t.Context(), "reader", http.MethodGet, "/bucket") })
		}
		if synctest.Wait(); startedCount.Load() > limit {
			t.Errorf("%d pages are built at once under a limit of %d", startedCount.Load(), limit)
		}
		clients.Wait()
	})
}

func TestQueuedDownloadsHoldNoLongPartLists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, requestCount = 8, 32
		var heldCount atomic.Int32
		node := &modelNode{T: t}
		node.handler = newTestHandler(slotCount, func(r *request) error {
			heldCount.Add(1)
			defer heldCount.Add(-1)
			if err := node.handler.admitTransfer(r, &object.Info{Summary: record.Summary{Size: 1 << 40, PartCount: object.MaxPartNumber}}); err != nil {
				return err
			}
			time.Sleep(time.Second)
			return r.writeBody(http.StatusOK, nil)
		})
		var clients sync.WaitGroup
		for range requestCount {
			clients.Go(func() {
				if statusCode, _ := node.sendRequest(t.Context(), "reader", http.MethodGet, "/bucket/key"); statusCode != http.StatusOK {
					t.Errorf("expected status 200, actual %d", statusCode)
				}
			})
			synctest.Wait()
		}
		if heldCount.Load() > slotCount+1 {
			t.Errorf("%d part lists are in memory for %d slots", heldCount.Load(), slotCount)
		}
		clients.Wait()
	})
}

func TestDocumentsStayWithinTheirMemory(t *testing.T) {
	for documentSize, expectedCount := range map[int]int32{1000: 8, 1 << 20: 3, 4 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			var heldCount atomic.Int32
			server := startPipeServer(t, NewServer(newMemoryTestHandler(3*documentFactor<<20, func(handler *Handler, r *request) error {
				_, err := handler.readDocument(r, checksumClaim{}, 0)
				heldCount.Add(1)
				time.Sleep(2 * time.Second)
				return err
			})))
			for range 8 {
				go sendPeriodically(server.sendHeader(http.MethodPost, "/bucket?delete", documentSize), documentSize, 1, 0)
			}
			if time.Sleep(time.Second); heldCount.Load() != expectedCount {
				t.Errorf("documentSize=%d: expected %d documents in memory, actual %d", documentSize, expectedCount, heldCount.Load())
			}
		})
	}
}

func TestAttributesOfOneTagAreBounded(t *testing.T) {
	object := "<Object><Key>" + strings.Repeat("=", maxKeyBytes) + "</Key></Object>"
	for attributeCount, isValid := range map[int]bool{1: true, 100_000: false} {
		document := "<Delete" + strings.Repeat(` a=""`, attributeCount) + ">" + strings.Repeat(object, 10) + "</Delete>"
		if _, err := parseDeleteRequest([]byte(document)); (err == nil) != isValid {
			t.Errorf("attributeCount=%d: expected isValid=%t, actual error %v", attributeCount, isValid, err)
		}
	}
}
