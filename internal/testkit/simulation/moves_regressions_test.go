package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/config"
)

var _ = registerMutations([]mutation{
	{"second move reveals foreign keys", "TestForeignKeysStayHiddenInASecondMove", []sourceEdit{
		{"disk/handoff.go", "state.Handoff.HasForeignKeys || isNarrowed", "isNarrowed"},
	}},
})

// A child of a split moves one disk, with an unchanged range, before its other disks have deleted their foreign keys.
func TestForeignKeysStayHiddenInASecondMove(t *testing.T) {
	scenario := newQuietScenario(topology3Plus1)
	scenario.spareNodeCount, scenario.settings.Maintenance.MoveBytesPerSecond = 5, 16*config.KiB
	runMoveScript(t, scenario, func(s *moveScript) {
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(matchRequests(rpctest.Drop, moveReportMethod, func(envelope rpctest.Envelope) bool { return envelope.From != 4 }))
		s.waitUntilChildrenVote()
		runConcurrently(s.keys[:12], s.strict, func(c *client, key string) { c.deleteObject(key) })
		s.changeNodes(s.machines[9:], s.machines[3:4])
		time.Sleep(20 * time.Second)
		s.setRules()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}
