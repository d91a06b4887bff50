package rebalance

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/store/heal"
)

// lostSourceTimeout is how long a source must be offline before a handoff ends although its child's disk lacks its shards.
const lostSourceTimeout = 30 * time.Second

// handoffReview decides from one round of reports whether the parents of the handoffs may be deleted.
//
// A source stays until the disk that was copied from it has all its shards (I16), because a retired or full disk may lack
// them for any length of time. There are two exceptions, so that a move can finish with a failed node. Both concern only
// a disk that cannot store the shards, and that counts as lost already: its source is lost, or an operator removes its node.
type handoffReview struct {
	Reports
	table *layout.Table
	// lostSources have been offline for lostSourceTimeout.
	lostSources []layout.DiskID
}

// findObstacle returns nil if the parent of move may be deleted. Otherwise it prefers an obstacle with a problem.
func (r handoffReview) findObstacle(move *layout.Move) (found *obstacle) {
	for _, child := range move.Children {
		for index := range child.Disks {
			if problem, isBlocking := r.checkDisk(move, &child, index); isBlocking {
				if found = r.newObstacle(&child, index, problem); found.problem != "" {
					return r.addAdvice(found, &child, index)
				}
			}
		}
	}
	return found
}

// checkDisk reports whether a disk of child needs the parent: it may have to copy its source, or the parent may have the
// last intact shards of an object.
func (r handoffReview) checkDisk(move *layout.Move, child *layout.Set, index int) (problem string, isBlocking bool) {
	disk, copied, source := r.findDisk(child, index), r.findCopy(child, index), r.findSource(&move.Parent, index)
	verification := heal.HandoffVerification{IsVerified: r.table.FindCopiedParent(child.ID) == nil}
	if disk != nil && !verification.IsVerified {
		verification = disk.Handoff
	}
	isCopied := move.IsCopied(child, layout.DiskIndex(index))
	// A disk that has started blank may have no space to catch up.
	isExhausted := isCopied && disk != nil && disk.IsFull && disk.Phase == heal.PhaseCatchingUp && r.isKnownAsRetired(child, index)
	switch {
	case verification.IsVerified && r.isHealed(child, index):
		if !verification.NeedsSource {
			return "", false
		} else if !disk.IsFull {
			return "", true
		}
		return "its drive is full, and it lacks shards of its source; free space on that drive", !r.isExcluded(move, child, index)
	case !r.isRetired(child, index) && !isExhausted:
		return cmp.Or(verification.Error, copied.getError()), true
	case !isCopied:
		return "", false
	case copied != nil && copied.CanStore:
		return copied.Error, true // It finishes its copy, or waiveFailedSources lets its set rebuild it.
	case !isExhausted && source != nil && slices.Contains(source.CopiedBy, child.ID):
		return "", false
	}
	return cmp.Or(copied.getError(), "its drive is full"), !r.isExcluded(move, child, index)
}

// isExcluded reports whether the handoff may end although a disk of child cannot store the shards of its source.
func (r handoffReview) isExcluded(move *layout.Move, child *layout.Set, index int) bool {
	return r.table.Nodes[child.Disks[index].Node].State == layout.NodeDraining ||
		slices.Contains(r.lostSources, layout.DiskID{Set: move.Parent.ID, Index: layout.DiskIndex(index)})
}

// addAdvice names the remedies for a retired disk, whose retirement has not ended the wait.
func (r handoffReview) addAdvice(found *obstacle, child *layout.Set, index int) *obstacle {
	if copied := r.findCopy(child, index); r.isRetired(child, index) && (copied == nil || !copied.CanStore) {
		found.problem = fmt.Sprintf("%s; its copy is unfinished, so repair or replace its drive, or give its node up with \"shardwalk cluster remove\"", found.problem)
	}
	return found
}

// trackLostSources returns handoffReview.lostSources.
func (c *coordinator) trackLostSources(table *layout.Table, reports Reports) (lostSources []layout.DiskID) {
	offlineSince := map[layout.DiskID]time.Time{}
	for _, move := range table.Handoffs {
		for index := range move.Parent.Disks {
			if id := (layout.DiskID{Set: move.Parent.ID, Index: layout.DiskIndex(index)}); reports.findSource(&move.Parent, index) == nil {
				if offlineSince[id] = cmp.Or(c.offlineSince[id], time.Now()); time.Since(offlineSince[id]) >= lostSourceTimeout {
					lostSources = append(lostSources, id)
				}
			}
		}
	}
	c.offlineSince = offlineSince
	return lostSources
}

// waiveFailedSources starts the retired disks of move whose copies fail, so that their sets rebuild them while the
// parent is kept. A blank start is irreversible, so it waits until the other disks of the set are healed or retired.
func (c *coordinator) waiveFailedSources(review handoffReview, move *layout.Move) {
	for _, child := range move.Children {
		var failed []layout.DiskID
		isSetHealed := true
		for index := range len(child.Disks) {
			if copied := review.findCopy(&child, index); !review.isRetired(&child, index) {
				isSetHealed = isSetHealed && review.isHealed(&child, index)
			} else if copied != nil && copied.CanStore && copied.Error != "" {
				failed = append(failed, copied.Disk)
			}
		}
		if !isSetHealed {
			continue
		}
		for _, id := range failed {
			request := &rpc.JSONMessage[sourceWaiver]{Value: sourceWaiver{Disk: id, IsConfirmed: true}}
			waiverMethod.Start(c.transport, child.Disks[id.Index].Node, request, func(*emptyMessage, error) {}) // The next round repeats it.
		}
	}
}
