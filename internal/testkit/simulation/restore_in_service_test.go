package simulation

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check what a restore reports and advises once clients may have written.

// expectRefusalWithoutRestoreAdvice requires a refusal with expectedAdvice that does not send the operator back to the backup.
func (s *script) expectRefusalWithoutRestoreAdvice(expectedAdvice string) {
	s.test.Helper()
	_, err := s.runRestore(0, placement.RestoreOptions{})
	if err == nil || !strings.Contains(err.Error(), expectedAdvice) || strings.Contains(err.Error(), "restore the same backup") {
		s.test.Fatalf("expected the advice %q and no restore, actual %v", expectedAdvice, err)
	}
}

func TestRepeatedRestoreAdvisesToEmptyOnlyTheNodeThatMissedIt(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
		keys := s.putNumberedProbes(0, "key", 8)
		s.copyBack(s.takeBackup(), s.machines[:3]...)
		for _, m := range s.machines[:3] {
			s.start(m)
		}
		time.Sleep(10 * time.Second)
		s.confirmRestore(0)
		keys = s.changeProbes(keys)
		s.start(s.machines[3])
		time.Sleep(10 * time.Second)
		s.expectRefusalWithoutRestoreAdvice("in service without node3")

		s.crash(s.machines[3])
		s.emptyDisks(s.machines[3])
		s.startAllAndWait()
		s.confirmRestore(0)
		s.expectExactProbes(keys)
	})
}

// Node 7 misses the first attempt, which ends before node 4 has adopted its copy.
func TestInterruptedRestoreIsRepeatedAfterTheStartOfAnAbsentNode(t *testing.T) {
	t.Parallel()
	settings := newCopyScenario(topologyTwoGroups)
	settings.keepsSyncMarks = true
	runScript(t, settings, func(s *script) {
		keys := s.putNumberedProbes(0, "key", 8)
		backup := s.takeBackup()
		s.changeProbes(keys)
		s.copyBack(backup, s.getStorageMachines()...)
		for _, m := range s.machines[:7] {
			s.start(m)
		}
		time.Sleep(10 * time.Second)
		// Without its peers, node 4 cannot catch up instead.
		s.setRules(matchRequests(rpctest.Drop, restoreStepMethod, func(e rpctest.Envelope) bool { return e.To == 4 && bytes.Contains(e.Payload, []byte(`"adopt"`)) }),
			matchRequests(rpctest.Drop, diskapi.Inspect.ID, func(e rpctest.Envelope) bool { return e.From == 4 }))
		if _, err := s.runRestore(0, placement.RestoreOptions{}); err == nil {
			t.Fatal("expected an unfinished restore")
		}
		s.crash(s.machines[4])
		s.start(s.machines[7])
		time.Sleep(time.Second)
		s.setRules()
		s.startAllAndWait()
		s.confirmRestore(0)
		s.expectExactProbes(keys)
	})
}

func TestRestoreOfAClusterWithoutCopiesAdvisesNoRestore(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
		s.crashMachines(s.machines[4:6]...)
		s.expectRefusalWithoutRestoreAdvice("no disk is from a backup")
	})
}

func TestRestoreRefusesGroupsThatWereCopiedInTurn(t *testing.T) {
	t.Parallel()
	for name, starts := range map[string][]int{"set with hash 0 first": {0, 4}, "set with hash 0 last": {4, 0}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
				backup := diskBackup{}
				for _, start := range starts {
					group := s.machines[start : start+4]
					s.crashMachines(group...)
					for _, m := range group {
						backup[m] = s.copyStorage(m, 0)
					}
					s.startAllAndWait()
				}
				s.copyBack(backup, s.getStorageMachines()...)
				s.startAllAndWait()
				s.expectRefusedRestore("different stops")
			})
		})
	}
}

// The disks cannot tell this backup from one whose second group was copied earlier.
func TestRestoreAcceptsASetThatMissedTheLastStartOnRequest(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
		keys := s.putNumberedProbes(0, "key", 8)
		s.crashMachines(s.machines...)
		for _, m := range s.machines[:4] {
			s.start(m)
		}
		time.Sleep(10 * time.Second)
		backup := s.takeBackup()
		s.changeProbes(keys)
		s.copyBack(backup, s.getStorageMachines()...)
		s.startAllAndWait()
		s.expectRefusedRestore("add --assume-one-stop")
		_, err := s.runRestore(0, placement.RestoreOptions{AssumeOneStop: true})
		s.requireNoError(err)
		s.waitUntilReady(s.machines...)
		s.expectExactProbes(keys)
	})
}

func TestOnlyTheStartOfAWholeGroupRecordsARestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
		expectRestartCount := func(expected uint64, machines ...*machine) {
			t.Helper()
			previous := s.getProcess(0).Client.Layout.GetPlacement().GetClusterRestart().Number
			s.crashMachines(machines...)
			s.startAllAndWait()
			if actual := s.getProcess(0).Client.Layout.GetPlacement().GetClusterRestart().Number - previous; actual != expected {
				t.Errorf("expected %d cluster restarts after the start of %d nodes, actual %d", expected, len(machines), actual)
			}
		}
		for _, m := range s.machines[4:8] {
			expectRestartCount(0, m)
		}
		expectRestartCount(0, s.machines[4:7]...)
		expectRestartCount(1, s.machines[4:8]...)
		expectRestartCount(0, s.machines[4])
		expectRestartCount(1, s.machines...)
	})
}

