package heal

import (
	"errors"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

func TestRestartedDiskCopiesOnlyMissedChanges(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValues("old", 50)
		time.Sleep(5 * time.Second)
		c.stopNode(2)
		c.writeValues("new", 20)
		c.deleteKey("old0")
		c.StartNode(2)
		c.waitUntilVoting(2)
		c.expectCatchUpMethod(2, "changes")
		c.expectEqualDisks(70)
		c.waitUntilReady()
	})
}

func TestBlankDiskCopiesEverything(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValues("a", 50)
		for index := range layout.NodeIndex(4) {
			c.wipeNode(index)
			c.StartNode(index)
			c.waitUntilVoting(index)
			c.expectCatchUpMethod(index, "scan")
			c.expectEqualDisks(50)
		}
		c.waitUntilReady()
	})
}

func TestWholeSetRestartsWithParityDisksBlank(t *testing.T) {
	t.Parallel()
	options := testOptions{}
	options.SetSize, options.Parity = 16, 4
	runCluster(t, options, func(c *testCluster) {
		c.writeValues("a", 20)
		for index := range layout.NodeIndex(16) {
			if c.stopNode(index); index%4 == 0 {
				c.wipeNode(index)
			}
		}
		for index := range layout.NodeIndex(16) {
			c.StartNode(index)
		}
		c.waitUntilReady()
		c.expectEqualDisks(20)
	})
}

func TestSetBeyondParityNeverVotes(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("a", "1")
		c.wipeNode(0)
		c.wipeNode(1)
		c.StartNode(0)
		c.StartNode(1)
		time.Sleep(time.Minute)
		if _, err := c.client.Read(c.t.Context(), 0, newKey("a"), diskapi.DetailRecord); !errors.Is(err, quorum.ErrNoQuorum) {
			c.t.Fatalf("expected ErrNoQuorum, actual %v", err)
		}
		for index, service := range c.services {
			if service.IsReady() && index < 2 {
				c.t.Errorf("node %d is ready", index)
			}
		}
	})
}

func TestTrimmedLogCausesFullScan(t *testing.T) {
	t.Parallel()
	options := testOptions{}
	options.ChangeLogBytes = 4096
	runCluster(t, options, func(c *testCluster) {
		c.stopNode(1)
		c.writeValues("a", 200)
		c.StartNode(1)
		c.waitUntilVoting(1)
		c.expectCatchUpMethod(1, "scan")
		c.expectEqualDisks(200)
	})
}

func TestCrashDuringCatchUpLeavesNoSource(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		const recordCount = pageSize + 10
		c.writeValues("a", recordCount)
		c.wipeNode(3)
		scanCount := 0
		c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if message.Method == diskapi.Scan.ID && message.From == 3 && !message.IsReply {
				if scanCount++; scanCount > 4 {
					return rpctest.Drop
				}
			}
			return rpctest.Deliver
		})
		c.StartNode(3)
		time.Sleep(time.Second)
		c.stopNode(3)
		c.StartNode(3)
		c.stopNode(0)
		c.stopNode(1)
		c.Network.SetFilter(nil)
		c.StartNode(1)
		time.Sleep(30 * time.Second)
		if copiedCount := len(c.listVersions(3)); copiedCount != pageSize || c.inspectDisk(1).State.IsVoting || c.inspectDisk(3).State.IsVoting {
			c.t.Fatalf("expected no vote from a half-filled source; copiedCount=%d", copiedCount)
		}
		c.StartNode(0)
		c.waitUntilReady()
		c.expectEqualDisks(recordCount)
	})
}

func TestRestoredDiskDoesNotRevivePurgedKeys(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValues("a", 10)
		time.Sleep(5 * time.Second)
		backup := c.copyNode(0)
		c.deleteKey("a0")
		c.writeValue("a1", "new")
		c.waitUntilPurged()
		c.restoreNode(0, backup)
		c.waitUntilVoting(0)
		c.expectCatchUpMethod(0, "changes")
		c.expectEqualDisks(9)
		c.expectValue("a0", "")
		c.expectValue("a1", "new")
	})
}

