package heal

import (
	"testing"
	"time"
)

// A disk remembers 64 boots, and the cursors of its peers name the last one that voted.
func TestSetServesAfterManyStartsWithoutAQuorum(t *testing.T) {
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("key", "value")
		time.Sleep(5 * time.Second)
		for _, node := range c.Nodes {
			c.stopNode(node.Index)
		}
		for _, node := range c.Nodes {
			for range 70 {
				c.StartNode(node.Index)
				c.stopNode(node.Index)
			}
		}
		for _, node := range c.Nodes {
			c.StartNode(node.Index)
		}
		c.waitUntilReady()
		c.expectValue("key", "value")
	})
}
