package disk

import (
	"errors"
	"sync/atomic"
	"time"
)

// runMaintenance reclaims space until the disk is offline.
func (d *Disk) runMaintenance() {
	const interval = 5 * time.Second
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	hasSearched := false
	var previousDropCount uint64
	for {
		select {
		case <-d.guard.ctx.Done():
			return
		case <-ticker.C:
		}
		// Until it has caught up, a disk that lost its index does not know which shard files it needs.
		current := d.view.Load()
		if !current.isVoting {
			continue
		}
		dropCount := d.droppedPayloads.Load()
		isIdle := dropCount == previousDropCount
		previousDropCount = dropCount
		err := errors.Join(d.shards.collectExpired(), d.reclaimIndexSpace(current, isIdle))
		if !hasSearched && current.missingPayloadCount == 0 {
			hasSearched = true
			err = errors.Join(err, d.guard.RemoveAll(d.options.FS.PathJoin(d.path, quarantineDirectory)), d.shards.findLeftovers())
		}
		_ = d.containError(err) // The loop ends with the disk.
	}
}

// reclaimIndexSpace trims the log and compacts. isIdle says that no payload was dropped since the last call.
func (d *Disk) reclaimIndexSpace(current *view, isIdle bool) error {
	const minTrimmedLogBytes, minDroppedPayloads = 4 << 20, 1024
	// Without further flushes, deletions would never reach the payloads in the lower levels.
	isCompactionDue := isIdle && d.droppedPayloads.Load() >= max(minDroppedPayloads, current.liveRecords/4)
	if isCompactionDue || current.logBytes >= d.staggerThreshold(minTrimmedLogBytes) {
		if err := d.trimObsoleteLog(current); err != nil {
			return err
		}
	}
	if isCompactionDue {
		return d.compactAfterRemovals(&d.droppedPayloads, 1, keyspaceLog, keyspaceState)
	}
	return d.forceCompactions(current)
}

// staggerThreshold returns between one and two times threshold, so that a set's disks do not all flush or compact at once.
func (d *Disk) staggerThreshold(threshold uint64) uint64 {
	return threshold + threshold*uint64(d.id.Index)/uint64(d.options.Layout.SetSize())
}

// forceCompactions rewrites a keyspace that has lost many of its keys, which an idle database would not do.
func (d *Disk) forceCompactions(current *view) error {
	const minDroppedTombstones = 4096
	// Until then, each scan steps over Pebble's deletion markers.
	err := d.compactAfterRemovals(&d.droppedTombstones, max(minDroppedTombstones, d.staggerThreshold((current.liveRecords+current.tombstones)/8)), keyspaceRecord, keyspaceTombstone)
	if err == nil {
		// The log's tables hardly overlap, so Pebble would keep hundreds of trimmed ones.
		err = d.compactAfterRemovals(&d.trimmedLogBytes, uint64(d.options.ChangeLogBytes), keyspaceLog, keyspaceLog)
	}
	if err != nil || !d.space.isFull() {
		return err
	}
	// A full disk takes no payloads, so no flush would carry the deletions to them.
	return d.compactAfterRemovals(&d.droppedPayloads, 1+current.liveRecords/16, keyspacePayload, keyspacePayload)
}

// compactAfterRemovals compacts the keyspaces first to last if removals has reached threshold. A lack of space postpones it.
func (d *Disk) compactAfterRemovals(removals *atomic.Uint64, threshold uint64, first, last keyspace) error {
	count := removals.Load()
	if count < threshold {
		return nil
	}
	err := d.database.Compact(d.guard.ctx, []byte{byte(first)}, []byte{byte(last) + 1}, true)
	if isRefusal(err) {
		return nil
	}
	removals.Add(-count)
	return err
}

// flushMemTables returns once every committed batch is in a table, or the disk is offline.
func (d *Disk) flushMemTables() error {
	flushed, err := d.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-d.guard.ctx.Done():
	}
	return d.guard.getFailure()
}
