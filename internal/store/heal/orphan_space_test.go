package heal

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

// runWithTwoFullDrives runs test once the drives of disks 0 and 1 have only availableBytes left, which is within their reserve.
func runWithTwoFullDrives(t *testing.T, availableBytes int64, test func(*testCluster)) {
	drives := map[layout.NodeIndex]*damagefs.FS{}
	options := testOptions{}
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		restarted := damagefs.New(node.FS)
		if previous := drives[node.Index]; previous != nil {
			usage, err := previous.GetDiskUsage("/")
			if err = errors.Join(err, restarted.SetCapacity(int64(usage.TotalBytes), int64(usage.AvailBytes))); err != nil {
				t.Error(err)
			}
		}
		drives[node.Index] = restarted
		return restarted
	}
	runCluster(t, options, func(c *testCluster) {
		c.putObjects(10)
		for _, remainingBytes := range []int64{smallDriveBytes, availableBytes} {
			c.check(errors.Join(drives[0].SetCapacity(smallDriveBytes, remainingBytes), drives[1].SetCapacity(smallDriveBytes, remainingBytes)))
			time.Sleep(time.Second)
		}
		test(c)
	})
}

func TestOrphanMarksLeaveFullDrivesTheSpaceForDeletes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runWithTwoFullDrives(t, 4<<20, func(c *testCluster) {
		c.leaveOrphans(2, 5000, 4000)
		time.Sleep(5 * time.Minute)
		c.stopNode(0)
		c.StartNode(0)
		c.waitUntilVoting(0)
		c.expectObjects(10)
		c.check(c.objects.Delete(c.t.Context(), bucketName, "10"))
		c.waitUntilPurged()
	})
}

// Each disk's list fits in a message, and their union does not.
func TestOrphansOfAllDisksAreRemovedInSeveralSteps(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		const nameSize = 64 << 10
		for index := range c.services {
			c.leaveOrphans(index, rpc.MaxMessageBytes/nameSize/4+1, nameSize)
		}
		c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if len(message.Payload) > rpc.MaxMessageBytes {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		time.Sleep(2*time.Minute + 30*time.Second)
		for index := range c.services {
			if c.hasOrphans(index) {
				c.t.Errorf("disk %d: expected no orphan after two intervals", index)
			}
		}
	})
}
