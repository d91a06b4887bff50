package e2e

import (
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/testkit/devcluster"
	"shardwalk/internal/testkit/devcluster/devtest"
)

// The test is the load balancer, and holds a DELETE of a client whose clock the node knows from a GET.
func TestDelayedWriteOfAKnownClientDoesNotReplaceALaterOne(t *testing.T) {
	t.Parallel()
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{}).Info)
	newForwarded := func(method, target string) *http.Request {
		return f.newRequest(method, target, "", "X-Forwarded-For", "192.0.2.1")
	}
	start := time.Now()
	f.sendRequest(newForwarded(http.MethodGet, "/key"))
	sampleDuration := time.Since(start)
	abandoned := newForwarded(http.MethodDelete, "/key")
	time.Sleep(3*time.Second + sampleDuration)
	f.putObject("key", []byte("new"))
	f.expectEqual("status of the delayed DELETE", http.StatusServiceUnavailable, f.sendRequest(abandoned).statusCode)
	f.expectContent("key", []byte("new"))
}
