package heal

import (
	"context"
	"errors"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// This file lets a catch-up leave a backlog to the coordinator (I5), so that its time does not depend on the number of records.
//
// While a disk votes, it stores the heads of its peers' logs. A catch-up that starts at those copies all that its sources have
// logged since. The disk then equals one that has voted without interruption, and has missed the same writes as before. A snapshot
// contains heads from before it was taken, so a rolled-back disk copies all that its sources have logged after that snapshot.
//
// The disk keeps its sync cursors. It therefore stays in PhaseHealing, and no purge, clean-up or retirement ends, until a
// coordinator has synced it from there.

const (
	// maxRoundsBeforeDeferral bounds the reads of a backlog that the disk may defer.
	maxRoundsBeforeDeferral = 2
	// minBacklogEntries is how far a log must be ahead of a sync cursor before its head is worth a write. A quiet set stores none.
	minBacklogEntries = 32
)

// canDeferBacklog reports whether the disk may start at its PeerHeads instead of its SyncCursors.
func (c *catchUp) canDeferBacklog() bool {
	if !c.isOwnDiskIntact() || c.own.State.Floor != c.floor {
		return false
	}
	voters := c.registered.selectDisks(isVoting)
	if voters.Count() < c.client.layout.Quorum() {
		return true
	}
	// The set serves without this disk, so it defers only a backlog that the coordinator must read for a voter anyway.
	for voter := range voters.All() {
		isAhead := false
		for index := range c.client.layout.AllDisks().Without(voter).Without(c.id.Index).All() {
			isAhead = isAhead || c.registered.byDisk[voter].SyncCursors[index].Sequence > c.own.SyncCursors[index].Sequence
		}
		if !isAhead {
			return true
		}
	}
	return false
}

// deferBacklog moves the cursors of sources forward to the disk's PeerHeads, if it may.
func (c *catchUp) deferBacklog(sources layout.DiskMask) {
	if !c.canDeferBacklog() {
		return
	}
	for index := range sources.All() {
		if head := c.registered.byDisk[c.id.Index].PeerHeads[index]; head.Sequence > c.cursors[index].Sequence {
			c.cursors[index], c.hasDeferredBacklog = head, true
		}
	}
}

// copyRecords copies the changes after the sync cursors or, failing that, those after the PeerHeads, or else all records.
func (c *catchUp) copyRecords(ctx context.Context, boot uint32) error {
	registeredSources := c.sources
	err := c.copyChanges(ctx, 0)
	if errors.Is(err, errNeedsFullScan) && c.canDeferBacklog() {
		c.sources, c.cursors, c.hasDeferredBacklog = registeredSources, slices.Clone(c.registered.byDisk[c.id.Index].PeerHeads), true
		// This replaces a scan of every source, so it may skip none that could have a write which this disk has lost.
		err = c.copyChanges(ctx, registeredSources&^c.registered.selectDisks(isOlderCopy))
	}
	if errors.Is(err, errNeedsFullScan) {
		c.sources, c.isFullScan, c.hasDeferredBacklog = registeredSources, true, false
		c.resumeScan(boot)
		return c.copyAllRecords(ctx)
	}
	if c.hasDeferredBacklog {
		c.cursors = c.own.SyncCursors
	}
	return err
}

func isOlderCopy(status *diskapi.Status) bool {
	return status.Integrity == diskapi.IntegrityRestored || isRolledBack(status)
}

// sendPeerHeads has each voting disk store the heads of the last heartbeats, if it has a backlog and older heads. It needs no session,
// and waits for no disk. results receives the index of each disk whose call has ended.
func (c *coordinator) sendPeerHeads(results chan<- layout.DiskIndex) {
	statuses := &c.latest.statuses
	heads := make([]diskapi.Cursor, c.client.layout.SetSize())
	// Until a disk has chosen its boot, its earlier head is the evidence of its rollback.
	for index := range statuses.selectDisks(func(status *diskapi.Status) bool { return status.Integrity != diskapi.IntegrityUnchecked }).All() {
		heads[index] = statuses.byDisk[index].Head
	}
	for index := range (statuses.selectDisks(isVoting) &^ c.storingHeads).All() {
		status, isOutdated := statuses.byDisk[index], false
		for peer := range statuses.disks.Without(index).All() {
			head, stored := heads[peer], status.PeerHeads[peer]
			hasBacklog := head.Sequence > status.SyncCursors[peer].Sequence+minBacklogEntries
			isOutdated = isOutdated || hasBacklog && (head.BootID != stored.BootID || head.Sequence > stored.Sequence+maxStateEntries)
		}
		if !isOutdated || status.RefusesDeletes {
			continue
		}
		c.storingHeads = c.storingHeads.With(index)
		request := &diskapi.AdvanceRequest{Disk: c.client.getDiskID(index), BootID: status.Head.BootID, KnownBoots: status.State.KnownBoots, PeerHeads: heads}
		// After a failure the next heartbeat shows the same need.
		diskapi.Advance.Start(c.client.transport, c.client.getNode(index), request, func(*diskapi.Status, error) { results <- index })
	}
}
