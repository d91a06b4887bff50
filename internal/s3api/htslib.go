package s3api

import (
	"errors"
	"net/http"
	"strings"

	"shardwalk/internal/cluster/ticket"
)

// truncateHTSlibAborts carries out an abort of htslib, the library of samtools, and then breaks off its response.
// htslib aborts only after a failure, and reports that upload as a success unless the abort leaves errno set.
func truncateHTSlibAborts(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A proxy needs a whole response, and breaks off its own.
		if request.Header[ticket.WriteHeader] == nil && request.Method == http.MethodDelete && strings.HasPrefix(request.UserAgent(), "htslib/") && request.URL.Query().Has("uploadId") {
			writer = truncatingWriter{writer}
			defer resetConnection(writer, request)
		}
		handler.ServeHTTP(writer, request)
	})
}

// truncatingWriter announces a body that it does not send, so the server closes the connection. A load balancer
// passes that on, whereas it would answer a missing response with one of its own.
type truncatingWriter struct{ http.ResponseWriter }

func (w truncatingWriter) WriteHeader(statusCode int) {
	// The overflow sets errno in libcurl, even behind a load balancer, which does not pass on a reset.
	w.Header().Set("Retry-After", strings.Repeat("9", 24))
	if w.Header().Set("Content-Length", "1"); statusCode == http.StatusNoContent {
		statusCode = http.StatusOK
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

func (truncatingWriter) Write(data []byte) (int, error) { return len(data), nil }

// Unwrap is for http.ResponseController.
func (w truncatingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// resetConnection follows the response. Unlike an ordinary close, it sets errno however libcurl parses numbers.
func resetConnection(writer http.ResponseWriter, request *http.Request) {
	if socket := GetSocket(request.Context()); socket != nil {
		_ = errors.Join(http.NewResponseController(writer).Flush(), socket.SetLinger(0), socket.Close()) // The connection ends either way.
	}
}
