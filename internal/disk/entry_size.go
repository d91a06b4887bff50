package disk

import (
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// A journal entry that does not fit in its segment extends the file, and takes the disk offline if the drive is exhausted.
// This file splits the requests whose size has no bound, so that each part is one mutation.

const (
	// maxPartSize bounds a part on a disk that has its reserve.
	maxPartSize = 4 << 20
	// maxSmallRemovalCount is the number of write ids that one small batch may remove from a keyspace.
	maxSmallRemovalCount = smallBatchSize / 32
)

// splitItems returns one or more consecutive parts of items. Only a part of one item exceeds the size that d allows now.
func splitItems[Item any](d *Disk, items []Item, getSize func(*Item) int) (parts [][]Item) {
	limit := maxPartSize
	if d.space.HasLostReserve() {
		limit = smallBatchSize
	}
	start, size := 0, 0
	for index := range items {
		itemSize := getSize(&items[index]) + operationOverhead
		if size += itemSize; size > limit && index > start {
			parts, start, size = append(parts, items[start:index]), index, itemSize
		}
	}
	return append(parts, items[start:])
}

// splitStep returns copies of step that together have its orphan marks, and after those its dropped writes.
func (d *Disk) splitStep(step *diskapi.AdvanceRequest) (parts []diskapi.AdvanceRequest) {
	part := *step
	part.DroppedWrites = nil
	for _, part.OrphanMarks = range splitItems(d, step.OrphanMarks, getMarkSize) {
		parts = append(parts, part)
	}
	if part.OrphanMarks = nil; len(step.DroppedWrites) > 0 {
		for _, part.DroppedWrites = range splitItems(d, step.DroppedWrites, func(id *record.WriteID) int { return len(id) }) {
			parts = append(parts, part)
		}
	}
	return parts
}

func getMarkSize(mark *diskapi.OrphanMark) int { return len(mark.Key) }

func getChangeSize(change *diskapi.Change) int { return len(change.Key) + change.Record.Msgsize() }

func getWriteBackSize(item *diskapi.WriteBackItem) int {
	return len(item.Key) + item.Record.Msgsize() + 4*len(item.HolderBoots)
}
