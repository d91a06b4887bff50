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
		err := errors.Join(d.shards.collectExpired(), d.forceCompactions(current))
		if !hasSearched && current.missingPayloadCount == 0 {
			hasSearched = true
			err = errors.Join(err, d.guard.RemoveAll(d.options.FS.PathJoin(d.path, quarantineDirectory)), d.shards.findLeftovers())
		}
		_ = d.containError(err) // The loop ends with the disk.
	}
}

// forceCompactions rewrites a keyspace that has lost many of its keys, which an idle database would not do.
func (d *Disk) forceCompactions(current *view) error {
	const minDroppedTombstones = 4096
	// Until then, each scan steps over Pebble's deletion markers.
	err := d.compactAfterRemovals(&d.droppedTombstones, max(minDroppedTombstones, (current.liveRecords+current.tombstones)/2), keyspaceRecord, keyspaceTombstone)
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
