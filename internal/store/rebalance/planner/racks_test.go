package planner

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/testkit/slowtest"
)

// countTolerableRacks tries every combination of racks, and shares no code with the planner. Each disk of child
// fails with its own rack, and with that of its source in parent.
func (c *testCluster) countTolerableRacks(parent, child *layout.Set) int {
	rackDisks := map[string]layout.DiskMask{}
	for index := range c.layout.AllDisks().All() {
		for _, set := range []*layout.Set{parent, child} {
			rack := c.racks[set.Disks[index].Node]
			rackDisks[rack] = rackDisks[rack].With(index)
		}
	}
	var canStopSet func(failed layout.DiskMask, others []layout.DiskMask, rackCount int) bool
	canStopSet = func(failed layout.DiskMask, others []layout.DiskMask, rackCount int) bool {
		for index := 0; rackCount > 0 && index < len(others); index++ {
			if canStopSet(failed|others[index], others[index+1:], rackCount-1) {
				return true
			}
		}
		return failed.Count() > c.layout.Parity()
	}
	tolerance := 0
	for !canStopSet(0, slices.Collect(maps.Values(rackDisks)), tolerance+1) {
		tolerance++
	}
	return tolerance
}

// checkRackTolerance compares a plan with a count of each set before, in and after its handoff.
func (c *testCluster) checkRackTolerance(plan *Plan) {
	if c.racks == nil {
		return
	}
	before, during, after := c.layout.Parity(), c.layout.Parity(), c.layout.Parity()
	for _, parent := range plan.Table.Sets {
		children := plan.Table.ListPlannedChildren(parent.ID)
		if children == nil {
			children = []layout.Set{parent}
		}
		parentTolerance := c.countTolerableRacks(&parent, &parent)
		for _, child := range children {
			handoffTolerance, childTolerance := c.countTolerableRacks(&parent, &child), c.countTolerableRacks(&child, &child)
			if before, during, after = min(before, parentTolerance), min(during, handoffTolerance), min(after, childTolerance); handoffTolerance < min(parentTolerance, childTolerance, 1) {
				c.t.Fatalf("the handoff from %v to %v is unsafe", parent, child)
			}
		}
	}
	if racks := plan.Racks; racks.Before != before || racks.During > during || racks.After != after {
		c.t.Fatalf("the plan reports %+v, actual tolerances before=%d, during=%d, after=%d", racks, before, during, after)
	}
	if !c.acceptsRackRisk && (plan.Racks.During < before || after == 0 && !plan.Racks.IsPartialRepair) {
		c.t.Fatalf("the plan is unsafe: before=%d, during=%d, after=%d", before, plan.Racks.During, after)
	}
}

// assignRacks puts each of count further nodes in the rack that getRack returns for its index.
func (c *testCluster) assignRacks(count int, getRack func(node int) int) *testCluster {
	if c.racks != nil {
		c.racks = c.racks[:c.layout.NodeCount()]
	}
	for range count {
		c.racks = append(c.racks, fmt.Sprint("rack", getRack(len(c.racks))))
	}
	return c
}

func (c *testCluster) balanceDrives() (*Plan, error) {
	c.allowsPartialRepair = true
	defer func() { c.allowsPartialRepair = false }()
	return c.applyPlan(c.layout.GetPlacement().NewSuccessor())
}

func alternateFourRacks(node int) int { return node % 4 }

func TestGrowthAndRemovalKeepRacksSafe(t *testing.T) {
	c := newTestCluster(t, 16, 2, 16, 0.3).assignRacks(16, alternateFourRacks)
	c.expectPlan(1.06, 1.3, 24, 1)(c.assignRacks(4, alternateFourRacks).addNodes(4, 2, terabyte))
	plan, err := c.removeNodes(0, 1)
	c.expectPlan(1.25, 1.3, 40, 1)(plan, err)
	if actual := fmt.Sprint(plan.Racks.LimitedRacks); actual != "[rack1 rack2 rack3]" {
		t.Errorf("expected the racks with 5 nodes to be limited, actual %s", actual)
	}
}

func TestWholeGroupsStaySeparateInAnyOrderOfRacks(t *testing.T) {
	c := newTestCluster(t, 48, 8, 16, 0.4).assignRacks(48, alternateFourRacks)
	c.expectPlan(1.001, 1.001, 72, 5)(c.assignRacks(32, func(node int) int { return (node - 48) / 8 }).addNodes(32, 8, terabyte))
	c.expectPlan(1.06, 1.06, 120, 4)(c.removeNodes(0, 16))
}

