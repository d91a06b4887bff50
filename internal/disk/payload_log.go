package disk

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
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

const (
	payloadFilePrefix                          = "payloads-"
	payloadFileFormat                          = payloadFilePrefix + "%06d.dat"
	payloadWriteCategory vfs.DiskWriteCategory = "payload-log"
	// A file holds about 1/payloadFileDivisor of the log, within these bounds. The collector then has a choice
	// of files, and a large disk has few.
	minPayloadFileSize = 1 << 20
	maxPayloadFileSize = 64 << 20
	payloadFileDivisor = 32
	// payloadWriteSize is the size from which the buffer is written.
	payloadWriteSize = 64 << 10
	// payloadSectorSize is the unit in which a drive loses data.
	payloadSectorSize = 4 << 10
	// maxIdleBufferSize is the capacity that a buffer may keep between batches.
	maxIdleBufferSize = 512 << 10
)

// payloadLocation is a payload in the payload log: the prefix of its frame, its header and its shard.
type payloadLocation struct {
	fileNumber, offset, headerSize, shardSize uint64
	// prefixSize is zero for a payload from format version 2.
	prefixSize uint64
	// isSalvaged is set if a scan found the payload, and no write has confirmed it.
	isSalvaged bool
}

func (l payloadLocation) getSize() uint64 { return l.prefixSize + l.headerSize + l.shardSize }

// appendTo appends a value of keyspace.Payload. Its zero byte tells it from the values of format version 1,
// which are the payload itself and start with the size of its header.
func (l payloadLocation) appendTo(buffer []byte) []byte {
	buffer = keyspace.AppendNumbers(buffer, 0, l.fileNumber, l.offset, l.headerSize, l.shardSize, l.prefixSize)
	if l.isSalvaged {
		buffer = append(buffer, 1)
	}
	return buffer
}

func isLocation(value []byte) bool { return len(value) > 0 && value[0] == 0 }

func decodeLocation(value []byte) (payloadLocation, error) {
	fields := keyspace.Reader{Remaining: value}
	fields.ReadNumber()
	location := payloadLocation{fileNumber: fields.ReadNumber(), offset: fields.ReadNumber(), headerSize: fields.ReadNumber(), shardSize: fields.ReadNumber()}
	if fields.HasMore() {
		location.prefixSize = fields.ReadNumber()
	}
	location.isSalvaged = fields.HasMore()
	return location, fields.Err
}

func isSalvaged(value []byte) bool {
	if !isLocation(value) {
		return false
	}
	location, _ := decodeLocation(value) // The next use of the payload reports a malformed location.
	return location.isSalvaged
}

// payloadFile is an entry of keyspace.PayloadFile: a file of the log, and the bytes of it that are synced.
type payloadFile struct{ number, size uint64 }

func (f payloadFile) encodeKey() []byte   { return keyspace.PayloadFile.EncodeNumber(f.number) }
func (f payloadFile) encodeValue() []byte { return keyspace.AppendNumbers(nil, f.size) }

// payloadAppend is an operationAppendPayloads.
type payloadAppend struct {
	location payloadLocation
	content  []byte
}

// payloadLog holds the payloads in append-only files, so that no compaction of the index rewrites them. A file
// is a series of frames, which only a salvage parses: the index locates each payload, and its reader verifies it.
// Only the committer changes the log. Until a payload's file is synced, the journal has a copy of it.
type payloadLog struct {
	fileSystem vfs.FS
	directory  string
	frameSeed  uint32
	readers    *fileCache
	badSectors *badsector.Table
	// file is the active file, of which syncedSize bytes are synced. It is nil until startBoot if there is no usable one.
	file       vfs.File
	syncedSize uint64
	// tail is the written part of the active file's last sector.
	tail []byte
	// displaced has the journal's payloads of an active file that is unusable, until startBoot has relocated them.
	displaced []relocation

	mutex sync.Mutex // Guards the changes of the fields below, and reads by others than the committer.
	// sealedSizes has the size of each file but the active one, and sealedBytes their sum.
	sealedSizes map[uint64]uint64
	sealedBytes uint64
	// The active file has writtenSize bytes, which buffer continues. activeNumber is zero while there is none.
	activeNumber, writtenSize uint64
	buffer                    []byte
}

func (l *payloadLog) getPath(number uint64) string {
	return l.fileSystem.PathJoin(l.directory, fmt.Sprintf(payloadFileFormat, number))
}

// getActiveFile returns the active file with its buffered bytes. Only the committer may call it.
func (l *payloadLog) getActiveFile() payloadFile {
	return payloadFile{l.activeNumber, l.writtenSize + uint64(len(l.buffer))}
}

// getSize returns the bytes of all files.
func (l *payloadLog) getSize() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sealedBytes + l.getActiveFile().size
}

func (l *payloadLog) getTargetFileSize() uint64 {
	return min(max(l.getSize()/payloadFileDivisor, minPayloadFileSize), maxPayloadFileSize)
}

// listFiles returns the files in ascending order. The last is the active one.
func (l *payloadLog) listFiles() (files []payloadFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, number := range slices.Sorted(maps.Keys(l.sealedSizes)) {
		files = append(files, payloadFile{number, l.sealedSizes[number]})
	}
	return append(files, l.getActiveFile())
}

// appendPayload adds a payload to the buffer.
func (l *payloadLog) appendPayload(id record.WriteID, payload diskapi.Payload) payloadLocation {
	location := payloadLocation{fileNumber: l.activeNumber, offset: l.getActiveFile().size, headerSize: uint64(len(payload.Header)), shardSize: uint64(len(payload.Shard))}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffer = appendFrame(l.buffer, l.frameSeed, id, payload)
	location.prefixSize = l.getActiveFile().size - location.offset - location.getSize()
	return location
}

