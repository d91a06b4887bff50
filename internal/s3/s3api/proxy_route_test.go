package s3api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"shardwalk/internal/cluster/presence"
)

func TestWriteOfAProxyThroughAnHTTPLoadBalancerIsRefused(t *testing.T) {
	handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusOK, nil) })
	for connection, expected := range map[string]int{presence.HopConnection: http.StatusOK, "shardwalk-hop": http.StatusBadRequest} {
		httpRequest, response := signRequest(t, httptest.NewRequest(http.MethodDelete, "/bucket/key", nil), "writer"), httptest.NewRecorder()
		httpRequest.Header.Set(presence.HopHeader, "127.0.0.1:1")
		httpRequest.Header.Set("Connection", connection)
		httpRequest.Header.Set("Keep-Alive", presence.HopKeepAlive)
		if handler.ServeHTTP(response, httpRequest); response.Code != expected {
			t.Errorf("Connection %q: expected status %d, actual %d", connection, expected, response.Code)
		}
	}
}
