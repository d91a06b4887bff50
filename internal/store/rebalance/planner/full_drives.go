package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"shardwalk/internal/cluster/layout"
)

// A split needs space on the old drives, unless all disks of the new set leave them. A full cluster therefore grows
// only by certain numbers of nodes, which depend on their drives. These functions find those numbers by planning with them.

// A plan for thousands of drives takes seconds. A search therefore tries only the multiples of the set size above
// maxFullSearchDriveCount drives, and nothing above maxSearchDriveCount.
const maxFullSearchDriveCount, maxSearchDriveCount = 1024, 4096

// listTrialCounts returns the numbers of nodes in [first, last] that a search tries.
func (c *cluster) listTrialCounts(first, last int) (counts []int) {
	for count := first; count <= last && len(c.drives) <= maxSearchDriveCount; count++ {
		if count%c.setSize == 0 || len(c.drives) <= maxFullSearchDriveCount {
			counts = append(counts, count)
		}
	}
	return counts
}

// listEmptyNodes returns the nodes that could receive data and have none, in ascending order.
func (c *cluster) listEmptyNodes() []layout.NodeIndex {
	isLoaded, isUsable := map[layout.NodeIndex]bool{}, map[layout.NodeIndex]bool{}
	for _, d := range c.drives {
		isLoaded[d.Node], isUsable[d.Node] = isLoaded[d.Node] || d.initialLoad > 0, isUsable[d.Node] || d.isUsable()
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isUsable)), func(node layout.NodeIndex) bool { return isLoaded[node] || !isUsable[node] })
}

// excludeNodes returns a copy of c whose plans leave emptyNodes empty.
func (c *cluster) excludeNodes(emptyNodes []layout.NodeIndex) *cluster {
	reduced := *c
	reduced.drives = slices.Clone(c.drives)
	for index := range reduced.drives {
		if d := &reduced.drives[index]; d.isUsable() && slices.Contains(emptyNodes, d.Node) {
			d.isExcluded, d.target = true, 0
		}
	}
	reduced.assignTargets()
	return &reduced
}

// findPlanWithFewerNodes returns best, which may be nil, unless a plan that leaves the last empty nodes unused is more
// even. Such a plan reports spaceShortage. No drive of c may be draining.
func findPlanWithFewerNodes(c *cluster, best *Plan, spaceShortage string) *Plan {
	emptyNodes := c.listEmptyNodes()
	for _, count := range slices.Backward(c.listTrialCounts(max(len(emptyNodes)-c.setSize+1, 1), len(emptyNodes)-1)) {
		plan, _, err := findPlanWithinLimit(c.excludeNodes(emptyNodes[count:]), 0)
		if err != nil || plan.MovedSetCount == 0 {
			continue
		}
		hasShortage := plan.SpaceShortage != ""
		if best == nil || plan.isMoreEvenThan(best) {
			best, plan.SpaceShortage = plan, spaceShortage
		}
		if !hasShortage {
			break
		}
	}
	return best
}

// describeGrowthAlternatives finds the smallest number of nodes with which a plan has no shortage of space, or else
// one with which it is accepted. present is the plan for c, or nil if that was refused with err.
func describeGrowthAlternatives(c *cluster, present *Plan, err error) string {
	emptyNodes := c.listEmptyNodes()
	template, usages := c.chooseNodeTemplate(emptyNodes)
	advisedCount := 0
	for _, count := range c.listTrialCounts(len(emptyNodes)+1, len(emptyNodes)+c.setSize) {
		plan := c.planWithFurtherNodes(count-len(emptyNodes), usages)
		if plan == nil || plan.MovedSetCount == 0 {
			continue
		}
		if plan.SpaceShortage == "" {
			advisedCount = count
			break
		}
		if present == nil {
			advisedCount = cmp.Or(advisedCount, count)
		}
	}
	var alternatives []string
	if advisedCount > 0 {
		description := c.GetName(template)
		if c.Racks != nil {
			description += ", in the racks with the fewest nodes"
		}
		alternatives = append(alternatives, fmt.Sprintf("add at least %d nodes at once (%d more with drives like those of %s)", advisedCount, advisedCount-len(emptyNodes), description))
	}
	if present != nil || errors.Is(err, errNoSpace) {
		alternatives = append(alternatives, "delete objects first")
	}
	return cmp.Or(strings.Join(alternatives, ", or "), "keep the present nodes")
}

// planWithFurtherNodes returns the plan with nodeCount more nodes, whose drives have usages, or nil if there is none. Each
// joins the rack with the fewest nodes.
func (c *cluster) planWithFurtherNodes(nodeCount int, usages []DriveUsage) *Plan {
	if len(usages) == 0 {
		return nil
	}
	input := *c.Input
	table := *input.Table
	table.Nodes, input.Table, input.Usages = slices.Clone(table.Nodes), &table, maps.Clone(input.Usages)
	input.GetName = func(layout.NodeIndex) string { return "" } // The further nodes have none.
	for range nodeCount {
		input.Racks = appendToSmallestRack(input.Racks, table.Nodes)
		input.Usages[layout.NodeIndex(len(table.Nodes))] = usages
		table.Nodes = append(table.Nodes, layout.Member{Drives: make([]string, len(usages)), State: layout.NodeActive})
	}
	grown, err := newCluster(&input, c.rackTolerance)
	if err != nil {
		return nil
	}
	plan, _, _ := findPlanWithinLimit(grown, 0)
	return plan
}

// appendToSmallestRack returns the racks of members and of one more node, or nil if racks is nil.
func appendToSmallestRack(racks layout.Racks, members []layout.Member) layout.Racks {
	if racks == nil {
		return nil
	}
	extended, sizes := make(layout.Racks, len(members)+1), map[string]int{}
	copy(extended, racks)
	for node, member := range members {
		if len(member.Drives) > 0 && member.State == layout.NodeActive {
			sizes[extended[node]]++
		}
	}
	extended[len(members)] = slices.MinFunc(slices.Sorted(maps.Keys(sizes)), func(a, b string) int { return sizes[a] - sizes[b] })
	return extended
}

// chooseNodeTemplate returns the last node whose drives are all online, preferably one of emptyNodes, and the usages that its
// drives would have without data. usages is nil if there is no such node.
func (c *cluster) chooseNodeTemplate(emptyNodes []layout.NodeIndex) (template layout.NodeIndex, usages []DriveUsage) {
	for _, template = range slices.Backward(append(slices.Sorted(maps.Keys(c.Usages)), emptyNodes...)) {
		usages = nil
		for _, d := range c.drives {
			if d.Node == template && d.isUsable() && d.isOnline() {
				driveCount := float64(d.fileSystem.driveCount)
				total, available := d.fileSystem.totalBytes/driveCount, d.fileSystem.availableBytes/driveCount+d.initialLoad*(c.indexBytes+c.shardBytes)
				usages = append(usages, DriveUsage{TotalBytes: uint64(total), AvailableBytes: uint64(min(available, total))})
			}
		}
		if len(usages) > 0 && len(usages) == len(c.Table.Nodes[template].Drives) {
			return template, usages
		}
	}
	return 0, nil
}
