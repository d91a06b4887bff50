package planner

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"shardwalk/internal/cluster/layout"
)

// loadEpsilon is the difference below which two loads are equal. Ranges of equal share differ by rounding.
const loadEpsilon = 1024

var errTooManyDisks = errors.New("a node would hold too many disks")

// piece is a part of a set's range, and the drives of its disks as indexes of cluster.drives.
type piece struct {
	parent *layout.Set
	size   float64
	drives []int
}

// balancer builds one candidate plan. It takes load from the most overloaded drive, together with that of the
// other overloaded drives of the same set, until every drive is within the tolerance.
type balancer struct {
	*cluster
	tolerance float64
	pieces    []*piece
	// loads is indexed like cluster.drives, and diskCounts and diskLimits by node.
	loads                  []float64
	diskCounts, diskLimits []int
	// nodeGroups, if set, is the result of labelGroups, and keeps disks in their groups.
	nodeGroups []int
}

// newBalancer lets each node exceed getDiskLimit by excessPercent, or keep its present number of disks.
func newBalancer(c *cluster, tolerance float64, excessPercent int) *balancer {
	b := &balancer{cluster: c, tolerance: tolerance, loads: make([]float64, len(c.drives)), diskCounts: make([]int, len(c.Table.Nodes))}
	for _, set := range c.Table.Sets {
		added := &piece{parent: &set, size: float64(set.Range.End - set.Range.Start)}
		for _, location := range set.Disks {
			index := c.driveIndexes[location.Drive]
			added.drives = append(added.drives, index)
			b.loads[index] += added.size
			b.diskCounts[location.Node]++
		}
		b.pieces = append(b.pieces, added)
	}
	for node, member := range c.Table.Nodes {
		b.diskLimits = append(b.diskLimits, max(getDiskLimit(member)*(100+excessPercent)/100, b.diskCounts[node]))
	}
	return b
}

func (b *balancer) run(strategy repairStrategy, spreadsWholeDisks bool) (*Plan, error) {
	if err := b.repairRacks(strategy); err != nil {
		return nil, err
	}
	for spreadsWholeDisks && b.moveWholeDisk() {
		continue
	}
	isStuck := make([]bool, len(b.drives))
	for source := b.selectOverloaded(isStuck); source >= 0; source = b.selectOverloaded(isStuck) {
		if isStuck[source] = !b.relieveDrive(source); isStuck[source] && b.drives[source].isDraining {
			return nil, errors.New("no remaining drive can take another disk of a set")
		}
		for node, count := range b.diskCounts {
			if count > b.diskLimits[node] {
				return nil, errTooManyDisks
			}
		}
	}
	if b.repairsPartly {
		return b.buildPartialPlan()
	}
	return b.buildPlan()
}

func (b *balancer) getExcess(drive int) float64 { return b.loads[drive] - b.drives[drive].target }

func (b *balancer) getSlack(drive int) float64 { return b.tolerance * b.drives[drive].target }

// selectOverloaded returns a draining drive that is not empty, or else the drive that is furthest beyond the tolerance, or -1.
func (b *balancer) selectOverloaded(isStuck []bool) int {
	selected, highestRatio := -1, 1+b.tolerance
	for index, d := range b.drives {
		if d.isDraining && b.loads[index] > 0 {
			return index
		}
		if !isStuck[index] && b.loads[index] > highestRatio*d.target+loadEpsilon {
			selected, highestRatio = index, b.loads[index]/d.target
		}
	}
	return selected
}

// selectDestination returns the best drive for disk index of a piece, or -1. Of the drives that are at
// least minDeficit below their target it prefers those whose node has the fewest of the piece's disks. Otherwise,
// and among equals, it prefers the highest deficit. Another of nodeGroups and then an offline drive are the last choices, and
// only for a disk that must move, which any on a draining drive does.
func (b *balancer) selectDestination(p *piece, index int, minDeficit float64, mustMove bool) int {
	drives, isRackOpen := p.drives, b.listOpenRacks(p, index)
	mustMove = mustMove || b.drives[drives[index]].isDraining
	nodeCounts := make([]uint8, len(b.Table.Nodes))
	for position, drive := range drives {
		if position != index {
			nodeCounts[b.drives[drive].Node]++
		}
	}
	selected, lowestCount, highestDeficit := -1, math.MaxInt, 0.0
	for candidate := range b.drives {
		d := &b.drives[candidate]
		count, deficit := int(nodeCounts[d.Node]), -b.getExcess(candidate)
		leavesGroup := b.leavesGroup(drives[index], candidate)
		if !d.isUsable() || (!d.isOnline() || leavesGroup) && !mustMove || !isRackOpen[b.nodeRacks[d.Node]] ||
			count >= b.maxDisksPerNode || candidate == drives[index] || count > 0 && slices.Contains(drives, candidate) {
			continue
		}
		switch {
		case !d.isOnline():
			count = b.setSize + 3
		case leavesGroup:
			count = b.setSize + 2
		case b.diskCounts[d.Node] >= b.diskLimits[d.Node]:
			count = b.setSize + 1
		case deficit+b.getSlack(candidate) < minDeficit:
			count = b.setSize
		}
		if count < lowestCount || count == lowestCount && deficit > highestDeficit+loadEpsilon {
			selected, lowestCount, highestDeficit = candidate, count, deficit
		}
	}
	return selected
}

