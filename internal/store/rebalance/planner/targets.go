package planner

import (
	"math"
	"slices"

	"shardwalk/internal/cluster/layout"
)

// assignTargets divides the load in proportion to the capacities. A drive can hold each hash once, a node
// maxDisksPerNode times and a rack maxDisksPerRack times, so whatever exceeds that goes to the other drives.
func (c *cluster) assignTargets() {
	nodeCapacities, rackDrives := map[layout.NodeIndex]float64{}, make([][]*drive, len(c.maxDisksPerRack))
	for index := range c.drives {
		if d, rack := &c.drives[index], c.getRack(index); d.isUsable() {
			nodeCapacities[d.Node] += d.capacity
			rackDrives[rack] = append(rackDrives[rack], d)
		}
	}
	assignRack := func(rack int, loadPerByte float64) (total float64) {
		for _, d := range rackDrives[rack] {
			nodeLimit := float64(c.maxDisksPerNode) * layout.HashCount / nodeCapacities[d.Node]
			d.target = min(d.capacity*min(loadPerByte, nodeLimit), layout.HashCount)
			if !d.isOnline() {
				d.target = min(d.target, d.initialLoad)
			}
			total += d.target
		}
		return total
	}
	rackLimits := make([]float64, len(rackDrives))
	for rack := range rackLimits {
		rackLimits[rack] = findLoadPerByte(c.maxDisksPerRack[rack], func(loadPerByte float64) float64 { return assignRack(rack, loadPerByte) })
	}
	assignAll := func(loadPerByte float64) (total float64) {
		for rack, limit := range rackLimits {
			total += assignRack(rack, min(loadPerByte, limit))
		}
		return total
	}
	assignAll(findLoadPerByte(c.setSize, assignAll))
	c.limitedRacks = nil
	highestUse := 0.0
	for _, d := range slices.Concat(rackDrives...) {
		highestUse = max(highestUse, d.target/d.capacity)
	}
	for rack, limit := range rackLimits {
		if len(rackDrives[rack]) > 0 && limit*(1+tolerances[0]) < highestUse {
			c.limitedRacks = append(c.limitedRacks, c.Racks.GetRack(rackDrives[rack][0].Node))
		}
	}
}

// findLoadPerByte returns the lowest argument for which sumLoads, which is monotonic, reaches diskCount disks with all
// hashes.
func findLoadPerByte(diskCount int, sumLoads func(loadPerByte float64) float64) float64 {
	low, high := 1e-20, 1e20
	for range 100 {
		if middle := math.Sqrt(low * high); sumLoads(middle) < float64(diskCount)*layout.HashCount {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
