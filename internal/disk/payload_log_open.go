package disk

import (
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/record"
)

// openPayloadLog removes the files that the index does not list, and restores the buffer from the journal's appends.
// A file that is missing, truncated or inaccessible costs only its payloads, which are then rebuilt (I18).
func (b *batch) openPayloadLog(appends []payloadlog.Append) error {
	d, log := b.disk, b.disk.payloads
	err := d.scanKeyspace(keyspace.PayloadFile, nil, func(key, value []byte) bool {
		log.LoadFile(key, value)
		return true
	})
	if err != nil || log.GetActiveFile().Number == 0 {
		return err
	}
	reportDamage := func(number uint64, err error) {
		d.countReadError(err)
		d.readChecker.queue.Add([]uint64{number}, nil)
	}
	log.OpenFiles(func(number uint64, err error) {
		reportDamage(number, err)
		d.indexFS.Untrack(log.GetPath(number)) // No health check takes the disk offline for it.
	})
	// This follows the checks, because the active file need not have the buffer's bytes.
	for _, appended := range appends {
		log.RestoreAppend(appended)
	}
	if log.HasActiveFile() {
		err = log.RestoreTail(d.logger, reportDamage)
	} else {
		err = b.displaceBuffer()
	}
	if err != nil {
		return err
	}
	return log.RemoveUnlistedFiles(d.logFailedRemoval)
}

// displaceBuffer moves the live payloads of the buffer to b.displacedPayloads. Only the index locates those of format version 2.
func (b *batch) displaceBuffer() error {
	log := b.disk.payloads
	err := b.disk.scanLocations(nil, func(id record.WriteID, location payloadlog.Location) bool {
		if log.IsBuffered(location) {
			if payload, err := log.Read(location); err == nil {
				b.displacedPayloads = append(b.displacedPayloads, relocation{id, location, payload})
			}
		}
		return len(log.GetBuffer()) > 0
	})
	log.TruncateBuffer(0)
	return err
}
