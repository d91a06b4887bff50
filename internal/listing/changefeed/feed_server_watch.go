package changefeed

import (
	"slices"
	"sort"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/record"
)

const (
	// maxWatchNames and maxWatchBytes bound the results of all groups for one watch.
	maxWatchNames = 32_768
	maxWatchBytes = 4 << 20
	// A result that reaches presizedChangeCount gets the capacity for all that can follow. Growing it was over a quarter of a watch's cost.
	presizedChangeCount = 16
	// watchLifetime is how long after its last query a watch counts as open.
	watchLifetime = 30 * time.Second
	// maxBacklogPages bounds the replies in which a watched feed reads the backlog of a disk.
	maxBacklogPages = 16
)

// lastObject is what an entry keeps of an object that a tombstone may have replaced between two queries.
type lastObject struct {
	// record is the highest object record of the key.
	record record.Record
	// holders have reported an object record since the entry last became stable. More than P show that an object
	// existed: at most P disks can store one late, after its deletion was acknowledged.
	holders layout.DiskMask
	// clock is the last stableClock of the entry that was, or came directly after, an object's.
	clock uint64
	// deletionClock is the first stableClock of a tombstone from clock on. It is zero until there is one.
	deletionClock uint64
	// tombstoneCounter is that of a tombstone which a quorum read had confirmed by tombstoneClock, while the entry stayed unstable.
	tombstoneCounter, tombstoneClock uint64
}

// wasDeletedBy reports whether a quorum read had confirmed the deletion of the object by the clock since.
func (o *lastObject) wasDeletedBy(since uint64) bool {
	return o.record.Version.Counter < o.tombstoneCounter && o.tombstoneClock <= since
}

// noteUnsettledRead takes the result of a quorum read that has raced with a report, and so does not make its entry stable.
func (l *changeLog) noteUnsettledRead(unstable *entry, confirmed *record.Record) {
	last := &unstable.lastObject
	if confirmed.Kind == record.KindTombstone && !last.wasDeletedBy(l.clock) {
		l.clock++
		last.tombstoneCounter, last.tombstoneClock = confirmed.Version.Counter, l.clock
	}
}

// wasStableAfter reports whether the object was the last stable state of its key at some clock after since.
func (o *lastObject) wasStableAfter(since uint64) bool {
	return o.clock != 0 && (o.deletionClock == 0 || o.deletionClock > since)
}

func (o *lastObject) raiseRecord(candidate *record.Record) {
	if candidate.Version.Compare(o.record.Version) > 0 {
		o.record = *candidate
	}
}

func (l *changeLog) noteObjectReport(changed *entry, disk layout.DiskIndex, reported *record.Record) {
	if reported.Kind != record.KindObject {
		return
	}
	last := &changed.lastObject
	last.raiseRecord(reported)
	// A quorum read may have made a later tombstone stable before the disks reported this record.
	isLate := changed.stableClock != 0 && reported.Version.Compare(changed.record.Version) < 0
	if last.holders = last.holders.With(disk); isLate && last.holders.Count() > l.parity {
		l.settleLastObject(changed)
	}
}

func (l *changeLog) settleLastObject(stable *entry) {
	last := &stable.lastObject
	switch {
	case stable.record.Kind == record.KindObject:
		last.raiseRecord(&stable.record)
		last.clock, last.deletionClock = stable.stableClock, 0
	case last.holders.Count() > l.parity:
		last.clock, last.deletionClock = stable.stableClock, stable.stableClock
	case last.deletionClock == 0:
		last.deletionClock = stable.stableClock
	}
	last.holders = 0
}

// mayHaveRemovedObject reports whether the key had an object after since, and is not known to have one now.
func (l *changeLog) mayHaveRemovedObject(changed *entry, since uint64) bool {
	if changed.stableClock != 0 {
		return changed.record.Kind != record.KindObject && changed.lastObject.clock > since
	}
	return changed.lastObject.clock > since || changed.lastObject.holders.Count() > l.parity
}

// collectWatchLocked is collectRangeLocked for a watch. It reads the log in the order of its clock, so
// that the cost depends on the number of recent changes, and a result can end at any of them.
func (h *FeedServer) collectWatchLocked(query *Query, result *Result, remainingBytes *int) (reads []*unstableRead) {
	keys, since, groupCount := query.getKeyRange(), query.Positions[0].Clock, len(h.placement.Groups())
	remainingNames, minRemainingBytes := maxWatchNames/groupCount, max(0, *remainingBytes-maxWatchBytes/groupCount)
	// admitEntry reports whether the result has room for changed, and adds its removed object.
	admitEntry := func(changed *entry) bool {
		if result.IsPartial = remainingNames == 0 || *remainingBytes <= minRemainingBytes; result.IsPartial {
			return false
		}
		size := len(changed.key) + changeOverhead
		// The previous result had no state of an unstable name, so the client may lack an object from before since.
		hasHiddenObject := query.resolvesName(changed.key.Name()) && changed.lastObject.wasStableAfter(since) && (changed.stableClock == 0 || changed.record.Kind != record.KindObject)
		if query.ReportsRemoved && !changed.lastObject.wasDeletedBy(since) && (hasHiddenObject || h.log.mayHaveRemovedObject(changed, since)) {
			result.Removed = append(result.Removed, block.Change{Name: changed.key.Name(), Record: changed.lastObject.record})
			size *= 2
		}
		remainingNames, *remainingBytes = remainingNames-1, *remainingBytes-size
		return true
	}
	queue := h.log.stableQueue
	queue = queue[sort.Search(len(queue), func(index int) bool { return queue[index].clock > since }):]
	for index, mark := range queue {
		if changed := mark.entry; changed.stableClock == mark.clock && keys.Contains(changed.key) {
			if !admitEntry(changed) {
				result.Positions[0].Clock = mark.clock - 1
				return nil
			}
			if len(result.Changes) == presizedChangeCount {
				result.Changes = slices.Grow(result.Changes, min(len(queue)-index, remainingNames+1))
			}
			result.Changes = append(result.Changes, block.Change{Name: changed.key.Name(), Record: changed.record})
		}
	}
	result.Positions[0].Clock = h.log.clock
	for changed := range h.log.unstable {
		if !keys.Contains(changed.key) {
			continue
		}
		if !admitEntry(changed) {
			break
		}
		if query.resolvesName(changed.key.Name()) && len(reads) < maxReads {
			reads = append(reads, h.newReadLocked(changed, result))
		} else {
			result.Unstable = append(result.Unstable, changed.key.Name())
		}
	}
	return reads
}

func (h *FeedServer) servesWatches() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Since(h.policy.watchTime) < watchLifetime
}

// readsBacklogLocked reports whether to continue after a full reply of disk. A gap costs a block a walk, but ends a watch.
func (h *FeedServer) readsBacklogLocked(disk *diskFeed) bool {
	return disk.backlogPageCount < maxBacklogPages && h.policy.isWatched(time.Now())
}
