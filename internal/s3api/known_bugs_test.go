package s3api

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/testkit/knownbug"
)

// delayedWriter takes its own duration for each write.
type delayedWriter time.Duration

func (w delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(w))
	return len(data), nil
}

func TestKnownBugSlowLogDriveDelaysDeletes(t *testing.T) {
	const writeTime = time.Second
	var violation error
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusNoContent, nil) })
		handler.options.RequestLog = slog.NewJSONHandler(delayedWriter(writeTime), nil)
		server, startTime := startPipeServer(t, NewServer(handler)), time.Now()
		expectResponse(t, server.sendHeader(http.MethodDelete, "/bucket/key", 0), http.StatusNoContent, "")
		if latency := time.Since(startTime); latency >= writeTime {
			violation = fmt.Errorf("the response to a DELETE waited %v for the request log", latency)
		}
		time.Sleep(writeTime)
	})
	knownbug.ReportOutcome(t, "A13", violation)
}

// A batch delete keeps its slot of Handler.documents. The next one stands for those that have every connection, behind which the ticket waits.
func TestKnownBugTicketExpiresBehindBatchesThatWaitForItsMemory(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		var handler *Handler
		handler = newTestHandler(1, func(r *request) error {
			r.releaseSlots()
			if err := r.acquireSlot(handler.documents, handler.documents.CapacityBytes, true); err != nil {
				return err
			}
			return commitAfterTicket(r)
		})
		node := wrapWithTickets(t, handler)
		returnFirst := startProxiedWrite(t, node, httptest.NewRequest(http.MethodPost, "/bucket?delete", nil))
		returnSecond := startProxiedWrite(t, node, httptest.NewRequest(http.MethodPost, "/bucket?delete", nil))
		if first, second := returnFirst(), returnSecond(); first.Code != http.StatusOK || second.Code != http.StatusOK {
			violation = fmt.Errorf("two batch deletes got the statuses %d and %d", first.Code, second.Code)
		}
	})
	knownbug.ReportOutcome(t, "tickets-1", violation)
}
