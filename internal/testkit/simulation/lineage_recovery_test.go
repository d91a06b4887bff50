package simulation

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that a recovery beyond parity never mixes two lineages of placement tables (I17).
// Such a recovery gives up G1, so their later writes go to probeBucket, which the history checker does not see.

var _ = registerMutations([]mutation{
	{"a recovery continues the history", "TestSupersededNodesStayOutOfServiceUntilTheyAreEmptied", []sourceEdit{
		{"store/placement/recovery.go", "current, err = r.startBranch(ctx, current, set)", ""},
	}},
	{"nodes serve calls of any history", "TestFenceNeedsNoExchangeOfTables", []sourceEdit{
		{"store/placement/lineage_transport.go", " || binary.LittleEndian.Uint64(payload[size:]) != t.lineageID.Load()", ""},
	}},
	{"a late formatting counts as complete", "TestFormattedNodesStartInAnyOrderAndOnlyOnce", []sourceEdit{
		{"store/placement/saved_tables.go", "case s.self.isLateFormat(saved, table):", "case false:"},
	}},
})

const probeBucket = "probes"

// tableStep stops a move that has just been planned.
type tableStep struct {
	name  string
	reach func(*moveScript)
}

func listTableSteps() []tableStep {
	stopAfterSwitch := func(rules ...rule) func(*moveScript) {
		return func(s *moveScript) {
			s.runUntilSwitch()
			s.setRules(rules...)
			time.Sleep(time.Second)
		}
	}
	return []tableStep{
		{"planned", func(*moveScript) { time.Sleep(time.Millisecond) }},
		{"copied", func(s *moveScript) {
			s.setRules(matchAll(rpctest.Drop, moveReportMethod))
			time.Sleep(time.Second)
		}},
		{"decided", func(s *moveScript) { s.runUntilSwitch() }},
		{"sealed", stopAfterSwitch(matchAll(rpctest.Drop, diskapi.ExportState.ID))},
		{"serving", stopAfterSwitch(matchAll(rpctest.Drop, moveReportMethod))},
		{"finished", (*moveScript).waitUntilMoved},
	}
}

// runAtEachTableStep runs a move up to a step, then body.
func runAtEachTableStep(t *testing.T, body func(*moveScript)) {
	runAtEachTableStepAfter(t, func(s *moveScript) func() { return func() { body(s) } })
}

// runAtEachTableStepAfter calls prepare before the move, and its result at the step.
func runAtEachTableStepAfter(t *testing.T, prepare func(*moveScript) (body func())) {
	for name, startMove := range map[string]func(*moveScript){
		"split": (*moveScript).startSplit, "full": (*moveScript).startFullMove, "one-node": func(s *moveScript) { s.changeNodes(s.machines[5:6], nil) },
	} {
		for _, step := range listTableSteps() {
			t.Run(name+"/"+step.name, func(t *testing.T) {
				runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
					body := prepare(s)
					startMove(s)
					step.reach(s)
					body()
				})
			})
		}
	}
}

func (c *cluster) crashMachines(machines ...*machine) {
	for _, m := range machines {
		c.crash(m)
	}
}

func (c *cluster) startMachines(machines ...*machine) {
	for _, m := range machines {
		c.start(m)
	}
	time.Sleep(time.Second)
}

// eraseMachines crashes machines, and empties their disk, cache and state directories.
func (c *cluster) eraseMachines(machines ...*machine) {
	c.crashMachines(machines...)
	for _, m := range machines {
		c.emptyDisks(m)
		c.requireNoError(emptyDirectory(m.storage, cacheDirectory))
	}
}

// dropHeldMessages ends all rules. Without it, tables that crashed nodes have sent would still arrive.
func (s *script) dropHeldMessages() {
	s.setRules(func(rpctest.Envelope) rpctest.Action { return rpctest.Drop })
	time.Sleep(time.Millisecond)
	s.setRules()
}

func (c *cluster) getPlacement(node int) *layout.Placement {
	return c.getProcess(node).Client.Layout.GetPlacement()
}

func (c *cluster) recoverWithout(node int, set layout.SetIndex, absent ...*machine) error {
	options := rebalance.RecoverOptions{GetName: getNodeName}
	for _, m := range absent {
		options.AbsentNodes = append(options.AbsentNodes, m.index)
	}
	_, err := c.getProcess(node).Moves.RecoverSet(context.Background(), set, options)
	return err
}

