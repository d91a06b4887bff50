package heal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// This file keeps a disk that missed a recovery or a restore from passing its records and boots to its set (I17).

var (
	errDivergent        = errors.New("disk has a later state than the backup from which its set was restored; move its content elsewhere, and it is healed")
	errExcluded         = errors.New("disk was excluded by a recovery, and rejoins as if blank once the other disks have a quorum")
	errOwnDiskUnchecked = errors.New("disk has not answered its own catch-up")
	// errCandidatesChanged means that the selection of sources must be repeated.
	errCandidatesChanged = errors.New("a disk that missed a recovery or a restore is no longer a candidate")
)

func (c *catchUp) getRecoveryVersion() uint64 {
	if c.recovery == nil {
		return 0
	}
	return c.recovery.Version
}

// hasMissedRecovery reports whether one of statuses has finished a recovery without the disk of checked. Every
// survivor joins a recovery before any disk can finish it.
func hasMissedRecovery(checked *diskapi.Status, statuses *replies[diskapi.Status]) bool {
	return hasFinishedRecovery(statuses, checked.JoinedRecovery+1)
}

func hasFinishedRecovery(statuses *replies[diskapi.Status], minVersion uint64) bool {
	return statuses.selectDisks(func(peer *diskapi.Status) bool { return peer.State.WasComplete && peer.FinishedRecovery >= minVersion }) != 0
}

// isExcluded is hasMissedRecovery for a disk that does not count as blank yet.
func isExcluded(checked *diskapi.Status, statuses *replies[diskapi.Status]) bool {
	return checked.Integrity != diskapi.IntegrityBlank && hasMissedRecovery(checked, statuses)
}

func selectExcluded(statuses *replies[diskapi.Status]) layout.DiskMask {
	return statuses.selectDisks(func(status *diskapi.Status) bool { return isExcluded(status, statuses) })
}

// checkEarlierRecoveries fails if a survivor has missed a recovery of which only the sync marks remain, or the record
// in other sets with recordedVersion. The operator decides, because that drive may be the last one with any data.
func (a *assessment) checkEarlierRecoveries(ctx context.Context, recordedVersion uint64) error {
	var latest uint64
	for index := range (a.statuses.disks &^ a.statuses.selectDisks(isVoting)).All() { // A voting disk has replaced its mark.
		latest = max(latest, a.statuses.byDisk[index].MarkedRecovery)
	}
	excluded := a.survivors & a.statuses.selectDisks(func(status *diskapi.Status) bool { return !isVoting(status) && status.JoinedRecovery < latest })
	for index := range a.survivors.All() {
		// A disk with the fence has caught up since: the operator has put all the old drives back.
		if status := a.statuses.byDisk[index]; !isVoting(status) && status.JoinedRecovery < recordedVersion &&
			a.client.readRecoveryFence(ctx, []layout.DiskID{a.client.getDiskID(index)}) < recordedVersion {
			excluded = excluded.With(index)
		}
	}
	if excluded == 0 {
		return nil
	}
	return fmt.Errorf("%w: an earlier recovery or restore gave up the disks %v of set %d, which would revive deleted keys and buckets; move their content elsewhere, "+
		"or, to return to their old data, add --use-given-up-disks", ErrRefused, slices.Collect(excluded.All()), a.client.set)
}

// selectDiverged returns the disks whose last boot or floor their set has lost, in a recovery or in a restore. It
// considers those that know so already, and those of earlier releases, which acknowledged writes under the table of a backup.
func selectDiverged(statuses *replies[diskapi.Status]) (byRecovery, byRestore layout.DiskMask) {
	// The catch-up of a witness came after everything that such a disk has done. A quorum knew its boot by then, and had a commit cutoff at its floor.
	witnesses := statuses.selectDisks(func(status *diskapi.Status) bool {
		return status.Upgrade == diskapi.UpgradeCaughtUp && status.State.WasComplete
	})
	suspects := statuses.selectDisks(func(status *diskapi.Status) bool {
		return status.IsDiverged || status.Upgrade == diskapi.UpgradeNotStarted
	})
	for index := range suspects.All() {
		state := &statuses.byDisk[index].State
		for witnessIndex := range witnesses.All() {
			switch witness := statuses.byDisk[witnessIndex]; {
			case witness.State.KnownBoots[index] >= state.KnownBoots[index] && knowsFloor(witness, state.Floor):
			case witness.FloorTarget >= max(recoveryVersionBase, state.Highest):
				byRecovery = byRecovery.With(index)
			default:
				byRestore = byRestore.With(index)
			}
		}
	}
	return byRecovery, byRestore &^ byRecovery
}

// knowsFloor is true for each member of the purge that set floor, and for each disk that has caught up with them.
func knowsFloor(status *diskapi.Status, floor uint64) bool {
	return max(status.CommitCutoff, status.FloorTarget, status.State.Floor) >= floor
}

// hasDivergedFromQuorum reports whether Q voting disks lack the disk's floor, or the boot with which it last voted, although Q had
// stored both. The placement table does not show such a restore if the set has adopted the original's from some node.
func (c *catchUp) hasDivergedFromQuorum(statuses *replies[diskapi.Status]) bool {
	return c.own.State.WasComplete && statuses.selectDisks(func(peer *diskapi.Status) bool {
		return peer.State.IsVoting && (peer.State.KnownBoots[c.id.Index] < c.own.VotedBoot || !knowsFloor(peer, c.own.State.Floor))
	}).Count() >= c.client.layout.Quorum()
}

// isOwnDiskExcluded is isExcluded for c.own, which is as old as the attempt. A survivor has joined its recovery by the
// time that another disk finishes it, although c.own may not show that.
func (c *catchUp) isOwnDiskExcluded(statuses *replies[diskapi.Status]) bool {
	own := *c.own
	if c.recovery != nil && c.recovery.Survivors.Has(c.id.Index) {
		own.JoinedRecovery = max(own.JoinedRecovery, c.recovery.Version)
	}
	return isExcluded(&own, statuses)
}

// excludeDivergent removes from the candidates the disks that statuses prove to have missed a recovery or a restore.
func (c *catchUp) excludeDivergent(ctx context.Context, statuses *replies[diskapi.Status]) error {
	var excluded, unrestored layout.DiskMask
	if c.recovery == nil { // The operator has accepted its survivors.
		excluded, unrestored = selectDiverged(statuses)
		excluded |= selectExcluded(statuses)
	}
	switch {
	case excluded.Has(c.id.Index) || c.isOwnDiskExcluded(statuses):
		// Until the set works without this disk, the operator may still go back to all the old ones.
		if c.recovery == nil && (statuses.selectDisks(isVoting)&^excluded).Count() < c.required {
			return errExcluded
		}
		return errors.Join(errExcluded, c.disks.MarkExcluded(ctx, c.id, c.own.Head.BootID))
	case unrestored.Has(c.id.Index):
		return errDivergent
	case c.recovery == nil && c.own.State.WasComplete && !statuses.disks.Has(c.id.Index):
		return errOwnDiskUnchecked // The registration of a new boot would erase the evidence.
	case c.hasDivergedFromQuorum(statuses):
		return errors.Join(errDivergent, c.disks.MarkDiverged(ctx, c.id, c.own.Head.BootID))
	case excluded|unrestored != 0:
		c.candidates &^= excluded | unrestored
		return errCandidatesChanged
	}
	return nil
}
