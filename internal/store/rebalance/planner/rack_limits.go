package planner

import (
	"fmt"
	"math"
	"slices"

	"shardwalk/internal/cluster/layout"
)

// ignoredRacks is the rack tolerance of a plan that does not look at racks. With tolerance 0, a plan still
// concentrates no set further than an even use of the drives needs.
const ignoredRacks = -1

// rackLimits bounds the disks of a set in each rack. Without racks, all nodes are in one that has no limit.
type rackLimits struct {
	// rackTolerance is the number of racks that may fail after a plan and, unless it was lower before, at each step.
	rackTolerance int
	// nodeRacks has each node's index into maxDisksPerRack.
	nodeRacks       []int
	maxDisksPerRack []int
}

func (c *cluster) getRack(drive int) int { return c.nodeRacks[c.drives[drive].Node] }

// chooseRackLimits sets the lowest limits that leave room for a set, and fails if none gives tolerance.
func (c *cluster) chooseRackLimits(tolerance int) error {
	c.rackLimits = rackLimits{tolerance, make([]int, len(c.Table.Nodes)), []int{c.setSize}}
	if tolerance == ignoredRacks {
		return nil
	}
	rackIDs := map[string]int{}
	for node := range c.nodeRacks {
		name := c.Racks.GetRack(layout.NodeIndex(node))
		if _, isListed := rackIDs[name]; !isListed {
			rackIDs[name] = len(rackIDs)
		}
		c.nodeRacks[node] = rackIDs[name]
	}
	c.maxDisksPerRack = make([]int, len(rackIDs))
	if tolerance != 1 {
		c.admitPresentSets()
	}
	lowest, highest := c.Parity/max(tolerance, 1), c.Parity-tolerance+1
	if tolerance == 0 {
		c.admitCapacities()
		highest = c.setSize
	}
	slotCount, maxDisksPerNode := 0, max(countMaxDisksPerNode(c.Table.Sets), c.Parity)
	for limit := lowest; limit <= highest; limit++ {
		for rack := range c.maxDisksPerRack {
			c.maxDisksPerRack[rack] = max(c.maxDisksPerRack[rack], limit)
		}
		if slotCount = c.countSlots(maxDisksPerNode); slotCount >= c.setSize {
			return nil
		}
	}
	return fmt.Errorf("with at most %d in each, the racks have drives for only %d of a set's %d disks", highest, slotCount, c.setSize)
}

// admitPresentSets raises the limits so far that no set needs a repair.
func (c *cluster) admitPresentSets() {
	for _, set := range c.Table.Sets {
		for rack, count := range c.countSetByRack(&set) {
			c.maxDisksPerRack[rack] = max(c.maxDisksPerRack[rack], count)
		}
	}
}

// admitCapacities raises each rack's limit to its share of the capacity.
func (c *cluster) admitCapacities() {
	capacities, total := make([]float64, len(c.maxDisksPerRack)), 0.0
	for index, d := range c.drives {
		if d.isUsable() {
			capacities[c.getRack(index)] += d.capacity
			total += d.capacity
		}
	}
	for rack, capacity := range capacities {
		c.maxDisksPerRack[rack] = max(c.maxDisksPerRack[rack], int(math.Ceil(float64(c.setSize)*capacity/max(total, 1)-1e-9)))
	}
}

// countSlots returns the most disks of one set that the usable drives can hold.
func (c *cluster) countSlots(maxDisksPerNode int) (slotCount int) {
	nodeCounts, rackCounts := make([]int, len(c.Table.Nodes)), make([]int, len(c.maxDisksPerRack))
	for index, d := range c.drives {
		if rack := c.getRack(index); d.isUsable() && nodeCounts[d.Node] < maxDisksPerNode && rackCounts[rack] < c.maxDisksPerRack[rack] {
			nodeCounts[d.Node]++
			rackCounts[rack]++
			slotCount++
		}
	}
	return slotCount
}

func (c *cluster) countSetByRack(set *layout.Set) []int {
	counts := make([]int, len(c.maxDisksPerRack))
	for _, location := range set.Disks {
		counts[c.nodeRacks[location.Node]]++
	}
	return counts
}

// countByRack counts a piece's disks, except that with skippedIndex and those that will leave a draining drive.
func (c *cluster) countByRack(p *piece, skippedIndex int) []int {
	counts := make([]int, len(c.maxDisksPerRack))
	for index, drive := range p.drives {
		if index != skippedIndex && !c.drives[drive].isDraining {
			counts[c.getRack(drive)]++
		}
	}
	return counts
}

// listOpenRacks reports for each rack whether it may receive disk index of a piece.
//
// In the order of alignDrives, a rack affects as many disks of a handoff as it holds before or after, whichever
// is more. The limits alone therefore keep a tolerance of 1, and a higher one needs the sum over the fullest racks.
func (c *cluster) listOpenRacks(p *piece, index int) []bool {
	counts, isOpen := c.countByRack(p, index), make([]bool, len(c.maxDisksPerRack))
	for rack, count := range counts {
		isOpen[rack] = count < c.maxDisksPerRack[rack]
	}
	if c.rackTolerance < 2 {
		return isOpen
	}
	affectedCounts := c.countSetByRack(p.parent)
	for rack, count := range counts {
		affectedCounts[rack] = max(affectedCounts[rack], count)
	}
	fullest, spareCount := slices.Sorted(slices.Values(affectedCounts))[len(counts)-c.rackTolerance:], c.Parity
	for _, count := range fullest {
		spareCount -= count
	}
	for rack, count := range counts {
		isOpen[rack] = isOpen[rack] && (spareCount > 0 || count < max(affectedCounts[rack], fullest[0]))
	}
	return isOpen
}

// countExcessDisks returns the number of a piece's disks that must leave their racks.
func (c *cluster) countExcessDisks(p *piece) (excessCount int) {
	for rack, count := range c.countByRack(p, -1) {
		excessCount += max(count-c.maxDisksPerRack[rack], 0)
	}
	return excessCount
}