// recoverAllSets recovers the set that holds the tables last.
func (c *cluster) recoverAllSets(node int, absent ...*machine) {
	c.test.Helper()
	for _, set := range slices.Backward(c.getPlacement(node).Sets) {
		c.requireNoError(c.recoverWithout(node, set.ID, absent...))
	}
}

// putProbes writes 8 objects through each of machines, and returns the keys that were acknowledged.
func (c *cluster) putProbes(machines ...*machine) (keys []string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var mutex sync.Mutex
	var writers sync.WaitGroup
	for _, m := range machines {
		writers.Go(func() {
			_ = m.process.Load().Buckets.Create(ctx, probeBucket) // It may exist, and otherwise the writes fail.
			for index := range 8 {
				writers.Go(func() {
					if key := fmt.Sprint(m.index, "/", time.Now().UnixNano(), "/", index); putText(ctx, m.process.Load(), probeBucket, key) == nil {
						mutex.Lock()
						defer mutex.Unlock()
						keys = append(keys, key)
					}
				})
			}
		})
	}
	writers.Wait()
	return keys
}

// expectProbes requires node to find all of keys, of which there must be some.
func (c *cluster) expectProbes(node int, keys []string) {
	c.test.Helper()
	if len(keys) == 0 {
		c.test.Fatal("no write was acknowledged", c.describeDisks())
	}
	for _, key := range keys {
		if _, err := c.getProcess(node).Objects.Head(context.Background(), probeBucket, key); err != nil {
			c.test.Fatalf("node %d cannot read the acknowledged key %s: %v", node, key, err)
		}
	}
}

func (c *cluster) expectSuperseded(isExpected bool, machines ...*machine) {
	c.test.Helper()
	for _, m := range machines {
		if err := m.process.Load().LineageTransport.CheckOpen(); (err != nil) != isExpected || isExpected && m.isReady() {
			c.test.Fatalf("node %d: expected isSuperseded=%t, actual isReady=%t and error %v", m.index, isExpected, m.isReady(), err)
		}
	}
}

func listSetDirectories(machines []*machine) (paths []string) {
	for _, m := range machines {
		names, _ := m.storage.List("/disk0") // A gateway has none.
		for _, name := range names {
			if strings.HasPrefix(name, "shardwalk-set-") {
				paths = append(paths, fmt.Sprint(m.index, "/", name))
			}
		}
	}
	slices.Sort(paths)
	return paths
}

// Only the gateway and the added nodes have the move's tables. Node 3 either has version 0 or loses its drive too.
func TestRecoveryWithoutTheNodesThatHaveTheNewestTable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, erasedCount := range []int{3, 4} {
		t.Run(fmt.Sprint("erasedCount=", erasedCount), func(t *testing.T) {
			runAtEachTableStep(t, func(s *moveScript) {
				present, absent := s.machines[:4], s.machines[4:]
				s.crashMachines(s.machines...)
				s.eraseMachines(present...)
				if s.dropHeldMessages(); erasedCount == 3 {
					s.formatDisks(s.machines[3], s.initialTable)
				}
				s.startMachines(present...)
				s.expectError(s.recoverWithout(0, 0, absent[1:]...), heal.ErrRefused)
				s.recoverAllSets(0, absent...)
				keys, directories := s.putProbes(s.machines[0]), listSetDirectories(absent)

				s.startAll()
				keys = append(keys, s.putProbes(absent...)...)
				s.expectProbes(1, keys)
				s.expectSuperseded(true, absent...)
				if actual := listSetDirectories(absent); len(actual) < len(directories) {
					s.test.Errorf("expected the directories %v, actual %v", directories, actual)
				}
			})
		})
	}
}

func TestRecoveryWithAllNodesLetsTheMoveFinish(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runAtEachTableStep(t, func(s *moveScript) {
		s.eraseMachines(s.machines[:3]...)
		s.dropHeldMessages()
		s.startMachines(s.machines...)
		time.Sleep(15 * time.Second) // The calls that the step has dropped time out.
		s.recoverAllSets(0)
		keys := s.putProbes(s.machines...)
		s.waitUntilMoved()
		s.expectProbes(5, keys)
		s.expectSuperseded(false, s.machines...)
	})
}

// recoverBehindAFullMove recovers nodes 0 to 3 under version 0, while the nodes that replaced them are down.
func (s *moveScript) recoverBehindAFullMove() {
	s.startFullMove()
	s.waitUntilMoved()
	s.crashMachines(s.machines...)
	s.eraseMachines(s.machines[:4]...)
	s.formatDisks(s.machines[3], s.initialTable)
	s.dropHeldMessages()
	s.startMachines(s.machines[:4]...)
	s.recoverAllSets(0, s.machines[4:]...)
}

