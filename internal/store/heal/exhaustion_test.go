package heal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

const smallDriveBytes = 64 << 20

// Another program fills one drive, and the set keeps taking writes. Disk 0 is that of the preferred coordinator.
func TestExhaustedDiskDoesNotStopItsSet(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, exhausted := range []layout.NodeIndex{0, 3} {
		t.Run(fmt.Sprint(exhausted), func(t *testing.T) {
			var limited *damagefs.FS
			options := testOptions{settings: Settings{RetireAfter: 5 * time.Minute}}
			options.WrapFS = func(node *disktest.Node) vfs.FS {
				if node.Index != exhausted {
					return node.FS
				}
				limited = damagefs.New(node.FS)
				return limited
			}
			runCluster(t, options, func(c *testCluster) {
				const recordCount = 4000
				for _, availableBytes := range []int64{smallDriveBytes, 0} {
					c.check(limited.SetCapacity(smallDriveBytes, availableBytes))
					time.Sleep(time.Second)
				}
				for name := range slices.Chunk(generateBody(2000*recordCount), 2000) {
					c.writeValue(string(name), "1")
				}
				c.deleteKey("deleted")
				time.Sleep(2 * time.Minute)
				c.stopNode(1)
				c.StartNode(1)
				c.waitUntil("the restarted peer is ready", time.Minute, c.services[1].IsReady)
				if c.services[exhausted].IsReady() {
					c.t.Fatal("expected the exhausted disk to be unready")
				}
				c.waitUntil("the set purges", 10*time.Minute, func() bool { return c.inspectDisk(1).TombstoneCount == 0 })
				c.check(limited.SetCapacity(2*smallDriveBytes, smallDriveBytes))
				c.waitUntilReady()
				c.expectEqualDisks(recordCount)
			})
		})
	}
}