func (b *balancer) leavesGroup(source, destination int) bool {
	if b.nodeGroups == nil {
		return false
	}
	sourceGroup, destinationGroup := b.nodeGroups[b.drives[source].Node], b.nodeGroups[b.drives[destination].Node]
	return sourceGroup != destinationGroup && min(sourceGroup, destinationGroup) >= 0
}

func (b *balancer) moveDisk(moved *piece, index, destination int) {
	source := moved.drives[index]
	b.loads[source] -= moved.size
	b.loads[destination] += moved.size
	b.diskCounts[b.drives[source].Node]--
	b.diskCounts[b.drives[destination].Node]++
	moved.drives[index] = destination
}

// splitPiece returns a new piece with size hashes of whole, on the same drives.
func (b *balancer) splitPiece(whole *piece, size float64) *piece {
	part := &piece{parent: whole.parent, size: size, drives: slices.Clone(whole.drives)}
	whole.size -= size
	for _, drive := range part.drives {
		b.diskCounts[b.drives[drive].Node]++
	}
	b.pieces = append(b.pieces, part)
	return part
}

// relieveDrive moves some load from source, and reports whether it could. It prefers the largest piece that need not be split.
func (b *balancer) relieveDrive(source int) bool {
	candidates := slices.DeleteFunc(slices.Clone(b.pieces), func(p *piece) bool { return !slices.Contains(p.drives, source) })
	getPriority := func(p *piece) float64 {
		if p.size <= b.getExcess(source)+b.getSlack(source) {
			return layout.HashCount + p.size
		}
		return p.size
	}
	slices.SortStableFunc(candidates, func(x, y *piece) int { return cmp.Compare(getPriority(y), getPriority(x)) })
	return slices.ContainsFunc(candidates, func(p *piece) bool { return b.movePart(p, slices.Index(p.drives, source)) })
}

// movePart moves as much of a piece's disk first as its drive can spare and another can take. The piece's
// other disks that are on overloaded drives go along, since the split is paid for already.
func (b *balancer) movePart(moved *piece, first int) bool {
	source := moved.drives[first]
	size := min(moved.size, b.getExcess(source))
	destination := b.selectDestination(moved, first, size, false)
	if destination < 0 {
		return false
	}
	slack := b.getSlack(destination)
	if size = min(size, -b.getExcess(destination)); b.drives[source].isDraining {
		size = max(size, slack)
	}
	switch size = math.Ceil(size); {
	case moved.size <= size+min(slack/2, size/2):
		size = moved.size
	case size < min(slack, b.getSlack(source))/2 || size <= 0:
		return false
	default:
		moved = b.splitPiece(moved, size)
	}
	b.moveDisk(moved, first, destination)
	others := make([]int, 0, b.setSize)
	for index, drive := range moved.drives {
		if index != first && b.getExcess(drive) >= max(size-b.getSlack(drive), size/2) {
			others = append(others, index)
		}
	}
	for _, index := range others {
		destination := b.selectDestination(moved, index, size, false)
		if destination >= 0 && -b.getExcess(destination) >= max(size-b.getSlack(destination), size/2)+loadEpsilon {
			b.moveDisk(moved, index, destination)
		} else if destination >= 0 && b.drives[moved.drives[index]].isDraining && b.getExcess(destination)+size <= b.getSlack(destination) {
			b.moveDisk(moved, index, destination)
		}
	}
	return true
}

// moveWholeDisk moves one disk, unsplit, from an overloaded node to an empty drive of the most underloaded one,
// if that brings both closer to their targets. It reports whether it did.
//
// A few added nodes can take only a few disks of each piece, so filling them directly would split every set many
// times. After these moves the empty drives are on many nodes, and a piece can move many disks at once.
func (b *balancer) moveWholeDisk() bool {
	excesses := make([]float64, len(b.Table.Nodes))
	for index, d := range b.drives {
		excesses[d.Node] += b.getExcess(index)
	}
	destination := -1
	for index, d := range b.drives {
		if d.isUsable() && d.isOnline() && b.loads[index] == 0 && (destination < 0 || excesses[d.Node] < excesses[b.drives[destination].Node]-loadEpsilon) {
			destination = index
		}
	}
	if destination < 0 {
		return false
	}
	var selected *piece
	selectedIndex, highestGain, node := 0, float64(loadEpsilon), b.drives[destination].Node
	for _, candidate := range b.pieces {
		if slices.ContainsFunc(candidate.drives, func(drive int) bool { return b.drives[drive].Node == node }) {
			continue
		}
		for index, drive := range candidate.drives {
			if gain := excesses[b.drives[drive].Node] - excesses[node] - candidate.size; gain > highestGain+loadEpsilon &&
				b.listOpenRacks(candidate, index)[b.nodeRacks[node]] {
				selected, selectedIndex, highestGain = candidate, index, gain
			}
		}
	}
	if selected != nil {
		b.moveDisk(selected, selectedIndex, destination)
	}
	return selected != nil
}
