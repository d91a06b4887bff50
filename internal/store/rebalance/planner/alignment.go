package planner

import (
	"slices"

	"shardwalk/internal/cluster/layout"
)

// alignDrives returns the drives of a child of parent in a safe order, which changes no load. A drive of the parent
// keeps its disk index, and any other drive takes an index that its own node gives up, or else its own rack.
//
// In a handoff, a disk needs both its source and its target. In this order no rack, node or drive hands one index to
// another while it receives a second, so its failure affects no more disks than before or after the move (I16).
func alignDrives(parent *layout.Set, drives []layout.Drive, racks layout.Racks) []layout.Drive {
	aligned := slices.Clone(drives)
	for _, isMatch := range []func(source, target layout.Drive) bool{
		func(source, target layout.Drive) bool { return source == target },
		func(source, target layout.Drive) bool { return source.Node == target.Node },
		func(source, target layout.Drive) bool {
			return racks.GetRack(source.Node) == racks.GetRack(target.Node)
		},
	} {
		for index, source := range parent.Disks {
			for other := range aligned {
				if !isMatch(source.Drive, aligned[index]) && isMatch(source.Drive, aligned[other]) && !isMatch(parent.Disks[other].Drive, aligned[other]) {
					aligned[index], aligned[other] = aligned[other], aligned[index]
				}
			}
		}
	}
	return aligned
}

// AlignMoves replaces each child of table.Moves whose drives are not in the order of alignDrives, and reports whether
// there was one. Only a plan of release 0.2.0 has such a child.
func AlignMoves(table *layout.Table) (isChanged bool) {
	for moveIndex := range table.Moves {
		move := &table.Moves[moveIndex]
		move.Children = slices.Clone(move.Children)
		for childIndex, child := range move.Children {
			var drives []layout.Drive
			for _, location := range child.Disks {
				drives = append(drives, location.Drive)
			}
			aligned := alignDrives(&move.Parent, drives, nil)
			if slices.Equal(aligned, drives) {
				continue
			}
			replacement := layout.Set{ID: table.NextSet, Range: child.Range, Disks: slices.Clone(child.Disks)}
			for index, drive := range aligned {
				if move.IsCopied(&child, layout.DiskIndex(index)) {
					replacement.Disks[index] = layout.Location{Drive: drive, Origin: replacement.ID}
				}
			}
			move.Children[childIndex], table.NextSet, isChanged = replacement, table.NextSet+1, true
		}
	}
	return isChanged
}
