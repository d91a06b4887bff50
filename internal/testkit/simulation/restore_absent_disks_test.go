package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that a disk which has missed a restore adds no record to it (I17), and that the command's result holds when it returns.

var _ = registerMutations([]mutation{
	{"a restore gives up no absent disk", "TestDiskThatMissedARestoreAddsNoLaterRecord", []sourceEdit{
		{"disk/adoption.go", "if recovery > b.state.FinishedRecovery {", "if false {"},
	}},
	{"a restore repeats the version of an earlier one", "TestRestoreOutranksTheVersionsAfterItsBackup", []sourceEdit{
		{"store/placement/restore_plan.go", "max(joined+1, heal.GetRecoveryVersionAt(now))", "joined + 1"},
	}},
	{"a recovery ignores the version of a restore", "TestRecoveryOutranksARestoreWithAFastClock", []sourceEdit{
		{"store/heal/recover_metadata.go", ", statuses.byDisk[index].JoinedRecovery)", ")"},
	}},
	{"a repeated restore accepts a disk that missed the first", "TestDiskThatMissedARestoreAddsNoLaterRecord", []sourceEdit{
		{"store/placement/restore_plan.go", "if surveyed.JoinedRecovery >= finished || !surveyed.State.WasComplete {", "if true || finished == 0 {"},
	}},
})

// copyRunningNodes copies the disks of idle nodes. No cluster restart follows, so the later disks have the same placement table.
func (s *script) copyRunningNodes() diskBackup {
	time.Sleep(5 * time.Second)
	backup := diskBackup{}
	for _, m := range s.getStorageMachines() {
		backup[m] = s.copyStorage(m, 0)
	}
	return backup
}

// putObjectOfEachSize writes through node 1, and returns a function that reads the objects through node 0.
func (s *script) putObjectOfEachSize() (expectContents func()) {
	contents := map[string][]byte{}
	for index, size := range []int{100, 100 << 10, 1 << 20} {
		key := fmt.Sprint("size-", size)
		contents[key] = slices.Repeat([]byte{byte(index + 1)}, size)
		_, err := s.getProcess(1).s3.PutObject(context.Background(), probeBucket, key, contents[key])
		s.requireNoError(err)
	}
	return func() {
		for key, expected := range contents {
			actual, _, err := s.getProcess(0).s3.GetObject(context.Background(), probeBucket, key)
			if s.requireNoError(err); !slices.Equal(actual, expected) {
				s.test.Fatalf("key %s: expected the written content, actual %d other bytes", key, len(actual))
			}
		}
	}
}

// Node 3 is absent during the restore, and returns with the writes that followed the backup.
func TestDiskThatMissedARestoreAddsNoLaterRecord(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, variant := range []string{"original", "restarted original", "later copy", "snapshots"} {
		t.Run(variant, func(t *testing.T) {
			settings, options := newCopyScenario(topology3Plus1), placement.RestoreOptions{AssumeCopies: variant == "snapshots"}
			settings.hasCreationTimes = !options.AssumeCopies
			runScript(t, settings, func(s *script) {
				keys, absent := s.putNumberedProbes(0, "key", 8), s.machines[3]
				backup := s.copyRunningNodes()
				if variant == "restarted original" {
					for _, m := range s.getStorageMachines() {
						s.crashMachines(m)
						s.startMachines(m)
						s.waitUntilReady(s.machines...)
					}
				}
				s.changeProbes(keys)
				if variant == "later copy" {
					s.copyBack(s.copyRunningNodes(), absent)
				}
				s.copyBack(backup, s.machines[:3]...)
				for _, started := range [][]*machine{slices.Delete(slices.Clone(s.machines), 3, 4), {absent}} {
					s.startMachines(started...)
					time.Sleep(10 * time.Second)
					report, err := s.runRestore(0, options)
					if s.requireNoError(err); variant == "original" && slices.Contains(report.JoiningNodes, getNodeName(3)) != (started[0] == absent) {
						t.Errorf("expected node 3 to join in the second command, actual %+v", report)
					}
					s.waitUntilReady(s.listRunningMachines()...)
					time.Sleep(5 * time.Second)
					s.expectExactProbes(keys)
				}
				s.eraseMachines(s.machines[1])
				s.expectExactProbes(keys)
			})
		})
	}
}

