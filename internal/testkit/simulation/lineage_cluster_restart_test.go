package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that a restored cluster never mixes with the nodes that were not restored (I17).

var _ = registerMutations([]mutation{
	{"a cluster restart is not recorded", "TestRestoredClusterOutlastsTheReturnOfAllAddedNodes", []sourceEdit{
		{"store/placement/service.go", "Store(s.isNewCluster())", "Store(true)"},
	}},
	{"the lineage id ignores cluster restarts", "TestRestoredClusterRefusesCallsUnderALaterTable", []sourceEdit{
		{"store/placement/tables.go", "return table.GetLineageID()", "return table.GetBranch().ID"}, skipTableConfirmation,
	}},
})

// restoreFirstNodes stops all machines, and then runs nodes 0 to 3 from their backup. It returns the keys that they acknowledge.
func (s *moveScript) restoreFirstNodes(restoreMachines func()) (keys []string) {
	s.crashMachines(s.machines...)
	restoreMachines()
	s.startMachines(s.machines[:4]...)
	s.waitUntilReady(s.machines[:4]...)
	return s.putProbes(s.machines[0])
}

// expectWorkingCluster requires that nodes 0 to 3 serve keys and the backup, accept commands, and have what any node acknowledges.
func (s *moveScript) expectWorkingCluster(keys []string, leftovers ...*machine) {
	s.test.Helper()
	time.Sleep(10 * time.Second)
	s.expectSuperseded(false, s.machines[:4]...)
	s.expectProbes(1, slices.Concat(keys, s.putProbes(leftovers...), s.putProbes(s.machines[2])))
	s.requireNoError(s.getProcess(3).Moves.SetPaused(context.Background(), false))
	s.readAndList(s.newStrictClient(s.machines[0]))
}

// The gateway and node 5 keep the tables of a move that began after the backup.
func TestRestoredClusterRefusesALaterTable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runAtEachTableStepAfter(t, func(s *moveScript) func() {
		restoreMachines := s.backUpMachines(s.machines[:4]...)
		return func() {
			keys, leftovers := s.restoreFirstNodes(restoreMachines), s.machines[4:6]
			s.startMachines(leftovers...)
			s.expectWorkingCluster(keys, leftovers...)
		}
	})
}

func TestRestoredClusterRefusesEachKindOfLaterTable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	finishSplit := func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
	}
	decideTables := func(s *moveScript, count int) {
		for range count {
			s.requireNoError(s.getProcess(0).Moves.SetPaused(context.Background(), false))
		}
	}
	restartAll := func(s *moveScript) {
		s.crashMachines(s.machines...)
		s.startAll()
		s.waitUntilReady(s.machines...)
	}
	for name, testCase := range map[string]struct {
		afterBackup, afterRestore func(*moveScript)
	}{
		"the leftovers start before the cluster, after a power loss": {finishSplit, func(s *moveScript) { s.crashMachines(s.machines[:4]...) }},
		"the restored cluster has a lower version":                   {finishSplit, func(s *moveScript) { decideTables(s, 1) }},
		"the restored cluster has a higher version":                  {finishSplit, func(s *moveScript) { decideTables(s, 10) }},
		"the clocks are set back": {finishSplit, func(s *moveScript) {
			s.skippedTime.Add(-int64(time.Hour))
			s.crashMachines(s.machines[:4]...)
		}},
		"the original restarted more often": {func(s *moveScript) {
			restartAll(s)
			restartAll(s)
			finishSplit(s)
		}, func(*moveScript) {}},
		"the original was recovered": {func(s *moveScript) {
			finishSplit(s)
			s.eraseMachines(s.getMachinesOfSet(s.observeTable().LocateHash(0))[:2]...)
			s.startMachines(s.machines...)
			s.recoverSet(s.observeTable().LocateHash(0), heal.RecoverOptions{})
		}, func(*moveScript) {}},
	} {
		t.Run(name, func(t *testing.T) {
			runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
				restoreMachines := s.backUpMachines(s.machines[:4]...)
				testCase.afterBackup(s)
				keys, leftovers := s.restoreFirstNodes(restoreMachines), s.machines[4:7]
				testCase.afterRestore(s)
				s.startMachines(leftovers...)
				s.startMachines(s.machines[:4]...)
				s.expectWorkingCluster(keys, leftovers...)
			})
		})
	}
}

// Both sides have a quorum in some sets, and only the restored one in all.
func TestRestoredClusterOutlastsTheReturnOfAllAddedNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		restoreMachines := s.backUpMachines(s.machines[:4]...)
		s.startSplit()
		s.waitUntilMoved()
		keys := s.restoreFirstNodes(restoreMachines)
		s.startMachines(s.machines...)
		s.expectWorkingCluster(keys)

		s.eraseMachines(s.machines[4:]...)
		s.machines[0].hasFirstClusterFile = false
		s.crash(s.machines[0])
		s.startMachines(s.machines...)
		s.waitUntilReady(s.machines...)
		s.startSplit()
		s.waitUntilMoved()
		s.expectProbes(5, keys)
	})
}

// The gateway's table differs from the backup's only by a pause, so it names the disks of the restored cluster.
func TestRestoredClusterRefusesCallsUnderALaterTable(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		restoreMachines := s.backUpMachines(s.machines[:4]...)
		s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), true))
		s.restoreFirstNodes(restoreMachines)
		s.setRules(matchAll(rpctest.Drop, tableExchangeMethod))
		s.startMachines(s.machines[4])
		if keys := s.putProbes(s.machines[4]); len(keys) > 0 {
			t.Errorf("the disks accepted the keys %v from another history", keys)
		}
	})
}

