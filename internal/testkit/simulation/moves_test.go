package simulation

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/rebalance/planner"
	"shardwalk/internal/testkit/slowtest"
)

// The methods of package rebalance.
const (
	tableExchangeMethod rpc.MethodID = 130
	moveReportMethod    rpc.MethodID = 131
)

var moveSeedCount = flag.Uint64("move-seeds", 6, "number of consecutive seeds that TestMoveSeeds runs")

func TestMoveSeeds(t *testing.T) {
	t.Parallel()
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*moveSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for name, count := range runMoveSchedule(t, drawMoveScenario(seed)) {
				totals[name] += count
			}
		})
	}
	t.Log("coverage:", totals)
}

// TestMoveSeedsWithRetirements retires every disk that is absent for a second.
func TestMoveSeedsWithRetirements(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*moveSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := drawMoveScenario(seed)
			s.settings.Maintenance.RetireAfter = time.Second
			runMoveSchedule(t, s)
		})
	}
}

// moveScript has the storage nodes 0 to 3, the gateway 4 and the spare nodes 5 to 8. Disk i moves to node 5+i.
type moveScript struct{ *script }

func runMoveScript(t *testing.T, s scenario, body func(*moveScript)) {
	t.Helper()
	s.spareNodeCount = max(s.spareNodeCount, 4)
	runScript(t, s, func(s *script) {
		s.spreadKeys()
		for _, key := range s.keys[:12] {
			s.strict.putObject(key)
		}
		body(&moveScript{s})
	})
}

// spreadKeys extends the keys until they alternate between the halves of the hash range. The hash depends on the
// bucket's random id, so one child of a split would otherwise get none of n keys in 1 of 2^n runs.
func (s *script) spreadKeys() {
	bucket, err := s.getProcess(0).Buckets.Get(context.Background(), mainBucket)
	s.requireNoError(err)
	lowerHalf := layout.HashRange{End: layout.HashCount / 2}
	for index := range s.keys {
		for record.IsInRange(s.layout, lowerHalf, record.NewKey(record.SpaceObject, bucket.ID, s.keys[index])) != (index%2 == 0) {
			s.keys[index] += "~"
		}
	}
}

func (s *moveScript) changeNodes(added, removed []*machine) *planner.Plan {
	plan, err := s.getProcess(s.scenario.nodeCount).Moves.ApplyChange(context.Background(), newChange(added, removed))
	s.requireNoError(err)
	return plan
}

// startSplit moves half of the keys to the spare nodes, and startFullMove all of them.
func (s *moveScript) startSplit()    { s.changeNodes(s.machines[5:9], nil) }
func (s *moveScript) startFullMove() { s.changeNodes(s.machines[5:], s.machines[:4]) }

func matchAll(action rpctest.Action, method rpc.MethodID) rule {
	return func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.Method == method {
			return action
		}
		return rpctest.Deliver
	}
}

// runUntilSwitch returns when only the coordinator, node 0, knows of the switch. The next setRules tells the others.
func (s *moveScript) runUntilSwitch(rules ...rule) {
	time.Sleep(time.Millisecond)
	s.setRules(append(rules, matchAll(rpctest.Hold, tableExchangeMethod))...)
	s.waitUntil("the switch is decided", func() bool { return len(s.observeTable().Handoffs) > 0 })
}

func (s *moveScript) waitUntilChildrenVote() {
	s.waitUntil("the children vote", func() bool {
		for _, set := range s.observeTable().Sets {
			for index := range s.layout.AllDisks().All() {
				if status := s.inspect(layout.DiskID{Set: set.ID, Index: index}); status == nil || !status.State.IsVoting {
					return false
				}
			}
		}
		return true
	})
}

func (s *moveScript) readAndList(reader *client) {
	runConcurrently(append(slices.Clone(s.keys[:12]), scriptKey), reader, func(c *client, key string) { c.getObject(key) })
	reader.listObjects(newListing(5))
}

func (s *moveScript) listOrphanMarks(id layout.DiskID) []diskapi.OrphanMark {
	reply, err := diskapi.ListOrphanMarks.Call(context.Background(), s.getProcess(4).Client.Transport, s.layout.GetNode(id), &diskapi.OrphanMarksRequest{Disk: id, Limit: 1000})
	s.requireNoError(err)
	return reply.Marks
}

