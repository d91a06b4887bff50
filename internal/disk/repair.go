package disk

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/shardfiles"
	"shardwalk/internal/record"
)

// This file has the operations that the healing service runs on its own node's disks.

const scrubStateName, scrubRequestName = "scrub", "scrub-request"

// DropTombstones removes the tombstones at or below the disk's floor, and yields to clients for up to spread.
func (h *Host) DropTombstones(ctx context.Context, id layout.DiskID, spread time.Duration) error {
	d, err := h.GetDisk(id)
	if err == nil {
		_, err = d.dropTombstones(ctx, spread)
	}
	return err
}

// ListMissingPayloads returns up to limit records that lack their payload, in the order of their write ids above after.
func (h *Host) ListMissingPayloads(id layout.DiskID, after record.WriteID, limit int) ([]diskapi.Change, error) {
	d, err := h.GetDisk(id)
	if err == nil {
		err = d.salvage.checkScanFinished() // A rebuild would store a second copy of what the scan is about to find.
	}
	if err != nil {
		return nil, err
	}
	return d.listMissingPayloads(after, limit)
}

// MarkPayloadMissing lists a record or a prepare as in need of healing, and reports whether the disk still has it and had not listed it.
// The same batch then lists the writes that have linked its shard files.
func (h *Host) MarkPayloadMissing(ctx context.Context, id layout.DiskID, key record.Key, writeID record.WriteID) (bool, error) {
	var isMarked bool
	err := h.mutateDisk(ctx, id, func(b *batch) (err error) {
		b.linkCheckCount++
		if isMarked, err = b.markPayloadMissing(key, writeID); !isMarked {
			return err
		}
		return b.markLinksMissing(writeID)
	})
	return err == nil && isMarked, err
}

func (b *batch) markPayloadMissing(key record.Key, writeID record.WriteID) (isMarked bool, _ error) {
	if prepared, isHeld := b.prepares[writeID]; isHeld {
		if !prepared.lacksSegments {
			b.holdPrepare(prepared.key, writeID, true)
			b.editState().HasLostState, b.hasRebuiltPrepares = true, false
		}
		return !prepared.lacksSegments, nil
	}
	current, err := b.getRecord(key)
	if !holdsWrite(&current, writeID) || err != nil {
		return false, err
	}
	wasMissing, err := b.isPayloadMissing(writeID)
	if isMarked = !wasMissing && err == nil; isMarked {
		b.addMissingPayload(key, &current)
	}
	return isMarked, err
}

// IsPayloadMissing reports whether a write is listed as in need of healing.
func (h *Host) IsPayloadMissing(ctx context.Context, id layout.DiskID, writeID record.WriteID) (bool, error) {
	var isMissing bool
	err := h.mutateDisk(ctx, id, func(b *batch) (err error) {
		isMissing, err = b.isPayloadMissing(writeID)
		isMissing = isMissing || b.prepares[writeID].lacksSegments
		return err
	})
	return err == nil && isMissing, err
}

// FindLostShardFiles looks for about limit shard files, in the order of their write ids above after. It returns
// the payloads that count as whole although a file is deleted, truncated or unreadable. next is zero after the last payload.
func (h *Host) FindLostShardFiles(id layout.DiskID, after record.WriteID, limit int) (lost []record.WriteID, next record.WriteID, err error) {
	d, err := h.GetDisk(id)
	if err != nil {
		return nil, next, err
	}
	var incomplete []record.WriteID
	err = d.scanKeyspace(keyspace.Segments, append(after[:], 0), func(key, value []byte) bool {
		segments, _ := keyspace.DecodeSegments(value) // The next use of the payload reports a malformed list.
		if !d.shards.HasFiles(record.WriteID(key), segments) {
			incomplete = append(incomplete, record.WriteID(key))
		}
		if limit -= max(len(segments), 1); limit <= 0 {
			next = record.WriteID(key)
		}
		return limit > 0
	})
	for index := 0; index < len(incomplete) && err == nil; index++ {
		var found shardfiles.References
		if found, err = d.lookUpReferences(incomplete[index]); len(found.Segments) > 0 && !found.IsMissing {
			lost = append(lost, incomplete[index])
		}
	}
	if err == nil && len(lost) > 0 {
		err = d.containError(d.verifyDirectory()) // The files of an unmounted drive are not lost.
	}
	return lost, next, err
}

// SampleShardFiles returns values of after for FindLostShardFiles. They precede up to count payloads that are drawn
// uniformly, in random order, and then the newest ones, which a copy of a running disk most likely lacks.
func (h *Host) SampleShardFiles(id layout.DiskID, count int) ([]record.WriteID, error) {
	d, err := h.GetDisk(id)
	if err != nil {
		return nil, err
	}
	var sampled []record.WriteID
	var newest [16]record.WriteID
	var previous record.WriteID
	payloadCount := 0
	err = d.scanKeyspace(keyspace.Segments, nil, func(key, _ []byte) bool {
		if len(sampled) < count {
			sampled = append(sampled, previous)
		} else if index := rand.IntN(payloadCount + 1); index < count {
			sampled[index] = previous
		}
		newest[payloadCount%len(newest)] = previous
		previous, payloadCount = record.WriteID(key), payloadCount+1
		return d.guard.Context().Err() == nil
	})
	rand.Shuffle(len(sampled), func(a, b int) { sampled[a], sampled[b] = sampled[b], sampled[a] })
	if payloadCount <= count {
		return sampled, err
	}
	return slices.Concat(sampled, newest[:]), err
}

// DiscardIndex makes the disk rejoin as if blank, unless the start bootID has ended.
func (h *Host) DiscardIndex(id layout.DiskID, bootID uint64, reason error) error {
	d, err := h.GetDisk(id)
	if err == nil {
		err = d.view.Load().checkBootID(bootID)
	}
	if err == nil {
		d.ReopenBlank(reason)
	}
	return err
}

// LoadScrubState returns the bytes of the last StoreScrubState, or nil.
func (h *Host) LoadScrubState(id layout.DiskID) ([]byte, error) {
	d, err := h.GetDisk(id)
	if err != nil {
		return nil, err
	}
	return d.getMetadata(scrubStateName)
}

// IsScrubRequested returns the value of the last SetScrubRequested.
func (h *Host) IsScrubRequested(id layout.DiskID) (bool, error) {
	d, err := h.GetDisk(id)
	if err != nil {
		return false, err
	}
	encoded, err := d.getMetadata(scrubRequestName)
	return len(encoded) > 0, err
}

// SetScrubRequested syncs whether a scrub has to start, after any that is running.
func (h *Host) SetScrubRequested(ctx context.Context, id layout.DiskID, isRequested bool) error {
	encoded := []byte{}
	if isRequested {
		encoded = []byte{1}
	}
	return h.mutateDisk(ctx, id, func(b *batch) error {
		b.setMetadata(scrubRequestName, encoded)
		return nil
	})
}

// StoreScrubState syncs the progress of the disk's scrub.
func (h *Host) StoreScrubState(ctx context.Context, id layout.DiskID, state []byte) error {
	return h.mutateDisk(ctx, id, func(b *batch) error {
		b.setMetadata(scrubStateName, state)
		return nil
	})
}
