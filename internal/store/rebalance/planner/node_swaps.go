package planner

import (
	"slices"

	"shardwalk/internal/cluster/layout"
)

// swapSearch lets pairs of equal nodes exchange their disks, for as long as that lowers the excess over the limits of the racks.
type swapSearch struct {
	*balancer
	// nodeDrives has the drives of each node that may swap, by position.
	nodeDrives [][]int
	// nodeDisks has the disks of each node.
	nodeDisks [][]countedDisk
}

// countedDisk is a disk of a piece. All disks of the piece share rackCounts.
type countedDisk struct {
	piece      *piece
	index      int
	rackCounts []int
}

// swapNodes changes only pieces.
func (b *balancer) swapNodes(pieces []*piece) {
	s := &swapSearch{b, make([][]int, len(b.Table.Nodes)), make([][]countedDisk, len(b.Table.Nodes))}
	for node, member := range b.Table.Nodes {
		for position := range member.Drives {
			drive, isListed := b.driveIndexes[layout.Drive{Node: layout.NodeIndex(node), Index: position}]
			if !isListed || !b.drives[drive].isUsable() || !b.drives[drive].isOnline() {
				s.nodeDrives[node] = nil
				break
			}
			s.nodeDrives[node] = append(s.nodeDrives[node], drive)
		}
	}
	for _, p := range pieces {
		counts := b.countByRack(p, -1)
		for index, drive := range p.drives {
			node := b.drives[drive].Node
			s.nodeDisks[node] = append(s.nodeDisks[node], countedDisk{p, index, counts})
		}
	}
	for hasSwapped := true; hasSwapped; {
		hasSwapped = false
		for node := range s.nodeDisks {
			if partner := s.selectPartner(node); partner >= 0 {
				s.swapDisks(node, partner)
				hasSwapped = true
			}
		}
	}
}

// selectPartner returns the node whose swap with node lowers the excess most, or -1.
func (s *swapSearch) selectPartner(node int) int {
	rack, selected, highestGain := s.nodeRacks[node], -1, 0.0
	if s.nodeDrives[node] == nil || !slices.ContainsFunc(s.nodeDisks[node], func(disk countedDisk) bool { return disk.rackCounts[rack] > s.maxDisksPerRack[rack] }) {
		return -1
	}
	for partner, partnerRack := range s.nodeRacks {
		if partnerRack == rack || !slices.EqualFunc(s.nodeDrives[node], s.nodeDrives[partner], func(a, b int) bool { return s.drives[a].capacity == s.drives[b].capacity }) {
			continue
		}
		gain := s.recountDisks(node, rack, partnerRack) + s.recountDisks(partner, partnerRack, rack)
		s.recountDisks(node, partnerRack, rack)
		s.recountDisks(partner, rack, partnerRack)
		if gain > highestGain+loadEpsilon {
			selected, highestGain = partner, gain
		}
	}
	return selected
}

// recountDisks counts the disks of node for another rack, and returns the load by which that lowers the excess.
func (s *swapSearch) recountDisks(node, sourceRack, targetRack int) (gain float64) {
	for _, disk := range s.nodeDisks[node] {
		if disk.rackCounts[sourceRack]--; disk.rackCounts[sourceRack] >= s.maxDisksPerRack[sourceRack] {
			gain += disk.piece.size
		}
		if disk.rackCounts[targetRack]++; disk.rackCounts[targetRack] > s.maxDisksPerRack[targetRack] {
			gain -= disk.piece.size
		}
	}
	return gain
}

func (s *swapSearch) swapDisks(first, second int) {
	for source, target := range map[int]int{first: second, second: first} {
		s.recountDisks(source, s.nodeRacks[source], s.nodeRacks[target])
		for _, disk := range s.nodeDisks[source] {
			s.moveDisk(disk.piece, disk.index, s.nodeDrives[target][s.drives[disk.piece.drives[disk.index]].Index])
		}
	}
	s.nodeDisks[first], s.nodeDisks[second] = s.nodeDisks[second], s.nodeDisks[first]
}
