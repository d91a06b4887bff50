package heal

import (
	"errors"
	"testing"
	"time"

	"shardwalk/internal/diskapi"
	"shardwalk/internal/layout"
	"shardwalk/internal/quorum"
)

func TestRestartedDiskCopiesOnlyMissedChanges(t *testing.T) {
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValues("old", 50)
		time.Sleep(5 * time.Second)
		c.stopNode(2)
		c.writeValues("new", 20)
		c.deleteKey("old0")
		c.StartNode(2)
		c.waitUntilVoting(2)
		c.expectCatchUpMethod(2, "changes")
		c.expectEqualDisks(70)
		c.waitUntilReady()
	})
}

func TestBlankDiskCopiesEverything(t *testing.T) {
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValues("a", 50)
		for index := range layout.NodeIndex(4) {
			c.wipeNode(index)
			c.StartNode(index)
			c.waitUntilVoting(index)
			c.expectCatchUpMethod(index, "scan")
			c.expectEqualDisks(50)
		}
		c.waitUntilReady()
	})
}

func TestWholeSetRestartsWithParityDisksBlank(t *testing.T) {
	options := testOptions{}
	options.SetSize, options.Parity = 16, 4
	runCluster(t, options, func(c *testCluster) {
		c.writeValues("a", 20)
		for index := range layout.NodeIndex(16) {
			if c.stopNode(index); index%4 == 0 {
				c.wipeNode(index)
			}
		}
		for index := range layout.NodeIndex(16) {
			c.StartNode(index)
		}
		c.waitUntilReady()
		c.expectEqualDisks(20)
	})
}

func TestSetBeyondParityNeverVotes(t *testing.T) {
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("a", "1")
		c.wipeNode(0)
		c.wipeNode(1)
		c.StartNode(0)
		c.StartNode(1)
		time.Sleep(time.Minute)
		if _, err := c.client.Read(c.t.Context(), 0, newKey("a"), diskapi.DetailRecord); !errors.Is(err, quorum.ErrNoQuorum) {
			c.t.Fatalf("expected ErrNoQuorum, actual %v", err)
		}
		for index, service := range c.services {
			if service.IsReady() && index < 2 {
				c.t.Errorf("node %d is ready", index)
			}
		}
	})
}
