package simulation

import (
	"context"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
)

// The former machine's dial finds nothing, as in a partition, but the machine with the table's name still calls the other nodes.
func TestFormerNameIsRefusedWhileTheSuccessorCallsItsPeers(t *testing.T) {
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		former, m := s.renameAfterSplit(func() {}), s.machines[renamedNode]
		restoreNameAs := func(name string) error {
			s.crashMachines(m)
			m.name = name
			s.startAll()
			ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
			defer cancel()
			return s.getProcess(renamedNode).Moves.RestoreName(ctx, former, func(layout.Member) error { return nil })
		}
		if err, actual := restoreNameAs("successor"), s.getPlacement(renamedNode).Nodes[renamedNode].Name; err == nil || actual != "successor" {
			t.Fatalf("expected an error and the name of the running successor, actual %v and %q", err, actual)
		}
		s.requireNoError(restoreNameAs(""))
	})
}
