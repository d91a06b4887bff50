package planner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
)

const terabyte = 1 << 40

// testCluster applies plans at once.
type testCluster struct {
	t      *testing.T
	layout *layout.Layout
	// capacities has the size of each node's drives, and diskBytes that of a disk with all keys.
	capacities []uint64
	diskBytes  float64
	// hasLargeObjects puts the bytes in shard files, which a split does not rewrite.
	hasLargeObjects bool
	// foreignBytes is the size of other programs' files on each drive.
	foreignBytes uint64
	// downNodes report no usage.
	downNodes []layout.NodeIndex
	// racks and the next fields go into the Input of each plan.
	racks                                layout.Racks
	acceptsRackRisk, allowsPartialRepair bool
}

func newTestCluster(t *testing.T, nodeCount, driveCount, setSize int, usedFraction float64) *testCluster {
	cluster, err := layout.New(layout.Shape{DiskCounts: slices.Repeat([]int{driveCount}, nodeCount), SetSize: setSize, Parity: setSize / 4})
	if err != nil {
		t.Fatal(err)
	}
	return &testCluster{t: t, layout: cluster, capacities: slices.Repeat([]uint64{terabyte}, nodeCount), diskBytes: usedFraction * terabyte * float64(cluster.GetPlacement().SetCount())}
}

func (c *testCluster) addNodes(count, driveCount int, capacity uint64) (*Plan, error) {
	table := c.layout.GetPlacement().NewSuccessor()
	c.capacities = c.capacities[:len(table.Nodes)]
	for range count {
		table.Nodes, c.capacities = append(table.Nodes, layout.Member{Drives: make([]string, driveCount), State: layout.NodeActive}), append(c.capacities, capacity)
	}
	return c.applyPlan(table)
}

func (c *testCluster) removeNodes(first, count int) (*Plan, error) {
	table := c.layout.GetPlacement().NewSuccessor()
	for node := first; node < first+count; node++ {
		table.Nodes[node].State = layout.NodeDraining
	}
	return c.applyPlan(table)
}

func (c *testCluster) applyPlan(table *layout.Table) (*Plan, error) {
	input := Input{
		Table: table, Parity: c.layout.Parity(), Usages: map[layout.NodeIndex][]DriveUsage{},
		GetName: func(node layout.NodeIndex) string { return fmt.Sprint("node", node) },
		Racks:   c.racks, AcceptsRackRisk: c.acceptsRackRisk, AllowsPartialRepair: c.allowsPartialRepair,
	}
	for node, member := range table.Nodes {
		input.Usages[layout.NodeIndex(node)] = slices.Repeat([]DriveUsage{{TotalBytes: c.capacities[node], AvailableBytes: c.capacities[node] - c.foreignBytes}}, len(member.Drives))
	}
	for _, set := range table.Sets {
		for _, location := range set.Disks {
			usage, size := &input.Usages[location.Node][location.Index], set.Range.GetShare()*c.diskBytes
			if usage.Share += set.Range.GetShare(); c.hasLargeObjects {
				usage.ShardBytes += int64(size)
			} else {
				usage.IndexBytes += int64(size)
			}
			usage.AvailableBytes -= min(uint64(size), usage.AvailableBytes)
		}
	}
	for _, node := range c.downNodes {
		delete(input.Usages, node)
	}
	plan, err := NewPlan(input)
	if err != nil {
		return nil, err
	}
	c.checkHandoffTolerance(plan)
	c.checkRackTolerance(plan)
	final := plan.Table.NewSuccessor()
	for _, move := range plan.Table.Moves {
		final.SwitchMove(move)
	}
	final.Handoffs = nil
	for node := range final.Nodes {
		if final.Nodes[node].State == layout.NodeDraining {
			final.Nodes[node].State = layout.NodeRemoved
		}
	}
	if err := c.layout.AdoptTable(final); err != nil {
		c.t.Fatal(err)
	}
	c.checkSets(max(countMaxDisksPerNode(table.Sets), c.layout.Parity()))
	return plan, nil
}

