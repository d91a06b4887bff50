package heal

import (
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
)

const (
	// maxOrphanCount bounds the orphans that one clean-up takes from a disk.
	maxOrphanCount = 4096
	// orphanMarkLifetime is how long an orphan mark is kept by itself. Then it is folded into
	// Status.ExpiredWriteID, which also refuses the writes of a gateway whose clock is that far behind.
	orphanMarkLifetime = 24 * time.Hour
)

// maintenanceSchedule says when a set's next purge and orphan clean-up are due.
type maintenanceSchedule struct {
	// nextFloor is the lowest of the members' highest versions at observedTime. A commit in progress then
	// has long finished when the commit cutoffs it.
	nextFloor    uint64
	observedTime time.Time
	cleanUpTime  time.Time
}

// runMaintenance purges tombstones (I6) and cleans up orphans (I4) if that is due. Both need the same
// barrier: refuse late commits on all disks, then sync all disks, with no boot changing in between.
func (s *session) runMaintenance(ctx context.Context, statuses *replies[diskapi.Status]) error {
	if s.getAbsentDisks() != 0 {
		return nil
	}
	floor := s.chooseFloor(statuses)
	orphans, err := s.collectOrphans(ctx, statuses)
	if err != nil || floor == 0 && len(orphans) == 0 {
		return err
	}
	heads, err := s.advanceMembers(ctx, diskapi.AdvanceRequest{CommitCutoff: floor, OrphanMarks: orphans})
	if err != nil {
		return err
	}
	// Whatever any disk committed before it refused them is now rolled forward to all of them.
	if err := s.tail.drain(ctx, heads); err != nil {
		return err
	}
	aborted, err := s.selectUncommitted(ctx, orphans)
	if err != nil {
		return err
	}
	// The second round: all members are still in the start in which they were advanced and synced.
	if err := s.storeCheckpoint(ctx); err != nil {
		return err
	}
	if _, err := s.advanceMembers(ctx, diskapi.AdvanceRequest{Floor: floor, OrphanMarks: aborted}); err != nil {
		return err
	}
	s.service.metrics.abortedWrites.Add(float64(len(aborted)))
	if floor != 0 {
		s.service.metrics.purges.Inc()
	}
	if len(aborted) >= maxOrphanCount {
		s.coordinator.schedule.cleanUpTime = time.Time{}
	}
	return nil
}

// chooseFloor returns the floor of a purge that is due, or zero. A set without tombstones needs none.
func (s *session) chooseFloor(statuses *replies[diskapi.Status]) uint64 {
	schedule := &s.coordinator.schedule
	if time.Since(schedule.observedTime) < s.service.options.Settings.PurgeInterval/2 {
		return 0
	}
	floor, hasTombstone := schedule.nextFloor, false
	schedule.nextFloor, schedule.observedTime = math.MaxUint64, time.Now()
	for index := range s.members.All() {
		status := statuses.byDisk[index]
		schedule.nextFloor = min(schedule.nextFloor, status.State.Highest)
		hasTombstone = hasTombstone || status.TombstoneCount != 0
	}
	if !hasTombstone {
		return 0
	}
	return floor
}

// collectOrphans returns the members' orphans if a clean-up is due, and expires old orphan marks.
func (s *session) collectOrphans(ctx context.Context, statuses *replies[diskapi.Status]) ([]diskapi.OrphanMark, error) {
	schedule, interval := &s.coordinator.schedule, s.service.options.Settings.OrphanInterval
	if time.Since(schedule.cleanUpTime) < interval {
		return nil, nil
	}
	schedule.cleanUpTime = time.Now()
	if err := s.expireOrphanMarks(ctx, statuses); err != nil {
		return nil, err
	}
	listed, err := setCall[diskapi.OrphansRequest, diskapi.OrphanMarksReply]{
		operation: "list orphans", method: diskapi.ListOrphans, disks: s.members, required: s.members.Count(),
		build: func(id layout.DiskID) *diskapi.OrphansRequest {
			return &diskapi.OrphansRequest{Disk: id, MinAgeMillis: interval.Milliseconds(), Limit: maxOrphanCount}
		},
	}.run(ctx, s.client)
	if err != nil {
		return nil, err
	}
	var orphans []diskapi.OrphanMark
	isListed := map[record.WriteID]bool{}
	for index := range listed.disks.All() {
		for _, orphan := range listed.byDisk[index].Marks {
			if !isListed[orphan.WriteID] {
				isListed[orphan.WriteID], orphans = true, append(orphans, diskapi.OrphanMark{WriteID: orphan.WriteID, Key: orphan.Key})
			}
		}
	}
	return orphans, nil
}

// selectUncommitted returns, as aborted, the marked writes whose record no member holds after the sync.
// Such a write was never committed, or every member has a higher version: either way it cannot win.
func (s *session) selectUncommitted(ctx context.Context, marked []diskapi.OrphanMark) ([]diskapi.OrphanMark, error) {
	keys, aborted := keySet{}, map[record.WriteID]diskapi.OrphanMark{}
	for _, mark := range marked {
		mark.IsAborted = true
		keys[mark.Key], aborted[mark.WriteID] = struct{}{}, mark
	}
	err := s.newReader().lookUpKeys(ctx, keys, func(found *page) error {
		return found.forEachKey(func(_ []byte, answers []record.Answer) {
			for _, answer := range answers {
				if answer.Record != nil {
					delete(aborted, answer.Record.Version.WriteID)
				}
			}
		})
	})
	return slices.Collect(maps.Values(aborted)), err
}

// expireOrphanMarks bounds the orphan marks. It never lifts one, so it needs no barrier.
func (s *session) expireOrphanMarks(ctx context.Context, statuses *replies[diskapi.Status]) error {
	deadline := s.service.options.Now().Add(-orphanMarkLifetime).UnixMilli()
	for index := range s.members.All() {
		if statuses.byDisk[index].OrphanMarkDigest == 0 {
			continue
		}
		request := &diskapi.OrphanMarksRequest{Disk: s.client.getDiskID(index), Limit: 1}
		oldest, err := diskapi.ListOrphanMarks.Call(ctx, s.client.transport, s.client.getNode(index), request)
		if err != nil {
			return err
		}
		if len(oldest.Marks) != 0 && int64(binary.BigEndian.Uint64(oldest.Marks[0].WriteID[:])>>16) < deadline {
			var expired record.WriteID
			binary.BigEndian.PutUint64(expired[:], uint64(deadline)<<16)
			_, err := s.advanceMembers(ctx, diskapi.AdvanceRequest{ExpiredWriteID: expired})
			return err
		}
	}
	return nil
}
