package s3api

import (
	"fmt"
	"log/slog"
	"net/http"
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
