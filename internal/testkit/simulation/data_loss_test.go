package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

// Node 5 cannot fetch the end of its copy, so its set retires it and finishes the handoff. Then it cannot register.
func TestRetiredCopyCountsAsLostUntilItHasHealed(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.settings.Maintenance.RetireAfter = time.Second
	runMoveScript(t, scenario, func(s *moveScript) {
		faults := newInjector(s.cluster)
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(isolateNodes(5))
		s.waitUntil("the handoff is finished", func() bool { return len(s.observeTable().Handoffs) == 0 })
		if faults.mayDamage(s.machines[6]) {
			t.Error("node 6 may lose its data beside a retired copy")
		}
		s.setRules(matchAll(rpctest.Hold, diskapi.Scan.ID))
		s.waitUntil("the copy starts blank", func() bool { return s.inspect(s.observeTable().GetDisks(5)[0]) != nil })
		if faults.mayDamage(s.machines[6]) {
			t.Error("node 6 may lose its data beside a blank disk")
		}
		s.setRules()
		s.waitUntilReady(s.machines...)
		if !faults.mayDamage(s.machines[6]) {
			t.Error("node 6 may not lose its data in a healthy set")
		}
		s.crash(s.machines[6])
		s.readAndList(s.strict)
	})
}
