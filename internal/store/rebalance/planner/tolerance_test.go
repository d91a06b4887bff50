package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shardwalk/internal/cluster/layout"
)

// checkHandoffTolerance requires that the reported number of nodes, or one drive for each unit of parity, hold up at most P disks of a child (I16).
func (c *testCluster) checkHandoffTolerance(plan *Plan) {
	for _, move := range plan.Table.Moves {
		for _, child := range move.Children {
			nodeDisks, driveDisks := map[layout.NodeIndex]layout.DiskMask{}, map[layout.Drive]layout.DiskMask{}
			for index := range c.layout.AllDisks().All() {
				for _, drive := range []layout.Drive{move.Parent.Disks[index].Drive, child.Disks[index].Drive} {
					nodeDisks[drive.Node], driveDisks[drive] = nodeDisks[drive.Node].With(index), driveDisks[drive].With(index)
					if nodeDisks[drive.Node].Count()*slices.Min(plan.NodeTolerances[:]) > c.layout.Parity() || driveDisks[drive].Count() > 1 {
						c.t.Fatalf("drive %v or its node holds up too many disks: tolerances=%v, sources=%v, targets=%v", drive, plan.NodeTolerances, move.Parent.Disks, child.Disks)
					}
				}
			}
		}
	}
}

// applyPlan checks each plan. Some removals are refused, because too few nodes would be left.
func TestHandoffsKeepTheReportedTolerance(t *testing.T) {
	for _, shape := range []struct{ nodeCount, driveCount, setSize int }{{4, 1, 4}, {7, 4, 4}, {6, 1, 6}, {4, 2, 8}, {8, 1, 8}, {6, 4, 12}, {4, 8, 16}, {8, 4, 16}, {16, 1, 16}} {
		for seed := range uint64(10) {
			random, c, removedCount := rand.New(rand.NewPCG(seed, 0)), newTestCluster(t, shape.nodeCount, shape.driveCount, shape.setSize, 0.1), 0
			for range 4 {
				if random.IntN(3) == 0 {
					if _, err := c.removeNodes(removedCount, 1); err == nil {
						removedCount++
					}
				} else if _, err := c.addNodes(1+random.IntN(4), shape.driveCount, terabyte); err != nil {
					t.Errorf("%+v, seed=%d: %v", shape, seed, err)
				}
			}
		}
	}
}

// Node 1 hands disk 1 to node 4, and receives disk 0. Disks 2 and 3 take over their directories.
func TestUnalignedChildOfAnEarlierReleaseIsReplaced(t *testing.T) {
	c := newTestCluster(t, 4, 1, 4, 0.1)
	table := c.layout.GetPlacement().NewSuccessor()
	newLocation := func(node layout.NodeIndex, origin layout.SetIndex) layout.Location {
		return layout.Location{Drive: layout.Drive{Node: node}, Origin: origin}
	}
	children := []layout.Set{{ID: 1, Range: table.Sets[0].Range, Disks: []layout.Location{newLocation(1, 1), newLocation(4, 1), newLocation(2, 0), newLocation(3, 0)}}}
	table.Moves, table.NextSet = []layout.Move{{Parent: table.Sets[0], Children: children}}, 2
	if !AlignMoves(table) || AlignMoves(table) || children[0].ID != 1 {
		t.Fatalf("expected exactly one change, and none of the earlier table's children %+v", children)
	}
	expected := []layout.Location{newLocation(4, 2), newLocation(1, 2), newLocation(2, 0), newLocation(3, 0)}
	if actual := table.Moves[0].Children[0]; actual.ID != 2 || table.NextSet != 3 || !slices.Equal(actual.Disks, expected) {
		t.Errorf("expected set 2 on %v, actual %+v with nextSet=%d", expected, actual, table.NextSet)
	}
}

// Each node holds one disk of the set that serves, and node 0 is still the source of two.
func TestReportedToleranceIncludesUnfinishedHandoffs(t *testing.T) {
	c := newTestCluster(t, 8, 1, 8, 0.1)
	table := c.layout.GetPlacement().NewSuccessor()
	parent := layout.Set{Disks: slices.Clone(table.Sets[0].Disks)}
	parent.Disks[1].Node = 0
	table.Handoffs = []layout.Move{{Parent: parent, Children: table.Sets}}
	if plan, err := c.applyPlan(table); err != nil || plan.NodeTolerances != [2]int{1, 2} {
		t.Errorf("expected the tolerances 1 and 2, actual plan %+v, error %v", plan, err)
	}
}
