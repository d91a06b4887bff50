package heal

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// storePages stores pageCount pages of records. Each lacks one disk in turn, like the scattered misses of an import.
func (c *testCluster) storePages(pageCount int) {
	c.t.Helper()
	for page := range pageCount {
		keys := make([]record.Key, pageSize)
		for index := range keys {
			keys[index] = newNumberedKey(page*pageSize + index)
		}
		c.storeOnDisks(c.Layout.AllDisks(), keys[1:])
		c.storeOnDisks(c.Layout.AllDisks().Without(layout.DiskIndex(page%len(c.Nodes))), keys[:1])
	}
}

// stallCoordinator fails its reads of the logs for as long as the filter is set. Its heartbeats go on.
func (c *testCluster) stallCoordinator() {
	c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.Changes.ID})
}

// No scan is answered, so the set serves whatever the number of its records.
func TestSetThatRestartsBehindItsCoordinatorVotesWithoutAScan(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const pageCount = 12
	for name, changeLogBytes := range map[string]int64{"valid cursors": 0, "trimmed cursors": 256 << 10} {
		t.Run(name, func(t *testing.T) {
			options := testOptions{}
			options.SetSize, options.Parity, options.ChangeLogBytes = 8, 2, changeLogBytes
			runCluster(t, options, func(c *testCluster) {
				c.stallCoordinator()
				c.storePages(pageCount)
				c.writeValues("last", minBacklogEntries)
				time.Sleep(2 * time.Second)
				c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.Scan.ID, diskapi.WriteBack.ID})
				c.restartAllNodes()
				time.Sleep(5 * time.Second)
				for index, service := range c.services {
					if c.expectCatchUpMethod(index, "deferred"); service.IsReady() {
						c.t.Errorf("node %d is ready before a coordinator has copied its backlog", index)
					}
				}
				if c.services[0].checkVotingQuorum(c.t.Context(), 0) == nil {
					c.t.Error("expected that disks with a deferred backlog permit no discard of a faulted index")
				}
				c.Network.SetFilter(nil)
				c.waitUntilReady()
				c.expectEqualDisks(pageCount*pageSize + minBacklogEntries)
				c.check(c.services[0].checkVotingQuorum(c.t.Context(), 0))
			})
		})
	}
}

// The coordinator would have to read the same backlog again, from the cursors of that disk.
func TestDiskDefersNothingThatItsServingSetHasSynced(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.stallCoordinator()
		c.storePages(4)
		c.writeValues("last", minBacklogEntries)
		time.Sleep(2 * time.Second)
		c.stopNode(3)
		c.Network.SetFilter(nil)
		time.Sleep(20 * time.Second)
		c.StartNode(3)
		c.waitUntilVoting(3)
		c.expectCatchUpMethod(3, "changes")
	})
}

// writeLargeBacklog fills about 8 replies of the change log.
func (c *testCluster) writeLargeBacklog(prefix string) {
	for index := range 520 {
		c.writeValue(prefix+strings.Repeat("k", index), strings.Repeat("v", 60<<10))
	}
}

// expectNewValueAfterRollback restarts the set with snapshots in place of its first disks, and reads without disk 2.
func (c *testCluster) expectNewValueAfterRollback(snapshots []*vfs.MemFS) {
	c.t.Helper()
	for index, node := range c.Nodes {
		if c.stopNode(node.Index); index < len(snapshots) {
			node.FS = snapshots[index]
		}
	}
	c.Network.Heal()
	c.Network.SetFilter(nil)
	c.Network.SetConditions(rpctest.Conditions{MinDelay: 100 * time.Millisecond})
	for _, node := range c.Nodes {
		c.StartNode(node.Index)
	}
	for _, node := range c.Nodes {
		c.waitUntilVoting(node.Index)
	}
	c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.Read.ID}, 2)
	result, err := c.client.Read(c.t.Context(), 0, newKey("key"), diskapi.DetailRecord)
	if c.check(err); string(result.Record.Value) != "new" {
		c.t.Errorf(`expected the value "new" of the reachable disk 2, actual %q`, result.Record.Value)
	}
}

// Disk 3 misses the write, and disks 0 and 1 lose it.
func TestBacklogHidesNoRollbackFromAReachableDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("key", "old")
		time.Sleep(5 * time.Second)
		c.stopNode(3)
		c.stallCoordinator()
		snapshots := []*vfs.MemFS{c.copyNode(0), c.copyNode(1)}
		c.writeLargeBacklog("a")
		c.writeValue("key", "new")
		c.expectNewValueAfterRollback(snapshots)
	})
}

// The session with disk 3 starts at its cursors, which are older than the snapshots.
func TestReturnFromAPartitionErasesNoEvidenceOfARollback(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("key", "old")
		time.Sleep(5 * time.Second)
		c.isolateNode(3)
		c.writeLargeBacklog("a")
		snapshots := []*vfs.MemFS{c.copyNode(0), c.copyNode(1)}
		c.writeLargeBacklog("b")
		c.writeValue("key", "new")
		time.Sleep(20 * time.Second)
		getSequence := func(index layout.NodeIndex) uint64 { return c.inspectDisk(index).SyncCursors[0].Sequence }
		currentSequence, oldSequence := getSequence(2), getSequence(3)
		c.Network.SetConditions(rpctest.Conditions{MinDelay: 100 * time.Millisecond})
		c.Network.Heal()
		c.waitUntil("the session with disk 3 has stored a checkpoint", time.Minute, func() bool { return getSequence(3) > oldSequence })
		if time.Sleep(time.Millisecond); getSequence(3) >= currentSequence || getSequence(2) < currentSequence {
			c.t.Errorf("expected a cursor of disk 3 within the backlog, and of disk 2 at %d; actual %d and %d", currentSequence, getSequence(3), getSequence(2))
		}
		c.expectNewValueAfterRollback(snapshots)
	})
}
