package layout

import (
	"slices"
	"testing"
)

func TestEveryKnownSetHasServingSets(t *testing.T) {
	cluster, err := New(Shape{DiskCounts: []int{2, 2, 2, 2}, SetSize: 4, Parity: 1})
	if err != nil {
		t.Fatal(err)
	}
	table := cluster.GetPlacement().NewSuccessor()
	parent, first := table.Sets[0], table.NextSet
	middle := parent.Range.End / 2
	move := Move{Parent: parent, Children: []Set{
		{ID: first, Range: HashRange{End: middle}, Disks: parent.Disks},
		{ID: first + 1, Range: HashRange{Start: middle, End: parent.Range.End}, Disks: parent.Disks},
	}}
	assertDescendants := func(expected map[SetIndex][]SetIndex) {
		t.Helper()
		if err := cluster.AdoptTable(table); err != nil {
			t.Fatal(err)
		}
		for id, expectedIDs := range expected {
			actual := cluster.GetPlacement().GetDescendants(id)
			if !slices.EqualFunc(actual, expectedIDs, func(set Set, id SetIndex) bool { return set.ID == id }) {
				t.Errorf("table %d, set %d: expected %v, actual %v", table.Version, id, expectedIDs, actual)
			}
		}
	}
	table.Moves, table.NextSet = []Move{move}, first+2
	assertDescendants(map[SetIndex][]SetIndex{0: {0}, first: {0}, first + 1: {0}})
	table = table.NewSuccessor()
	table.SwitchMove(move)
	assertDescendants(map[SetIndex][]SetIndex{0: {first, first + 1}, first: {first}, first + 1: {first + 1}})
}
