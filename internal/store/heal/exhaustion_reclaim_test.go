package heal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/testkit/damagefs"
)

func TestExhaustedDiskReturnsAfterDeletes(t *testing.T) {
	const deletedSize, nameSize, recordCount = 60 << 20, 2000, 4000
	for _, deletesRecords := range []bool{false, true} {
		t.Run(fmt.Sprint("deletesRecords=", deletesRecords), func(t *testing.T) {
			var limited *damagefs.FS
			options := testOptions{settings: Settings{RetireAfter: time.Hour}}
			options.WrapFS = func(node *disktest.Node) vfs.FS {
				if node.Index != 3 {
					return node.FS
				}
				limited = damagefs.New(node.FS)
				return limited
			}
			runCluster(t, options, func(c *testCluster) {
				if c.putObjects(100, largeSize); !deletesRecords {
					c.putObjects(deletedSize)
				}
				for _, availableBytes := range []int64{smallDriveBytes, 0} {
					c.check(limited.SetCapacity(smallDriveBytes, availableBytes))
					time.Sleep(time.Second)
				}
				names := slices.Chunk(generateBody(nameSize*recordCount), nameSize)
				for name := range names {
					c.writeValue(string(name), "1")
				}
				if time.Sleep(2 * time.Minute); !isExhausted(c.inspectDisk(3)) {
					c.t.Fatal("expected disk 3 to be exhausted")
				}
				c.expectIntactPayloads(100, largeSize)
				if c.check(c.objects.Delete(c.t.Context(), bucketName, fmt.Sprint(deletedSize))); deletesRecords {
					for name := range names {
						c.deleteKey(string(name))
					}
				}
				c.waitUntil("disk 3 is ready", 5*time.Minute, c.services[3].IsReady)
				c.expectIntactPayloads(100, largeSize)
			})
		})
	}
}
