package simulation

import (
	"fmt"
	"testing"
	"time"
)

var _ = registerMutations([]mutation{
	{"a restore assumes that sets without hash 0 were moved", "TestRestoreOfOnlySetsWithoutHashZeroIsRefused", []sourceEdit{
		{"store/placement/restore_plan.go", "if !plan.needsRestoreID && newest != nil", "if false && newest != nil"},
	}},
})

// restoreSecondSet writes laterKeys, and then restores nodes 4 to 7 of topologyTwoGroups while the other nodes keep running.
func (s *script) restoreSecondSet(backup diskBackup) (laterKeys []string) {
	laterKeys = s.putNumberedProbes(0, "later", 16)
	s.crashMachines(s.machines[4:8]...)
	s.dropHeldMessages()
	for _, m := range s.machines[4:8] {
		s.restore(m, backup[m])
	}
	s.startAllAndWait()
	return laterKeys
}

// The restored nodes have no sync marks, and the others have started startCount times since the backup, as after a move.
func TestRestoreOfOnlySetsWithoutHashZeroIsRefused(t *testing.T) {
	t.Parallel()
	for startCount := range 2 {
		t.Run(fmt.Sprint("startCount=", startCount), func(t *testing.T) {
			runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
				keys := s.putNumberedProbes(0, "key", 8)
				backup := s.copyRunningNodes()
				if startCount == 1 {
					backup = s.takeBackup()
				}
				s.restoreSecondSet(backup)
				s.expectRefusedRestore("add --keep-access-keys")
				time.Sleep(5 * time.Second)
				s.expectRestoreNotice(s.machines...)

				s.copyBack(backup, s.getStorageMachines()...)
				s.startAllAndWait()
				s.confirmRestore(0)
				s.expectExactProbes(keys)
			})
		})
	}
}