// The restored nodes cannot know of the cluster during the partition. They have the only copy of what they acknowledge then.
func TestRemovedNodesThatWereRestoredInAPartitionKeepTheirWrites(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		removed := s.machines[:4]
		restoreMachines := s.backUpMachines(removed...)
		s.startFullMove()
		s.waitUntilMoved()
		restoreMachines()
		s.setRules(separateNodesBelow(4))
		s.startAll()
		s.waitUntilReady(removed...)
		keys := s.putProbes(removed...)
		s.setRules()
		time.Sleep(time.Minute)
		s.expectSuperseded(true, removed...)
		s.expectProbes(5, s.putProbes(s.machines...))

		s.crashMachines(s.machines...)
		for _, m := range removed {
			s.requireNoError(emptyDirectory(m.storage, cacheDirectory))
		}
		s.dropHeldMessages()
		s.startMachines(removed...)
		s.waitUntilReady(removed...)
		s.expectProbes(0, keys)
	})
}

// The gateway is cut off, but not stopped. It has the table of the backup, and node 5 a later one.
func TestRunningGatewayDoesNotHideARestore(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		restoreMachines := s.backUpMachines(s.machines[:4]...)
		s.setRules(isolateNodes(4))
		_, err := s.getProcess(5).Moves.ApplyChange(context.Background(), newChange(s.machines[5:], s.machines[:4]))
		s.requireNoError(err)
		s.waitUntil("the first nodes are removed", func() bool { return s.getPlacement(5).Nodes[0].State == layout.NodeRemoved })
		s.crashMachines(s.machines[5:]...)
		restoreMachines()
		s.startMachines(s.machines[:4]...)
		s.waitUntilReady(s.machines[:4]...)
		keys := s.putProbes(s.machines[4])
		s.startMachines(s.machines[5])
		s.expectWorkingCluster(keys, s.machines[4:6]...)
	})
}

// Node 3 and the gateway miss more cluster restarts than a table lists. A rolling restart adds none.
func TestClusterRestartsSupersedeNoNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		const clusterRestartCount = 70
		initialNumber := s.getPlacement(0).GetClusterRestart().Number
		for range clusterRestartCount {
			s.crashMachines(s.machines...)
			s.startMachines(s.machines[:3]...)
			s.waitUntilReady(s.machines[:3]...)
		}
		expected := s.getPlacement(0).GetClusterRestart()
		if expected.Number < initialNumber+clusterRestartCount {
			t.Errorf("expected %d cluster restarts after number %d, actual %+v", clusterRestartCount, initialNumber, expected)
		}
		for _, m := range slices.Backward(s.machines) {
			s.crash(m)
			s.startMachines(m)
			s.waitUntilReady(m)
		}
		for node := range s.machines {
			if actual := s.getPlacement(node).GetClusterRestart(); actual != expected {
				t.Errorf("node %d: expected the cluster restart %+v, actual %+v", node, expected, actual)
			}
		}
		s.readFromEveryQuorum()
	})
}

// Node 0 proposes the cluster restart, and is cut off after each number of messages. All nodes then lose power.
func TestPowerLossAroundTheRecordOfAClusterRestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for messageCount, isRecorded := int32(0), false; !isRecorded && !t.Failed(); messageCount += 4 {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			s.crashMachines(s.machines...)
			s.dropHeldMessages()
			s.setRules(matchAll(rpctest.Hold, tableExchangeMethod))
			s.startMachines(s.machines...)
			s.setRules(isolateNodeAfter(0, messageCount))
			time.Sleep(50 * time.Millisecond)
			isRecorded = s.machines[1].isReady()
			s.crashMachines(s.machines...)
			s.dropHeldMessages()
			s.startMachines(s.machines[1:]...)
			s.waitUntilReady(s.machines[1:]...)
			s.startMachines(s.machines...)
			s.waitUntilReady(s.machines...)
			if s.readFromEveryQuorum(); messageCount > 1000 {
				t.Error("node 0 recorded no cluster restart")
			}
		})
	}
}

func TestClusterRestartIsRecordedOnFullDrives(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.crashMachines(s.machines...)
		s.setRules(matchAll(rpctest.Drop, tableExchangeMethod))
		s.startMachines(s.machines...)
		s.fillDrives(0, 1, 2, 3)
		s.setRules()
		s.waitUntilReady(s.machines...)
		s.readAndList(s.strict)
	})
}

// The first recovery has the later time. Its cluster is gone, except for one node.
func TestLeftoverOfARecoveryWithFastClocksStopsNoCluster(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		first, second := s.machines[:4], s.machines[4:]
		for _, m := range first {
			m.clockOffset.Store(int64(10 * time.Minute))
		}
		s.recoverBehindAFullMove()
		s.crashMachines(first...)
		s.eraseMachines(s.machines[5:7]...)
		s.startMachines(second...)
		s.recoverAllSets(5, first...)
		keys := s.putProbes(second...)
		s.startMachines(first[0])
		time.Sleep(10 * time.Second)
		s.expectSuperseded(false, second...)
		s.expectProbes(5, append(keys, s.putProbes(first[0])...))
	})
}

func TestRecoveryRefusesWrongClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.eraseMachines(s.machines[:2]...)
				s.startMachines(s.machines...)
				for _, m := range s.machines[:3] {
					m.clockOffset.Store(int64(offset))
				}
				s.expectError(s.recoverWithout(4, 0), heal.ErrRefused)
				for _, m := range s.machines[:3] {
					m.clockOffset.Store(0)
				}
				s.recoverAllSets(4)
				s.strict.getObject(scriptKey)
			})
		})
	}
}