// truncateBuffer discards the payloads after the first size bytes of the buffer, whose locations nobody may know.
func (l *payloadLog) truncateBuffer(size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffer = l.buffer[:size]
}

// flush writes the buffer. After an error the buffer is unchanged, and still serves reads.
func (l *payloadLog) flush() error {
	if len(l.buffer) == 0 {
		return nil
	}
	// The write would extend a truncated file over the hole, and no later check of its size could tell (I12).
	if info, err := l.file.Stat(); err != nil {
		return err
	} else if uint64(info.Size()) < l.writtenSize {
		return fmt.Errorf("%s was truncated from %d to %d bytes while the disk was in use", l.getPath(l.activeNumber), l.writtenSize, info.Size())
	}
	if _, err := l.file.WriteAt(l.buffer, int64(l.writtenSize)); err != nil {
		return err
	}
	if tailSize := int(l.getActiveFile().size % payloadSectorSize); tailSize < len(l.buffer) {
		l.tail = append(l.tail[:0], l.buffer[len(l.buffer)-tailSize:]...)
	} else {
		l.tail = append(l.tail, l.buffer...)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writtenSize, l.buffer = l.getActiveFile().size, l.buffer[:0]; cap(l.buffer) > maxIdleBufferSize {
		l.buffer = nil
	}
	return nil
}

// sync makes the whole active file durable.
func (l *payloadLog) sync() error {
	if err := l.flush(); err != nil || l.syncedSize == l.writtenSize {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		// A sync cannot be repeated, because Linux drops the pages that it failed to write. So this is never a mere lack of space.
		return fmt.Errorf("sync %s: %v", l.getPath(l.activeNumber), err)
	}
	l.syncedSize = l.writtenSize
	return nil
}

// encodeActiveValue returns the synced active file's value of keyspace.PayloadFile, with a copy of its tail. The next
// write continues in that sector, all of which a power loss can then destroy.
func (l *payloadLog) encodeActiveValue() []byte {
	return append(l.getActiveFile().encodeValue(), l.tail...)
}

// rotate seals the active file, which must be synced, and starts the file number.
// Unless reusedNumber is zero, the next file takes the blocks of that file, which the index no longer lists.
func (l *payloadLog) rotate(number, reusedNumber uint64) (err error) {
	var next vfs.File
	if path := l.getPath(number); reusedNumber != 0 {
		next, err = l.fileSystem.ReuseForWrite(l.getPath(reusedNumber), path, payloadWriteCategory)
	} else {
		next, err = l.fileSystem.Create(path, payloadWriteCategory)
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

func (l *payloadLog) sealActiveFile() {
	if l.activeNumber != 0 {
		l.sealedSizes[l.activeNumber], l.sealedBytes = l.writtenSize, l.sealedBytes+l.writtenSize
	}
}

func (l *payloadLog) addSealedFile(added payloadFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sealedSizes[added.number], l.sealedBytes = added.size, l.sealedBytes+added.size
}

func (l *payloadLog) getSealedSize(number uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sealedSizes[number]
}

// forgetFile precedes the deletion or reuse of a sealed file that the index no longer lists.
func (l *payloadLog) forgetFile(number uint64) {
	l.mutex.Lock()
	l.sealedBytes -= l.sealedSizes[number]
	delete(l.sealedSizes, number)
	l.mutex.Unlock()
	l.readers.evict(number)
}

// read returns a copy of the payload at location.
func (l *payloadLog) read(location payloadLocation) (diskapi.Payload, error) {
	return l.readInto(location, nil)
}

// minPooledPayloadSize is the size from which a pooled buffer costs less than a new one.
const minPooledPayloadSize = 8 << 10

// readInto is read. Unless pooled is nil, it may store a new Block there, to which the result then refers.
func (l *payloadLog) readInto(location payloadLocation, pooled *diskapi.Block) (diskapi.Payload, error) {
	location.offset += location.prefixSize
	var content []byte
	if size := int(location.headerSize + location.shardSize); pooled != nil && size >= minPooledPayloadSize {
		*pooled = diskapi.NewBlock(size)
		content = *pooled
	} else {
		content = make([]byte, size)
	}
	payload := diskapi.Payload{Header: content[:location.headerSize:location.headerSize], Shard: content[location.headerSize:]}
	l.mutex.Lock()
	isBuffered := location.fileNumber == l.activeNumber && location.offset >= l.writtenSize && location.offset <= l.getActiveFile().size
	if isBuffered {
		copy(content, l.buffer[location.offset-l.writtenSize:])
	}
	l.mutex.Unlock()
	if isBuffered || len(content) == 0 {
		return payload, nil
	}
	offset := int64(location.offset)
	err := l.badSectors.RunRead(badsector.Read{FileNumber: location.fileNumber, Start: offset, End: offset + int64(len(content))}, func() error {
		return l.readers.readAt(location.fileNumber, content, offset)
	})
	l.mutex.Lock()
	_, isSealed := l.sealedSizes[location.fileNumber]
	isCollected := !isSealed && location.fileNumber != l.activeNumber
	l.mutex.Unlock()
	// The read may have opened the file again after forgetFile, or its descriptor may be stale.
	if isCollected || err != nil {
		l.readers.evict(location.fileNumber)
	}
	if isCollected { // The file may have been reused during the read.
		return diskapi.Payload{}, fs.ErrNotExist
	}
	return payload, err
}

func (l *payloadLog) close() {
	l.readers.close()
	if l.file != nil {
		_ = l.file.Close() // The journal has what is not synced.
	}
}