// The last objects have shards only on nodes 1 to 3, so they need those of node 3, which misses the command.
func TestMovedDiskThatMissedARestoreKeepsItsShards(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, movedCount := range []int{3, 4} {
		t.Run(fmt.Sprint("movedCount=", movedCount), func(t *testing.T) {
			runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
				s.putNumberedProbes(0, "key", 1)
				s.crashMachines(s.machines[0])
				expectContents := s.putObjectOfEachSize()
				s.copyBack(s.stopAndCopy(), s.machines[:movedCount]...)
				for _, started := range [][]*machine{slices.Delete(slices.Clone(s.machines), 3, 4), s.machines[3:4]} {
					s.startMachines(started...)
					time.Sleep(10 * time.Second)
					_, err := s.runRestore(0, placement.RestoreOptions{KeepAccessKeys: true})
					s.requireNoError(err)
					time.Sleep(3 * time.Minute)
				}
				s.waitUntilReady(s.machines...)
				s.eraseMachines(s.machines[1])
				expectContents()
			})
		})
	}
}

// Disk 1 is destroyed before disk 3 returns, so disk 3 cannot catch up, and has the third shard of each object.
func TestRecoveryUsesTheShardsOfADiskThatMissedARestore(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
		s.putNumberedProbes(0, "key", 1)
		expectContents := s.putObjectOfEachSize()
		time.Sleep(5 * time.Second)
		s.copyBack(s.stopAndCopy(), s.getStorageMachines()...)
		s.startMachines(slices.Delete(slices.Clone(s.machines), 3, 4)...)
		time.Sleep(10 * time.Second)
		s.confirmRestore(0)
		s.eraseMachines(s.machines[1])
		s.startAllAndWait()
		// The emptied node adopts the first table that it gets. If that is node 3's, the repeated command replaces it.
		_, err := s.runRestore(0, placement.RestoreOptions{})
		s.requireNoError(err)
		time.Sleep(10 * time.Second)
		s.recoverSet(0, heal.RecoverOptions{})
		s.waitUntilReady(s.machines...)
		expectContents()
	})
}

// The gateway has the table from after the backup, and gives it to the two nodes that have no backup.
func TestRefusedRestoreNamesTheStepsBeforeARecovery(t *testing.T) {
	t.Parallel()
	settings := newCopyScenario(topology3Plus1)
	settings.keepsSyncMarks = true
	runScript(t, settings, func(s *script) {
		keys := s.putNumberedProbes(0, "key", 8)
		s.copyBack(s.takeBackup(), s.machines[:2]...)
		s.eraseMachines(s.machines[2:4]...)
		s.startAllAndWait()
		s.expectRefusedRestore(fmt.Sprintf("nodes without data [%s, %s, %s]", getNodeName(2), getNodeName(3), getNodeName(4)))
		s.eraseMachines(s.machines[2:]...)
		s.startAllAndWait()
		s.recoverSet(0, heal.RecoverOptions{})
		s.waitUntilReady(s.machines...)
		s.expectExactProbes(keys)
	})
}

// Snapshots serve before the command, so each node has the key in its cache.
func TestRestoreDisablesCachedAccessKeysBeforeItReturns(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
		key := s.addAccessKey()
		s.expectValidKey(key, true)
		_, err := s.runRestore(0, placement.RestoreOptions{AssumeCopies: true})
		s.requireNoError(err)
		s.expectValidKey(key, false)
	})
}

// An operator runs the command on every machine, like the steps before it. Each sends its request to the same node.
func TestConcurrentRestoresThroughOneNodeAllSucceed(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
		keys := s.putNumberedProbes(0, "key", 8)
		s.copyBack(s.takeBackup(), s.getStorageMachines()...)
		s.startAllAndWait()
		var commands sync.WaitGroup
		restorer, failures := s.getProcess(7).Restorer, make([]error, 4)
		for index := range failures {
			commands.Go(func() {
				_, failures[index] = restorer.Restore(context.Background(), placement.RestoreOptions{GetName: getNodeName})
			})
		}
		commands.Wait()
		for _, err := range failures {
			s.requireNoError(err)
		}
		s.restartOnRequest()
		s.waitUntilReady(s.machines...)
		s.expectExactProbes(keys)
	})
}

