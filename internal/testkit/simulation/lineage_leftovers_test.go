package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that a node or a drive which missed a restore deletes nothing and stops nobody (I17).

var _ = registerMutations([]mutation{
	{"a table proves that its sets have the data", "TestAdoptedTableDeletesNoRestoredData", []sourceEdit{
		{"store/placement/service.go", "Key+\"\\x00\", 1)\n\treturn err", "Key+\"\\x00\", 1)\n\t_ = err\n\treturn nil"},
	}},
})

func (c *cluster) countRootRecords(m *machine) uint64 {
	root, err := m.process.Load().Disks.GetRootDisk(0)
	c.requireNoError(err)
	return root.GetHandoffStatus().RecordCount
}

// The gateway has the table from after a move, and reaches the restored nodes before they are ready. The set that
// decides the tables has kept its directories, so it works under that table.
func TestAdoptedTableDeletesNoRestoredData(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, testCase := range map[string]struct {
		hardware  topology
		startMove func(*moveScript)
	}{
		"split":   {topology3Plus1, (*moveScript).startSplit},
		"removal": {topologyTwoGroups, func(s *moveScript) { s.changeNodes(nil, s.machines[4:8]) }},
	} {
		t.Run(name, func(t *testing.T) {
			runMoveScript(t, newQuietScenario(testCase.hardware), func(s *moveScript) {
				restored, gateway := s.machines[:s.scenario.nodeCount], s.machines[s.scenario.nodeCount]
				keys := s.putNumberedProbes(0, "key", 100)
				time.Sleep(time.Second)
				var expected []uint64
				for _, m := range restored {
					expected = append(expected, s.countRootRecords(m))
				}
				restoreMachines, restoreAgain := s.backUpMachines(restored...), s.backUpMachines(restored...)
				testCase.startMove(s)
				s.waitUntilMoved()
				s.crashMachines(s.machines...)
				restoreMachines()
				s.startMachines(gateway)
				s.startMachines(restored...)
				time.Sleep(time.Minute)
				for index, m := range restored {
					if actual := s.countRootRecords(m); actual < expected[index] || s.getPlacement(index).Version == 0 {
						s.test.Errorf("node %d: expected %d records under the gateway's table, actual %d under version %d", index, expected[index], actual, s.getPlacement(index).Version)
					}
				}

				s.eraseMachines(s.machines...)
				restoreAgain()
				s.startAll()
				s.waitUntilReady(restored...)
				s.expectProbes(0, keys)
			})
		})
	}
}

func TestRestoredClusterRefusesATableAfterManyClusterRestarts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		restartCluster := func() {
			s.crashMachines(s.machines...)
			s.startMachines(s.machines[:5]...)
			s.waitUntilReady(s.machines[:5]...)
		}
		restartCluster()
		restoreMachines := s.backUpMachines(s.machines[:4]...)
		for range 70 {
			restartCluster()
		}
		s.startMachines(s.machines...)
		s.startSplit()
		s.waitUntilMoved()
		keys := s.restoreFirstNodes(restoreMachines)
		s.startMachines(s.machines[4:6]...)
		s.expectWorkingCluster(keys, s.machines[4:6]...)
	})
}

// The first drive of node 0 missed the restore. With two drives, only its earlier refusal tells the node which one is current.
func TestUnrestoredDriveDoesNotDisplaceTheOthers(t *testing.T) {
	t.Parallel()
	for _, driveCount := range []int{2, 3} {
		t.Run(fmt.Sprint("driveCount=", driveCount), func(t *testing.T) {
			runScript(t, newQuietScenario(topology{nodeCount: 4, disksPerNode: driveCount, setSize: 4, parity: 1}), func(s *script) {
				first, restoreMachines := s.machines[0], s.backUpMachines(s.machines...)
				s.crashMachines(s.machines...)
				s.startAll()
				s.waitUntilReady(s.machines...)
				time.Sleep(time.Second)
				original := s.backUp(0)
				restoreMachines()
				s.startAll()
				s.waitUntilReady(s.machines...)

				if driveCount == 3 {
					s.crash(first)
				}
				s.requireNoError(emptyDirectory(first.storage, first.paths[0]))
				_, err := vfs.Clone(original, first.storage, first.paths[0], first.paths[0], vfs.CloneSync)
				s.requireNoError(err)
				time.Sleep(10 * time.Second)
				s.crash(first)
				s.startMachines(first)
				time.Sleep(10 * time.Second)
				for drive := range driveCount {
					if _, err := s.getProcess(0).Disks.GetRootDisk(drive); (err == nil) != (drive > 0) {
						s.test.Errorf("drive %d: expected isOnline=%t, actual error %v", drive, drive > 0, err)
					}
				}
				s.requireNoError(emptyDirectory(first.storage, first.paths[0]))
				s.waitUntilReady(first)
			})
		})
	}
}

// The machines of the first set are reinstalled with the newest cluster file, and formatted by mistake.
func TestFormattedNodesWaitForTheAddedOnes(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		s.crashMachines(s.machines...)
		s.reinstallMachines(s.machines[:4]...)
		for _, m := range s.machines[:4] {
			m.hasFirstClusterFile, m.addedNodes = false, []layout.NodeIndex{5, 6, 7, 8}
		}
		s.dropHeldMessages()
		s.startMachines(s.machines[:4]...)
		time.Sleep(20 * time.Second)
		if keys := s.putProbes(s.machines[0]); len(keys) > 0 {
			s.test.Errorf("an empty cluster acknowledged the keys %v", keys)
		}
		s.startMachines(s.machines...)
		time.Sleep(10 * time.Second)
		s.expectSuperseded(false, s.machines...)
	})
}

// The original was recovered after the backup. Node 3 is cut off throughout the restore, so its disk goes on voting.
func TestUnrestoredNodeOfARecoveredClusterStopsNoOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		restored, restoreMachines := s.machines[:3], s.backUpMachines(s.machines[:3]...)
		s.eraseMachines(s.machines[:2]...)
		s.recoverSet(0, heal.RecoverOptions{})
		s.waitUntilReady(s.machines...)
		s.crashMachines(s.machines[4:]...)
		s.setRules(isolateNodes(3))
		s.crashMachines(restored...)
		restoreMachines()
		s.setRules(isolateNodes(3))
		s.startMachines(restored...)
		s.waitUntilReady(restored...)
		keys := s.putProbes(restored[0])
		s.setRules()
		time.Sleep(30 * time.Second)
		s.expectSuperseded(false, restored...)
		s.expectProbes(1, keys)
	})
}
