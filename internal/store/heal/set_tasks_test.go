package heal

import (
	"slices"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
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
