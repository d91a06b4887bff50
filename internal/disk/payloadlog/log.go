// Package payloadlog stores a disk's inline payloads in append-only files, so that no compaction of the index rewrites them.
// It does not use the index: its caller stores each Location, and the list of files.
package payloadlog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/badsector"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/record"
)

const (
	// FilePrefix starts the name of each file of a log.
	FilePrefix = "payloads-"
	fileFormat = FilePrefix + "%06d.dat"
	// WriteCategory marks the log's files for the file system.
	WriteCategory vfs.DiskWriteCategory = "payload-log"
	// WriteSize is the size from which the buffer is written.
	WriteSize = 64 << 10
	// maxIdleBufferSize is the capacity that a buffer may keep between batches.
	maxIdleBufferSize = 512 << 10
)

// A file holds about 1/fileDivisor of the log, within these bounds. The collector then has a choice
// of files, and a large disk has few.
const (
	MinFileSize = 1 << 20
	MaxFileSize = 64 << 20
	fileDivisor = 32
)

// Log is the payload log of one boot. A file is a series of frames, which only a salvage parses: the index locates
// each payload, and its reader verifies it. Only the committer changes the log.
// Until a payload's file is synced, the journal has a copy of it.
type Log struct {
	fileSystem vfs.FS
	directory  string
	frameSeed  uint32
	readers    *drive.FileCache
	badSectors *badsector.Table
	// file is the active file, of which syncedSize bytes are synced. It is nil until the first Rotate if there is no usable one.
	file       vfs.File
	syncedSize uint64
	// tail is the written part of the active file's last sector.
	tail []byte

	mutex sync.Mutex // Guards the changes of the fields below, and reads by others than the committer.
	// sealedSizes has the size of each file but the active one, and sealedBytes their sum.
	sealedSizes map[uint64]uint64
	sealedBytes uint64
	// The active file has writtenSize bytes, which buffer continues. activeNumber is zero while there is none.
	activeNumber, writtenSize uint64
	buffer                    []byte
}

// GetPath returns the path of the file number.
func (l *Log) GetPath(number uint64) string {
	return l.fileSystem.PathJoin(l.directory, fmt.Sprintf(fileFormat, number))
}

// GetReaders returns the cache of the log's files, for reads that have no Location.
func (l *Log) GetReaders() *drive.FileCache { return l.readers }

// HasActiveFile reports whether the log has a file that it can append to. Only the committer may call it.
func (l *Log) HasActiveFile() bool { return l.file != nil }

// GetBuffer returns the unwritten end of the active file, which the caller must not change. Only the committer may call it.
func (l *Log) GetBuffer() []byte { return l.buffer }

// GetActiveFile returns the active file with its buffered bytes. Only the committer may call it.
func (l *Log) GetActiveFile() File {
	return File{l.activeNumber, l.writtenSize + uint64(len(l.buffer))}
}

// GetSize returns the bytes of all files.
func (l *Log) GetSize() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sealedBytes + l.GetActiveFile().Size
}

// GetTargetFileSize returns the size at which the active file should be sealed.
func (l *Log) GetTargetFileSize() uint64 {
	return min(max(l.GetSize()/fileDivisor, MinFileSize), MaxFileSize)
}

// ListFiles returns the files in ascending order. The last is the active one.
func (l *Log) ListFiles() (files []File) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, number := range slices.Sorted(maps.Keys(l.sealedSizes)) {
		files = append(files, File{number, l.sealedSizes[number]})
	}
	return append(files, l.GetActiveFile())
}

// AppendPayload adds a payload to the buffer.
func (l *Log) AppendPayload(id record.WriteID, payload diskapi.Payload) Location {
	location := Location{FileNumber: l.activeNumber, Offset: l.GetActiveFile().Size, HeaderSize: uint64(len(payload.Header)), ShardSize: uint64(len(payload.Shard))}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffer = l.AppendFrame(l.buffer, id, payload)
	location.PrefixSize = l.GetActiveFile().Size - location.Offset - location.GetSize()
	return location
}

// TruncateBuffer discards the payloads after the first size bytes of the buffer, whose locations nobody may know.
func (l *Log) TruncateBuffer(size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffer = l.buffer[:size]
}

