package disk

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/record"
)

// A salvage gives a new index the locations of the payloads that a quarantined index had (I18). It creates no
// record: a salvaged payload is served only to a caller that has its write id from a surviving record or prepare (I6).
// It counts as missing until a rebuild stores the same bytes, which then take no space.

// The stages of a salvage. Their values are part of the disk format.
const (
	salvageFinished = iota
	// salvageScanning means that the index may lack the location of a payload that the log has.
	salvageScanning
	// salvageAwaitingRecords means that the disk does not know yet which of the payloads are garbage.
	salvageAwaitingRecords
)

const (
	salvageStageName = "salvage"
	// salvageBatchCount locations, of about salvagedEntrySize bytes each, change in one batch.
	salvageBatchCount, salvagedEntrySize = 256, 40
	// salvageOpenTimeout is how long an open waits for the scan, which then continues in the background.
	salvageOpenTimeout = 2 * time.Second
)

// locatedPayload is an entry of keyspacePayload.
type locatedPayload struct {
	id       record.WriteID
	location payloadLocation
}

// checkScanFinished returns a refusal while a payload that the index lacks must not be taken for lost.
func (d *Disk) checkScanFinished() error {
	if d.salvageStage.Load() == salvageScanning {
		return fmt.Errorf("%w: %s is scanning the payload log of its discarded index", diskapi.ErrNotVoting, d.id)
	}
	return nil
}

// resumeSalvage continues the salvage that the index records, if any.
func (d *Disk) resumeSalvage() error {
	stage, err := d.getMetadata(salvageStageName)
	if len(stage) == 0 || stage[0] == salvageFinished {
		return err
	}
	d.salvageStage.Store(uint32(stage[0]))
	scanned := make(chan struct{})
	d.users.Go(func() {
		if stage[0] == salvageScanning {
			_ = d.containError(d.scanPayloadLog()) // Every error ends the boot, and the next one starts over.
		}
		close(scanned)
		for d.host.waitForTick(d.guard.ctx.Done(), healthCheckInterval) {
			// By then the disk has every record and every prepare that can still win (I4).
			if current := d.view.Load(); current.isVoting && !current.state.HasLostState {
				_ = d.containError(d.dropUnreferencedPayloads())
				return
			}
		}
	})
	select {
	case <-scanned:
	case <-time.After(salvageOpenTimeout):
	}
	return nil
}

// mutateSalvage runs apply, which changes up to count locations, as soon as the index has room.
func (d *Disk) mutateSalvage(count int, apply func(*batch) error) error {
	for {
		_, err := d.waitForMutation(d.guard.ctx, count*salvagedEntrySize, apply)
		if !isRefusal(err) || !d.guard.sleepFor(healthCheckInterval) {
			return err
		}
	}
}

func (d *Disk) setSalvageStage(stage byte) error {
	err := d.mutateSalvage(0, func(b *batch) error { b.setMetadata(salvageStageName, []byte{stage}); return nil })
	if err == nil {
		d.salvageStage.Store(uint32(stage))
	}
	return err
}

func (d *Disk) scanPayloadLog() error {
	const windowSize = 7 * maxFrameSize
	files := d.payloads.listFiles()
	for _, file := range files[:len(files)-1] {
		// The end of the file may be only in the page cache. The reads below count any error.
		if opened, err := d.fileSystem.Open(d.payloads.getPath(file.number)); err == nil {
			_ = opened.Sync()
			drive.EvictCachedPages(opened)
			_ = opened.Close()
		}
		for offset := uint64(0); offset < file.size; {
			content := make([]byte, min(windowSize+maxFrameSize, file.size-offset))
			d.readIntactSectors(d.payloads.readers, file.number, content, offset)
			found, scannedSize := d.findPayloads(content, min(windowSize, uint64(len(content))), file.number, offset)
			if err := d.containError(d.storeSalvagedLocations(found)); err != nil {
				return err
			}
			offset += scannedSize
		}
	}
	return d.setSalvageStage(salvageAwaitingRecords)
}

// readIntactSectors fills content from one of files, except where a sector is unreadable.
func (d *Disk) readIntactSectors(files *fileCache, fileNumber uint64, content []byte, offset uint64) {
	err := files.readAt(fileNumber, content, int64(offset))
	if err == nil {
		return
	}
	for d.countReadError(err); len(content) > 0 && d.guard.ctx.Err() == nil; {
		size := min(uint64(len(content)), payloadSectorSize-offset%payloadSectorSize)
		_ = files.readAt(fileNumber, content[:size], int64(offset)) // Checksums reject the bytes that stay unread.
		content, offset = content[size:], offset+size
	}
}

