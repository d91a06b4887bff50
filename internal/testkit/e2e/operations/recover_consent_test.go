package operations

import (
	"syscall"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestRecoverNeedsConsentForAbsentNodes(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1, GatewayCount: 2})
	for _, index := range []int{2, 3, 4, 5} {
		cluster.StopNode(index, syscall.SIGKILL)
	}
	for _, node := range cluster.Info.Nodes[2:4] {
		emptyDirectory(t, node.Disks[0].Path)
	}
	startNodes(t, cluster, 2, 3)
	arguments := []string{"recover", "--set", "0", "--cluster", cluster.ClusterFilePath}
	waitUntil(t, func() error { return newCommand(t, arguments...).Run() })
	assertContains(t, runShardwalk(t, arguments...), "node node4: did not confirm")
	assertRefused(t, "--without node4,node5", append(arguments, "--confirm", "--without", "node4")...)
	assertRefused(t, "node9", append(arguments, "--confirm", "--without", "node4,node5,node9")...)
	assertContains(t, runShardwalk(t, append(arguments, "--confirm", "--without", "node{4..5}")...), "The set is in service")
}
