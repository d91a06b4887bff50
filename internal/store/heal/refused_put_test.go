package heal

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/object"
)

func TestRefusedPutLeavesNothingToMarkOrRebuild(t *testing.T) {
	t.Parallel()
	runWithTwoFullDrives(t, 0, func(c *testCluster) {
		const size = 100
		_, err := c.objects.Put(c.t.Context(), bucketName, "refused", nil, object.Body{Reader: bytes.NewReader(generateBody(size)), Size: size})
		if !errors.Is(err, diskapi.ErrFull) {
			c.t.Fatalf("expected ErrFull, actual %v", err)
		}
		if time.Sleep(time.Second); c.hasOrphans(2) || c.hasOrphans(3) {
			c.t.Error("expected no prepare of the refused PUT")
		}
	})
}

// The drives have room for the shard files, and fill up before the prepare.
func TestRefusedPrepareOfALargePutLeavesNothingToRebuild(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(10)
		c.filterRequests(rpctest.Hold, []rpc.MethodID{diskapi.Prepare.ID})
		time.AfterFunc(100*time.Millisecond, func() {
			for _, node := range c.Nodes[:2] {
				node.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: smallDriveBytes})
			}
			time.Sleep(time.Second)
			c.Network.SetFilter(nil)
			c.Network.ReleaseHeld()
		})
		_, err := c.objects.Put(c.t.Context(), bucketName, "refused", nil, object.Body{Reader: bytes.NewReader(generateBody(largeSize)), Size: largeSize})
		if !errors.Is(err, diskapi.ErrFull) {
			c.t.Fatalf("expected ErrFull, actual %v", err)
		}
		if time.Sleep(time.Second); c.hasOrphans(2) || c.hasOrphans(3) {
			c.t.Error("expected no prepare of the refused PUT")
		}
	})
}
