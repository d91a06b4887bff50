package heal

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

// Each of two coordinators misses another disk of a 3+1 set. If both disks rejoined as if blank, the set would be beyond parity.
func TestConcurrentRetirementsStayWithinParity(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("a", "acknowledged")
		c.filterRequests(rpctest.Hold, []rpc.MethodID{diskapi.Advance.ID}, 1, 2)
		var statuses replies[diskapi.Status]
		for index := range c.services {
			statuses.disks, statuses.byDisk[index] = statuses.disks.With(layout.DiskIndex(index)), c.inspectDisk(index)
		}
		var retirements sync.WaitGroup
		for _, absent := range []layout.DiskIndex{0, 3} {
			observed := statuses
			observed.disks = observed.disks.Without(absent)
			current := newMembership(c.services[1].newSetClient(0), &observed)
			logs, err := openTail(c.t.Context(), current, c.services[1].metrics, new(syncHistory))
			c.check(err)
			retirements.Go(func() { _ = current.retireDisks(c.t.Context(), newMask(absent), logs) }) // Either or both may fail.
		}
		synctest.Wait()
		c.Network.SetFilter(nil)
		c.Network.ReleaseHeld()
		retirements.Wait()

		time.Sleep(10 * time.Second)
		c.waitUntilReady()
		c.expectValue("a", "acknowledged")
	})
}
