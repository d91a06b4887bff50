package heal

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"

	"golang.org/x/sync/errgroup"
)

// interceptingTransport lets intercept replace a call. It returns false to send it.
type interceptingTransport struct {
	rpc.Transport
	intercept func(rpc.Call) bool
}

func (t interceptingTransport) Start(call rpc.Call) {
	if !t.intercept(call) {
		t.Transport.Start(call)
	}
}

func TestInterruptedPurgeIsRepeatedWithinItsInterval(t *testing.T) {
	t.Parallel()
	const failureCount = 3
	var attemptCount atomic.Int32
	var isArmed atomic.Bool
	options := testOptions{wrapTransport: func(transport rpc.Transport) rpc.Transport {
		return interceptingTransport{transport, func(call rpc.Call) bool {
			request, isAdvance := call.Request.(*diskapi.AdvanceRequest)
			if !isAdvance || !isArmed.Load() || request.CommitCutoff == 0 || request.Disk.Index != 1 || attemptCount.Add(1) > failureCount {
				return false
			}
			call.Done(rpc.ErrTimeout)
			return true
		}}
	}}
	runCluster(t, options, func(c *testCluster) {
		c.writeValue("key", "value")
		isArmed.Store(true)
		c.waitUntil("a purge has begun", 2*time.Minute, func() bool { return attemptCount.Load() > 0 })
		if time.Sleep(10 * time.Second); attemptCount.Load() != failureCount+1 || c.inspectDisk(1).State.Floor == 0 {
			t.Errorf("expected %d attempts and a floor, actual %d and floor=%d", failureCount+1, attemptCount.Load(), c.inspectDisk(1).State.Floor)
		}
	})
}

func TestPurgeIsOverdueWhileADiskIsAbsent(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		expectDelay := func(minDelay, maxDelay time.Duration) {
			t.Helper()
			if delay := c.services[0].GetStatus()[0].PurgeDelay; delay < minDelay || delay > maxDelay {
				t.Errorf("expected a PurgeDelay of %v to %v, actual %v", minDelay, maxDelay, delay)
			}
		}
		c.stopNode(3)
		time.Sleep(2 * time.Minute)
		expectDelay(0, 0)
		c.deleteKey("key")
		time.Sleep(3 * time.Minute)
		expectDelay(2*time.Minute, 2*time.Minute+time.Second)
		c.StartNode(3)
		c.waitUntilReady()
		c.waitUntilPurged()
		time.Sleep(time.Second)
		expectDelay(0, 0)
	})
}

func TestScrubIsOverdueUntilItEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := newSlowScrubOptions()
	options.settings.ScrubInterval = time.Minute
	runCluster(t, options, func(c *testCluster) {
		getStatus := func() DiskStatus { return c.services[0].GetStatus()[0] }
		var sizes []int
		for index := range 40 {
			sizes = append(sizes, 100+index)
		}
		c.putObjects(sizes...)
		if time.Sleep(90 * time.Second); getStatus().ScrubDelay.Round(10*time.Second) != 30*time.Second {
			t.Errorf("expected a ScrubDelay of 30 s, actual %v", getStatus().ScrubDelay)
		}
		c.waitUntil("the scrub has ended", time.Minute, func() bool { return !getStatus().Scrub.IsRunning })
		if time.Sleep(time.Second); getStatus().ScrubDelay != 0 {
			t.Errorf("expected no ScrubDelay, actual %v", getStatus().ScrubDelay)
		}
	})
}

// By the count of objects, the rebuild is nearly over once it has passed the small ones.
func TestRebuildTimeLeftFollowsTheBytes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const smallCount, largeCount = 100, 12
	runCluster(t, testOptions{settings: Settings{RebuildBytesPerSecond: 256 << 10}}, func(c *testCluster) {
		var sizes []int
		for index := range smallCount {
			sizes = append(sizes, 32<<10+index)
		}
		c.putObjects(sizes...)
		for index := range largeCount {
			time.Sleep(time.Second) // A rebuild follows the order of the write ids.
			c.putObjects(2<<20 + index)
		}
		c.wipeNode(0)
		c.StartNode(0)
		getStatus := func() DiskStatus { return c.services[0].GetStatus()[0] }
		c.waitUntil("a third of the large objects is rebuilt", time.Minute, func() bool { return getStatus().RebuiltPayloads >= smallCount+largeCount/3 })
		time.Sleep(time.Second)
		estimate, startTime := getStatus().RebuildTimeLeft, time.Now()
		c.waitUntil("the disk is healthy", 2*time.Minute, c.services[0].IsReady)
		if actual := time.Since(startTime); estimate < actual/2 || estimate > actual*2 {
			t.Errorf("expected an estimate near %v, actual %v", actual, estimate)
		}
		if status := getStatus(); status.RebuildTimeLeft != 0 || status.MissingBytes != 0 {
			t.Errorf("expected no time and no bytes left, actual %+v", status)
		}
	})
}

