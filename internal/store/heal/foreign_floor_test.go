package heal

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/replication/quorum"
)

// Disks 0 to 2 return to snapshots of running nodes, so they know the last boot of disk 3. A fast clock has raised
// its floor above their new writes.
func TestFloorOfAnUnrestoredDiskDeletesNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("restored", "1")
		time.Sleep(3 * time.Second)
		snapshots := []*vfs.MemFS{c.copyNode(0), c.copyNode(1), c.copyNode(2)}
		c.client = quorum.NewClient(c.Layout, c.Client, func() time.Time { return time.Now().Add(time.Hour) })
		c.deleteKey("restored")
		c.waitUntilPurged()
		for index := range layout.NodeIndex(4) {
			c.stopNode(index)
		}
		for index, snapshot := range snapshots {
			c.restoreNode(layout.NodeIndex(index), snapshot)
		}
		c.waitUntilReady()
		c.client = quorum.NewClient(c.Layout, c.Client, time.Now)
		c.writeValue("new", "2")

		for range 2 {
			c.StartNode(3)
			time.Sleep(5 * time.Second)
			c.expectValue("new", "2")
			c.expectValue("restored", "1")
			for index := range layout.NodeIndex(4) {
				c.stopNode(index)
			}
			for index := range layout.NodeIndex(3) {
				c.StartNode(index)
			}
		}
	})
}
