package operations

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"shardwalk/internal/config"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func writeRacks(t *testing.T, clusterPath string, getRack func(node int) string) {
	t.Helper()
	file, _, err := config.LoadWithFile(clusterPath)
	requireNoError(t, err)
	for node := range file.NodeEntries {
		file.NodeEntries[node].Rack = getRack(node)
	}
	requireNoError(t, file.ReplaceFile(clusterPath))
}

func assertRackMetric(t *testing.T, node devcluster.Node, expected int) {
	t.Helper()
	_, metrics := fetchUnsigned(t, http.MethodGet, node.MetricsURL)
	assertContains(t, metrics, fmt.Sprintln("\nshardwalk_node_rack_tolerance", expected))
}

func TestRackMayFailAfterGrowthAndRemoval(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 4, DisksPerNode: 2, SetSize: 4, RackCount: 4})
	directory, client := filepath.Dir(cluster.InfoPath), newRootClient(t, cluster.Info, 2)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	keys := putObjects(t, client, 40)
	var follower sync.WaitGroup
	follower.Go(func() { cluster.FollowChanges(t.Context()) })
	t.Cleanup(follower.Wait)
	assertContains(t, runShardwalk(t, "dev", "add", "--data-dir", directory, "--nodes", "2"), "1 now, 1 during the move, 1 afterwards", "rack0, rack1 cannot take")
	runShardwalk(t, "cluster", "wait", "--dev-dir", directory)
	assertRefused(t, "or pass --accept-rack-risk", "dev", "remove", "--data-dir", directory, "node3")
	assertContains(t, runShardwalk(t, "cluster", "remove", "node3", "--dev-dir", directory, "--dry-run", "--accept-rack-risk"), "0 afterwards")
	runShardwalk(t, "dev", "remove", "--data-dir", directory, "node0")
	runShardwalk(t, "cluster", "wait", "--dev-dir", directory)
	runShardwalk(t, "status", "--dev-dir", directory, "--safe-to-stop", "rack1", "--wait", "1m")

	// node2 has the rack of the added nodes only from the placement table.
	clusterInfo := waitForRemoval(t, cluster.InfoPath, 1)
	assertRackMetric(t, clusterInfo.Nodes[2], 1)
	assertContains(t, fmt.Sprint(clusterInfo.ListRacks()), "[rack0 rack1 rack2 rack3 rack0 rack1]")
	for _, node := range []int{1, 5} {
		requireNoError(t, syscall.Kill(clusterInfo.Nodes[node].PID, syscall.SIGKILL))
	}
	assertObjects(t, client, keys)
	assertContains(t, runShardwalk(t, "status", "--dev-dir", directory), "0 may fail; 1 once all disks are healthy")
	assertRefused(t, "not safe to stop rack2", "status", "--dev-dir", directory, "--safe-to-stop", "rack2")
}

func TestBalanceRepairsAClusterThatNamesItsRacksLater(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 8, DisksPerNode: 1, SetSize: 4})
	path, client := cluster.ClusterFilePath, newRootClient(t, cluster.Info, 7)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	keys := putObjects(t, client, 40)
	restartNode := func(node int) {
		cluster.StopNode(node, syscall.SIGTERM)
		requireNoError(t, cluster.StartNode(node))
		requireNoError(t, cluster.WaitUntilReady(t.Context()))
	}
	writeRacks(t, path, func(node int) string { return fmt.Sprint("row", node/2) })
	assertContains(t, runShardwalk(t, "status", "--cluster", path), "unknown how many may fail", "restart it")
	assertRefused(t, "not safe to stop row0", "status", "--cluster", path, "--safe-to-stop", "row0")
	assertContains(t, runShardwalk(t, "cluster", "balance", "--cluster", path, "--dry-run"), "0 now, 0 during the move, 1 afterwards")
	restartNode(3)
	assertRackMetric(t, cluster.Info.Nodes[3], 0)
	assertContains(t, runShardwalk(t, "status", "--cluster", path), "0 may fail; rack row0 holds 2 disks of set 0")

	writeRacks(t, path, func(node int) string { return fmt.Sprint("rack", node/2) })
	assertRefused(t, "node0 is in rack row0 according to the cluster file of node3, but in rack rack0", "cluster", "balance", "--cluster", path)
	restartNode(3)
	runShardwalk(t, "cluster", "balance", "--cluster", path)
	runShardwalk(t, "cluster", "wait", "--cluster", path)
	runShardwalk(t, "status", "--cluster", path, "--safe-to-stop", "rack0", "--wait", "1m")
	assertRackMetric(t, cluster.Info.Nodes[3], 1)
	cluster.StopNode(0, syscall.SIGKILL)
	cluster.StopNode(1, syscall.SIGKILL)
	assertObjects(t, client, keys)
}
