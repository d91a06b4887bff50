package heal

import (
	"context"
	"maps"
	"slices"
	"time"

	"shardwalk/internal/record"
	"shardwalk/internal/system/timing"
)

// Most reports of damage are false, so they cost no sync. Once one has proven true or its check is slow, the disk stores
// them until it has checked them. After a restart they keep it healing, whereas a scrub could need days to find them again.

const (
	// maxBacklogCount bounds the size of one write. The scrub that a backlog starts finds the rest.
	maxBacklogCount = 1 << 14
	// backlogSaveInterval bounds the reports that a restart drops.
	backlogSaveInterval = 100 * time.Millisecond
	// slowCheckThreshold is the duration of a check after which the reports are stored without a find.
	slowCheckThreshold = 250 * time.Millisecond
)

// damageBacklog has the reported payloads that may be unchecked. The zero value is empty.
type damageBacklog struct {
	writeIDs map[record.WriteID]bool
	// hasDamage is set by a find of damage, and isChanged while the stored list lacks one of writeIDs.
	hasDamage, isChanged bool
	// hasSlowCheck is set once a check has lasted for slowCheckThreshold.
	hasSlowCheck bool
}

func (b *damageBacklog) add(writeID record.WriteID) {
	if b.writeIDs == nil {
		b.writeIDs = map[record.WriteID]bool{}
	}
	if !b.writeIDs[writeID] && len(b.writeIDs) < maxBacklogCount {
		b.writeIDs[writeID], b.isChanged = true, true
	}
}

func (d *diskSupervisor) recordSlowCheck() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.backlog.hasSlowCheck = true
}

// resumeDamageBacklog queues the checks that earlier boots have left, and reports whether the disk has stored any.
func (d *diskSupervisor) resumeDamageBacklog() (isStored bool) {
	storedIDs, _ := d.service.options.Disks.LoadDamageBacklog(d.id) // An error has ended the boot.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, writeID := range storedIDs {
		d.backlog.add(writeID)
		d.backlog.hasDamage = true
	}
	if d.backlog.hasDamage {
		for writeID := range d.backlog.writeIDs {
			d.service.options.Disks.QueueReadCheck(d.id, writeID)
		}
	}
	return len(storedIDs) > 0
}

// saveDamageBacklog keeps the stored list current during the boot bootID.
func (d *diskSupervisor) saveDamageBacklog(ctx context.Context, bootID uint64, isStored bool) {
	disks := d.service.options.Disks
	for ctx.Err() == nil {
		d.mutex.Lock()
		isIdle := d.pendingReportCount == 0 && !disks.HasUncheckedReads(d.id)
		// Another boot knows nothing of the checks that this one has queued.
		if own, err := d.inspectDisk(); err != nil || own.Head.BootID != bootID {
			d.mutex.Unlock()
			return
		}
		if isIdle {
			d.backlog = damageBacklog{}
		}
		needsStore, writeIDs := isIdle && isStored, []record.WriteID(nil)
		if (d.backlog.hasDamage || d.backlog.hasSlowCheck) && d.backlog.isChanged {
			needsStore, writeIDs, d.backlog.isChanged = true, slices.Collect(maps.Keys(d.backlog.writeIDs)), false
		}
		isEmpty := len(d.backlog.writeIDs) == 0
		d.mutex.Unlock()
		if needsStore {
			if disks.StoreDamageBacklog(ctx, d.id, writeIDs) == nil {
				isStored = len(writeIDs) > 0
			} else {
				d.mutex.Lock()
				d.backlog.isChanged = true
				d.mutex.Unlock()
				timing.Sleep(ctx, heartbeatInterval)
			}
		}
		if isEmpty && !isStored {
			select {
			case <-ctx.Done():
			case <-d.backlogSignal:
			}
		}
		timing.Sleep(ctx, backlogSaveInterval)
	}
}