// findPayloads returns the frames and the unframed candidates that start in content[:windowSize], which is at
// fileOffset, and the position at which the search continues.
func (d *Disk) findPayloads(content []byte, windowSize, fileNumber, fileOffset uint64) (found []locatedPayload, position uint64) {
	for position < windowSize {
		start := payloadLocation{fileNumber: fileNumber, offset: fileOffset + position}
		next, isFound := parseFrame(content[position:])
		if isFound {
			next.location.fileNumber, next.location.offset = start.fileNumber, start.offset
			position += next.location.getSize()
		} else {
			next, isFound = d.parseUnframedHeader(content[position:], start)
			position++
		}
		if !isFound {
			continue
		}
		if len(found) > 0 && found[len(found)-1].location.prefixSize == 0 {
			previous := &found[len(found)-1].location
			previous.shardSize = start.offset - min(previous.offset+previous.headerSize, start.offset)
		}
		found = append(found, next)
	}
	return found, position
}

// storeSalvagedLocations stores each location unless the index has one that is not salvaged. The later of two copies
// wins, because it may be the rebuild of the earlier.
func (d *Disk) storeSalvagedLocations(found []locatedPayload) error {
	for chunk := range slices.Chunk(found, salvageBatchCount) {
		err := d.mutateSalvage(len(chunk), func(b *batch) error {
			for _, salvaged := range chunk {
				key := keyspacePayload.encodeWriteID(salvaged.id)
				if value, err := b.get(key); err != nil {
					return err
				} else if (value == nil || isSalvaged(value)) && !slices.Contains(b.changedPayloads, salvaged.id) {
					salvaged.location.isSalvaged = true
					b.set(key, salvaged.location.appendTo(nil))
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// dropUnreferencedPayloads ends a salvage. It keeps the salvaged payloads of the records that await a rebuild.
func (d *Disk) dropUnreferencedPayloads() error {
	if err := d.visitWriteIDs(keyspaceMissing, func([]byte) bool { return true }, d.resolveCandidates); err != nil {
		return err
	}
	err := d.visitWriteIDs(keyspacePayload, isSalvaged, func(ids []record.WriteID) error {
		return d.mutateSalvage(len(ids), func(b *batch) error { return b.dropSalvagedPayloads(ids) })
	})
	if err != nil {
		return err
	}
	return d.setSalvageStage(salvageFinished)
}

// resolveCandidates stores the unframed payloads of ids under their write ids.
func (d *Disk) resolveCandidates(ids []record.WriteID) error {
	var found []locatedPayload
	for _, id := range ids {
		value, err := d.findUnframedPayload(id)
		if err != nil {
			return err
		}
		if location, err := decodeLocation(value); err == nil {
			found = append(found, locatedPayload{id, location})
		}
	}
	return d.storeSalvagedLocations(found)
}

func (b *batch) dropSalvagedPayloads(ids []record.WriteID) error {
	changedEarlier := b.changedPayloads
	for _, id := range ids {
		isMissing, missingErr := b.isPayloadMissing(id)
		value, err := b.get(b.encodeWriteID(keyspacePayload, id))
		if err = errors.Join(err, missingErr); err == nil && !isMissing && isSalvaged(value) && !slices.Contains(changedEarlier, id) {
			err = errors.Join(b.countGarbage(id), b.dropPayload(id))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitWriteIDs calls visit with batches of the keys of space whose values isSelected accepts. No iterator is open meanwhile.
func (d *Disk) visitWriteIDs(space keyspace, isSelected func(value []byte) bool, visit func([]record.WriteID) error) error {
	for start := []byte(nil); ; {
		var ids []record.WriteID
		err := d.scanKeyspace(space, start, func(id, value []byte) bool {
			if isSelected(value) {
				ids = append(ids, record.WriteID(id))
			}
			return len(ids) < salvageBatchCount && d.guard.ctx.Err() == nil
		})
		if err != nil || len(ids) == 0 {
			return err
		}
		if err := visit(ids); err != nil {
			return err
		}
		start = slices.Concat(ids[len(ids)-1][:], []byte{0})
	}
}

// reuseSalvagedPayload makes a salvaged copy the payload of write id if its bytes equal payload, and reports whether it did.
func (b *batch) reuseSalvagedPayload(id record.WriteID, payload diskapi.Payload) (bool, error) {
	value, err := b.get(b.encodeWriteID(keyspacePayload, id))
	if value == nil && err == nil {
		value, err = b.disk.findUnframedPayload(id)
	}
	if !isSalvaged(value) || slices.Contains(b.changedPayloads, id) {
		return false, err
	}
	location, err := decodeLocation(value)
	stored, readErr := b.disk.payloads.read(location)
	if readErr != nil {
		b.disk.countReadError(readErr)
	}
	if readErr != nil || !slices.Equal(stored.Header, payload.Header) || !slices.Equal(stored.Shard, payload.Shard) {
		return false, err
	}
	location.isSalvaged = false
	// The payload is not among changedPayloads, because a relocation in the same batch must still move it.
	b.setTracked(b.encodeWriteID(keyspacePayload, id), location.appendTo(nil))
	return true, err
}
