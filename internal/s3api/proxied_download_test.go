package s3api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestProxiedDownloadMayStallForLonger(t *testing.T) {
	for _, isProxied := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			connection := startPipeServer(t, NewServer(newTestHandler(1, func(r *request) error {
				return r.writeBody(http.StatusOK, make([]byte, 64<<10))
			}))).connect()
			sent := signRequest(t, httptest.NewRequest(http.MethodGet, "/bucket/key", nil), "admin")
			if isProxied {
				sent.Header.Set(ProxiedHeader, "true")
			}
			if err := sent.Write(connection); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * stallTimeout)
			if _, _, err := readResponse(connection); (err == nil) != isProxied {
				t.Errorf("isProxied=%t: the download ended with error %v", isProxied, err)
			}
		})
	}
}