func TestBalanceRepairsRacksAndKeepsGroups(t *testing.T) {
	for _, test := range []struct {
		nodeCount, driveCount, nodesPerRack int
		// maxMovedFraction is the part of the disks that exceed the limit of their rack.
		maxMovedFraction float64
	}{{48, 8, 12, 28.0 / 48}, {48, 8, 8, 0.5}, {32, 1, 8, 0.5}, {64, 2, 16, 0.75}, {320, 1, 40, 0.75}} {
		c := newTestCluster(t, test.nodeCount, test.driveCount, 16, 0.4).assignRacks(test.nodeCount, func(node int) int { return node / test.nodesPerRack })
		plan, err := c.balanceDrives()
		if err != nil {
			t.Fatal(err)
		}
		movedFraction, groupCount := float64(plan.MovedBytes)/(16*c.diskBytes), len(c.layout.GetPlacement().Groups())
		if groupCount != test.nodeCount/16 || plan.SetCounts[0] != plan.SetCounts[1] || plan.Imbalance > 1.001 || movedFraction > test.maxMovedFraction+0.001 {
			t.Errorf("%+v: groupCount=%d, setCounts=%v, imbalance=%.3f, movedFraction=%.3f", test, groupCount, plan.SetCounts, plan.Imbalance, movedFraction)
		}
		if plan, err := c.balanceDrives(); err != nil || plan.MovedSetCount > 0 {
			t.Errorf("%+v: expected no further move, actual plan %+v, error %v", test, plan, err)
		}
	}
}

// The old disks are deleted only after the switch, so a drive that is over half full cannot exchange all its data at once.
func TestBalanceRepairsFullDrivesInRounds(t *testing.T) {
	c := newTestCluster(t, 48, 8, 16, 0.7).assignRacks(48, func(node int) int { return node / 12 })
	for round, unsafeShare := 1, 1.0; unsafeShare > 0; round++ {
		plan, err := c.balanceDrives()
		if err != nil || plan.Racks.UnsafeShare >= unsafeShare || plan.Imbalance > 1.06 || round > 4 {
			t.Fatalf("round %d: plan %+v, error %v", round, plan, err)
		}
		unsafeShare = plan.Racks.UnsafeShare
		t.Log(round, unsafeShare, plan.SetCounts, plan.ExcessDiskCount)
	}
	if groupCount := len(c.layout.GetPlacement().Groups()); groupCount != 3 {
		t.Errorf("expected 3 groups, actual %d", groupCount)
	}
}

// A plain "cluster add" would refer the operator back to "cluster balance".
func TestRefusedRepairAdvisesAGrowthThatIsAccepted(t *testing.T) {
	c := newTestCluster(t, 8, 1, 4, 0.85).assignRacks(8, func(node int) int { return node / 2 })
	c.hasLargeObjects = true
	if _, err := c.balanceDrives(); !strings.Contains(fmt.Sprint(err), "shardwalk cluster add --accept-rack-risk") {
		t.Fatalf("expected the advice to add nodes with the flag, actual error %v", err)
	}
	c.acceptsRackRisk = true
	if _, err := c.assignRacks(4, alternateFourRacks).addNodes(4, 1, terabyte); err != nil {
		t.Error(err)
	}
}

func TestRackRiskNeedsItsFlag(t *testing.T) {
	for _, test := range []struct {
		nodeCount, driveCount, rackCount, removedCount int
		usedFraction                                   float64
		expected                                       string
		toleranceAfter                                 int
	}{
		{16, 1, 4, 1, 0.1, "fewer drives would be left", -1},
		{24, 2, 3, 0, 0.1, "rack0, which holds 6 disks of set 0, would stop the cluster, and this change cannot repair that: with at most 4 in each, the racks have drives for only 12", 0},
		{16, 4, 8, 1, 0.6, "no plan still survives the loss of 2 racks, only of 1: the file system", 1},
		{16, 4, 4, 1, 0.75, "no plan still survives the loss of a rack: the file system", 0},
		{16, 2, 16, 1, 0.1, "no plan still survives the loss of 4 racks, only of 3", 3},
	} {
		c := newTestCluster(t, test.nodeCount, test.driveCount, 16, test.usedFraction).assignRacks(test.nodeCount, func(node int) int { return node % test.rackCount })
		c.hasLargeObjects = true
		_, err := c.removeNodes(0, test.removedCount)
		if message := fmt.Sprint(err); !strings.Contains(message, test.expected) || strings.Contains(message, "--accept-rack-risk") != (test.toleranceAfter >= 0) {
			t.Errorf("%+v: actual error %v", test, err)
		}
		c.acceptsRackRisk = true
		if plan, err := c.removeNodes(0, test.removedCount); (err == nil) != (test.toleranceAfter >= 0) || err == nil && plan.Racks.After != test.toleranceAfter {
			t.Errorf("%+v: with the flag, actual plan %+v, error %v", test, plan, err)
		}
	}
}

