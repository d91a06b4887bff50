package heal

import (
	"slices"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

func TestTasksPassOverANodeWithoutAQuorum(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		expectAssignedNodes := func(expected ...layout.NodeIndex) {
			var actual []layout.NodeIndex
			for _, node := range c.Nodes {
				if c.services[node.Index].IsFirstWithQuorum(c.t.Context(), getDiskID(node.Index)) {
					actual = append(actual, node.Index)
				}
			}
			if !slices.Equal(actual, expected) {
				c.t.Errorf("expected the tasks on nodes %v, actual %v", expected, actual)
			}
		}
		expectAssignedNodes(0)
		c.Network.Partition([]layout.NodeIndex{0}, []layout.NodeIndex{2, 3})
		time.Sleep(5 * time.Second)
		expectAssignedNodes(0, 1)
	})
}

// Disk 3 cannot catch up, so node 0 reaches three nodes and only two voting disks.
func TestTasksPassOverANodeWithoutAQuorumOfVotingDisks(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.stopNode(3)
		c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.Register.ID})
		c.StartNode(3)
		c.Network.Partition([]layout.NodeIndex{0}, []layout.NodeIndex{1})
		if time.Sleep(10 * time.Second); !c.services[2].IsFirstWithQuorum(c.t.Context(), getDiskID(2)) {
			c.t.Error("expected the tasks on node 2")
		}
	})
}
