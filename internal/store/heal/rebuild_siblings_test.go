package heal

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
)

const siblingObjectCount = 40

// runSiblingCluster empties both disks that node 0 has in a 6+2 set. injectFault precedes each write of that node to a shard file.
func runSiblingCluster(t *testing.T, injectFault func(path string) error, test func(c *testCluster, verifyDisk func(position int))) {
	var isWiped atomic.Bool
	options := testOptions{Options: disktest.Options{SetSize: 8, Parity: 2, NodeCount: 4, DisksPerNode: 2}}
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		return errorfs.Wrap(node.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if node.Index == 0 && isWiped.Load() && operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "shardwalk-shards") {
				return injectFault(operation.Path)
			}
			return nil
		}))
	}
	runCluster(t, options, func(c *testCluster) {
		var sizes []int
		for index := range siblingObjectCount {
			sizes = append(sizes, maxSingleStepSize+1+index)
		}
		c.putObjects(sizes...)
		c.wipeNode(0)
		isWiped.Store(true)
		test(c, func(position int) {
			disk := c.Layout.GetDisks(layout.NodeIndex(0))[position]
			for _, size := range sizes {
				_, held := c.readObjectRecord(size)
				c.check(c.objects.VerifyPayload(c.t.Context(), disk, &held, nil))
			}
		})
	})
}

func TestDisksOfOneNodeShareTheDecodingOfAPayload(t *testing.T) {
	t.Parallel()
	delayWrite := func(string) error { time.Sleep(200 * time.Millisecond); return nil }
	runSiblingCluster(t, delayWrite, func(c *testCluster, verifyDisk func(int)) {
		var decodeCount atomic.Int32
		c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if !message.IsReply && message.Method == diskapi.DecodeBlock.ID {
				decodeCount.Add(1)
			}
			return rpctest.Deliver
		})
		c.StartNode(0)
		c.waitUntilReady()
		// The disk that votes first may start that many objects alone.
		const maxCount = siblingObjectCount + rebuildSlotCount/(1+maxSingleStepSize/bytesPerSlot)
		if decodeCount.Load() > maxCount {
			t.Errorf("expected at most %d calls of DecodeBlock for %d objects, actual %d", maxCount, siblingObjectCount, decodeCount.Load())
		}
		for position, status := range c.services[0].GetStatus() {
			if verifyDisk(position); status.RebuiltPayloads < siblingObjectCount || status.RebuiltPayloads > siblingObjectCount+1 {
				t.Errorf("expected %d rebuilt objects and perhaps their bucket, actual %+v", siblingObjectCount, status)
			}
		}
	})
}

func TestFaultyDiskDoesNotStopTheRebuildOfItsSibling(t *testing.T) {
	t.Parallel()
	for name, hangTime := range map[string]time.Duration{"failing": 0, "hung": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			var isRepaired atomic.Bool
			injectFault := func(path string) error {
				if !strings.HasPrefix(path, "/disk1") || isRepaired.Load() {
					return nil
				}
				time.Sleep(hangTime)
				return errorfs.ErrInjected
			}
			runSiblingCluster(t, injectFault, func(c *testCluster, verifyDisk func(int)) {
				c.StartNode(0)
				c.waitUntil("the working disk is healthy", 3*time.Minute, func() bool { return c.services[0].GetStatus()[0].Phase == PhaseHealthy })
				if verifyDisk(0); c.services[0].IsReady() {
					t.Error("expected that the node is not ready while a disk cannot store shards")
				}
				isRepaired.Store(true)
				time.Sleep(hangTime)
				c.waitUntil("both disks are healthy", 10*time.Minute, c.services[0].IsReady)
				verifyDisk(1)
			})
		})
	}
}