// Only the nodes of a lost rack keep a plan safe on paper, but a copy to them never ends.
func TestRacksForceNoCopyToANodeThatIsDown(t *testing.T) {
	c := newTestCluster(t, 16, 4, 16, 0.1).assignRacks(16, func(node int) int { return node / 4 })
	c.downNodes = []layout.NodeIndex{0, 1, 2, 3}
	if _, err := c.removeNodes(0, 4); !strings.Contains(fmt.Sprint(err), "; add nodes first, or pass --accept-rack-risk") {
		t.Errorf("expected no advice to remove a part of the lost rack, actual error %v", err)
	}
	if _, err := c.removeNodes(0, 3); !strings.Contains(fmt.Sprint(err), "of node node3 is offline") {
		t.Fatalf("expected a refusal that names node3, actual error %v", err)
	}
	c.acceptsRackRisk = true
	if _, err := c.removeNodes(0, 3); err != nil {
		t.Fatal(err)
	}
	for _, set := range c.layout.GetPlacement().Sets {
		if count := len(slices.DeleteFunc(slices.Clone(set.Disks), func(disk layout.Location) bool { return disk.Node != 3 })); count > 1 {
			t.Errorf("node3 holds %d disks of set %d, expected only its former one", count, set.ID)
		}
	}
}

// canHoldSet reports whether the active nodes of table have the drives for a set with at most limit disks in each rack.
func (c *testCluster) canHoldSet(table *layout.Table, limit int) bool {
	driveCounts, total := map[string]int{}, 0
	for node, member := range table.Nodes {
		if member.State == layout.NodeActive {
			driveCounts[c.racks[node]] += len(member.Drives)
		}
	}
	for _, count := range driveCounts {
		total += min(count, limit)
	}
	return total >= c.layout.SetSize()
}

// applyRandomChange retries a refused change with the flag. It requires a reason for the refusal.
func (c *testCluster) applyRandomChange(random *rand.Rand, rackCount int) {
	table := c.layout.GetPlacement().NewSuccessor()
	c.capacities, c.racks = c.capacities[:len(table.Nodes)], c.racks[:len(table.Nodes)]
	c.allowsPartialRepair = false
	switch random.IntN(5) {
	case 0, 1:
		count, driveCount, capacity := 1+random.IntN(8), 1+random.IntN(3), uint64(terabyte)<<random.IntN(2)
		c.assignRacks(count, func(int) int { return random.IntN(rackCount + 1) })
		for range count {
			table.Nodes, c.capacities = append(table.Nodes, layout.Member{Drives: make([]string, driveCount), State: layout.NodeActive}), append(c.capacities, capacity)
		}
	case 2, 3:
		nodes := c.layout.GetPlacement().StorageNodes()
		for range 1 + random.IntN(3) {
			table.Nodes[nodes[random.IntN(len(nodes))]].State = layout.NodeDraining
		}
	default:
		c.allowsPartialRepair = true
		c.racks[random.IntN(len(c.racks))] = fmt.Sprint("rack", random.IntN(rackCount))
	}
	c.acceptsRackRisk = false
	_, err := c.applyPlan(table)
	if err == nil {
		return
	}
	c.acceptsRackRisk = true
	plan, riskyErr := c.applyPlan(table)
	if namesFlag := strings.Contains(err.Error(), "--accept-rack-risk"); namesFlag != (riskyErr == nil) {
		c.t.Fatalf("the error is %q without the flag, and %v with it", err, riskyErr)
	}
	if riskyErr != nil || errors.Is(err, errNoSpace) {
		return
	}
	limit := c.layout.Parity() / max(plan.Racks.Before, 1)
	// A set with more disks in some rack may have no safe handoff to one within the limit.
	isWithinLimit := plan.Racks.Before <= 1 || c.racks.MeasureSets(table.Sets, c.layout.Parity()).DiskCount <= limit
	isRemoval := slices.ContainsFunc(table.Nodes, func(member layout.Member) bool { return member.State == layout.NodeDraining })
	if isWithinLimit && c.canHoldSet(table, limit) || plan.Racks.Before > 0 && !isRemoval {
		c.t.Fatalf("a safe plan exists: %v", err)
	}
}

// applyPlan checks each plan with checkRackTolerance.
func TestRandomChangesKeepTheRackTolerance(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			setSize, driveCount, rackCount := 4<<random.IntN(3), 1<<random.IntN(3), 3+random.IntN(10)
			nodeCount := max(setSize/driveCount, 4) * (1 + random.IntN(3))
			getRack := []func(int) int{
				func(node int) int { return node % rackCount },
				func(node int) int { return node % rackCount },
				func(node int) int { return node * rackCount / nodeCount },
				func(int) int { return random.IntN(rackCount) },
			}[random.IntN(4)]
			c := newTestCluster(t, nodeCount, driveCount, setSize, []float64{0.05, 0.05, 0.6}[random.IntN(3)]).assignRacks(nodeCount, getRack)
			c.hasLargeObjects = random.IntN(2) == 0
			for range 6 {
				c.applyRandomChange(random, rackCount)
			}
		})
	}
}