func TestOtherNodesDecodeTheBlocksOfARebuild(t *testing.T) {
	t.Parallel()
	const runCount, size = 2, 4 << 20 // Two stripes, and one.
	for name, action := range map[string]rpctest.Action{"answered": rpctest.Deliver, "lost": rpctest.Drop} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testOptions{}, func(c *testCluster) {
				c.putObjects(size)
				c.wipeNode(0)
				var decodeCount, ownReadCount atomic.Int32
				c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
					switch {
					case message.IsReply || message.From != 0:
					case message.Method == diskapi.DecodeBlock.ID:
						decodeCount.Add(1)
						return action
					case message.Method == diskapi.ReadSegment.ID && message.To != 0:
						ownReadCount.Add(1)
					}
					return rpctest.Deliver
				})
				c.StartNode(0)
				c.waitUntilReady()
				if decodeCount.Load() != runCount || (ownReadCount.Load() == 0) != (action == rpctest.Deliver) {
					t.Errorf("expected %d calls of DecodeBlock and own reads only after their loss, actual %d and %d reads", runCount, decodeCount.Load(), ownReadCount.Load())
				}
				c.expectIntactPayloads(size)
			})
		})
	}
}

// Every third scan of one disk fails, which ends the session. A sync that started over would never pass the third page.
func TestFullSyncContinuesInTheNextSession(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		const pageCount = 4
		c.writeValues("key", (pageCount-1)*pageSize+1)
		var scanCount atomic.Int32
		client := c.services[0].newSetClient(0)
		client.transport = interceptingTransport{client.transport, func(call rpc.Call) bool {
			if call.Method != diskapi.Scan.ID || call.Node != 1 || scanCount.Add(1)%3 != 0 {
				return false
			}
			call.Done(rpc.ErrTimeout)
			return true
		}}
		statuses, err := client.inspectDisks(c.t.Context(), c.Layout.AllDisks(), 4, nil)
		c.check(err)
		history, current := &syncHistory{isLogBroken: true}, newMembership(client, statuses)
		if _, err := openTail(c.t.Context(), current, newMetrics(nil), history); err == nil {
			c.t.Fatal("expected the first session to fail")
		}
		_, err = openTail(c.t.Context(), current, newMetrics(nil), history)
		if c.check(err); scanCount.Load() != pageCount+1 {
			t.Errorf("expected %d scans, actual %d", pageCount+1, scanCount.Load())
		}
	})
}

func TestFullSyncContinuesOnlyForDisksThatItHasCompared(t *testing.T) {
	newMembers := func(bootIDs ...uint64) *membership {
		members := &membership{knownBoots: []uint32{2, 2, 2}}
		for index, bootID := range bootIDs {
			members.members, members.bootIDs[index] = members.members.With(layout.DiskIndex(index)), bootID
		}
		return members
	}
	superseded := newMembers(1, 2)
	superseded.knownBoots[2] = 4
	for name, testCase := range map[string]struct {
		next      *membership
		isResumed bool
	}{
		"the same disks": {newMembers(1, 2), true}, "fewer disks": {newMembers(1), true}, "a further disk": {newMembers(1, 2, 3), false},
		"a restarted disk": {newMembers(1, 9), false}, "a newer boot number": {superseded, false},
	} {
		var history syncHistory
		history.resumeFullSync(newMembers(1, 2), []diskapi.Cursor{{Sequence: 1}, {Sequence: 1}, {}}).nextKey = "key"
		next := history.resumeFullSync(testCase.next, []diskapi.Cursor{{Sequence: 2}, {Sequence: 2}, {Sequence: 2}})
		if (next.nextKey == "key") != testCase.isResumed || (next.heads[0].Sequence == 1) != testCase.isResumed {
			t.Errorf("%s: expected isResumed=%t, actual nextKey=%q, heads=%v", name, testCase.isResumed, next.nextKey, next.heads)
		}
	}
}

func TestSlowRebuildDoesNotSearchForDeletedPayloads(t *testing.T) {
	t.Parallel()
	const objectCount, size = 20, 32 << 10
	runCluster(t, testOptions{settings: Settings{RebuildBytesPerSecond: size}}, func(c *testCluster) {
		for index := range objectCount {
			c.putObjects(size + index)
		}
		c.wipeNode(0)
		c.StartNode(0)
		c.waitUntil("the rebuild has begun", time.Minute, func() bool { return c.services[0].GetStatus()[0].RebuiltPayloads > 0 })
		for index := range objectCount {
			c.check(c.objects.Delete(c.t.Context(), bucketName, fmt.Sprint(size+index)))
		}
		time.Sleep(2 * time.Second)
		var readCount atomic.Int32
		c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if !message.IsReply && message.Method == diskapi.ReadPayload.ID {
				readCount.Add(1)
			}
			return rpctest.Deliver
		})
		if c.waitUntilReady(); readCount.Load() != 0 {
			c.t.Errorf("expected no reads of payloads, actual %d", readCount.Load())
		}
	})
}

