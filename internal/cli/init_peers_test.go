package cli

import (
	"slices"
	"testing"

	"shardwalk/internal/cluster/layout"
)

func TestFormatChecksItsGroupAndASample(t *testing.T) {
	for _, test := range []struct{ nodeCount, expectedNodeCount, expectedGroupCount int }{{16, 16, 1}, {48, 26, 3}, {992, 31, 16}} {
		cluster, err := layout.New(layout.Shape{DiskCounts: slices.Repeat([]int{1}, test.nodeCount), SetSize: 16, Parity: 4})
		if err != nil {
			t.Fatal(err)
		}
		checked, groups := selectCheckedNodes(cluster, 0), map[uint64]bool{}
		for _, node := range checked {
			groups[cluster.GetPlacement().FindGroup(node).ID] = true
		}
		if len(checked) != test.expectedNodeCount || len(groups) != test.expectedGroupCount {
			t.Errorf("%+v: actual nodes %v in %d groups", test, checked, len(groups))
		}
	}
}
