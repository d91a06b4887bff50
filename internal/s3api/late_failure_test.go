package s3api

import (
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// TestClientsNoticeAFailureAfterTheStatusLine in internal/testkit/e2e sends the same file to the real clients.
func TestLateFailureIsTheDocumentThatClientsAreTestedWith(t *testing.T) {
	expected, err := os.ReadFile("testdata/late_failure.xml")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, NewServer(newTestHandler(1, func(r *request) error {
			r.id = "1"
			defer r.keepAlive()()
			time.Sleep(2*keepAliveInterval + time.Second)
			return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "Too few disks answered.")
		})))
		if statusCode, actual, err := readResponse(server.sendHeader(http.MethodPut, "/bucket/key", 0)); statusCode != http.StatusOK || actual+"\n" != string(expected) {
			t.Fatalf("expected 200 %q, actual %d %q, error %v", expected, statusCode, actual, err)
		}
	})
}