// The new lineage reuses the versions and set ids of the superseded one.
func TestSupersededNodesStayOutOfServiceUntilTheyAreEmptied(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.recoverBehindAFullMove()
		keys, superseded, oldDrive := s.putProbes(s.machines[0]), s.machines[4:], s.backUp(5)
		s.startMachines(superseded...)
		for _, m := range s.machines {
			s.kill(m)
		}
		s.startMachines(superseded...)
		s.expectSuperseded(true, superseded...)

		s.eraseMachines(superseded...)
		s.startMachines(s.machines...)
		s.startFullMove()
		s.waitUntilMoved()
		s.expectProbes(5, keys)

		s.restore(s.machines[5], oldDrive)
		time.Sleep(10 * time.Second)
		s.expectError(s.getProcess(5).Disks.DescribeDisk(layout.DiskID{Set: 1}).Err, identity.ErrRefused)
		s.emptyDisks(s.machines[5])
		s.waitUntilReady(s.machines...)
		s.crash(s.machines[6])
		s.expectProbes(5, keys)
	})
}

// The gateway has a superseded table in which set 0 still serves.
func TestFenceNeedsNoExchangeOfTables(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.crash(s.machines[3])
		s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), true))
		s.setRules(isolateNodes(4))
		s.eraseMachines(s.machines[:3]...)
		s.startMachines(s.machines...)
		s.recoverAllSets(0, s.machines[4])
		s.setRules(matchAll(rpctest.Drop, tableExchangeMethod))
		if keys := s.putProbes(s.machines[4]); len(keys) > 0 {
			t.Errorf("the disks accepted the keys %v from a superseded history", keys)
		}
	})
}

func TestRecoveryNeedsConsentForANodeWhoseDrivesAreOffline(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.requireNoError(s.machines[5].storage.Rename("/disk0", "/unmounted"))
		s.eraseMachines(s.machines[:2]...)
		s.startMachines(s.machines...)
		s.expectError(s.recoverWithout(0, 0), heal.ErrRefused)
		s.recoverAllSets(0, s.machines[5])
	})
}

// The first recovery's lineage has the higher version and more recoveries.
func TestLaterOfTwoRecoveriesOnDisjointNodesWins(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		first, second := s.machines[:4], s.machines[4:]
		s.recoverBehindAFullMove()
		s.eraseMachines(first[:2]...)
		s.startMachines(first...)
		s.recoverAllSets(0, second...)
		for range 8 {
			s.requireNoError(s.getProcess(0).Moves.SetPaused(context.Background(), false))
		}
		s.crashMachines(first...)

		s.eraseMachines(s.machines[5:7]...)
		s.startMachines(second...)
		s.expectError(s.recoverWithout(5, 1), heal.ErrRefused)
		s.recoverAllSets(5, first...)
		keys := s.putProbes(second...)
		s.startAll()
		s.expectProbes(5, append(keys, s.putProbes(first...)...))
		s.expectSuperseded(true, first...)
		s.readAndList(s.strict)
	})
}

func TestConcurrentRecoveriesSupersedeNoNode(t *testing.T) {
	t.Parallel()
	for offset := range 4 {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			s.eraseMachines(s.machines[:2]...)
			s.startMachines(s.machines...)
			var commands sync.WaitGroup
			for node := range s.machines {
				commands.Go(func() { _ = s.recoverWithout(node, 0) }) // It may ask to be run again.
				time.Sleep(time.Duration(offset) * 100 * time.Microsecond)
			}
			commands.Wait()
			s.recoverAllSets(0)
			s.expectSuperseded(false, s.machines...)
			s.strict.getObject(scriptKey)
		})
	}
}

func TestAbsentNodeWithoutALaterTableRejoinsAfterARecovery(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topologyTwoGroups), func(s *script) {
		s.crash(s.machines[7])
		s.eraseMachines(s.machines[:2]...)
		s.startMachines(s.machines[:2]...)
		s.requireNoError(s.recoverWithout(0, 0, s.machines[7]))
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.crash(s.machines[6])
		s.strict.listObjects(newListing(5))
	})
}