// The limit admits two attempts a second, so the prepares would keep the disk healing for 20 s.
func TestSlowHealingAttemptsOnlyPreparesThatStayUncommitted(t *testing.T) {
	t.Parallel()
	const prepareCount = 40
	for _, areInFlight := range []bool{false, true} {
		t.Run(fmt.Sprint("areInFlight=", areInFlight), func(t *testing.T) {
			runCluster(t, testOptions{settings: Settings{RebuildBytesPerSecond: 2 * minRebuildCost}}, func(c *testCluster) {
				c.stopNode(0)
				var prepares []*diskapi.PrepareRequest
				for index := range prepareCount {
					request := &diskapi.PrepareRequest{
						Disk: getDiskID(1), Key: newKey(fmt.Sprint(index)), WriteID: record.NewWriteID(time.Now()), Payload: diskapi.Payload{Header: []byte("m")},
					}
					_, err := diskapi.Prepare.Call(c.t.Context(), c.Client, 1, request)
					c.check(err)
					prepares = append(prepares, request)
				}
				var readCount atomic.Int32
				c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
					if !message.IsReply && message.Method == diskapi.ReadPayload.ID && message.To == 1 {
						readCount.Add(1)
					}
					return rpctest.Deliver
				})
				c.StartNode(0)
				c.waitUntil("the first attempt has begun", time.Minute, func() bool { return readCount.Load() > 0 })
				for index := 0; areInFlight && index < prepareCount; index++ {
					_, err := diskapi.DiscardPrepare.Call(c.t.Context(), c.Client, 1, &diskapi.DiscardPrepareRequest{Disk: getDiskID(1), WriteID: prepares[index].WriteID})
					c.check(err)
				}
				c.waitUntilReady()
				if count := readCount.Load(); (count < prepareCount) != areInFlight {
					t.Errorf("expected fewer than %d reads only for writes in flight, actual %d", prepareCount, count)
				}
			})
		})
	}
}

// While the first page is attempted, lower write ids are added, which shortens that page, or discarded, which lengthens it.
func TestHealingAttemptsEveryPrepareWhileItsPagesShift(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const shiftCount, stableCount = 300, maxPrepareCount + 100
	for _, addsPrepares := range []bool{false, true} {
		t.Run(fmt.Sprint("addsPrepares=", addsPrepares), func(t *testing.T) {
			runCluster(t, testOptions{settings: Settings{RebuildBytesPerSecond: 1000 * minRebuildCost}}, func(c *testCluster) {
				c.stopNode(0)
				writeIDs := make([]record.WriteID, shiftCount+stableCount)
				for index := range writeIDs {
					writeIDs[index] = record.NewWriteID(time.Now())
				}
				slices.SortFunc(writeIDs, func(a, b record.WriteID) int { return bytes.Compare(a[:], b[:]) })
				prepareWrites := func(ids []record.WriteID) {
					var calls errgroup.Group
					calls.SetLimit(100)
					for _, id := range ids {
						calls.Go(func() error {
							request := &diskapi.PrepareRequest{Disk: getDiskID(1), Key: newKey(fmt.Sprintf("%x", id[:])), WriteID: id, Payload: diskapi.Payload{Header: []byte("m")}}
							_, err := diskapi.Prepare.Call(c.t.Context(), c.Client, 1, request)
							return err
						})
					}
					c.check(calls.Wait())
				}
				if prepareWrites(writeIDs[shiftCount:]); !addsPrepares {
					prepareWrites(writeIDs[:shiftCount])
				}
				var attemptedIDs sync.Map
				var hasBegun atomic.Bool
				c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
					var request diskapi.ReadPayloadRequest
					if !message.IsReply && message.Method == diskapi.ReadPayload.ID && message.From == 0 {
						if _, err := request.UnmarshalMsg(message.Payload); err == nil {
							attemptedIDs.Store(request.WriteID, true)
							hasBegun.Store(true)
						}
					}
					return rpctest.Deliver
				})
				c.StartNode(0)
				c.waitUntil("the first attempt has begun", time.Minute, hasBegun.Load)
				if addsPrepares {
					prepareWrites(writeIDs[:shiftCount])
				}
				for index := 0; !addsPrepares && index < shiftCount; index++ {
					_, err := diskapi.DiscardPrepare.Call(c.t.Context(), c.Client, 1, &diskapi.DiscardPrepareRequest{Disk: getDiskID(1), WriteID: writeIDs[index]})
					c.check(err)
				}
				c.waitUntilReady()
				skippedIDs := slices.DeleteFunc(writeIDs[shiftCount:], func(id record.WriteID) bool {
					_, isAttempted := attemptedIDs.Load(id)
					return isAttempted
				})
				if len(skippedIDs) != 0 {
					t.Errorf("expected an attempt at each of %d prepares, actual %d without one", stableCount, len(skippedIDs))
				}
			})
		})
	}
}
