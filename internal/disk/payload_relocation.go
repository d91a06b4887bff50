package disk

import (
	"errors"
	"slices"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

const (
	// A batch relocates at most this much, which bounds the delay that it adds to client writes.
	maxRelocatedBytes, maxRelocatedCount = 512 << 10, 256
	// maxSmallRelocatedCount is the number of locations that one small batch may store.
	maxSmallRelocatedCount = smallBatchSize / 48
)

// relocation is a live payload of a file that is to be deleted.
type relocation struct {
	id       record.WriteID
	location payloadlog.Location
	payload  diskapi.Payload
}

// emptyPayloadFiles is relocatePayloads, except that a lack of space leaves victims with the files that are empty by then.
// Their deletion makes room for the rest. It returns diskapi.ErrFull only if there is no such file.
func (c *payloadCollector) emptyPayloadFiles(victims map[uint64]payloadlog.FileUsage) error {
	refusal := c.relocatePayloads(victims)
	if !errors.Is(refusal, diskapi.ErrFull) {
		return refusal
	}
	err := c.disk.scanLocations(nil, func(_ record.WriteID, location payloadlog.Location) bool {
		delete(victims, location.FileNumber)
		return len(victims) > 0
	})
	if err == nil && len(victims) == 0 {
		return refusal
	}
	return err
}

// relocatePayloads moves every payload out of victims, which are sealed. A file with an unreadable payload
// leaves victims until that payload is rebuilt.
func (c *payloadCollector) relocatePayloads(victims map[uint64]payloadlog.FileUsage) error {
	var start []byte
	for len(victims) > 0 {
		var relocations []relocation
		var size uint64
		maxCount := maxRelocatedCount
		if c.disk.space.HasLostReserve() {
			maxCount = maxSmallRelocatedCount
		}
		err := c.disk.scanLocations(start, func(id record.WriteID, location payloadlog.Location) bool {
			if _, isVictim := victims[location.FileNumber]; !isVictim {
				return true
			}
			payload, err := c.disk.payloads.Read(location)
			if err != nil {
				c.disk.readChecker.noteFailedRead(id, location.FileNumber, err)
				delete(victims, location.FileNumber)
				return true
			}
			relocations, size, start = append(relocations, relocation{id, location, payload}), size+location.GetSize(), slices.Concat(id[:], []byte{0})
			return size < maxRelocatedBytes && len(relocations) < maxCount
		})
		if err != nil || len(relocations) == 0 {
			return err
		}
		_, err = c.disk.waitForMutation(c.disk.guard.Context(), 0, func(b *batch) error {
			unchanged, err := b.selectUnchangedPayloads(relocations)
			if err != nil {
				return err
			}
			return b.moveSyncedPayloads(unchanged)
		})
		if err != nil {
			return err
		}
		c.disk.metrics.relocatedBytes.Add(float64(size))
	}
	return nil
}

// selectUnchangedPayloads omits the payloads that were dropped or replaced since they were read.
func (b *batch) selectUnchangedPayloads(relocations []relocation) (unchanged []relocation, _ error) {
	for _, moved := range relocations {
		value, err := b.get(b.encodeWriteID(keyspace.Payload, moved.id))
		if err != nil {
			return nil, err
		}
		// The reuse of a salvaged payload changes its location's value, and leaves its bytes in the file.
		current, _ := payloadlog.DecodeLocation(value)
		if current.IsSalvaged = moved.location.IsSalvaged; current == moved.location && !slices.Contains(b.changedPayloads, moved.id) {
			unchanged = append(unchanged, moved)
		}
	}
	return unchanged, nil
}

// moveSyncedPayloads appends payloads that are durable elsewhere to the log. makeRoom has reserved no journal space for
// their bytes, so it syncs the log before it stores their locations. If they do not fit, it returns diskapi.ErrFull and moves none.
func (b *batch) moveSyncedPayloads(relocations []relocation) error {
	if err := b.checkPayloadSpace(); err != nil || len(relocations) == 0 {
		return err
	}
	log := b.disk.payloads
	bufferedSize, locations := len(log.GetBuffer()), make([]payloadlog.Location, len(relocations))
	for index, moved := range relocations {
		locations[index] = log.AppendPayload(moved.id, moved.payload)
	}
	if err := log.Flush(); err != nil {
		log.TruncateBuffer(bufferedSize)
		return space.ConvertError(err)
	}
	var err error
	if log.GetActiveFile().Size >= log.GetTargetFileSize() {
		err = b.rotatePayloadLog(0)
	} else {
		err = b.syncPayloadLog()
	}
	// After the flush, only the creation of the next file can lack space, and that follows the sync.
	if err != nil && !drive.IsOutOfSpace(err) {
		return err
	}
	for index, moved := range relocations {
		b.setPayloadLocation(moved.id, locations[index])
	}
	return nil
}

// applyRelocations appends payloads that only the journal has, like those of a client.
func (b *batch) applyRelocations(relocations []relocation) error {
	if err := b.checkPayloadSpace(); err != nil {
		return err
	}
	unchanged, err := b.selectUnchangedPayloads(relocations)
	for _, moved := range unchanged {
		b.setPayload(moved.id, moved.payload)
	}
	return err
}