func TestRestoreOfMovedDisksPausesExpiry(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
		s.copyBack(s.stopAndCopy(), s.machines[4:8]...)
		s.startAllAndWait()
		_, err := s.runRestore(0, placement.RestoreOptions{KeepAccessKeys: true})
		s.requireNoError(err)
		s.waitUntilReady(s.machines...)
		if isPaused, err := s.getProcess(4).Tables.ReadLifecyclePause(context.Background()); !isPaused {
			t.Errorf("expected a pause of lifecycle expiry, actual error=%v", err)
		}
	})
}

func TestGatewayThatHasMissedARestoreIsNotReady(t *testing.T) {
	t.Parallel()
	for name, isRunning := range map[string]bool{"stopped": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
				backup, gateway := s.takeBackup(), s.machines[4]
				if s.setRules(isolateNodes(gateway.index)); !isRunning {
					s.crash(gateway)
				}
				s.crashMachines(s.machines[:4]...)
				for _, m := range s.machines[:4] {
					s.restore(m, backup[m])
					s.start(m)
				}
				time.Sleep(10 * time.Second)
				_, err := s.runRestore(0, placement.RestoreOptions{})
				s.requireNoError(err)
				s.setRules()
				s.startAllAndWait()
				isReady := func() bool { return s.getProcess(4).Tables.IsTableCurrent() }
				if isReady() {
					t.Error("the gateway is ready, although its peers refuse it")
				}
				s.confirmRestore(0)
				s.waitUntil("the gateway is ready", isReady)
			})
		})
	}
}

func TestCheckOfObjectsFollowsAMove(t *testing.T) {
	t.Parallel()
	for name, waitForMove := range map[string]func(*moveScript){"switching": func(s *moveScript) { s.runUntilSwitch(); s.setRules() }, "finished": (*moveScript).waitUntilMoved} {
		t.Run(name, func(t *testing.T) {
			runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
				expected, err := s.getHealer(0).CheckObjects(context.Background(), 0)
				s.requireNoError(err)
				s.startSplit()
				waitForMove(s)
				actual, err := s.getHealer(0).CheckHashRange(context.Background(), 0, layout.HashRange{End: layout.HashCount})
				if s.requireNoError(err); actual.IntactCount != expected.IntactCount || len(actual.Lost) > 0 {
					t.Errorf("expected %d intact objects, actual %+v", expected.IntactCount, actual)
				}
			})
		})
	}
}

func TestRestoreRefusesAGroupThatWasCopiedWithAnOutdatedNode(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
		s.crashMachines(s.machines...)
		s.startMachinesAndWait(slices.Concat(s.machines[:4], s.machines[5:])...)
		backup := diskBackup{}
		for _, group := range [][]*machine{s.machines[4:8], s.machines[:4]} {
			s.crashMachines(group...)
			for _, m := range group {
				backup[m] = s.copyStorage(m, 0)
			}
			s.startAllAndWait()
		}
		s.copyBack(backup, s.getStorageMachines()...)
		s.startAllAndWait()
		s.expectRefusedRestore("different stops")
	})
}

func (s *script) startMachinesAndWait(machines ...*machine) {
	for _, m := range machines {
		s.start(m)
	}
	time.Sleep(10 * time.Second)
}

func TestMoveIsAcceptedAfterRestartsOfOtherGroups(t *testing.T) {
	t.Parallel()
	// A restart of the set with hash 0 may have been a start of the moved set too.
	for name, includesTableSet := range map[string]bool{"third group": false, "all other groups": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newCopyScenario(topology{nodeCount: 12, disksPerNode: 1, setSize: 4, parity: 1}), func(s *script) {
				keys := s.putNumberedProbes(0, "key", 8)
				s.copyBack(s.stopAndCopy(), s.machines[4:8]...)
				restarted := slices.Concat(s.machines[:4], s.machines[8:])
				if s.startMachinesAndWait(restarted...); !includesTableSet {
					restarted = s.machines[8:12]
				}
				s.crashMachines(restarted...)
				s.startMachinesAndWait(restarted...)
				s.startAllAndWait()
				if includesTableSet {
					s.expectRefusedRestore("add --keep-access-keys --assume-one-stop")
				}
				_, err := s.runRestore(0, placement.RestoreOptions{KeepAccessKeys: true, AssumeOneStop: includesTableSet})
				s.requireNoError(err)
				s.waitUntilReady(s.machines...)
				s.expectExactProbes(keys)
			})
		})
	}
}

func TestMoveIsAcceptedAfterATableThatKeepsTheSets(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
		keys := s.putNumberedProbes(0, "key", 8)
		s.copyBack(s.stopAndCopy(), s.machines[4:8]...)
		s.startMachinesAndWait(s.machines[:4]...)
		s.requireNoError(s.getProcess(0).Tables.UpdateTable(context.Background(), func(next *layout.Table) error {
			next.IsLifecyclePaused = true
			return nil
		}))
		s.startAllAndWait()
		s.expectRefusedRestore("add --keep-access-keys")
		_, err := s.runRestore(0, placement.RestoreOptions{KeepAccessKeys: true})
		s.requireNoError(err)
		s.waitUntilReady(s.machines...)
		s.expectExactProbes(keys)
	})
}
