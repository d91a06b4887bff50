package planner

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/space"
)

// reservedFraction of the space that the cluster can use on a file system stays free for new objects.
const reservedFraction = 0.05

// localCopyCost is the cost of a copy within a drive, which links shard files and needs no network, relative to any other.
const localCopyCost = 0.2

// errNoSpace is wrapped by the error of a plan that would overfill a file system. Its text is a part of that message.
var errNoSpace = errors.New("has room for")

// errOfflineTarget is wrapped by Plan.offlineTargetErr. Its text is a part of that message.
var errOfflineTarget = errors.New("is offline, and would have to receive data")

// buildPlan turns the pieces into moves, and checks that they fit.
func (b *balancer) buildPlan() (*Plan, error) {
	table := *b.Table
	table.Moves, table.IsPaused, table.IsCancelled = nil, false, false
	storedSets := table.ListStoredSets() // A disk in a handoff still depends on its source.
	piecesBySet := map[layout.SetIndex][]*piece{}
	for _, p := range b.pieces {
		b.alignWithParent(p)
		piecesBySet[p.parent.ID] = append(piecesBySet[p.parent.ID], p)
	}
	if int(table.NextSet)+len(b.pieces) >= math.MaxUint16 {
		return nil, errors.New("the cluster has used up its set ids")
	}
	var finalSets []layout.Set
	for _, set := range table.Sets {
		children := b.buildChildren(&set, piecesBySet[set.ID], table.NextSet)
		if len(children) == 1 && slices.Equal(children[0].Disks, set.Disks) {
			finalSets = append(finalSets, set)
			continue
		}
		table.NextSet += layout.SetIndex(len(children))
		table.Moves, finalSets = append(table.Moves, layout.Move{Parent: set, Children: children}), append(finalSets, children...)
	}
	plan := &Plan{
		Table: &table, IsUpperBound: b.isUpperBound, MovedSetCount: len(table.Moves), SetCounts: [2]int{len(table.Sets), len(finalSets)},
		NodeTolerances: [2]int{b.Parity / countMaxDisksPerNode(storedSets), b.Parity / countMaxDisksPerNode(finalSets)},
		Racks:          b.describeRacks(&table, finalSets),
	}
	for node, count := range countDisks(finalSets) {
		plan.ExcessDiskCount = max(plan.ExcessDiskCount, count-getDiskLimit(table.Nodes[node]))
	}
	b.describeDrives(plan)
	return plan, b.measureCopies(plan)
}

func (b *balancer) alignWithParent(p *piece) {
	var drives []layout.Drive
	for _, index := range p.drives {
		drives = append(drives, b.drives[index].Drive)
	}
	for index, drive := range alignDrives(p.parent, drives, b.Racks) {
		p.drives[index] = b.driveIndexes[drive]
	}
}

// buildChildren gives each piece of parent a range and an id from firstID on. For each disk index, the largest
// child that stays on the parent's drive takes over its directory.
func (b *balancer) buildChildren(parent *layout.Set, pieces []*piece, firstID layout.SetIndex) []layout.Set {
	var merged []piece
	for _, p := range pieces {
		if index := slices.IndexFunc(merged, func(other piece) bool { return slices.Equal(other.drives, p.drives) }); index >= 0 {
			merged[index].size += p.size
		} else {
			merged = append(merged, *p)
		}
	}
	slices.SortStableFunc(merged, func(x, y piece) int { return cmp.Compare(y.size, x.size) })
	children, start, isTakenOver := make([]layout.Set, len(merged)), parent.Range.Start, make([]bool, b.setSize)
	for position, p := range merged {
		child := &children[position]
		child.ID, child.Range = firstID+layout.SetIndex(position), layout.HashRange{Start: start, End: start + uint64(p.size)}
		start = child.Range.End
		for index, drive := range p.drives {
			location := layout.Location{Drive: b.drives[drive].Drive, Origin: child.ID}
			if location.Drive == parent.Disks[index].Drive && !isTakenOver[index] {
				location, isTakenOver[index] = parent.Disks[index], true
			}
			child.Disks = append(child.Disks, location)
		}
	}
	return children
}

