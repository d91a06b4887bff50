package s3api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestDeleteWithAnUnknownParameterIsLogged(t *testing.T) {
	for line, isAudited := range map[string]bool{"DELETE /bucket/key?versionid=1": true, "DELETE /bucket?policy": true, "PUT /bucket?acl": true, "GET /bucket?future": false} {
		var log strings.Builder
		handler, response := newTestHandler(1, nil), httptest.NewRecorder()
		handler.options.RequestLog = slog.NewTextHandler(&log, nil)
		method, target, _ := strings.Cut(line, " ")
		handler.ServeHTTP(response, signRequest(t, httptest.NewRequest(method, target, nil), "admin"))
		if response.Code != http.StatusNotImplemented || strings.Contains(log.String(), "status=501") != isAudited {
			t.Errorf("%s: expected status 501 and isAudited=%t, actual %d and the log %q", line, isAudited, response.Code, &log)
		}
	}
}
