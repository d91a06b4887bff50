package quorum

import (
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// KnownBoots has, for each disk index, the highest boot number in the states that were merged into it.
type KnownBoots [layout.MaxSetSize]uint32

// Merge raises each number to the one that state knows.
func (k *KnownBoots) Merge(state *diskapi.State) {
	for index, boot := range state.KnownBoots[:min(len(state.KnownBoots), len(k))] {
		k[index] = max(k[index], boot)
	}
}

// BootTally collects the boot numbers in the replies of one set and finds the replies that still count.
// A reply from a superseded boot does not: its disk may have been wiped or restored since.
// The zero value is empty.
type BootTally struct {
	replied layout.DiskMask
	own     [layout.MaxSetSize]uint32
	latest  KnownBoots
}

// Add records a reply of disk, replacing an earlier one.
func (t *BootTally) Add(disk layout.DiskIndex, state *diskapi.State) {
	if int(disk) >= len(state.KnownBoots) || len(state.KnownBoots) > layout.MaxSetSize {
		return
	}
	t.replied, t.own[disk] = t.replied.With(disk), state.KnownBoots[disk]
	t.latest.Merge(state)
}

// GetCurrent returns the disks that replied from a boot that no reply supersedes.
func (t *BootTally) GetCurrent() layout.DiskMask {
	current := t.replied
	for disk := range t.replied.All() {
		if t.own[disk] < t.latest[disk] {
			current = current.Without(disk)
		}
	}
	return current
}

// GetHolderBoots returns the value of diskapi.WriteBackItem.HolderBoots for holders.
func (t *BootTally) GetHolderBoots(holders layout.DiskMask, setSize int) []uint32 {
	boots := make([]uint32, setSize)
	for disk := range holders.All() {
		boots[disk] = t.own[disk]
	}
	return boots
}