// describeRange lists the records, prepares and orphan marks of hashes that the disks with index 1 hold together.
func (s *moveScript) describeRange(hashes layout.HashRange) (lines []string) {
	ctx, transport := context.Background(), s.machines[4].process.Load().Client.Transport
	for _, set := range s.observeTable().Sets {
		if set.Range.End <= hashes.Start || set.Range.Start >= hashes.End {
			continue
		}
		id := layout.DiskID{Set: set.ID, Index: 1}
		scan, err := diskapi.Scan.Call(ctx, transport, s.layout.GetNode(id), &diskapi.ScanRequest{Disks: []layout.DiskID{id}, End: diskapi.KeyspaceEnd, Limit: 1000})
		s.requireNoError(err)
		for reader := record.NewRunReader(scan.Results[0].Run); reader.Next(); {
			if key := record.Key(reader.Key); key.Space() != record.SpaceTable && key.Space() != record.SpaceBucketCopy && record.IsInRange(s.layout, hashes, key) {
				lines = append(lines, fmt.Sprint("record ", key, reader.Record))
			}
		}
		prepares, err := diskapi.ListOrphans.Call(ctx, transport, s.layout.GetNode(id), &diskapi.OrphansRequest{Disk: id, Limit: 1000})
		s.requireNoError(err)
		for position, mark := range slices.Concat(prepares.Marks, s.listOrphanMarks(id)) {
			if record.IsInRange(s.layout, hashes, mark.Key) {
				lines = append(lines, fmt.Sprint("write ", position < len(prepares.Marks), mark))
			}
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

func newAbortingScenario() scenario {
	s := newPurgingScenario()
	s.settings.Maintenance.OrphanInterval = 200 * time.Millisecond
	return s
}

// leaveEveryKindOfState leaves a floor, orphan marks, tombstones, uploads, a fence and prepares. Under the returned
// rules, which it has set, nothing is purged, cleaned up or repaired.
func (s *moveScript) leaveEveryKindOfState() (stopHealing []rule) {
	leavePrepares := func(rules ...rule) {
		s.setRules(append(rules, matchAll(rpctest.Drop, diskapi.Commit.ID))...)
		runConcurrently(s.keys[:12], s.tolerant, func(c *client, key string) { c.putObject(key) })
		s.setRules(rules...)
	}
	leavePrepares()
	s.waitUntil("the orphans are aborted", func() bool { return !s.hasOrphans() })
	s.purgeTombstones()
	stopHealing = []rule{matchAll(rpctest.Drop, diskapi.Advance.ID), dropWriteBacks()}
	s.setRules(stopHealing...)
	for _, key := range s.keys[:8] {
		s.strict.deleteObject(key)
		s.strict.startUpload(key)
	}
	s.requireNoError(s.getProcess(4).Buckets.Delete(context.Background(), copyBucket))
	leavePrepares(stopHealing...)
	return stopHealing
}

func TestChildrenInheritTheStateOfTheirParent(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newAbortingScenario(), func(s *moveScript) {
		stopHealing, gateway, allHashes := s.leaveEveryKindOfState(), s.getProcess(4), layout.HashRange{End: layout.HashCount}
		expected, parent := s.describeRange(allHashes), s.inspectDisk(1)

		s.startSplit()
		s.runUntilSwitch(stopHealing...)
		s.setRules(stopHealing...)
		s.waitUntilChildrenVote()
		if actual := s.describeRange(allHashes); !slices.Equal(actual, expected) {
			t.Errorf("the children hold %d items, expected the parent's %d:\n%q\n%q", len(actual), len(expected), actual, expected)
		}
		for _, set := range s.observeTable().Sets {
			child, isCopy := s.inspect(layout.DiskID{Set: set.ID, Index: 1}), set.Disks[1].Origin == set.ID
			if child.State.Floor < parent.State.Floor || child.CommitCutoff < parent.CommitCutoff || child.OrphanMarkDigest != parent.OrphanMarkDigest ||
				isCopy && child.State.Highest < parent.ReservationCeiling || !slices.Equal(child.State.KnownBoots, parent.State.KnownBoots) {
				t.Errorf("set %d has the state %+v, and its parent had %+v", set.ID, child, parent)
			}
			fences, err := gateway.Walker.ScanSet(context.Background(), set.ID, record.NewKey(record.SpaceFence, 0, ""), record.NewKey(record.SpaceFence+1, 0, ""), 1)
			if err != nil || len(fences.Entries) == 0 {
				t.Errorf("set %d lacks the fence of the deleted bucket: error=%v", set.ID, err)
			}
		}
	})
}

// The gateway names the parent, while the group's walker knows only half of its keys as its own.
func TestStaleGatewayListsAndWritesAcrossASwitch(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == tableExchangeMethod && envelope.To == 4 {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		s.waitUntilChildrenVote()
		waitForListing := startTask(func() bool { s.newStrictClient(s.machines[4]).listObjects(newListing(100)); return true })
		waitForWalk := startTask(func() bool {
			gateway := s.machines[4].process.Load()
			bucket, _ := s.machines[0].process.Load().Buckets.Get(context.Background(), mainBucket)
			objects, err := gateway.Walker.WalkObjects(context.Background(), walk.Range{Bucket: bucket.ID, End: "\xff"}, 100)
			return err == nil && objects.Block.Count() == 13
		})
		waitForWrite := startTask(func() bool { return s.strict.putObject(scriptKey) })
		time.Sleep(100 * time.Millisecond)
		s.setRules()
		if waitForListing(); !waitForWrite() || !waitForWalk() {
			t.Error("a write failed, or a walk lacked keys")
		}
		s.readAndList(s.strict)
	})
}

// The handoff is not finished, so the old drives still store the keys that have moved.
func TestKeysOfASiblingStayHidden(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		for _, key := range s.keys[:12] {
			s.strict.deleteObject(key)
		}
		s.readAndList(s.strict)
	})
}

