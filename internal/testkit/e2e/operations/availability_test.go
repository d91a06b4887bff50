package operations

import (
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"

	"shardwalk/internal/admin"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func waitForStatusCode(t *testing.T, url string, expected int) {
	t.Helper()
	waitUntil(t, func() error {
		if actual, body := fetchUnsigned(t, http.MethodGet, url); actual != expected {
			return fmt.Errorf("%s: expected status %d, actual %d %s", url, expected, actual, body)
		}
		return nil
	})
}

func TestAvailabilityFollowsQuorums(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{SetSize: 4, GatewayCount: 1})
	nodes := cluster.Info.Nodes
	waitForAvailability := func(expected int) {
		t.Helper()
		waitForStatusCode(t, nodes[0].Endpoint+admin.AvailablePath, expected)
		waitForStatusCode(t, nodes[4].Endpoint+admin.AvailablePath, expected)
	}
	requireNoError(t, os.Rename(nodes[0].Disks[1].Path, nodes[0].Disks[1].Path+".failed"))
	waitForStatusCode(t, nodes[0].Endpoint+admin.ReadyPath, http.StatusServiceUnavailable)
	waitForAvailability(http.StatusOK)
	cluster.StopNode(1, syscall.SIGKILL)
	waitForAvailability(http.StatusServiceUnavailable)
	requireNoError(t, cluster.StartNode(1))
	waitForAvailability(http.StatusOK)
}

func TestAvailabilityOfManyGroups(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 9, DisksPerNode: 1, SetSize: 1})
	url := cluster.Info.Nodes[0].Endpoint + admin.AvailablePath
	waitForStatusCode(t, url, http.StatusOK)
	cluster.StopNode(8, syscall.SIGKILL)
	waitForStatusCode(t, url, http.StatusServiceUnavailable)
}

func TestHangupReopensLogFile(t *testing.T) {
	t.Parallel()
	cluster, client := startSmallCluster(t)
	path := cluster.GetLogPath(0)
	requireNoError(t, os.Rename(path, path+".1"))
	requireNoError(t, syscall.Kill(cluster.Info.Nodes[0].PID, syscall.SIGHUP))
	waitUntil(t, func() error {
		_, err := os.Stat(path)
		return err
	})
	assertObjects(t, client, putObjects(t, client, 1))
}