// writeOldBallot stores an accepted proposal of a paused version 1, as release 0.2.0 did.
func (s *script) writeOldBallot() {
	initial := s.layout.GetInitialPlacement()
	var encoded bytes.Buffer
	writer := gzip.NewWriter(&encoded)
	s.requireNoError(errors.Join(json.NewEncoder(writer).Encode(map[string]any{
		"format_version": 1, "version": 1, "nodes": initial.Nodes, "sets": initial.Sets, "next_set": 1, "paused": true,
	}), writer.Close()))
	key := record.NewKey(record.SpaceTable, 0, "p"+strings.Repeat("\x00\x00\x00\x00\x00\x00\x00\x01", 3))
	_, err := s.getProcess(0).Client.WriteRecord(context.Background(), quorum.Target{Key: key}, record.KindValue, encoded.Bytes())
	s.requireNoError(err)
}

func (s *script) startWithOldBallot() {
	s.eraseMachines(s.machines...)
	for _, m := range s.machines {
		s.formatDisks(m, nil)
	}
	s.setRules(matchAll(rpctest.Drop, tableExchangeMethod)) // The ballot precedes the record of the cluster restart.
	s.startMachines(s.machines...)
	s.writeOldBallot()
}

func (s *script) expectVersionAfterOldBallot() {
	s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), false))
	if actual := s.getPlacement(4).Version; actual != 2 {
		s.test.Errorf("expected version 2 after the ballot's version 1, actual %d", actual)
	}
}

func TestBallotOfRelease020BindsItsVersion(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.startWithOldBallot()
		s.setRules()
		s.expectVersionAfterOldBallot()
	})
}

// The ballot is stored before all nodes stop for the upgrade, and no message is dropped afterwards. The first proposal
// is that of the command, or that of the cluster restart.
func TestBallotOfRelease020OutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, commandDelay := range []time.Duration{0, 10 * time.Second} {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			s.startWithOldBallot()
			s.crashMachines(s.machines...)
			s.setRules()
			s.restartTogether(0, 1, 2, 3)
			s.start(s.machines[4])
			if time.Sleep(commandDelay); commandDelay > 0 && !s.getPlacement(4).IsPaused {
				s.test.Error("the cluster restart has not decided the ballot's table")
			}
			s.expectVersionAfterOldBallot()
		})
	}
}

// isolateNodeAfter drops the messages between node and the others, once node has sent them requestCount requests
// of the given methods, or of any if there are none.
func isolateNodeAfter(node layout.NodeIndex, requestCount int32, methods ...rpc.MethodID) rule {
	var sentCount atomic.Int32
	return func(envelope rpctest.Envelope) rpctest.Action {
		if (envelope.From == node) == (envelope.To == node) {
			return rpctest.Deliver
		}
		if envelope.From == node && !envelope.IsReply && (methods == nil || slices.Contains(methods, envelope.Method)) {
			sentCount.Add(1)
		}
		if sentCount.Load() > requestCount {
			return rpctest.Drop
		}
		return rpctest.Deliver
	}
}

// The gateway that runs the recovery is cut off. The operator finds the lost drives, and the cluster goes on without it.
func TestAbandonedRecoverySupersedesNoNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for requestCount, isRecovered := int32(0), false; !isRecovered && !t.Failed(); requestCount += 2 {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			s.crashMachines(s.machines[:2]...)
			restoreMachines := s.backUpMachines(s.machines[:2]...)
			s.eraseMachines(s.machines[:2]...)
			s.startMachines(s.machines...)
			s.setRules(isolateNodeAfter(4, requestCount, tableExchangeMethod))
			if isRecovered = s.recoverWithout(4, 0) == nil; isRecovered {
				return
			}
			s.crash(s.machines[4])
			restoreMachines()
			s.startMachines(s.machines[:4]...)
			s.waitUntilReady(s.machines[:4]...)
			s.requireNoError(s.getProcess(2).Moves.SetPaused(context.Background(), false))
			s.startMachines(s.machines[4])
			s.expectSuperseded(false, s.machines...)
			s.strict.getObject(scriptKey)
		})
	}
}

// Only node 7 has version 1, and set 1 has no quorum without it. The refusal tells the operator to start that node.
func TestRefusedRecoverySupersedesNoNode(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topologyTwoGroups), func(s *script) {
		s.setRules(matchAll(rpctest.Drop, tableExchangeMethod))
		s.requireNoError(s.getProcess(7).Moves.SetPaused(context.Background(), false))
		s.crash(s.machines[7])
		s.eraseMachines(s.machines[0], s.machines[1], s.machines[6])
		s.dropHeldMessages()
		s.startMachines(s.machines[:7]...)
		s.expectError(s.recoverWithout(0, 0, s.machines[7]), heal.ErrRefused)
		s.startMachines(s.machines...)
		s.expectSuperseded(false, s.machines...)
		s.recoverAllSets(0)
		s.waitUntilReady(s.machines...)
	})
}
