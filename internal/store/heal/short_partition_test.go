package heal

import "testing"

// Node 3 is still ready when the other disk is emptied.
func TestReplacementDirectlyAfterAShortPartitionLosesNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		sizes := []int{0, 1, 4000, largeSize}
		c.isolateNode(3)
		c.putObjects(sizes...)
		c.wipeNode(1)
		c.Network.Heal()
		c.StartNode(1)
		c.waitUntilReady()
		c.expectObjects(sizes...)
	})
}
