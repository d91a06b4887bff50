package heal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

func TestExhaustedDiskReturnsAfterDeletes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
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

// freedPayloadRecorder records the calls of FreeLoggedPayloads, which has no effect on a file system in memory.
type freedPayloadRecorder struct {
	LocalDisks
	writeIDs []record.WriteID
}

func (r *freedPayloadRecorder) FreeLoggedPayloads(_ layout.DiskID, _ uint64, writeIDs []record.WriteID) error {
	r.writeIDs = append(r.writeIDs, writeIDs...)
	return nil
}

func TestExhaustedDiskFreesOnlyReplacedPayloads(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(100, 200)
		_, deleted := c.readObjectRecord(200)
		time.Sleep(time.Second)
		c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.Commit.ID, diskapi.WriteBack.ID}, 3)
		c.check(c.objects.Delete(c.t.Context(), bucketName, "200"))
		options := c.services[3].options
		recorder := &freedPayloadRecorder{LocalDisks: options.Disks}
		options.Disks = recorder
		reclaimer := spaceReclaimer{diskSupervisor: newDiskSupervisor(New(options), getDiskID(3))}
		_, err := reclaimer.removeObsoleteFiles(c.t.Context(), c.inspectDisk(3))
		if c.check(err); !slices.Equal(recorder.writeIDs, []record.WriteID{deleted.Version.WriteID}) {
			c.t.Errorf("expected to free only %v, actual %v", deleted.Version.WriteID, recorder.writeIDs)
		}
	})
}
