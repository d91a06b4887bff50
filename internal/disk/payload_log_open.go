package disk

import (
	"errors"
	"fmt"
	"slices"

	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// openPayloadLog removes the files that the index does not list, and restores the buffer from the journal's appends.
// A file that is missing, truncated or inaccessible costs only its payloads, which are then rebuilt (I18).
func (d *Disk) openPayloadLog(appends []payloadAppend) error {
	l := &d.payloads
	err := d.scanKeyspace(keyspace.PayloadFile, nil, func(key, value []byte) bool {
		l.sealActiveFile()
		fields := keyspace.Reader{Remaining: value}
		l.activeNumber, l.writtenSize = keyspace.DecodeNumber(key), fields.ReadNumber()
		l.tail = append(l.tail[:0], fields.Remaining...)
		return true
	})
	if err != nil || l.activeNumber == 0 {
		return err
	}
	l.syncedSize = l.writtenSize
	for _, listed := range l.listFiles() {
		if err := l.checkListedFile(listed); err != nil {
			d.countReadError(err)
			d.readFailures.Add([]uint64{listed.number}, nil)
			_ = d.indexFS.beginChange(l.getPath(listed.number)) // No health check takes the disk offline for it.
		}
	}
	// This follows the checks, because the active file need not have the buffer's bytes.
	for _, appended := range appends {
		if (payloadFile{appended.location.fileNumber, appended.location.offset}) == l.getActiveFile() {
			l.buffer = append(l.buffer, appended.content...)
		}
	}
	if l.file == nil {
		err = d.displaceBuffer()
	} else {
		err = d.restorePayloadTail()
	}
	if err != nil {
		return err
	}
	return d.removeUnlistedPayloadFiles()
}

// checkListedFile checks the size of a file. It then opens it if it is the active one, so no write extends a file over a hole.
// Format version 2 has no copy of the last sector, which a torn append could destroy, so its file is not continued.
func (l *payloadLog) checkListedFile(listed payloadFile) error {
	path := l.getPath(listed.number)
	info, err := l.fileSystem.Stat(path)
	switch {
	case err != nil:
	case uint64(info.Size()) < listed.size:
		return fmt.Errorf("%s has %d of its %d synced bytes", path, info.Size(), listed.size)
	case listed.number == l.activeNumber && len(l.tail) == int(listed.size%payloadSectorSize):
		l.file, err = l.fileSystem.OpenReadWrite(path, payloadWriteCategory)
	}
	return err
}

// displaceBuffer moves the live payloads of the buffer to displaced. Only the index locates those of format version 2.
func (d *Disk) displaceBuffer() error {
	l := &d.payloads
	err := d.scanLocations(nil, func(id record.WriteID, location payloadLocation) bool {
		if location.fileNumber == l.activeNumber && location.offset >= l.writtenSize {
			if payload, err := l.read(location); err == nil {
				l.displaced = append(l.displaced, relocation{id, location, payload})
			}
		}
		return len(l.buffer) > 0
	})
	l.buffer = nil
	return err
}

// restorePayloadTail writes the copy of the tail back if the active file has other bytes.
func (d *Disk) restorePayloadTail() error {
	l := &d.payloads
	sector, tailSize := make([]byte, payloadSectorSize), int(l.writtenSize%payloadSectorSize)
	if tailSize == 0 {
		return nil
	}
	offset := int64(l.writtenSize) - int64(tailSize)
	if err := l.readers.readAt(l.activeNumber, sector[:tailSize], offset); err != nil {
		d.countReadError(err)
		d.readFailures.Add([]uint64{l.activeNumber}, nil)
	} else if slices.Equal(sector[:tailSize], l.tail) {
		return nil
	}
	d.logger.Warn("the last sector of the payload log is damaged, and is written again", "file", l.getPath(l.activeNumber))
	// A write of less than a sector would have to read it first.
	copy(sector, l.tail)
	_, err := l.file.WriteAt(sector, offset)
	return errors.Join(err, l.file.SyncData())
}

func (d *Disk) removeUnlistedPayloadFiles() error {
	l := &d.payloads
	names, err := l.fileSystem.List(l.directory)
	for _, name := range names {
		var number uint64
		// Sscanf would take the width in payloadFileFormat for a maximum.
		if _, scanErr := fmt.Sscanf(name, payloadFilePrefix+"%d.dat", &number); scanErr != nil || number == l.activeNumber {
			continue
		}
		if _, isListed := l.sealedSizes[number]; !isListed {
			d.logFailedRemoval(l.fileSystem.Remove(l.getPath(number)))
		}
	}
	return err
}

// logFailedRemoval accepts nil. An obsolete file with a damaged inode stays until fsck has run, and costs only its space (I18).
func (d *Disk) logFailedRemoval(err error) {
	if err != nil {
		d.logger.Warn("an obsolete file cannot be removed; check the file system", "error", err)
	}
}