func (b *balancer) describeDrives(plan *Plan) {
	bytesPerHash := b.indexBytes + b.shardBytes
	var totalCapacity, totalLoad, highestUse float64
	for node, member := range b.Table.Nodes {
		id, nodeLoad := layout.NodeIndex(node), 0.0
		if len(member.Drives) == 0 || member.State == layout.NodeRemoved {
			continue
		}
		for drive := range member.Drives {
			index, isListed := b.driveIndexes[layout.Drive{Node: id, Index: drive}]
			if !isListed {
				continue
			}
			d, load := &b.drives[index], b.loads[index]
			plan.Drives = append(plan.Drives, DrivePlan{b.GetName(id), drive, int64(d.capacity), int64(d.initialLoad * bytesPerHash), int64(load * bytesPerHash)})
			plan.MinimumBytes += int64(max(d.initialLoad-d.target, 0) * bytesPerHash)
			if nodeLoad += load; d.isUsable() || d.isExcluded {
				totalCapacity, totalLoad, highestUse = totalCapacity+d.capacity, totalLoad+load, max(highestUse, load/d.capacity)
			}
		}
		if nodeLoad == 0 && member.State == layout.NodeActive {
			plan.UnusedNodeCount++
		}
		if _, hasAnswered := b.Usages[id]; !hasAnswered && member.IsLost {
			plan.LostNodes = append(plan.LostNodes, b.GetName(id))
		} else if !hasAnswered {
			plan.UnreachableNodes = append(plan.UnreachableNodes, b.GetName(id))
		}
	}
	plan.Imbalance = highestUse * totalCapacity / totalLoad
}

// measureCopies sums the copied bytes, and fails if they would overfill a file system. The old copies are deleted
// only after the switch, so their space does not count. Within a drive, shard files are hard links.
func (b *balancer) measureCopies(plan *Plan) error {
	table, addedBytes := plan.Table, map[*fileSystem]float64{}
	table.PlannedShare = 0
	for _, move := range table.Moves {
		for _, child := range move.Children {
			for index, location := range child.Disks {
				if !move.IsCopied(&child, layout.DiskIndex(index)) {
					continue
				}
				hashCount := float64(child.Range.End - child.Range.Start)
				target := &b.drives[b.driveIndexes[location.Drive]]
				size, total, cost := hashCount*b.indexBytes, &plan.RewrittenBytes, localCopyCost
				if location.Drive != move.Parent.Disks[index].Drive {
					size, total, cost = size+hashCount*b.shardBytes, &plan.MovedBytes, 1
					if !target.isOnline() && plan.offlineTargetErr == nil {
						plan.offlineTargetErr = fmt.Errorf("drive %d of node %s %w", target.Index, b.GetName(target.Node), errOfflineTarget)
					}
				}
				*total += int64(size)
				plan.cost += cost * child.Range.GetShare()
				table.PlannedShare += child.Range.GetShare()
				addedBytes[target.fileSystem] += size
			}
		}
	}
	table.PlannedBytes, table.PlannedRewrittenBytes, table.IsPlannedUpperBound = plan.MovedBytes+plan.RewrittenBytes, plan.RewrittenBytes, b.isUpperBound
	for _, d := range b.drives {
		if system := d.fileSystem; system != nil && system.totalBytes > 0 && addedBytes[system] > 0 {
			if spare := system.getSpareBytes(); addedBytes[system] > spare {
				return fmt.Errorf("the file system of drive %d of node %s would receive %s, and %w %s",
					d.Index, b.GetName(d.Node), FormatSize(int64(addedBytes[system]), b.isUpperBound), errNoSpace, humanize.IBytes(uint64(spare)))
			}
		}
	}
	return nil
}

// getSpareBytes returns how much a plan may add. The files of other programs do not count toward the reserve, or a
// cluster that shares a large and nearly full file system with them could move nothing, however small it is.
// A copy cannot use the reserve of the disks either.
func (s *fileSystem) getSpareBytes() float64 {
	reserve := max(reservedFraction*min(s.availableBytes+s.storedBytes, s.totalBytes), float64(space.ComputeReserve(uint64(s.totalBytes))))
	return max(s.availableBytes-reserve, 0)
}

// countDisks returns the number of disks of sets on each node.
func countDisks(sets []layout.Set) map[layout.NodeIndex]int {
	counts := map[layout.NodeIndex]int{}
	for _, set := range sets {
		for _, location := range set.Disks {
			counts[location.Node]++
		}
	}
	return counts
}
