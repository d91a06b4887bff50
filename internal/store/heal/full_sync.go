package heal

import (
	"context"
	"slices"
	"time"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// maxFullSyncPacing is how long a full sync yields to clients. No purge runs until its end.
	maxFullSyncPacing = time.Minute
	// standbySyncDelay precedes a full sync by any but the preferred coordinator. While a set is handed over or
	// overloaded, many nodes take over for a moment, and each would start its own.
	standbySyncDelay = 2 * absenceThreshold
	// maxFullSyncCount bounds the memberships whose progress a coordinator remembers.
	maxFullSyncCount = 8
)

// fullSync is the progress of a comparison of all records, which every set needs after a move. It outlives sessions:
// on busy nodes a late heartbeat ends one every few seconds, and a comparison that started over would keep them busy.
//
// Invariant: below nextKey, each member has every change up to heads, or a higher version, or refuses it for good.
type fullSync struct {
	*membership
	heads     []diskapi.Cursor
	nextKey   record.Key
	startTime time.Time
}

// syncHistory is what a session leaves for its successors. The zero value is valid.
type syncHistory struct {
	scheduler *background.Scheduler
	// localIndex is the coordinator's own disk.
	localIndex layout.DiskIndex
	// earliestStart is when the first full sync may begin.
	earliestStart time.Time
	// isLogBroken is set from a failed read of a change log until the next checkpoint.
	isLogBroken bool
	fullSyncs   []*fullSync
}

func (d *diskSupervisor) newSyncHistory() syncHistory {
	history := syncHistory{scheduler: d.service.options.Background, localIndex: d.id.Index}
	if history.scheduler != nil && d.client.getRank(d.id.Index) > 0 {
		history.earliestStart = time.Now().Add(standbySyncDelay)
	}
	return history
}

// newPacer returns nil after a log was unreadable. Clients may have overrun it during the pauses of a full sync, and would do so again.
func (h *syncHistory) newPacer() *background.Pacer {
	if h.isLogBroken {
		return nil
	}
	return h.scheduler.NewPacer(background.ClassRepair)
}

// covers reports whether the invariant holds for current, whose members must be among those of s, in the same starts.
func (s *fullSync) covers(current *membership) bool {
	for index := range current.members.All() {
		if s.bootIDs[index] != current.bootIDs[index] {
			return false
		}
	}
	return slices.Equal(s.knownBoots, current.knownBoots)
}

// resumeFullSync returns the progress of current, which continues the furthest one that covers it, or else starts at heads.
func (h *syncHistory) resumeFullSync(current *membership, heads []diskapi.Cursor) *fullSync {
	resumed := &fullSync{membership: current, heads: heads, startTime: time.Now()}
	for _, earlier := range h.fullSyncs {
		if earlier.covers(current) && earlier.nextKey > resumed.nextKey {
			resumed.nextKey, resumed.startTime = earlier.nextKey, earlier.startTime
			for index := range current.members.All() {
				resumed.heads[index] = earlier.heads[index]
			}
		}
	}
	h.fullSyncs = slices.DeleteFunc(h.fullSyncs, func(earlier *fullSync) bool { return earlier.isEqual(current) })
	h.fullSyncs = append(h.fullSyncs[max(len(h.fullSyncs)-maxFullSyncCount+1, 0):], resumed)
	return resumed
}

// compareAllRecords finishes progress. It follows the change logs meanwhile, so that clients cannot overrun them however
// long it takes. No checkpoint is stored before its end, because synced holds only below progress.nextKey.
func (t *tail) compareAllRecords(ctx context.Context, progress *fullSync, history *syncHistory) error {
	pacer, reader := history.newPacer(), t.newReader()
	reader.reference = t.members & newMask(history.localIndex)
	defer pacer.Finish()
	deadline := progress.startTime.Add(maxFullSyncPacing)
	pacer.YieldUntil(ctx, deadline)
	followTime := time.Now()
	return reader.scanFrom(ctx, progress.nextKey, func(scanned *page) error {
		if err := t.repairPage(ctx, scanned); err != nil {
			return err
		}
		if progress.nextKey = scanned.end; scanned.end == keyspaceEnd {
			return nil
		}
		if time.Since(followTime) >= checkpointInterval {
			heads, err := t.inspectMembers(ctx)
			if err == nil {
				err = t.follow(ctx, heads, nil)
			}
			if err != nil {
				return err
			}
			progress.heads, followTime = slices.Clone(t.synced), time.Now()
		}
		pacer.YieldUntil(ctx, deadline)
		return nil
	})
}
