package heal

import (
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// catchUpBlankDisk returns once node 0 votes with a new disk. No coordinator compares or repairs records afterwards.
func (c *testCluster) catchUpBlankDisk(filter func(rpctest.Envelope) rpctest.Action) {
	c.t.Helper()
	c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
		if message.Method == diskapi.Heartbeat.ID {
			return rpctest.Drop
		} else if filter == nil {
			return rpctest.Deliver
		}
		return filter(message)
	})
	c.wipeNode(0)
	c.StartNode(0)
	c.waitUntilVoting(0)
}

func TestBlankDiskScansOneOfEachGroupOfEqualSources(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, testCase := range map[string]struct {
		laggingDisks layout.DiskMask
		groupCount   int
	}{"equal sources": {0, 1}, "two sources lack a write in each page": {newMask(2).With(5), 2}} {
		t.Run(name, func(t *testing.T) {
			options := testOptions{}
			options.SetSize, options.Parity = 8, 2
			runCluster(t, options, func(c *testCluster) {
				c.fillWithoutHealing()
				var keys []record.Key
				for number := 0; number < comparedRecordCount; number += pageSize / 2 {
					keys = append(keys, newNumberedKey(number)+"-new")
				}
				c.storeOnDisks(c.Layout.AllDisks()&^testCase.laggingDisks, keys)
				c.catchUpBlankDisk(nil)
				scannedCount := 0
				for _, source := range c.Nodes[1:] {
					count := c.countScannedRecords(source.Index)
					if scannedCount += count; count > comparedRecordCount*3/4 {
						c.t.Errorf("disk %d: scans read %d of %d records, expected that the sources take turns", source.Index, count, comparedRecordCount)
					}
				}
				// Every source is scanned for the first page, and at worst for the second.
				if maxCount := testCase.groupCount*comparedRecordCount*5/4 + 2*options.SetSize*pageSize; scannedCount > maxCount {
					c.t.Errorf("the sources read %d records, expected at most %d", scannedCount, maxCount)
				}
				if count := len(c.listVersions(0)); count != comparedRecordCount+len(keys) {
					c.t.Errorf("expected %d records, actual %d", comparedRecordCount+len(keys), count)
				}
			})
		})
	}
}

func isScanOfRecords(message rpctest.Envelope) bool {
	var request diskapi.ScanRequest
	if message.IsReply || message.Method != diskapi.Scan.ID {
		return false
	}
	_, err := request.UnmarshalMsg(message.Payload)
	return err == nil && request.Start != "" && len(request.SendsDigest) == 0
}

// One scan of disk 2 is lost. The drive of disk 5 hangs after its first scan, so it answers only with digests.
func TestBlankDiskLeavesOutOnlyASourceWhoseScansKeepFailing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := testOptions{}
	options.SetSize, options.Parity = 8, 2
	runCluster(t, options, func(c *testCluster) {
		c.fillWithoutHealing()
		var scanCounts [8]atomic.Int32
		startTime := time.Now()
		c.catchUpBlankDisk(func(message rpctest.Envelope) rpctest.Action {
			if !isScanOfRecords(message) {
				return rpctest.Deliver
			}
			// Every source is scanned after the loss.
			if count := scanCounts[message.To].Add(1); message.To == 2 && count == 1 || message.To == 5 && count > 1 {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		if elapsed := time.Since(startTime); elapsed >= diskapi.Scan.Timeout {
			t.Errorf("expected no wait for the timeout of a scan, actual a duration of %v", elapsed)
		}
		for index, cursor := range c.inspectDisk(0).SyncCursors {
			if index > 0 && (cursor == diskapi.Cursor{}) != (index == 5) {
				t.Errorf("expected a cursor of every source but disk 5, actual %v of disk %d", cursor, index)
			}
		}
		if count := len(c.listVersions(0)); count != comparedRecordCount {
			t.Errorf("expected %d records, actual %d", comparedRecordCount, count)
		}
	})
}

func TestBlankDiskDoesNotQueueBehindOtherRepairs(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var scheduler *background.Scheduler
	options := testOptions{newScheduler: func() *background.Scheduler { return scheduler }, wrapTransport: delayScans}
	runCluster(t, options, func(c *testCluster) {
		c.fillWithoutHealing()
		scheduler = newSaturatedScheduler()
		// Each step of 500 ms takes 1.7 s at the lowest share.
		const repairCount, turnTime = 4, 7 * time.Second
		defer startOtherWork(scheduler, background.ClassRepair, repairCount)()
		startTime := time.Now()
		c.catchUpBlankDisk(nil)
		// Only the step after the first page, which all sources read, waits for its turn among the repairs.
		if elapsed := time.Since(startTime); elapsed > 2*turnTime {
			t.Errorf("expected at most 2 waits for the other repairs, actual a duration of %v", elapsed)
		}
	})
}

// delayScans lets the steps of a catch-up take time, without which they never yield.
func delayScans(transport rpc.Transport) rpc.Transport {
	return interceptingTransport{transport, func(call rpc.Call) bool {
		if call.Method == diskapi.Scan.ID {
			time.Sleep(time.Millisecond)
		}
		return false
	}}
}
