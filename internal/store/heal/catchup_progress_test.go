package heal

import (
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// A source restarts after every second page, which leaves the blank disk without a quorum of sources.
func TestScanOfACatchUpContinuesAfterItsSourcesRestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const pageCount = 6
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.storePages(pageCount)
		time.Sleep(5 * time.Second)
		c.wipeNode(3)
		var remainingCount atomic.Int32
		c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if message.Method == diskapi.Scan.ID && message.From == 3 && message.To == 1 && !message.IsReply && remainingCount.Add(-1) < 0 {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		remainingCount.Store(2)
		c.StartNode(3)
		for round := range layout.NodeIndex(pageCount / 2) {
			time.Sleep(2 * time.Second)
			c.stopNode(1)
			c.StartNode(1)
			remainingCount.Store(2)
			c.waitUntilVoting(1)
			// This key is below the pages that the disk has copied.
			c.writeValue("", string(rune('a'+round)))
		}
		c.waitUntilVoting(3)
		c.Network.SetFilter(nil)
		c.waitUntilReady()
		c.expectEqualDisks(pageCount*pageSize + 1)
	})
}

func TestScanOfACatchUpContinuesOnlyUnderTheSameRules(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		boot      uint32
		change    func(*catchUp)
		isResumed bool
	}{
		"a restarted source": {2, func(c *catchUp) { c.registered.byDisk[0].Head.BootID++ }, true},
		"a new boot number":  {4, func(*catchUp) {}, false},
		"a purge":            {2, func(c *catchUp) { c.floor++ }, false},
		"a clean-up":         {2, func(c *catchUp) { c.orphanMarks = map[record.WriteID]diskapi.OrphanMark{{1}: {IsAborted: true}} }, false},
		"a recovery":         {2, func(c *catchUp) { c.registered.byDisk[0].JoinedRecovery++ }, false},
	} {
		attempt := &catchUp{sources: newMask(0), registered: &replies[diskapi.Status]{}, cursors: make([]diskapi.Cursor, 1), progress: new(scanProgress)}
		attempt.registered.byDisk[0] = new(diskapi.Status)
		attempt.resumeScan(2)
		attempt.progress.nextKey = "key"
		testCase.change(attempt)
		if attempt.resumeScan(testCase.boot); (attempt.progress.nextKey == "key") != testCase.isResumed {
			t.Errorf("%s: expected isResumed=%t, actual nextKey=%q", name, testCase.isResumed, attempt.progress.nextKey)
		}
	}
}

// Only disk 0 has raised its floor when the power fails.
func TestSetThatRestartsWithinAPurgeVotesWithoutAScan(t *testing.T) {
	t.Parallel()
	var isArmed atomic.Bool
	options := testOptions{wrapTransport: func(transport rpc.Transport) rpc.Transport {
		return interceptingTransport{transport, func(call rpc.Call) bool {
			request, isAdvance := call.Request.(*diskapi.AdvanceRequest)
			if !isAdvance || !isArmed.Load() || request.Floor == 0 || request.Disk.Index == 0 {
				return false
			}
			call.Done(rpc.ErrTimeout)
			return true
		}}
	}}
	runCluster(t, options, func(c *testCluster) {
		c.writeValues("key", 10)
		c.deleteKey("key0")
		isArmed.Store(true)
		c.waitUntil("disk 0 has dropped the tombstone", 2*time.Minute, func() bool { return c.inspectDisk(0).TombstoneCount == 0 })
		c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.Scan.ID})
		c.restartAllNodes()
		c.Network.SetFilter(nil)
		c.waitUntilPurged()
		c.expectEqualDisks(9)
	})
}
