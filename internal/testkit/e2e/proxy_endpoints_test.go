package e2e

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/tools/devcluster"
)

// To the proxy, a killed node is the same as one that was removed and stopped.
func TestProxyOutlastsItsOnlyEndpoint(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{})
	firstNodeInfo := *cluster.Info
	firstNodeInfo.Nodes = firstNodeInfo.Nodes[:1]
	f := newS3Fixture(t, devtest.StartProxy(t, &firstNodeInfo).Info)
	cluster.StopNode(0, syscall.SIGKILL)
	putObject := func() (statusCode int) { return f.sendRequest(f.newRequest(http.MethodPut, "/key", "body")).statusCode }
	var violation error
	if statusCode := putObject(); statusCode != http.StatusOK {
		violation = fmt.Errorf("status %d while the cluster has a quorum", statusCode)
	}
	t.Run("first request", func(t *testing.T) { knownbug.ReportOutcome(t, "X3", violation) })
	f.waitUntil("the proxy has found another node", func() bool { return putObject() == http.StatusOK })
	f.expectContent("key", []byte("body"))
	f.expectEqual("number of objects", 1, len(f.listObjects("")))
}
