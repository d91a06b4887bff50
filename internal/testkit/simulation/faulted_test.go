package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/testkit/slowtest"
)

// destroyIndexes deletes the MANIFEST of each index of machines whose path contains pathPart, while their nodes are down.
func (s *moveScript) destroyIndexes(pathPart string, machines ...*machine) {
	for _, m := range machines {
		s.crash(m)
		for _, path := range listFiles(m.storage, m.paths[0]) {
			if strings.Contains(path, pathPart) && strings.Contains(path, "MANIFEST-") {
				s.requireNoError(m.storage.Remove(path))
			}
		}
	}
	s.setRules()
	s.startAll()
	time.Sleep(time.Minute)
}

// recoverWithoutLoss runs the dry run for all sets, and then the recovery. The copied child comes first, because the
// recovery of its sibling is refused while its disks wait to release their sources.
func (s *moveScript) recoverWithoutLoss() {
	sets := s.observeTable().Sets
	for _, isDryRun := range []bool{true, false} {
		for _, set := range slices.Backward(sets) {
			report, err := s.getProcess(4).Moves.RecoverSet(context.Background(), set.ID, rebalance.RecoverOptions{
				RecoverOptions: heal.RecoverOptions{DryRun: isDryRun}, GetName: func(node layout.NodeIndex) string { return s.machines[node].getEndpoint() },
			})
			// The shards of a faulted source count as failed reads.
			if err != nil || slices.ContainsFunc(report.Lost, func(lost heal.LostObject) bool { return !lost.HasReadErrors }) || report.IntactCount+len(report.Lost) == 0 {
				s.test.Fatalf("set %d, isDryRun=%t: expected only intact objects, actual error %v, report %+v%s", set.ID, isDryRun, err, report, s.describeDisks())
			}
		}
	}
	s.requireMovedData(s.machines[4:5])
}

func TestRecoveryOfFaultedDisksAfterAMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, pathPart := range map[string]string{"roots": "/disk0/shardwalk-index", "subdirectories": "shardwalk-set-", "both": ""} {
		t.Run(name, func(t *testing.T) {
			scenario := newQuietScenario(topology3Plus1)
			scenario.settings.Storage.SmallObjectBytes = 0
			runMoveScript(t, scenario, func(s *moveScript) {
				s.startSplit()
				s.waitUntilMoved()
				s.destroyIndexes(pathPart, s.machines[0], s.machines[1], s.machines[5], s.machines[6])
				s.recoverWithoutLoss()
			})
		})
	}
}

func TestRecoveryOfFaultedDisksAtEachStepOfAMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, step := range listMoveSteps() {
		for name, damage := range map[string]struct{ firstNode, removedCount int }{"sources": {0, 0}, "removed-sources": {0, 4}, "targets": {5, 0}} {
			t.Run(step.name+"/"+name, func(t *testing.T) {
				t.Parallel()
				scenario := newQuietScenario(topology3Plus1)
				scenario.settings.Storage.SmallObjectBytes = 0
				runMoveScript(t, scenario, func(s *moveScript) {
					s.startHeldMove(s.machines[5:], s.machines[:damage.removedCount])
					s.runUntilStep(step)
					s.destroyIndexes("", s.machines[damage.firstNode:][:2]...)
					s.recoverWithoutLoss()
				})
			})
		}
	}
}