// Three disks of the parent acknowledge writes after the copies were last current.
func TestLastWritesOfTheParentReachItsChildren(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Hold, tableExchangeMethod), matchAll(rpctest.Hold, diskapi.ExportState.ID))
		for _, key := range s.keys[:12] {
			s.strict.putObject(key)
		}
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportState.ID))
		time.Sleep(100 * time.Millisecond)
		s.setRules()
		s.readAndList(s.strict)
		s.waitUntilMoved()
	})
}

// A commit that the parent stored, and that a later write replaced, is retried in the child.
func TestRetryAfterASwitchKeepsItsVersion(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		holdCommits := matchRequests(rpctest.Hold, diskapi.Commit.ID, func(envelope rpctest.Envelope) bool { return envelope.From == 4 && envelope.To > 1 })
		s.setRules(matchAll(rpctest.Hold, tableExchangeMethod), holdCommits)
		waitForWrite := startTask(func() bool { return s.newClient(1, s.machines[4]).putObject(scriptKey) })
		other := s.newStrictClient(s.machines[1])
		other.getObject(scriptKey)
		other.putObject(scriptKey)
		// Node 1 reads the table and announces it, while the commits are still held.
		s.network.SetFilter(holdCommits)
		_, err := s.machines[1].process.Load().Moves.GatherProgress(context.Background(), getNodeName)
		s.requireNoError(err)
		s.waitUntilChildrenVote()
		s.setRules()
		waitForWrite()
		other.getObject(scriptKey)
	})
}

// The parent loses more than P disks before its last writes are copied. The children must refuse to answer.
func TestUnfinishedCopyIsNotComplete(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Hold, tableExchangeMethod), matchAll(rpctest.Hold, diskapi.ExportState.ID))
		s.strict.putObject(scriptKey)
		for _, m := range s.machines[1:4] {
			s.crash(m)
			s.emptyDisks(m)
			s.start(m)
		}
		s.setRules()
		time.Sleep(20 * time.Second)
		s.tolerant.getObject(scriptKey)
	})
}

