package heal

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

func TestPurgeRefusesNoNormalCommit(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.Network.SetConditions(rpctest.Conditions{MaxDelay: 200 * time.Millisecond})
		for index := range 200 {
			c.writeValue(fmt.Sprint(index), "1")
			c.deleteKey(fmt.Sprint(index))
		}
		if count := c.inspectDisk(0).TombstoneCount; count >= 200 {
			c.t.Errorf("expected a purge under load, actual tombstoneCount=%d", count)
		}
		c.waitUntilPurged()
		c.expectEqualDisks(0)
	})
}

func TestPurgeWaitsForAnAbsentDisk(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("a", "1")
		c.stopNode(3)
		c.deleteKey("a")
		time.Sleep(5 * time.Minute)
		c.expectEqualDisks(1)
		c.StartNode(3)
		c.waitUntilPurged()
		c.waitUntilReady()
		c.expectEqualDisks(0)
	})
}

// Each step of the purge in turn misses disk 2, which is then restored from a copy that has the deleted key.
func TestInterruptedPurgeRevivesNothing(t *testing.T) {
	t.Parallel()
	for deliveredCount := range 4 {
		t.Run(fmt.Sprint(deliveredCount), func(t *testing.T) {
			runCluster(t, testOptions{}, func(c *testCluster) {
				c.writeValue("a", "1")
				time.Sleep(3 * time.Second)
				backup := c.copyNode(2)
				c.deleteKey("a")
				time.Sleep(5 * time.Second)
				remaining := deliveredCount
				c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
					if message.Method == diskapi.Advance.ID && message.To == 2 && !message.IsReply {
						if remaining--; remaining < 0 {
							return rpctest.Drop
						}
					}
					return rpctest.Deliver
				})
				time.Sleep(time.Minute)
				if floor := c.inspectDisk(1).State.Floor; (floor != 0) != (deliveredCount >= 2) {
					c.t.Fatalf("floor=%d after disk 2 applied %d steps", floor, deliveredCount)
				}
				c.Network.SetFilter(nil)
				c.restoreNode(2, backup)
				c.waitUntilReady()
				c.expectValue("a", "")
				c.waitUntilPurged()
				c.expectEqualDisks(0)
			})
		})
	}
}

func TestRetiredDiskRejoinsAsIfBlank(t *testing.T) {
	t.Parallel()
	for _, keepsRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("keepsRunning=", keepsRunning), func(t *testing.T) {
			runCluster(t, testOptions{settings: Settings{RetireAfter: 2 * time.Minute}}, func(c *testCluster) {
				c.putObjects(largeSize)
				c.writeValue("a", "1")
				c.check(c.commitOnDisk(0, newKey("partial"), newRecord(record.KindValue, "1")))
				if c.isolateNode(0); !keepsRunning {
					c.stopNode(0)
				}
				c.deleteKey("a")
				c.waitUntil("the set purges without disk 0", 4*time.Minute, func() bool { return c.inspectDisk(1).TombstoneCount == 0 })
				if retired := c.services[1].GetStatus()[0].RetiredPeers; !slices.Equal(retired, []int{0}) {
					c.t.Fatalf("expected retired peer 0, actual %v", retired)
				}
				recordCount := len(c.listVersions(1))
				if c.Network.Heal(); !keepsRunning {
					c.StartNode(0)
				}
				c.expectValue("a", "")
				c.waitUntilReady()
				c.expectEqualDisks(recordCount)
				if status := c.services[0].GetStatus()[0]; status.RebuiltPayloads != 0 || len(c.services[1].GetStatus()[0].RetiredPeers) != 0 {
					c.t.Errorf("expected the disk to rejoin with its payloads, actual %+v", status)
				}
				c.expectIntactPayloads(largeSize)
			})
		})
	}
}

func TestRetireDiskOnCommand(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		for _, id := range []layout.DiskID{getDiskID(3), {Set: 1}} {
			if err := c.services[1].RetireDisk(c.t.Context(), id); !errors.Is(err, ErrRefused) {
				c.t.Fatalf("%v: expected ErrRefused, actual %v", id, err)
			}
		}
		c.stopNode(3)
		c.deleteKey("a")
		c.check(c.services[1].RetireDisk(c.t.Context(), getDiskID(3)))
		c.waitUntilPurged()
	})
}

// prepareOnDisks leaves the prepares of a gateway that has not committed yet.
func (c *testCluster) prepareOnDisks(key record.Key, id record.WriteID) {
	c.t.Helper()
	for index := range c.services {
		request := &diskapi.PrepareRequest{Disk: getDiskID(index), Key: key, WriteID: id, Payload: diskapi.Payload{Header: []byte("m")}}
		_, err := diskapi.Prepare.Call(c.t.Context(), c.Client, index, request)
		c.check(err)
	}
}

