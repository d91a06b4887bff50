package placement

import (
	"fmt"
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk"
)

func TestAdviceEmptiesOnlyNodesWhoseSetsServeWithoutThem(t *testing.T) {
	const undecided = "either side may have writes"
	// Node n has a disk of set n/4. In states, "v" is a voting disk, "w" a waiting one, and "-" an absent node.
	for name, test := range map[string]struct {
		states   string
		strays   []layout.NodeIndex
		expected string
	}{
		"stray waits":                   {"vvvw", []layout.NodeIndex{3}, "in service without node3,"},
		"stray votes without a quorum":  {"vvvv", []layout.NodeIndex{3}, "in service without node3,"},
		"strays serve":                  {"vvvw", []layout.NodeIndex{0, 1, 2}, "in service without node3,"},
		"only the stray votes":          {"ww-v", []layout.NodeIndex{3}, undecided},
		"strays serve only another set": {"w---vvvv", []layout.NodeIndex{4, 5, 6, 7}, undecided},
		"each side serves a set":        {"vvvvvvvv", []layout.NodeIndex{4, 5, 6, 7}, undecided},
	} {
		surveys := make([]*nodeSurvey, len(test.states))
		for node, state := range test.states {
			if state != '-' {
				status := &disk.CopyStatus{}
				status.State.IsVoting = state == 'v'
				surveys[node] = &nodeSurvey{HasData: true, Disks: []*diskSurvey{{ID: layout.DiskID{Set: layout.SetIndex(node / 4)}, CopyStatus: status}}}
			}
		}
		options := &RestoreOptions{GetName: func(node layout.NodeIndex) string { return fmt.Sprint("node", node) }}
		if actual := adviseOnStrays(surveys, test.strays, 1, 3, options); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: expected %q, actual %q", name, test.expected, actual)
		}
	}
}
