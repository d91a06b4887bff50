package disk

import (
	"math"

	"shardwalk/internal/cluster/layout"
)

// The disks that moves create share HostOptions.SubdirectoryOpenFiles.

// SubdirectoryOpenFileDivisor is the inverse of the part of a node's shared descriptors that they get.
const SubdirectoryOpenFileDivisor = 4

// countSubdirectories returns the number of the node's disks in table that are not in a root directory.
func (h *Host) countSubdirectories(table *layout.Table) (count int) {
	for id, node := range listUsedDirectories(table) {
		if node == h.options.Node && !h.options.isRootOrigin(id.Set) {
			count++
		}
	}
	return count
}

// getOpenFilesPerSubdirectory returns a share that leaves room for later moves, because an open disk cannot give descriptors back.
func (h *Host) getOpenFilesPerSubdirectory() int {
	// These are twice the planner's limits, because a parent stays until its children are verified.
	const minShareCount, sharesPerDrive = 48, 12
	if h.options.SubdirectoryOpenFiles == nil {
		return h.options.OpenFilesPerDisk
	}
	shareCount := max(minShareCount, sharesPerDrive*h.DriveCount(), h.countSubdirectories(h.options.Layout.GetPlacement().Table))
	return min(max(*h.options.SubdirectoryOpenFiles/shareCount, MinOpenFilesPerDisk), MaxOpenFilesPerDisk)
}

// CountSpareOpenFiles returns the descriptors that are left for further disks if each in table has MinOpenFilesPerDisk. It may be negative.
func (h *Host) CountSpareOpenFiles(table *layout.Table) int {
	if h.options.SubdirectoryOpenFiles == nil {
		return math.MaxInt32
	}
	return *h.options.SubdirectoryOpenFiles - h.countSubdirectories(table)*MinOpenFilesPerDisk
}
