package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
)

// All machines of set 1 are lost twice, with their state directories. Only set 0 knows of the first recovery.
func TestOtherSetsRevealAnExcludedDisk(t *testing.T) {
	t.Parallel()
	for name, lostSets := range map[string][]layout.SetIndex{"set 0 serves": {1}, "set 0 is recovered afterwards": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topologyTwoGroups), func(s *script) {
				original, machines := s.backUp(4), s.getMachinesOfSet(1)
				for _, set := range lostSets {
					s.eraseMachines(s.getMachinesOfSet(set)[:2]...)
				}
				for _, set := range lostSets {
					s.recoverSet(set, heal.RecoverOptions{})
				}
				s.eraseMachines(machines...)
				s.restore(machines[0], original)
				s.startAll()
				time.Sleep(5 * time.Second)
				s.expectError(s.recoverWithout(0, 1), heal.ErrRefused)
				if report := s.recoverSet(1, heal.RecoverOptions{UsesExcludedDisks: true}); len(report.Survivors) != 1 {
					t.Errorf("expected one survivor, actual %v", report.Survivors)
				}
				s.expectProbes(0, s.putProbes(s.machines...))
			})
		})
	}
}

// expectExcludedDiskIsRefused loses the machines of set 1 again. restoreOriginal puts back disk 0 from before its recovery.
func (s *script) expectExcludedDiskIsRefused(restoreOriginal func()) {
	s.waitUntilReady(s.machines...)
	time.Sleep(5 * time.Second)
	s.eraseMachines(s.getMachinesOfSet(1)...)
	restoreOriginal()
	s.startAll()
	time.Sleep(5 * time.Second)
	if err := s.recoverWithout(0, 1); !errors.Is(err, heal.ErrRefused) || !strings.Contains(err.Error(), "gave up the disks [0]") {
		s.test.Errorf("expected the refusal of disk 0, actual %v", err)
	}
}

// The command ends after the disks have received its request. They finish without it.
func TestInterruptedRecoveryIsRecordedInOtherSets(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topologyTwoGroups), func(s *script) {
		original, machines := s.backUp(4), s.getMachinesOfSet(1)
		s.eraseMachines(machines[:2]...)
		s.startAll()
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		s.setRules(matchRequests(rpctest.Deliver, diskapi.Recover.ID, func(rpctest.Envelope) bool {
			time.AfterFunc(10*time.Millisecond, cancel)
			return false
		}))
		_, err := s.getProcess(0).Heal.RecoverSet(ctx, 1, heal.RecoverOptions{})
		s.expectError(err, context.Canceled)
		s.expectExcludedDiskIsRefused(func() { s.restore(machines[0], original) })
	})
}

// Set 0 has two empty drives during the recovery of set 1, and then gets its own back.
func TestRecoveryIsRecordedInASetThatReturns(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topologyTwoGroups), func(s *script) {
		original, machines, returning := s.backUp(4), s.getMachinesOfSet(1), s.getMachinesOfSet(0)[2:]
		s.crashMachines(returning...)
		restoreMachines := s.backUpMachines(returning...)
		s.eraseMachines(slices.Concat(returning, machines[:2])...)
		s.recoverSet(1, heal.RecoverOptions{})
		time.Sleep(time.Minute)
		s.crashMachines(returning...)
		restoreMachines()
		s.startAll()
		s.expectExcludedDiskIsRefused(func() { s.restore(machines[0], original) })
	})
}

// The operator undoes a recovery with all the old drives. They survive the next loss, and set 0 has never been recovered.
func TestRecoveryAcceptsDisksThatHaveServedSinceTheLastOne(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topologyTwoGroups), func(s *script) {
		machines := s.getMachinesOfSet(1)
		s.crashMachines(machines...)
		restoreMachines := s.backUpMachines(machines...)
		s.eraseMachines(machines...)
		s.recoverSet(1, heal.RecoverOptions{})
		s.crashMachines(machines...)
		restoreMachines()
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.crashMachines(machines...)
		s.eraseMachines(machines[:2]...)
		if report := s.recoverSet(1, heal.RecoverOptions{}); len(report.Survivors) != 2 {
			t.Errorf("expected two survivors, actual %v", report.Survivors)
		}
		report, err := s.getProcess(0).Heal.RecoverSet(context.Background(), 0, heal.RecoverOptions{DryRun: true})
		if s.requireNoError(err); !strings.Contains(report.Unknown, "this list is complete") {
			t.Errorf("expected a complete report for set 0, actual %q", report.Unknown)
		}
	})
}
