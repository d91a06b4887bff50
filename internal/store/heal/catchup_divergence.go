package heal

import (
	"errors"

	"shardwalk/internal/disk/diskapi"
)

// This file keeps a disk that missed a restore out of its set (I17). Its placement table normally shows that, but
// earlier releases also acknowledged writes under the table of the backup.

var (
	errDivergent = errors.New("disk has a later state than the backup from which its set was restored; move its content elsewhere, and it is healed")
	// errCandidatesChanged means that the selection of sources must be repeated.
	errCandidatesChanged = errors.New("a disk that missed a restore is no longer a candidate")
)

// excludeDivergent removes from the candidates each disk that another of statuses proves to be divergent.
func (c *catchUp) excludeDivergent(statuses *replies[diskapi.Status]) error {
	divergent := statuses.selectDisks(func(status *diskapi.Status) bool { return status.Upgrade == diskapi.UpgradeNotStarted })
	for index := range divergent.All() {
		state := &statuses.byDisk[index].State
		// The catch-up of a witness came after everything that the disk has done. A quorum knew the disk's boot by then, and had
		// a commit cutoff at its floor. A recovery may have lost both, but then none of the disk's records can win.
		witnesses := statuses.selectDisks(func(peer *diskapi.Status) bool {
			isGivenUp := peer.FloorTarget >= max(recoveryVersionBase, state.Highest)
			return peer.Upgrade == diskapi.UpgradeCaughtUp && peer.State.WasComplete && !isGivenUp &&
				(peer.State.KnownBoots[index] < state.KnownBoots[index] || max(peer.CommitCutoff, peer.FloorTarget, peer.State.Floor) < state.Floor)
		})
		if witnesses == 0 {
			divergent = divergent.Without(index)
		}
	}
	switch {
	case divergent == 0 || c.recovery != nil:
		return nil
	case divergent.Has(c.id.Index):
		return errDivergent
	}
	c.candidates &^= divergent
	return errCandidatesChanged
}