func (c *testCluster) checkSets(maxDisksPerNode int) {
	placement, owners := c.layout.GetPlacement(), map[layout.DiskID]bool{}
	for _, set := range placement.Sets {
		isUsed := map[layout.Drive]bool{}
		for index, location := range set.Disks {
			directory := layout.DiskID{Set: location.Origin, Index: layout.DiskIndex(index)}
			if isUsed[location.Drive] || owners[directory] || placement.Nodes[location.Node].State != layout.NodeActive {
				c.t.Fatalf("disk %d shares a drive or a directory, or is on a removed node: %+v", index, set)
			}
			isUsed[location.Drive], owners[directory] = true, true
		}
	}
	if actual := countMaxDisksPerNode(placement.Sets); actual > maxDisksPerNode {
		c.t.Fatalf("a node holds %d disks of a set, expected at most %d", actual, maxDisksPerNode)
	}
}

func (c *testCluster) expectPlan(maxImbalance, maxMovedRatio float64, maxSetCount, groupCount int) func(*Plan, error) {
	return func(plan *Plan, err error) {
		c.t.Helper()
		if err != nil {
			c.t.Fatal(err)
		}
		ratio, groups := float64(plan.MovedBytes)/float64(plan.MinimumBytes), c.layout.GetPlacement().Groups()
		description := fmt.Sprintf("imbalance=%.3f, movedRatio=%.2f, rewrittenRatio=%.2f, setCounts=%v, groupCount=%d",
			plan.Imbalance, ratio, float64(plan.RewrittenBytes)/float64(plan.MinimumBytes), plan.SetCounts, len(groups))
		c.t.Log(description)
		if plan.Imbalance > maxImbalance || ratio > maxMovedRatio || plan.SetCounts[1] > maxSetCount || groupCount != 0 && len(groups) != groupCount || plan.UnusedNodeCount > 0 {
			c.t.Errorf("the plan exceeds its limits, or leaves %d nodes unused: %s", plan.UnusedNodeCount, description)
		}
	}
}

func TestWholeGroupsMoveTheMinimumAndStaySeparate(t *testing.T) {
	c := newTestCluster(t, 48, 8, 16, 0.4)
	c.expectPlan(1.001, 1.001, 48, 4)(c.addNodes(16, 8, terabyte))
	c.expectPlan(1.001, 1.001, 48, 3)(c.removeNodes(48, 16))
	c.expectPlan(1.001, 1.001, 48, 4)(c.addNodes(16, 8, terabyte))
	c.expectPlan(1.001, 1.001, 64, 3)(c.removeNodes(0, 16))
	c.expectPlan(1.06, 1.06, 120, 5)(c.addNodes(32, 3, 4*terabyte))
}

func TestAnyNumberOfNodesIsUsed(t *testing.T) {
	for _, test := range []struct{ nodeCount, driveCount, setSize, addedCount int }{
		{4, 2, 8, 1}, {4, 2, 8, 4}, {4, 1, 4, 2}, {8, 2, 8, 3}, {16, 1, 16, 1}, {16, 2, 16, 4}, {16, 8, 16, 1}, {48, 8, 16, 1}, {48, 8, 16, 4}, {240, 1, 16, 16},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newTestCluster(t, test.nodeCount, test.driveCount, test.setSize, 0.3)
			c.expectPlan(1.1, 2.1, 200, 0)(c.addNodes(test.addedCount, test.driveCount, terabyte))
			c.expectPlan(1.21, 2.1, 200, 0)(c.removeNodes(0, test.addedCount))
		})
	}
}

func TestUnsafePlansAreRefusedWithAlternatives(t *testing.T) {
	for _, test := range []struct {
		nodeCount, driveCount, setSize, removedCount int
		usedFraction                                 float64
		expected                                     []string
	}{
		{4, 2, 4, 1, 0.1, []string{"one would hold 2 of a set's 4 disks", "add nodes first"}},
		{6, 2, 4, 3, 0.1, []string{"one would hold 2", "remove only 2 nodes, such as node0,node1"}},
		{4, 1, 4, 1, 0.1, []string{"fewer drives would be left"}},
		{8, 1, 4, 4, 0.6, []string{"would receive", "add nodes first"}},
	} {
		_, err := newTestCluster(t, test.nodeCount, test.driveCount, test.setSize, test.usedFraction).removeNodes(0, test.removedCount)
		for _, expected := range test.expected {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%+v: error=%v, expected it to contain %q", test, err, expected)
			}
		}
	}
}

