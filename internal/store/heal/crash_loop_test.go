package heal

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

// A disk remembers 64 boots, and the cursors of its peers name the last one that voted.
func TestSetServesAfterManyStartsWithoutAQuorum(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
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

// Disk 0 catches up from a boot of disk 3 that never votes, so its cursor names that boot.
func TestRetiredDiskRestoresServiceAfterManyStarts(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("key", "value")
		time.Sleep(5 * time.Second)
		c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if message.From == 3 && !message.IsReply {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		c.stopNode(3)
		c.StartNode(3)
		c.stopNode(0)
		c.StartNode(0)
		if c.waitUntilVoting(0); c.inspectDisk(0).SyncCursors[3].BootID != c.inspectDisk(3).Head.BootID {
			c.t.Fatal("expected a cursor in the current boot of disk 3")
		}
		for range 70 {
			c.stopNode(3)
			c.StartNode(3)
		}
		c.stopNode(3)
		c.Network.SetFilter(nil)
		c.check(c.services[0].RetireDisk(c.t.Context(), getDiskID(3)))

		c.stopNode(2)
		c.StartNode(3)
		if time.Sleep(10 * time.Second); c.inspectDisk(3).Integrity != diskapi.IntegrityIntact {
			c.t.Fatalf("expected an intact disk 3, actual integrity %d", c.inspectDisk(3).Integrity)
		}
		c.expectValue("key", "value")
	})
}
