package placement

import (
	"errors"
	"testing"
	"testing/synctest"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/replication/quorum"
)

func TestClusterRestartIsInheritedOnlyFromATableNode(t *testing.T) {
	const tableNode, otherTableNode, gateway = 0, 1, 4
	cluster := newTestLayout(t)
	own := cluster.GetPlacement().Lineage
	for name, test := range map[string]struct {
		node     layout.NodeIndex
		offer    tableOffer
		expected bool
	}{
		"voting table node":     {tableNode, tableOffer{Lineage: own, Node: otherTableNode, IsClusterRestartRecorded: true, HasVotingDisk: true}, true},
		"no record":             {tableNode, tableOffer{Lineage: own, Node: otherTableNode, HasVotingDisk: true}, false},
		"other table":           {tableNode, tableOffer{Lineage: layout.Lineage{Version: 1}, Node: otherTableNode, IsClusterRestartRecorded: true, HasVotingDisk: true}, false},
		"other node":            {tableNode, tableOffer{Lineage: own, Node: gateway, IsClusterRestartRecorded: true, HasVotingDisk: true}, false},
		"no vote, at proposer":  {tableNode, tableOffer{Lineage: own, Node: otherTableNode, IsClusterRestartRecorded: true}, false},
		"no vote, at a gateway": {gateway, tableOffer{Lineage: own, Node: otherTableNode, IsClusterRestartRecorded: true}, true},
	} {
		state := newRestartState(cluster, test.node)
		state.inherit(&test.offer)
		if actual := state.hasLastRestart(); actual != test.expected {
			t.Errorf("%s: expected %t, actual %t", name, test.expected, actual)
		}
	}
}

func TestWritesAwaitTheRecordAndCommitsItsConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := newRestartState(newTestLayout(t), 0)
		if err := state.waitUntilWritable(t.Context()); !errors.Is(err, quorum.ErrNoQuorum) {
			t.Fatalf("before the record: expected %v, actual %v", quorum.ErrNoQuorum, err)
		}
		state.markRecorded()
		if writeErr, commitErr := state.waitUntilWritable(t.Context()), state.checkCommit(); writeErr != nil || !errors.Is(commitErr, errTableUnconfirmed) {
			t.Fatalf("before the confirmation: expected only a refused commit, actual %v and %v", writeErr, commitErr)
		}
		state.isConfirmed.Store(true)
		state.noteChangedDrive()
		if err := state.checkCommit(); err != nil || state.hasLastRestart() {
			t.Fatalf("after a change of a drive: error %v, hasLastRestart=%t", err, state.hasLastRestart())
		}
	})
}
