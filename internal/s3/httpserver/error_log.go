package httpserver

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	handshakeLogInterval = time.Minute
	handshakeErrorPrefix = "http: TLS handshake error from "
)

// httpErrorLog receives the log of an http.Server. A health check that only connects, or one client that lacks the
// authority's certificate, fails a handshake on every attempt, so those get one line in each handshakeLogInterval.
type httpErrorLog struct {
	logger                *slog.Logger
	handshakeLimit        rate.Sometimes
	handshakeFailureCount atomic.Int64
}

func newHTTPErrorLog(logger *slog.Logger) *httpErrorLog {
	return &httpErrorLog{logger: logger, handshakeLimit: rate.Sometimes{Interval: handshakeLogInterval}}
}

// Write takes one message.
func (l *httpErrorLog) Write(line []byte) (int, error) {
	message := strings.TrimSpace(string(line))
	if failure, isHandshake := strings.CutPrefix(message, handshakeErrorPrefix); isHandshake {
		l.handshakeFailureCount.Add(1)
		l.handshakeLimit.Do(func() {
			l.logger.Warn("TLS handshakes failed", "count", l.handshakeFailureCount.Swap(0), "latest", failure)
		})
	} else {
		l.logger.Warn(message)
	}
	return len(line), nil
}