// Node 3 is absent during the restore. It has the version of a restore or recovery that followed the backup, and the writes after that.
func TestRestoreOutranksTheVersionsAfterItsBackup(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, variant := range []string{"restore", "restore and later copy", "recovery"} {
		t.Run(variant, func(t *testing.T) {
			runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
				keys, absent := s.putNumberedProbes(0, "key", 8), s.machines[3]
				backup := s.copyRunningNodes()
				if variant == "recovery" {
					s.eraseMachines(s.machines[:2]...)
					s.recoverSet(0, heal.RecoverOptions{})
					s.waitUntilReady(s.machines...)
				} else {
					s.copyBack(backup, s.getStorageMachines()...)
					s.startAllAndWait()
					s.confirmRestore(0)
				}
				if s.changeProbes(keys); variant == "restore and later copy" {
					s.copyBack(s.copyRunningNodes(), absent)
				}
				s.copyBack(backup, s.machines[:3]...)
				s.startMachines(slices.Delete(slices.Clone(s.machines), 3, 4)...)
				time.Sleep(10 * time.Second)
				s.confirmRestore(0)
				// Without node 2, no quorum of voting disks can show that the set has forgotten the last boot of disk 3.
				s.crashMachines(s.machines[2])
				s.startMachines(absent)
				time.Sleep(10 * time.Second)
				_, err := s.runRestore(0, placement.RestoreOptions{})
				s.requireNoError(err)
				time.Sleep(10 * time.Second)
				s.startAll()
				s.waitUntilReady(s.machines...)
				s.expectExactProbes(keys)
				s.eraseMachines(s.machines[1])
				s.expectExactProbes(keys)
			})
		})
	}
}

// Every clock is a day ahead during the restore. A recovery with a lower version could give up no disk.
func TestRecoveryOutranksARestoreWithAFastClock(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
		s.putNumberedProbes(0, "key", 8)
		s.copyBack(s.copyRunningNodes(), s.getStorageMachines()...)
		s.startAllAndWait()
		for _, m := range s.machines {
			m.clockOffset.Store(int64(24 * time.Hour))
		}
		s.confirmRestore(0)
		for _, m := range s.machines {
			m.clockOffset.Store(0)
		}
		restoreVersion := s.inspectDisk(3).FinishedRecovery
		s.eraseMachines(s.machines[:2]...)
		s.recoverSet(0, heal.RecoverOptions{})
		s.waitUntilReady(s.machines...)
		if actual := s.inspectDisk(0).FinishedRecovery; actual <= restoreVersion {
			t.Errorf("the recovery has version %d, expected more than the restore's %d", actual, restoreVersion)
		}
	})
}

// The emptied node 1 reaches only node 3, and adopts its table from before the restore.
func TestRefusedRecoveryNamesTheRestoreThatAnEmptiedNodeHasMissed(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
		s.putNumberedProbes(0, "key", 1)
		expectContents := s.putObjectOfEachSize()
		s.copyBack(s.copyRunningNodes(), s.getStorageMachines()...)
		s.startMachines(slices.Delete(slices.Clone(s.machines), 3, 4)...)
		time.Sleep(10 * time.Second)
		s.confirmRestore(0)
		s.eraseMachines(s.machines[1])
		s.setRules(func(e rpctest.Envelope) rpctest.Action {
			if (e.From == 1 || e.From == 3) != (e.To == 1 || e.To == 3) {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		s.startAllAndWait()
		s.setRules()
		time.Sleep(10 * time.Second)
		_, err := s.getProcess(0).Moves.RecoverSet(context.Background(), 0, rebalance.RecoverOptions{GetName: getNodeName})
		if !errors.Is(err, heal.ErrRefused) || !strings.Contains(err.Error(), "shardwalk restore --confirm") {
			t.Fatalf("expected a refusal that names the restore command, actual %v", err)
		}
		_, err = s.runRestore(0, placement.RestoreOptions{})
		s.requireNoError(err)
		time.Sleep(10 * time.Second)
		s.recoverSet(0, heal.RecoverOptions{})
		s.waitUntilReady(s.machines...)
		expectContents()
	})
}
