package heal

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

// An exhausted disk cannot register a boot, so the faulted disk could not catch up after a discard.
func TestFaultedDiskKeepsItsIndexUntilAnExhaustedOneHasSpace(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const nameSize, recordCount, indexPath = 2000, 4000, "/disk0/shardwalk-index/"
	var limited *damagefs.FS
	var options testOptions
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		if node.Index != 3 {
			return node.FS
		}
		limited = damagefs.New(node.FS)
		return limited
	}
	runCluster(t, options, func(c *testCluster) {
		c.putObjects(100, largeSize)
		for _, availableBytes := range []int64{smallDriveBytes, 0} {
			c.check(limited.SetCapacity(smallDriveBytes, availableBytes))
			time.Sleep(time.Second)
		}
		for name := range slices.Chunk(generateBody(nameSize*recordCount), nameSize) {
			c.writeValue(string(name), "1")
		}
		if time.Sleep(2 * time.Minute); !isExhausted(c.inspectDisk(3)) {
			c.t.Fatal("expected disk 3 to be exhausted")
		}
		c.stopNode(0)
		names, err := c.Nodes[0].FS.List(indexPath)
		c.check(err)
		for _, name := range names {
			if strings.HasPrefix(name, "MANIFEST") {
				c.check(c.Nodes[0].FS.Remove(indexPath + name))
			}
		}
		c.StartNode(0)
		if time.Sleep(20 * time.Second); !c.Nodes[0].Host.IsDriveFaulted(0) {
			c.t.Fatal("expected disk 0 to be faulted")
		}
		c.check(limited.SetCapacity(2*smallDriveBytes, smallDriveBytes))
		c.waitUntilReady()
		c.expectObjects(100, largeSize)
	})
}
