package forward

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3api/admission"
)

// slowWriteTransport answers a write after a second, and any other request at once.
type slowWriteTransport struct{ writeCount atomic.Int32 }

func (s *slowWriteTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodDelete {
		s.writeCount.Add(1)
		time.Sleep(time.Second)
	}
	return &http.Response{StatusCode: http.StatusNoContent, Header: http.Header{}, Body: http.NoBody, Request: request}, nil
}

func TestExcessWritesAreRefusedAndDelayNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, queueLength, writeCount = 4, 8, 50
		transport := new(slowWriteTransport)
		forwarder := newTestForwarder(t, transport, "http://node")
		forwarder.SmallWrites = admission.NewPool(admission.PoolOptions{SlotCount: slotCount, MaxQueueLength: queueLength}, admission.NewMetrics(nil))
		var clients sync.WaitGroup
		var refusalCount atomic.Int32
		for range writeCount {
			clients.Go(func() {
				if errors.Is(forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/bucket/key", nil)), errSlowDown) {
					refusalCount.Add(1)
				}
			})
		}
		synctest.Wait()
		requireNoError(t, forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodHead, "/bucket/key", nil)))
		if forwarded, refused := transport.writeCount.Load(), refusalCount.Load(); forwarded != slotCount || refused != writeCount-slotCount-queueLength {
			t.Errorf("%d writes were forwarded, and %d refused", forwarded, refused)
		}
		clients.Wait()
	})
}
