package heal

import (
	"maps"
	"slices"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// scanProgress is the part of a comparison of all records that the earlier attempts of one start have finished. The zero value is empty.
//
// Each page is correct by itself: enough sources answered it in the starts in which they had registered the disk's boot.
// So the next attempt may continue with other sources, as long as it would decide each key by the same rules.
type scanProgress struct {
	basis       scanBasis
	orphanMarks map[record.WriteID]diskapi.OrphanMark
	nextKey     record.Key
	// heads has the head at the first registration of each source that has answered every page. The other elements are zero.
	heads []diskapi.Cursor
	// initialHighest is the sources' highest version at the first registration.
	initialHighest uint64
}

// scanBasis is the state that a purge, a clean-up, a retirement or a recovery would change.
type scanBasis struct {
	boot                         uint32
	floor, floorTarget, recovery uint64
}

// resumeScan starts c.progress again unless it is valid for this attempt.
func (c *catchUp) resumeScan(boot uint32) {
	started := scanProgress{basis: scanBasis{boot: boot, floor: c.floor}, orphanMarks: c.orphanMarks, heads: make([]diskapi.Cursor, len(c.cursors))}
	for index := range c.sources.All() {
		status, basis := c.registered.byDisk[index], &started.basis
		basis.floorTarget, basis.recovery = max(basis.floorTarget, status.FloorTarget), max(basis.recovery, status.JoinedRecovery)
		started.heads[index], started.initialHighest = status.Head, max(started.initialHighest, status.State.Highest)
	}
	if c.progress.nextKey == "" || c.recovery != nil || c.progress.basis != started.basis || !maps.Equal(c.progress.orphanMarks, c.orphanMarks) {
		*c.progress = started
	}
}

// recordScannedPage follows the copy of the page that ends at end, from c.sources.
func (c *catchUp) recordScannedPage(end record.Key) error {
	if !c.hasEnoughIntact(c.sources | c.retired) {
		return c.explainTooFewIntact()
	}
	for index := range (c.client.layout.AllDisks() &^ c.sources).All() {
		c.progress.heads[index] = diskapi.Cursor{}
	}
	c.progress.nextKey = end
	return nil
}

// getScannedCursors returns the disk's sync cursors after the last page.
func (c *catchUp) getScannedCursors() []diskapi.Cursor {
	cursors := slices.Clone(c.own.SyncCursors)
	for index, head := range c.progress.heads {
		if head != (diskapi.Cursor{}) {
			cursors[index] = head
		}
	}
	return cursors
}
