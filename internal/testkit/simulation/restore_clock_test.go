package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/store/placement"
	"shardwalk/internal/testkit/slowtest"
)

var _ = registerMutations([]mutation{
	{"one clock decides the version of a restore", "TestOneWrongClockDoesNotReorderRestores", []sourceEdit{
		{"store/placement/restore_plan.go", "set.assignRecovery(plan.recoveries, plan.medianTime)", "set.assignRecovery(plan.recoveries, time.UnixMicro(surveys[0].UnixMicros))"},
	}},
	{"one clock decides the generation of a restore", "TestOneWrongClockDoesNotReorderRestores", []sourceEdit{
		{"store/placement/restore_steps.go", "max(request.UnixMillis, 0)", "max(r.tables.options.Client.Now().UnixMilli(), 0)"},
	}},
})

// Node 0 runs two restores of one backup, and its clock is wrong during one of them (I13). Node 3 misses the second.
func TestOneWrongClockDoesNotReorderRestores(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, clockOffsets := range [][2]time.Duration{{24 * time.Hour, 0}, {0, -24 * time.Hour}} {
		t.Run(fmt.Sprint("clockOffsets=", clockOffsets), func(t *testing.T) {
			runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
				restoreWithClockOffset := func(offset time.Duration) {
					time.Sleep(10 * time.Second)
					s.machines[0].clockOffset.Store(int64(offset))
					s.confirmRestore(0)
					s.machines[0].clockOffset.Store(0)
				}
				keys, absent := s.putNumberedProbes(0, "key", 8), s.machines[3]
				backup := s.copyRunningNodes()
				s.copyBack(backup, s.getStorageMachines()...)
				s.startAll()
				restoreWithClockOffset(clockOffsets[0])
				s.changeProbes(keys)
				s.copyBack(backup, s.machines[:3]...)
				s.startMachines(slices.Delete(slices.Clone(s.machines), 3, 4)...)
				restoreWithClockOffset(clockOffsets[1])
				// Without node 2, no quorum of voting disks can show that the set has forgotten the last boot of disk 3.
				s.crashMachines(s.machines[2])
				s.startMachines(absent)
				time.Sleep(10 * time.Second)
				_, err := s.runRestore(0, placement.RestoreOptions{})
				s.requireNoError(err)
				s.startAllAndWait()
				s.waitUntilReady(s.machines...)
				s.expectExactProbes(keys)
				s.eraseMachines(s.machines[1])
				s.expectExactProbes(keys)
			})
		})
	}
}