// Flush writes the buffer. After an error the buffer is unchanged, and still serves reads.
func (l *Log) Flush() error {
	if len(l.buffer) == 0 {
		return nil
	}
	// The write would extend a truncated file over the hole, and no later check of its size could tell (I12).
	if info, err := l.file.Stat(); err != nil {
		return err
	} else if uint64(info.Size()) < l.writtenSize {
		return fmt.Errorf("%s was truncated from %d to %d bytes while the disk was in use", l.GetPath(l.activeNumber), l.writtenSize, info.Size())
	}
	if _, err := l.file.WriteAt(l.buffer, int64(l.writtenSize)); err != nil {
		return err
	}
	if tailSize := int(l.GetActiveFile().Size % drive.SectorSize); tailSize < len(l.buffer) {
		l.tail = append(l.tail[:0], l.buffer[len(l.buffer)-tailSize:]...)
	} else {
		l.tail = append(l.tail, l.buffer...)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writtenSize, l.buffer = l.GetActiveFile().Size, l.buffer[:0]; cap(l.buffer) > maxIdleBufferSize {
		l.buffer = nil
	}
	return nil
}

// Sync makes the whole active file durable.
func (l *Log) Sync() error {
	if err := l.Flush(); err != nil || l.syncedSize == l.writtenSize {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		// A sync cannot be repeated, because Linux drops the pages that it failed to write. So this is never a mere lack of space.
		return fmt.Errorf("sync %s: %v", l.GetPath(l.activeNumber), err)
	}
	l.syncedSize = l.writtenSize
	return nil
}

// EncodeActiveValue returns the synced active file's value of keyspace.PayloadFile, with a copy of its tail. The next
// write continues in that sector, all of which a power loss can then destroy.
func (l *Log) EncodeActiveValue() []byte {
	return append(l.GetActiveFile().EncodeValue(), l.tail...)
}

// Rotate seals the active file, which must be synced, and starts the file number.
// Unless reusedNumber is zero, the next file takes the blocks of that file, which the index no longer lists.
func (l *Log) Rotate(number, reusedNumber uint64) (err error) {
	var next vfs.File
	if path := l.GetPath(number); reusedNumber != 0 {
		next, err = l.fileSystem.ReuseForWrite(l.GetPath(reusedNumber), path, WriteCategory)
	} else {
		next, err = l.fileSystem.Create(path, WriteCategory)
	}
	if err != nil {
		return err
	}
	if err := drive.SyncDirectory(l.fileSystem, l.directory); err != nil {
		return errors.Join(err, next.Close())
	}
	if l.file != nil {
		err = l.file.Close()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sealActiveFile()
	l.file, l.activeNumber, l.writtenSize, l.syncedSize, l.tail = next, number, 0, 0, l.tail[:0]
	return err
}

func (l *Log) sealActiveFile() {
	if l.activeNumber != 0 {
		l.sealedSizes[l.activeNumber], l.sealedBytes = l.writtenSize, l.sealedBytes+l.writtenSize
	}
}

// AddSealedFile lists a file that the caller moves to GetPath(added.Number).
func (l *Log) AddSealedFile(added File) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sealedSizes[added.Number], l.sealedBytes = added.Size, l.sealedBytes+added.Size
}

// GetSealedSize returns zero unless the log has the sealed file number.
func (l *Log) GetSealedSize(number uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sealedSizes[number]
}

// UnlistFile precedes the deletion or reuse of a sealed file that the index no longer lists.
func (l *Log) UnlistFile(number uint64) {
	l.mutex.Lock()
	l.sealedBytes -= l.sealedSizes[number]
	delete(l.sealedSizes, number)
	l.mutex.Unlock()
	l.readers.Evict(number)
}

// Read returns a copy of the payload at location.
func (l *Log) Read(location Location) (diskapi.Payload, error) {
	return l.ReadInto(location, nil)
}

// minPooledPayloadSize is the size from which a pooled buffer costs less than a new one.
const minPooledPayloadSize = 8 << 10

// ReadInto is Read. Unless pooled is nil, it may store a new Block there, to which the result then refers.
func (l *Log) ReadInto(location Location, pooled *diskapi.Block) (diskapi.Payload, error) {
	location.Offset += location.PrefixSize
	var content []byte
	if size := int(location.HeaderSize + location.ShardSize); pooled != nil && size >= minPooledPayloadSize {
		*pooled = diskapi.NewBlock(size)
		content = *pooled
	} else {
		content = make([]byte, size)
	}
	payload := diskapi.Payload{Header: content[:location.HeaderSize:location.HeaderSize], Shard: content[location.HeaderSize:]}
	l.mutex.Lock()
	isBuffered := location.FileNumber == l.activeNumber && location.Offset >= l.writtenSize && location.Offset <= l.GetActiveFile().Size
	if isBuffered {
		copy(content, l.buffer[location.Offset-l.writtenSize:])
	}
	l.mutex.Unlock()
	if isBuffered || len(content) == 0 {
		return payload, nil
	}
	offset := int64(location.Offset)
	err := l.badSectors.RunRead(badsector.Read{FileNumber: location.FileNumber, Start: offset, End: offset + int64(len(content))}, func() error {
		return l.readers.ReadAt(location.FileNumber, content, offset)
	})
	l.mutex.Lock()
	_, isSealed := l.sealedSizes[location.FileNumber]
	isCollected := !isSealed && location.FileNumber != l.activeNumber
	l.mutex.Unlock()
	// The read may have opened the file again after UnlistFile, or its descriptor may be stale.
	if isCollected || err != nil {
		l.readers.Evict(location.FileNumber)
	}
	if isCollected { // The file may have been reused during the read.
		return diskapi.Payload{}, fs.ErrNotExist
	}
	return payload, err
}

// Close closes the files, and writes nothing.
func (l *Log) Close() {
	l.readers.Close()
	if l.file != nil {
		_ = l.file.Close() // The journal has what is not synced.
	}
}
