package heal

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

func selectRepairedRecords(counters *metrics) prometheus.Counter { return counters.repairedRecords }

func TestEveryDiskCanBeReplacedInTurn(t *testing.T) {
	t.Parallel()
	options := testOptions{}
	options.SetSize, options.Parity = 8, 2
	runCluster(t, options, func(c *testCluster) {
		sizes := []int{0, 1, 4000, largeSize}
		c.putObjects(sizes...)
		for first := layout.NodeIndex(0); first < 8; first += 2 {
			c.wipeNode(first)
			c.wipeNode(first + 1)
			c.StartNode(first)
			c.StartNode(first + 1)
			c.waitUntilReady()
		}
		c.expectObjects(sizes...)
		c.expectIntactPayloads(sizes...)
	})
}

func TestDiskThatWasAwayIsReadyOnlyOnceHealed(t *testing.T) {
	t.Parallel()
	faults := map[string]struct {
		start, end func(*testCluster, layout.NodeIndex)
	}{
		"partition": {(*testCluster).isolateNode, func(c *testCluster, _ layout.NodeIndex) { c.Network.Heal() }},
		"restart":   {(*testCluster).stopNode, func(c *testCluster, index layout.NodeIndex) { c.StartNode(index) }},
	}
	for name, fault := range faults {
		// Node 0 is the preferred coordinator.
		for _, index := range []layout.NodeIndex{0, 3} {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				runCluster(t, testOptions{}, func(c *testCluster) {
					fault.start(c, index)
					time.Sleep(3 * time.Second)
					c.putObjects(100, largeSize)
					time.Sleep(15 * time.Second)
					fault.end(c, index)
					c.waitUntil("the node is ready", time.Minute, c.services[index].IsReady)
					if missing := c.inspectDisk(index).MissingPayloadCount; missing != 0 || len(c.listVersions(index)) != len(c.listVersions(1)) {
						c.t.Fatalf("ready with missingPayloadCount=%d and %d records", missing, len(c.listVersions(index)))
					}
					c.expectIntactPayloads(100, largeSize)
				})
			})
		}
	}
}

func TestPartialWriteIsRolledForwardByAnotherCoordinator(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.stopNode(0)
		c.check(c.commitOnDisk(2, newKey("a"), newRecord(record.KindValue, "partial")))
		time.Sleep(5 * time.Second)
		c.expectEqualDisks(1)
	})
}

func TestWritesInFlightAreNotRepairedAndReadinessHolds(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.Network.SetConditions(rpctest.Conditions{MinDelay: time.Millisecond, MaxDelay: 60 * time.Millisecond})
		for size := range 100 {
			c.putObjects(size)
			for index, service := range c.services {
				if !service.IsReady() {
					c.t.Fatalf("node %d after %d writes: %+v", index, size, service.GetStatus())
				}
			}
		}
		if count := c.sumCounter(selectRepairedRecords); count != 0 {
			c.t.Errorf("expected no repaired record, actual %d", count)
		}
	})
}

func TestReplacedDiskBecomesReadyUnderWrites(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(1, 2, 3)
		c.Network.SetConditions(rpctest.Conditions{MinDelay: time.Millisecond, MaxDelay: 10 * time.Millisecond})
		c.wipeNode(2)
		c.StartNode(2)
		size := 3
		c.waitUntil("the replaced disk is ready", 20*time.Second, func() bool {
			size++
			c.putObjects(size)
			return c.services[2].IsReady()
		})
		c.expectIntactPayloads(1, 2, 3, 4)
	})
}

func TestIdleSetSendsOnlyHeartbeats(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValues("a", 5)
		c.deleteKey("a0")
		time.Sleep(2 * time.Minute)
		head := c.inspectDisk(1).Head
		var heartbeatCount, otherCount atomic.Int64
		c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if !message.IsReply && message.Method == diskapi.Heartbeat.ID {
				heartbeatCount.Add(1)
			} else if !message.IsReply && message.Method != diskapi.ListOrphans.ID {
				otherCount.Add(1)
			}
			return rpctest.Deliver
		})
		time.Sleep(2 * time.Minute)
		const heartbeatLimit = 4 * int64(2*time.Minute/heartbeatInterval+1)
		if actual := c.inspectDisk(1).Head; actual != head || otherCount.Load() != 0 || heartbeatCount.Load() > heartbeatLimit {
			c.t.Errorf("head moved from %v to %v; heartbeatCount=%d, otherCount=%d", head, actual, heartbeatCount.Load(), otherCount.Load())
		}
	})
}

func TestUnrecoverableObjectIsReportedAndBlocksNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(10, largeSize)
		c.damageFiles(0, shardDirectory)
		c.wipeNode(1)
		c.StartNode(1)
		c.waitUntilReady()
		status := c.services[1].GetStatus()[0]
		if key, _ := c.readObjectRecord(largeSize); status.UnrecoverableCount != 1 || status.UnrecoverableKeys[0] != key.String() {
			c.t.Errorf("expected %v to be reported, actual status %+v", key, status)
		}
		c.expectIntactPayloads(10)
		c.deleteKey("a")
		c.waitUntilPurged()
	})
}

// Disk 3 has an object's record without its payload, and has not yet received the delete that the others have.
func TestDeletedObjectIsNotReportedAsUnrecoverable(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(10)
		key, held := c.readObjectRecord(10)
		c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.Commit.ID, diskapi.WriteBack.ID}, 3)
		c.check(c.objects.Delete(c.t.Context(), bucketName, "10"))
		_, err := c.Nodes[3].Host.MarkPayloadMissing(c.t.Context(), getDiskID(3), key, held.Version.WriteID)
		c.check(err)
		time.Sleep(8 * time.Second)
		if status := c.services[3].GetStatus()[0]; status.MissingPayloads != 1 || status.UnrecoverableCount != 0 {
			c.t.Errorf("expected 1 missing payload and none unrecoverable, actual %+v", status)
		}
	})
}
