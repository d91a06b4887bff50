package simulation

import (
	"context"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/record"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that a decided placement table reaches every node, and outlives its set.

var _ = registerMutations([]mutation{
	{"nodes exchange tables only with their usual peers", "TestEverySubsetOfNodesLearnsAMissedTable", []sourceEdit{
		{"store/placement/peers.go", "count, interval := 1, distantPeerInterval", "count, interval := 0, distantPeerInterval"},
	}},
})

// Each subset of the storage nodes misses one announcement. Nodes that only ask each other would never find out.
func TestEverySubsetOfNodesLearnsAMissedTable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newQuietScenario(topology5Plus2), func(s *script) {
		for missing := layout.DiskMask(1); missing <= s.layout.AllDisks(); missing++ {
			s.setRules(matchRequests(rpctest.Drop, tableExchangeMethod, func(envelope rpctest.Envelope) bool {
				return missing.Has(layout.DiskIndex(envelope.From)) != missing.Has(layout.DiskIndex(envelope.To))
			}))
			s.requireNoError(s.getProcess(7).Moves.SetPaused(context.Background(), false))
			time.Sleep(10 * time.Millisecond)
			s.setRules()
			expected, deadline := s.observeTable().Version, time.Now().Add(50*time.Second)
			for node := range s.machines {
				for s.getProcess(node).Client.Layout.GetPlacement().Version != expected {
					if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
						t.Errorf("node %d lacks table %d, which the nodes in the mask %07b missed", node, expected, missing)
						return
					}
				}
			}
		}
	})
}

func TestRecoveryRestoresThePlacementTable(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		expected := s.observeTable()
		tableSet := expected.LocateHash(0)
		for _, m := range s.getMachinesOfSet(tableSet) {
			s.crash(m)
			s.emptyDisks(m)
		}
		s.recoverSet(tableSet, heal.RecoverOptions{})
		s.waitUntil("the set stores the table again", func() bool {
			scope := record.BucketID(s.observeTable().GetBranch().ID)
			start, end := record.NewKey(record.SpaceTable, scope, "d"), record.NewKey(record.SpaceTable, scope, "e")
			stored, err := s.getProcess(4).Walker.ScanSet(context.Background(), tableSet, start, end, 1)
			return err == nil && len(stored.Entries) == 1
		})
		s.changeNodes(nil, s.machines[:4])
		s.waitUntilMoved()
		if actual := s.observeTable(); actual.SetCount() != expected.SetCount() || actual.FindGroup(0) != nil {
			t.Errorf("expected %d sets and none on node 0, actual %+v", expected.SetCount(), actual.Table)
		}
	})
}