func TestGrowthWithoutSpaceForARewriteNamesThatCause(t *testing.T) {
	for addedCount := 1; addedCount <= 3; addedCount++ {
		c := newTestCluster(t, 4, 1, 4, 0.97)
		if plan, err := c.addNodes(addedCount, 1, terabyte); err == nil || !strings.Contains(err.Error(), "has room for 0 B; add at least 4 nodes") {
			t.Errorf("addedCount=%d: expected a refusal with an alternative, actual plan %+v, error %v", addedCount, plan, err)
		}
	}
	newTestCluster(t, 4, 1, 4, 0.97).expectPlanWithUnusedNodes(4, 0)
	newTestCluster(t, 4, 1, 4, 0.97).expectPlanWithUnusedNodes(5, 1)

	// A node without data can be removed while others stay unused.
	c := newTestCluster(t, 4, 1, 4, 0.97)
	table := c.layout.GetPlacement().NewSuccessor()
	for _, state := range []layout.NodeState{layout.NodeActive, layout.NodeDraining} {
		table.Nodes, c.capacities = append(table.Nodes, layout.Member{Drives: make([]string, 1), State: state}), append(c.capacities, terabyte)
	}
	if _, err := c.applyPlan(table); err != nil {
		t.Error(err)
	}
}

// Other programs have filled 98% of each file system. The cluster uses a thousandth of the rest, and then 97% of it.
func TestReserveIgnoresTheFilesOfOtherPrograms(t *testing.T) {
	for usedFraction, expected := range map[float64]error{0.02 * 0.001: nil, 0.02 * 0.97: errNoSpace} {
		c := newTestCluster(t, 4, 1, 4, usedFraction)
		c.foreignBytes = terabyte / 100 * 98
		if plan, err := c.addNodes(1, 1, terabyte); !errors.Is(err, expected) || err == nil && plan.MovedBytes == 0 {
			t.Errorf("usedFraction=%v: expected error %v, actual plan %+v, error %v", usedFraction, expected, plan, err)
		}
	}
}

func (c *testCluster) expectPlanWithUnusedNodes(addedCount, unusedCount int) {
	c.t.Helper()
	plan, err := c.addNodes(addedCount, 1, terabyte)
	if err != nil || plan.MovedBytes == 0 || plan.UnusedNodeCount != unusedCount || (plan.SpaceShortage != "") != (unusedCount > 0) {
		c.t.Errorf("addedCount=%d: expected moves, and %d nodes that are unused for lack of space, actual plan %+v, error %v", addedCount, unusedCount, plan, err)
	}
}

func TestRandomChangesKeepThePlacementValid(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newTestCluster(t, 8+4*random.IntN(4), 2, 8, 0.05)
		for step := range 6 {
			var err error
			if step%2 == 0 {
				_, err = c.addNodes(1+random.IntN(9), 1+random.IntN(4), terabyte<<random.IntN(3))
			} else if first := random.IntN(c.layout.NodeCount() - 2); c.layout.GetPlacement().FindGroup(layout.NodeIndex(first)) != nil {
				_, err = c.removeNodes(first, 1)
			}
			if err != nil {
				t.Errorf("seed=%d, step=%d: %v", seed, step, err)
			}
		}
	}
}

func TestRepeatedRemovalsKeepTheLimitOnDisks(t *testing.T) {
	c := newTestCluster(t, 16, 2, 16, 0.05)
	for node := range 4 {
		plan, err := c.removeNodes(node, 1)
		if err != nil {
			t.Fatal(err)
		}
		t.Log(plan.SetCounts, plan.Imbalance)
		for remaining := range layout.NodeIndex(16) {
			if diskCount := len(c.layout.GetDisks(remaining)); diskCount > minDiskLimit {
				t.Errorf("after %d removals, node %d has diskCount=%d, expected at most %d", node+1, remaining, diskCount, minDiskLimit)
				break
			}
		}
	}
}

// A copy cannot use the 4 GiB that each disk keeps free, so the move would never end.
func TestPlanLeavesTheReserveOfTheDisksFree(t *testing.T) {
	for availableBytes, expected := range map[uint64]error{4<<30 + 1<<20: errNoSpace, 5 << 30: nil} {
		c := newTestCluster(t, 4, 1, 4, 0.0001)
		c.foreignBytes = terabyte - availableBytes
		if plan, err := c.addNodes(1, 1, terabyte); !errors.Is(err, expected) || err == nil && plan.MovedBytes == 0 {
			t.Errorf("availableBytes=%d: expected error %v, actual plan %+v, error %v", availableBytes, expected, plan, err)
		}
	}
}
