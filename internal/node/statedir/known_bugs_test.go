package statedir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/testkit/knownbug"
)

func (m *machine) checkNoRevocations(index layout.NodeIndex) error {
	if _, err := os.Stat(filepath.Join(m.startNode(index), RevocationFileName)); err == nil {
		return errors.New("the node has kept the revocations of the drill")
	}
	return nil
}

// Nothing tells this machine from the only one that has survived for a restore, whose revocations must stay in force.
func TestKnownBugReplacementMachineAppliesTheRevocationsOfADrill(t *testing.T) {
	m := newMachine(t)
	m.writeFile(m.startNode(0), RevocationFileName, "drill")
	m.node.Host = "replacement"
	knownbug.ReportOutcome(t, "runbooks-1", m.checkNoRevocations(0))
}

// Nothing tells this directory from that of an added node at its upgrade, whose revocations must stay in force.
func TestKnownBugAddedMachineAppliesTheRevocationsOfADrillByAnEarlierRelease(t *testing.T) {
	m := newMachine(t)
	m.writeFile("state/peer", RevocationFileName, "drill")
	m.cluster.Nodes[1].IsAdded = true
	knownbug.ReportOutcome(t, "owners-6", m.checkNoRevocations(1))
}
