package planner

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"shardwalk/internal/cluster/layout"
)

// repairStrategy is one way to move the disks that exceed the limit of their rack.
type repairStrategy struct {
	// swapsNodes first lets pairs of nodes exchange their disks, which keeps every group's size and every drive's load.
	// swapsOnlyUnsafe leaves the other pieces alone, such as those of an earlier partial repair.
	swapsNodes, swapsOnlyUnsafe bool
	// keepsGroups moves a disk to another group only if it must move, and its own has no drive for it.
	keepsGroups bool
}

// A partial repair moves a multiple of 1/repairFractionCount of each piece. Each one splits the sets for good, so a
// fraction below minRepairNumerator, which would need more than 5 rounds, is refused.
const repairFractionCount, minRepairNumerator = 16, 4

func (c *cluster) needsRepair() bool {
	return c.rackTolerance == 1 && c.Racks.MeasureSets(c.Table.Sets, c.Parity).Tolerance == 0
}

// listRepairStrategies returns only the zero value if no set needs a repair.
func (c *cluster) listRepairStrategies() []repairStrategy {
	if !c.needsRepair() {
		return []repairStrategy{{}}
	}
	return []repairStrategy{{keepsGroups: true}, {true, false, true}, {true, true, true}, {}}
}

// repairRacks moves whole disks until no piece exceeds the limit of a rack.
func (b *balancer) repairRacks(strategy repairStrategy) error {
	if strategy.swapsNodes {
		b.swapNodes(slices.DeleteFunc(slices.Clone(b.pieces), func(p *piece) bool { return strategy.swapsOnlyUnsafe && b.countExcessDisks(p) == 0 }))
	}
	if strategy.keepsGroups {
		b.nodeGroups, _ = b.labelGroups()
	}
	for _, p := range b.pieces {
		for range b.countExcessDisks(p) {
			index := b.selectExcessDisk(p)
			destination := b.selectDestination(p, index, p.size, true)
			if destination < 0 || !b.drives[destination].isOnline() {
				return errors.New("no drive that is online in another rack can take another disk of a set")
			}
			b.moveDisk(p, index, destination)
		}
	}
	return nil
}

// selectExcessDisk returns the disk of p on the most overloaded drive in a rack beyond its limit.
func (b *balancer) selectExcessDisk(p *piece) int {
	counts, selected := b.countByRack(p, -1), -1
	for index, drive := range p.drives {
		if rack := b.getRack(drive); !b.drives[drive].isDraining && counts[rack] > b.maxDisksPerRack[rack] &&
			(selected < 0 || b.getExcess(drive) > b.getExcess(p.drives[selected])+loadEpsilon) {
			selected = index
		}
	}
	return selected
}

// labelGroups returns the group of each node, which is -1 for one without disks, and the number of groups.
func (b *balancer) labelGroups() (labels []int, groupCount int) {
	labels = slices.Repeat([]int{-1}, len(b.Table.Nodes))
	for label, p := range b.pieces {
		var joined []int
		for _, drive := range p.drives {
			node := b.drives[drive].Node
			if previous := labels[node]; previous >= 0 && previous != label && !slices.Contains(joined, previous) {
				joined = append(joined, previous)
			}
			labels[node] = label
		}
		groupCount += 1 - len(joined)
		for node := range labels {
			if slices.Contains(joined, labels[node]) {
				labels[node] = label
			}
		}
	}
	return labels, groupCount
}

// buildPartialPlan is buildPlan for the largest fraction of each moved piece that fits. The rest stays on its parent's drives.
func (b *balancer) buildPartialPlan() (plan *Plan, err error) {
	err = errNoSpace
	for numerator := repairFractionCount; numerator >= minRepairNumerator && errors.Is(err, errNoSpace); numerator-- {
		partial := newBalancer(b.cluster, b.tolerance, 0)
		wholes := map[layout.SetIndex]*piece{}
		for _, whole := range partial.pieces {
			wholes[whole.parent.ID] = whole
		}
		for _, p := range b.pieces {
			part := partial.splitPiece(wholes[p.parent.ID], math.Floor(p.size*float64(numerator)/repairFractionCount))
			for index, drive := range p.drives {
				partial.moveDisk(part, index, drive)
			}
		}
		partial.pieces = slices.DeleteFunc(partial.pieces, func(p *piece) bool { return p.size == 0 })
		plan, err = partial.buildPlan()
	}
	return plan, err
}

// compareRepairs prefers the plan that ends with more groups, and then the one that repairs more.
func compareRepairs(a, b *Plan) int {
	if a.groupCount == 0 {
		return 0
	}
	return cmp.Or(b.groupCount-a.groupCount, cmp.Compare(math.Round(100*a.Racks.UnsafeShare), math.Round(100*b.Racks.UnsafeShare)))
}
