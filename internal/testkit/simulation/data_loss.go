package simulation

import (
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// This file has the faults that destroy stored data, and their budget.

// A node is still ready for these times after its directories were replaced, or after it was retired.
const (
	damageDetectionTime     = 500 * time.Millisecond
	retirementDetectionTime = 2 * time.Second
)

// mayDamage reports whether m can lose its data while at most P disks of each set lack theirs.
func (i *injector) mayDamage(m *machine) bool {
	// A retired disk that has been complete does not count, because it returns with its data. A replaced one shows only in readiness.
	countsUnreadyNodes := i.scenario.hasFault("replace-command")
	if len(m.paths) == 0 || countsUnreadyNodes && i.activeCommandCount.Load() > 0 {
		return false
	}
	lostCount := 1 + i.movedCorruptionCount
	for _, other := range i.getStorageMachines() {
		damageTime, isDamaged := i.damageTimes[other]
		if isDamaged && time.Since(damageTime) > damageDetectionTime && i.hasHealed(other) {
			delete(i.damageTimes, other)
			isDamaged = false
		}
		if other != m && (isDamaged || i.isCorrupt[other] || i.hasRetiredCopy(other) || countsUnreadyNodes && !other.isReady()) {
			lostCount++
		}
	}
	return lostCount <= i.scenario.getNodeTolerance()
}

// getOrigin identifies the directory of a disk, which a child that takes it over keeps.
func getOrigin(placement *layout.Placement, id layout.DiskID) layout.DiskID {
	return layout.DiskID{Set: placement.GetSet(id.Set).Disks[id.Index].Origin, Index: id.Index}
}

// noteFinishedCopies adds the directories that are complete now to finishedCopies.
func (i *injector) noteFinishedCopies() {
	placement := i.observeTable()
	for _, m := range i.getStorageMachines() {
		for _, id := range placement.GetDisks(m.index) {
			if own := i.inspect(id); own != nil && own.State.WasComplete {
				i.finishedCopies[getOrigin(placement, id)] = true
			}
		}
	}
}

// hasRetiredCopy reports whether m has a copy that may have been retired before its handoff. Such a disk has no data to
// return with: it starts blank, and the handoff finishes without it. A directory that has been complete returns with its data.
func (i *injector) hasRetiredCopy(m *machine) bool {
	if i.scenario.spareNodeCount == 0 || i.scenario.settings.Maintenance.RetireAfter == neverRetire {
		return false
	}
	placement := i.observeTable()
	return slices.ContainsFunc(placement.GetDisks(m.index), func(id layout.DiskID) bool {
		if origin := getOrigin(placement, id); i.layout.GetInitialPlacement().IsServing(origin.Set) || i.finishedCopies[origin] {
			return false
		} else if own := i.inspect(id); own != nil {
			return !own.State.WasComplete // Its registration ends its retirement before it has caught up.
		}
		return i.isKnownAsRetired(id)
	})
}

// isKnownAsRetired reports whether a running peer knows the disk id as retired.
func (c *cluster) isKnownAsRetired(id layout.DiskID) bool {
	for index := range c.layout.AllDisks().Without(id.Index).All() {
		peer := c.inspect(layout.DiskID{Set: id.Set, Index: index})
		if peer != nil && len(peer.State.KnownBoots) > 0 && diskapi.IsRetiredBoot(peer.State.KnownBoots[id.Index]) {
			return true
		}
	}
	return false
}

// hasHealed reports whether the loss of m's data is repaired. A move hands a blank disk over as it is, so the loss may be on any node by now.
func (i *injector) hasHealed(m *machine) bool {
	if i.scenario.spareNodeCount == 0 {
		return m.isReady()
	}
	version := i.observeTable().Version
	return !slices.ContainsFunc(i.getStorageMachines(), func(other *machine) bool {
		return !other.isReady() || other.process.Load().Client.Layout.GetPlacement().Version != version
	})
}

// hasUndetectedDamage reports whether a node may have lost data without knowing it yet.
func (i *injector) hasUndetectedDamage() bool {
	for _, damageTime := range i.damageTimes {
		if time.Since(damageTime) <= damageDetectionTime {
			return true
		}
	}
	return len(i.isCorrupt)+i.movedCorruptionCount > 0
}

// claimDamage is mayDamage, and counts m as damaged from now on. It usually crashes m; otherwise the damage meets a running process.
func (i *injector) claimDamage(m *machine) bool {
	if !i.mayDamage(m) {
		return false
	}
	i.damageTimes[m] = time.Now()
	i.counts["data-loss"]++
	if i.random.IntN(3) > 0 {
		i.crashNode(m)
	}
	return true
}

// checkDamageReports fails the test if a disk has found a damaged payload although no fault destroyed any data.
func (i *injector) checkDamageReports() {
	if line := i.trace.findLine("payload is damaged"); line != "" && i.counts["data-loss"] == 0 {
		i.test.Errorf("I4: a shard was lost without damage to a drive: %s", line)
	}
}

func (i *injector) wipeNode(m *machine) {
	if !i.claimDamage(m) {
		return
	}
	i.emptyDisks(m)
	delete(i.isCorrupt, m)
}

func (i *injector) restoreNode(m *machine) {
	if len(i.backups[m]) > 0 && i.claimDamage(m) {
		i.restore(m, pick(i.random, i.backups[m]...))
		delete(i.isCorrupt, m)
	}
}

func (i *injector) corruptDisk(m *machine) {
	if !i.claimDamage(m) {
		return
	}
	i.corruptFiles(m, pick(i.random, m.paths...), 1+i.random.IntN(3))
	if i.scenario.spareNodeCount > 0 {
		i.movedCorruptionCount++
	} else {
		i.isCorrupt[m] = true
	}
}
