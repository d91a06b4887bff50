package simulation

import (
	"context"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
)

// The former machine's dial finds nothing, as in a partition, but the machine with the table's name still calls the other nodes.
func TestFormerNameIsRefusedWhileTheSuccessorCallsItsPeers(t *testing.T) {
	t.Parallel()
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

// For a moment no node with a recent call from the successor answers, as in a wide cluster whose usual peer restarts.
func TestFormerNameIsRefusedAfterABriefSilenceOfTheSuccessor(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		const exchangeMethodID = 130
		former, m := s.renameAfterSplit(func() {}), s.machines[renamedNode]
		s.crashMachines(m)
		m.name = "successor"
		s.startAll()
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		defer cancel()
		moves, result := s.getProcess(renamedNode).Moves, make(chan error, 1)
		go func() { result <- moves.RestoreName(ctx, former, func(layout.Member) error { return nil }) }()
		time.Sleep(15 * time.Second)
		s.setRules(matchAll(rpctest.Drop, exchangeMethodID))
		time.Sleep(2 * time.Second)
		s.setRules()
		if err, actual := <-result, s.getPlacement(renamedNode).Nodes[renamedNode].Name; err == nil || actual != "successor" {
			t.Fatalf("expected an error and the name of the running successor, actual %v and %q", err, actual)
		}
	})
}