func (c *testCluster) countPayloads(id record.WriteID) (count int) {
	for index := range c.services {
		if _, err := diskapi.ReadPayload.Call(c.t.Context(), c.Client, index, &diskapi.ReadPayloadRequest{Disk: getDiskID(index), WriteID: id}); err == nil {
			count++
		}
	}
	return count
}

func TestOrphanIsDroppedAndStaysRefusedAfterExpiry(t *testing.T) {
	t.Parallel()
	var clockOffset atomic.Int64
	runCluster(t, testOptions{now: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }}, func(c *testCluster) {
		orphan := newRecord(record.KindObject, "")
		c.prepareOnDisks(newKey("a"), orphan.Version.WriteID)
		time.Sleep(59 * time.Second)
		if count := c.countPayloads(orphan.Version.WriteID); count != 4 {
			c.t.Fatalf("expected 4 payloads before the interval, actual %d", count)
		}
		time.Sleep(65 * time.Second)
		for _, expectsMark := range []bool{true, false} {
			err := c.commitOnDisk(1, newKey("a"), orphan)
			if digest := c.inspectDisk(1).OrphanMarkDigest; c.countPayloads(orphan.Version.WriteID) != 0 || !errors.Is(err, diskapi.ErrCommitTooLate) || (digest != 0) != expectsMark {
				c.t.Fatalf("expected no payload and ErrCommitTooLate; expectsMark=%v, digest=%x, error %v", expectsMark, digest, err)
			}
			clockOffset.Store(int64(orphanMarkLifetime))
			time.Sleep(65 * time.Second)
		}
	})
}

func TestOrphanIsKeptWhileADiskIsAbsentAndThenRolledForward(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		partial := newRecord(record.KindObject, "")
		c.prepareOnDisks(newKey("a"), partial.Version.WriteID)
		c.check(c.commitOnDisk(3, newKey("a"), partial))
		c.stopNode(3)
		time.Sleep(5 * time.Minute)
		c.StartNode(3)
		time.Sleep(3 * time.Minute)
		c.expectEqualDisks(1)
		if count := c.countPayloads(partial.Version.WriteID); count != 4 {
			c.t.Fatalf("expected 4 payloads, actual %d", count)
		}
	})
}

// The commit reaches one disk just before that disk's orphan mark.
func TestCommitThatRacesWithItsOrphanMarkIsRolledForward(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		partial := newRecord(record.KindObject, "")
		c.prepareOnDisks(newKey("a"), partial.Version.WriteID)
		c.filterRequests(rpctest.Hold, []rpc.MethodID{diskapi.Advance.ID}, 3)
		c.waitUntil("disk 0 is marked", 3*time.Minute, func() bool { return c.inspectDisk(0).OrphanMarkDigest != 0 })
		c.check(c.commitOnDisk(3, newKey("a"), partial))
		c.Network.SetFilter(nil)
		c.Network.ReleaseHeld()
		time.Sleep(3 * time.Minute)
		c.expectEqualDisks(1)
		if count := c.countPayloads(partial.Version.WriteID); count != 4 {
			c.t.Fatalf("expected 4 payloads, actual %d", count)
		}
	})
}

func TestRestoredRecordOfAbortedWriteIsDropped(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("a", "acknowledged")
		time.Sleep(5 * time.Second)
		partial := newRecord(record.KindObject, "")
		c.prepareOnDisks(newKey("a"), partial.Version.WriteID)
		c.check(c.commitOnDisk(1, newKey("a"), partial))
		backup := c.copyNode(1)
		c.wipeNode(1)
		c.StartNode(1)
		c.waitUntil("the write is aborted", 3*time.Minute, func() bool { return c.countPayloads(partial.Version.WriteID) == 0 })
		c.restoreNode(1, backup)
		c.waitUntilReady()
		c.expectEqualDisks(1)
		c.expectValue("a", "acknowledged")
	})
}

// fillWithTombstones lets another program take the reserves, so that more tombstones would take the room for the
// compaction that frees their space.
func (c *testCluster) fillWithTombstones() {
	for index := range 40 {
		c.deleteKey(string(generateBody(32<<10 + index)))
	}
	// Each start writes the replayed journal to a table.
	for index := range layout.NodeIndex(len(c.Nodes)) {
		c.stopNode(index)
		c.StartNode(index)
		c.waitUntilReady()
	}
	for _, availableBytes := range []uint64{32 << 20, 0} {
		for _, node := range c.Nodes {
			node.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: availableBytes})
		}
		time.Sleep(5 * time.Second)
	}
}

func TestDeleteOnAFullSetWaitsForAnEarlyPurge(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{settings: Settings{PurgeInterval: time.Hour}}, func(c *testCluster) {
		c.writeValue("a", "1")
		c.fillWithTombstones()
		c.deleteKey("a")
		c.expectValue("a", "")
		if c.inspectDisk(0).State.Floor == 0 {
			c.t.Error("expected the delete to need a purge")
		}
	})
}
