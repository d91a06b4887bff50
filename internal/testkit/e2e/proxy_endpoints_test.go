package e2e

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"shardwalk/internal/testkit/devcluster"
	"shardwalk/internal/testkit/devcluster/devtest"
	"shardwalk/internal/testkit/knownbug"
)

// To the proxy, a killed node is the same as one that was removed and stopped.
func TestKnownBugProxyDiscoversNoEndpoints(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{})
	firstNodeInfo := *cluster.Info
	firstNodeInfo.Nodes = firstNodeInfo.Nodes[:1]
	f := newS3Fixture(t, devtest.StartProxy(t, &firstNodeInfo).Info)
	cluster.StopNode(0, syscall.SIGKILL)
	var violation error
	if response := f.sendRequest(f.newRequest(http.MethodPut, "/key", "body")); response.statusCode != http.StatusOK {
		violation = fmt.Errorf("status %d while the cluster has a quorum", response.statusCode)
	}
	knownbug.ReportOutcome(t, "X3", violation)
}
