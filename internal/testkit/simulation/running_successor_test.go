package simulation

import (
	"context"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
)

// The former machine's dial finds nothing, as in a partition, but the machine with the table's host still calls the other nodes.
func TestFormerHostIsRefusedWhileTheSuccessorCallsItsPeers(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		former, m := s.changeHostAfterSplit(func() {}), s.machines[movedNode]
		restoreHostAs := func(host string) error {
			s.crashMachines(m)
			m.host = host
			s.startAll()
			ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
			defer cancel()
			return s.getProcess(movedNode).Tables.RestoreHost(ctx, former, func(layout.Member) error { return nil })
		}
		if err, actual := restoreHostAs("successor"), s.getPlacement(movedNode).Nodes[movedNode].Host; err == nil || actual != "successor" {
			t.Fatalf("expected an error and the host of the running successor, actual %v and %q", err, actual)
		}
		s.requireNoError(restoreHostAs(""))
	})
}

// For a moment no node with a recent call from the successor answers, as in a wide cluster whose usual peer restarts.
func TestFormerHostIsRefusedAfterABriefSilenceOfTheSuccessor(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		const exchangeMethodID = 130
		former, m := s.changeHostAfterSplit(func() {}), s.machines[movedNode]
		s.crashMachines(m)
		m.host = "successor"
		s.startAll()
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		defer cancel()
		tables, result := s.getProcess(movedNode).Tables, make(chan error, 1)
		go func() { result <- tables.RestoreHost(ctx, former, func(layout.Member) error { return nil }) }()
		time.Sleep(15 * time.Second)
		s.setRules(matchAll(rpctest.Drop, exchangeMethodID))
		time.Sleep(2 * time.Second)
		s.setRules()
		if err, actual := <-result, s.getPlacement(movedNode).Nodes[movedNode].Host; err == nil || actual != "successor" {
			t.Fatalf("expected an error and the host of the running successor, actual %v and %q", err, actual)
		}
	})
}