func TestRestoredPartialWriteBelowFloorIsDropped(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("a", "acknowledged")
		time.Sleep(5 * time.Second)
		c.check(c.commitOnDisk(1, newKey("a"), newRecord(record.KindValue, "partial")))
		c.check(c.commitOnDisk(1, newKey("b"), newRecord(record.KindValue, "partial")))
		backup := c.copyNode(1)
		c.wipeNode(1)
		c.StartNode(1)
		c.waitUntilReady()
		c.deleteKey("other")
		c.waitUntilPurged()
		c.restoreNode(1, backup)
		c.waitUntilReady()
		c.expectEqualDisks(1)
		c.expectValue("a", "acknowledged")
	})
}

// Disk 0 acknowledges a commit, is wiped, and catches up before the commit reaches two other disks.
func TestAcknowledgementOfWipedDiskDoesNotCount(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.filterRequests(rpctest.Hold, []rpc.MethodID{diskapi.Commit.ID}, 1, 2, 3)
		results := make(chan error, 1)
		go func() {
			_, err := c.client.WriteRecord(c.t.Context(), quorum.Target{Key: newKey("a")}, record.KindValue, nil)
			results <- err
		}()
		time.Sleep(10 * time.Millisecond)
		c.wipeNode(0)
		c.StartNode(0)
		c.waitUntilVoting(0)
		// Without its probes, the retry cannot store the write on a third disk.
		c.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.Reserve.ID || envelope.Method == diskapi.Commit.ID && envelope.To == 3 {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		c.Network.ReleaseHeld()
		if err := <-results; !errors.Is(err, quorum.ErrNoQuorum) {
			c.t.Fatalf("expected ErrNoQuorum for a write that two disks hold, actual %v", err)
		}
	})
}

// A source is restored between the registration and the copy, so its answer no longer counts.
func TestCatchUpRejectsSourceThatRestarted(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		backup := c.copyNode(1)
		c.writeValue("a", "1")
		c.wipeNode(0)
		c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if message.From == 0 && message.Method == diskapi.Scan.ID && !message.IsReply {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		c.StartNode(0)
		time.Sleep(10 * time.Millisecond)
		status := c.inspectDisk(1)
		attempt := &catchUp{id: getDiskID(0), own: c.inspectDisk(0), registered: &replies[diskapi.Status]{}}
		attempt.registered.byDisk[1] = status
		c.restoreNode(1, backup)
		restored := c.inspectDisk(1)
		if err := attempt.checkSource(1, &restored.State, restored.Head.BootID); !errors.Is(err, diskapi.ErrBootChanged) {
			c.t.Fatalf("expected ErrBootChanged, actual %v", err)
		}
		c.Network.SetFilter(nil)
		c.Network.ReleaseHeld()
		c.waitUntilReady()
		c.expectEqualDisks(1)
	})
}

func TestCatchUpCopiesCutoffAndOrphanMarks(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		delayed, markedWrite := newRecord(record.KindValue, "delayed"), newRecord(record.KindValue, "marked")
		client := setClient{layout: c.Layout, transport: c.Client}
		statuses, err := client.inspectDisks(c.t.Context(), c.Layout.AllDisks(), 4, nil)
		c.check(err)
		_, err = newMembership(client, statuses).advanceMembers(c.t.Context(), diskapi.AdvanceRequest{
			CommitCutoff: delayed.Version.Counter, OrphanMarks: []diskapi.OrphanMark{{WriteID: markedWrite.Version.WriteID, Key: newKey("a")}},
		})
		c.check(err)
		c.wipeNode(2)
		c.StartNode(2)
		c.waitUntilVoting(2)
		for _, committed := range []record.Record{delayed, markedWrite} {
			if err := c.commitOnDisk(2, newKey("a"), committed); !errors.Is(err, diskapi.ErrCommitTooLate) {
				c.t.Errorf("commit %q: expected ErrCommitTooLate, actual %v", committed.Value, err)
			}
		}
	})
}