// Objects have three data shards. One source is cut off in the handoff, and another disk is lost before it returns.
func TestHandoffWaitsForAnAbsentSource(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.settings.Storage.SmallObjectBytes = 0
	runMoveScript(t, scenario, func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		s.crash(s.machines[8])
		s.emptyDisks(s.machines[8])
		s.setRules(isolateNodes(3), matchAll(rpctest.Drop, diskapi.ReadPayload.ID))
		s.start(s.machines[8])
		time.Sleep(15 * time.Second)
		s.strict.listObjects(newListing(5))
		s.crash(s.machines[5])
		s.emptyDisks(s.machines[5])
		s.start(s.machines[5])
		s.setRules()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

// Only one source and its copy know of the switch. That source could still be restored, and vote in the parent.
func TestCopyWaitsUntilTheParentHasLostItsQuorum(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == tableExchangeMethod && envelope.To != 0 && envelope.To != 5 {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		time.Sleep(time.Second)
		if s.inspect(layout.DiskID{Set: s.observeTable().Sets[0].ID}) != nil {
			t.Error("a child's disk serves while its parent has a quorum")
		}
		s.setRules()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

// The parent's nodes restart, cut off from the children, which have taken a write.
func TestSealOutlastsARestart(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		s.waitUntilChildrenVote()
		s.strict.putObject(scriptKey)
		s.setRules(isolateNodes(4, 5, 6, 7, 8))
		for _, m := range s.machines[:4] {
			s.crash(m)
		}
		s.startAll()
		for range 10 {
			time.Sleep(time.Second)
			reader := s.newClient(1, s.machines[1])
			reader.timeout = time.Second
			reader.getObject(scriptKey)
		}
		s.setRules()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

func TestMoveOutlastsAPowerLossAtEachStep(t *testing.T) {
	t.Parallel()
	for _, method := range []rpc.MethodID{tableExchangeMethod, diskapi.ExportState.ID, diskapi.ExportChanges.ID, diskapi.Release.ID, moveReportMethod} {
		runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
			s.startSplit()
			s.runUntilSwitch()
			s.strict.putObject(scriptKey)
			s.setRules(matchAll(rpctest.Drop, method))
			time.Sleep(100 * time.Millisecond)
			for _, m := range s.machines {
				s.crash(m)
			}
			s.setRules()
			s.startAll()
			s.waitUntilMoved()
			s.readAndList(s.strict)
		})
	}
}

func TestRemovalOfADeadNodeRebuildsItsDisks(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.crash(s.machines[0])
		s.changeNodes(s.machines[5:6], s.machines[:1])
		s.waitUntilMoved()
		s.crash(s.machines[1])
		s.readAndList(s.strict)
	})
}

func TestPausedAndCancelledMovesLeaveTheSetInPlace(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		moves := s.machines[4].process.Load().Moves
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportRecords.ID))
		s.startFullMove()
		s.requireNoError(moves.SetPaused(context.Background(), true))
		s.setRules()
		time.Sleep(time.Minute)
		copiedFileCount := len(listFiles(s.machines[5].storage, "/disk0/shardwalk-set-1-0"))
		s.requireNoError(moves.CancelMoves(context.Background()))
		if progress, err := moves.GatherProgress(context.Background(), func(layout.NodeIndex) string { return "" }); !strings.HasPrefix(progress.Summary, "cancelled") {
			t.Errorf("expected the summary of a cancelled move, actual %q (%v)", progress.Summary, err)
		}
		s.waitUntilMoved()
		// The copier can make this call after the cancellation, depending on the order of goroutines.
		_, err := s.machines[5].process.Load().Disks.OpenStoredDisk(layout.DiskID{Set: 1})
		s.expectError(err, diskapi.ErrMoving)
		remainingFileCount := len(listFiles(s.machines[5].storage, "/disk0/shardwalk-set-1-0"))
		if placement := s.observeTable(); !placement.IsServing(0) || placement.Nodes[0].State != layout.NodeActive || copiedFileCount == 0 || remainingFileCount != 0 {
			t.Errorf("copiedFileCount=%d, remainingFileCount=%d, table=%+v", copiedFileCount, remainingFileCount, placement.Table)
		}
		s.readAndList(s.strict)
	})
}
