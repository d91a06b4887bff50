package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
)

// All machines of set 1 are lost twice, with their cache directories. Only set 0 knows of the first recovery.
func TestOtherSetsRevealAGivenUpDisk(t *testing.T) {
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
				if report := s.recoverSet(1, heal.RecoverOptions{UseGivenUpDisks: true}); len(report.Survivors) != 1 {
					t.Errorf("expected one survivor, actual %v", report.Survivors)
				}
				s.expectProbes(0, s.putProbes(s.machines...))
			})
		})
	}
}

// The operator undoes a recovery with all the old drives. They survive the next loss, and set 0 has never been recovered.
func TestRecoveryAcceptsDisksThatHaveServedSinceTheLastOne(t *testing.T) {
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
