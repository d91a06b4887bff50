// Package journal is a disk's write-ahead log: a chain of segment files, to which one goroutine appends and syncs
// one entry at a time.
//
// Open returns every synced entry or ErrLost; it never takes a deleted, truncated or damaged file for the end of the
// log (I12). The one exception is damage inside the very last entry, which cannot be told from a torn write, so a
// caller appends a further entry soon after its last one.
//
// Files are written in full when they are created, and are then recycled. A sync therefore allocates nothing in the
// file system, and costs the entry's own sectors (journal/write-journal.md in the repository's root).
package journal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
)

// WriteCategory marks the files that a journal creates.
const WriteCategory vfs.DiskWriteCategory = "journal"

// bufferSize is the size of the largest entry that needs no allocation.
const bufferSize = 32 << 10

// ErrLost means that an entry which was synced is missing or damaged.
var ErrLost = errors.New("the journal has lost synced entries")

// Position is the start of an entry.
type Position struct {
	SegmentNumber uint64
	Offset        int
}

// GetStartPosition returns the position of a segment's first entry.
func GetStartPosition(segmentNumber uint64) Position { return Position{segmentNumber, sectorSize} }

// GetBodyOffset returns the offset of the entry's body in Entry.Segment.
func (p Position) GetBodyOffset() int { return p.Offset + entryHeaderSize }

// Journal is an open journal. It is not safe for concurrent use, and is unusable after an error of Append.
type Journal struct {
	directory Directory
	// segments have consecutive numbers. The last is that of file. No element is ever overwritten.
	segments []Segment
	file     vfs.File
	offset   int
	buffer   []byte
}

// Create replaces any journal in directory with an empty one, whose segment has the number 1.
func Create(directory Directory, baseSequence uint64, segmentSize int64) (*Journal, error) {
	j := &Journal{directory: directory, buffer: newAlignedBuffer(bufferSize)}
	_, fileIndexes, err := directory.listSegments()
	if err == nil {
		err = j.removeUnusedFiles(fileIndexes)
	}
	if err != nil {
		return nil, err
	}
	return j, j.AddSegment(baseSequence, segmentSize)
}

// HasEntriesAfter reports whether directory has an entry in a segment after the one with the given number.
func HasEntriesAfter(directory Directory, segmentNumber uint64) (bool, error) {
	segments, _, err := directory.listSegments()
	for _, segment := range segments {
		if segment.Number <= segmentNumber {
			continue
		}
		content, err := directory.readFile(segment.FileIndex, math.MaxInt64)
		if err != nil || hasIntactEntry(content, sectorSize, segment.Seed) {
			return err == nil, err
		}
	}
	return false, err
}

// Open calls replay for each entry from start on, and returns the journal, ready to append after them.
func Open(directory Directory, start Position, replay func(Entry) error) (*Journal, error) {
	found, fileIndexes, err := directory.listSegments()
	if err != nil {
		return nil, err
	}
	end, err := replaySegments(directory, found, start, replay)
	if err != nil {
		return nil, err
	}
	// A crash can leave a segment without its link, but only an empty one.
	if hasLaterEntries, err := HasEntriesAfter(directory, end.SegmentNumber); err != nil {
		return nil, err
	} else if hasLaterEntries {
		return nil, fmt.Errorf("%w: the end of segment %d is damaged", ErrLost, end.SegmentNumber)
	}
	j := &Journal{directory: directory, offset: end.Offset, buffer: newAlignedBuffer(bufferSize)}
	for number := end.SegmentNumber; found[number].Number != 0; number-- {
		j.segments = append(j.segments, found[number])
	}
	slices.Reverse(j.segments)
	if err := j.removeUnusedFiles(fileIndexes); err != nil {
		return nil, err
	}
	if j.file, err = directory.FS.OpenReadWrite(directory.getPath(j.getLastSegment().FileIndex), WriteCategory); err != nil {
		return nil, err
	}
	drive.EnableDirectIO(j.file, sectorSize)
	return j, nil
}

// replaySegments follows the links from start, and returns the position after the last intact entry.
func replaySegments(directory Directory, found map[uint64]Segment, start Position, replay func(Entry) error) (Position, error) {
	for position := start; ; position = GetStartPosition(position.SegmentNumber + 1) {
		segment, isFound := found[position.SegmentNumber]
		if !isFound {
			return position, fmt.Errorf("%w: the file of segment %d is missing or has a damaged header", ErrLost, position.SegmentNumber)
		}
		path := directory.getPath(segment.FileIndex)
		// A killed process may have written its last entry or link without syncing it.
		if err := directory.syncFile(segment.FileIndex); err != nil {
			return position, err
		}
		content, err := directory.readFile(segment.FileIndex, math.MaxInt64)
		if err != nil {
			return position, err
		}
		if minSize := max(int(segment.Size), position.Offset); len(content) < minSize {
			return position, fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrLost, path, len(content), minSize)
		}
		var isLinked bool
		if position.Offset, isLinked, err = visitEntries(content, position.Offset, segment.Seed, replay); err != nil {
			return position, err
		}
		if isLinked {
			continue
		}
		// An entry is written only after the previous one is synced, so a torn entry has no intact successor.
		if hasIntactEntry(content, position.Offset, segment.Seed) {
			return position, fmt.Errorf("%w: %s is damaged at offset %d", ErrLost, path, position.Offset)
		}
		return position, nil
	}
}

// removeUnusedFiles durably removes the files that hold none of the segments. The next segment would otherwise
// share its number with an unlinked one.
func (j *Journal) removeUnusedFiles(fileIndexes []uint64) error {
	for _, fileIndex := range slices.DeleteFunc(fileIndexes, j.isFileUsed) {
		if err := j.directory.FS.Remove(j.directory.getPath(fileIndex)); err != nil {
			return err
		}
	}
	return drive.SyncDirectory(j.directory.FS, j.directory.Path)
}

func (j *Journal) isFileUsed(fileIndex uint64) bool {
	return slices.ContainsFunc(j.segments, func(segment Segment) bool { return segment.FileIndex == fileIndex })
}

func (j *Journal) getLastSegment() *Segment { return &j.segments[len(j.segments)-1] }

// GetSegments returns the segments, oldest first. The slice is immutable.
func (j *Journal) GetSegments() []Segment { return j.segments }

// GetEnd returns the position of the next entry.
func (j *Journal) GetEnd() Position { return Position{j.getLastSegment().Number, j.offset} }

// NeedsSegment reports whether a body of bodySize bytes would extend a file that has entries already.
func (j *Journal) NeedsSegment(bodySize int) bool {
	return j.offset > sectorSize && int64(j.offset+entryHeaderSize+bodySize+sectorSize) > j.getLastSegment().Size
}

// Append writes and syncs an entry for each body, and returns the bytes that they occupy. Open takes a torn
// append of several entries for damage, so only a segment that is not yet replayed may get one.
func (j *Journal) Append(bodies ...[]byte) (size int, _ error) {
	for _, body := range bodies {
		size += alignToSector(entryHeaderSize + len(body))
	}
	buffer := j.buffer
	if size > len(buffer) {
		buffer = newAlignedBuffer(size)
	}
	start := 0
	for _, body := range bodies {
		end := start + alignToSector(entryHeaderSize+len(body))
		encodeEntry(buffer[start:end], uint32(len(body)), body, j.getLastSegment().Seed+uint64(j.offset+start))
		start = end
	}
	err := j.writeAndSync(buffer[:size])
	j.offset += size
	return size, err
}

// writeAndSync does not wrap its error: the data may be durable or not, so no cause leaves the journal usable.
func (j *Journal) writeAndSync(data []byte) error {
	_, err := j.file.WriteAt(data, int64(j.offset))
	if err == nil {
		err = j.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("append to the journal in %s: %v", j.directory.Path, err)
	}
	return nil
}

// AddSegment continues the journal in a new file of about size bytes. If the file system is full, the journal stays usable.
func (j *Journal) AddSegment(baseSequence uint64, size int64) error {
	added := Segment{BaseSequence: baseSequence, Size: int64(alignToSector(int(max(size, 4*sectorSize))))}
	for j.isFileUsed(added.FileIndex) {
		added.FileIndex++
	}
	file, err := j.directory.FS.Create(j.directory.getPath(added.FileIndex), WriteCategory)
	if err != nil {
		return err
	}
	if err := drive.SyncDirectory(j.directory.FS, j.directory.Path); err != nil {
		return errors.Join(err, file.Close())
	}
	return j.startSegment(added, file, newAlignedBuffer(int(added.Size)))
}

// RecycleOldestSegment continues the journal in the file of the oldest segment, which must not be the last.
func (j *Journal) RecycleOldestSegment(baseSequence uint64) error {
	recycled := Segment{BaseSequence: baseSequence, Size: j.segments[0].Size, FileIndex: j.segments[0].FileIndex}
	path := j.directory.getPath(recycled.FileIndex)
	j.segments = j.segments[1:]
	// Open verifies only the segments that it replays.
	if info, err := j.directory.FS.Stat(path); err != nil {
		return err
	} else if info.Size() < recycled.Size {
		return j.AddSegment(baseSequence, recycled.Size)
	}
	file, err := j.directory.FS.OpenReadWrite(path, WriteCategory)
	if err != nil {
		return err
	}
	return j.startSegment(recycled, file, j.buffer[:sectorSize])
}

// startSegment writes initialContent with the header of next to file, and links the last segment to it. The link
// is synced after the header and before any entry, so a segment with entries is never missed, and a link always leads to one.
func (j *Journal) startSegment(next Segment, file vfs.File, initialContent []byte) error {
	var seed [8]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	if next.Number, next.Seed = 1, binary.LittleEndian.Uint64(seed[:]); j.file != nil {
		next.Number = j.getLastSegment().Number + 1
	}
	header, _ := binary.Append(nil, binary.LittleEndian, next) // A Segment has a fixed size.
	encodeEntry(initialContent[:sectorSize], uint32(len(header)), header, 0)
	drive.EnableDirectIO(file, sectorSize)
	_, err := file.WriteAt(initialContent, 0)
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		// The header may have reached the device. The journal can go on only without this file, or the next attempt
		// would give its number to a second one, and Open could take the empty one for the end of the log.
		if removalErr := errors.Join(file.Close(), j.removeUnusedFiles([]uint64{next.FileIndex})); removalErr != nil {
			return fmt.Errorf("remove a journal segment that failed to start (%v): %v", err, removalErr)
		}
		return fmt.Errorf("start a journal segment: %w", err)
	}
	if j.file != nil {
		encodeEntry(j.buffer[:sectorSize], linkMarker, nil, j.getLastSegment().Seed+uint64(j.offset))
		if err := j.writeAndSync(j.buffer[:sectorSize]); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	err = j.Close()
	j.segments, j.file, j.offset = append(j.segments, next), file, sectorSize
	return err
}

// RemoveOldestSegment deletes the oldest segment, which must not be the last.
func (j *Journal) RemoveOldestSegment() error {
	path := j.directory.getPath(j.segments[0].FileIndex)
	j.segments = j.segments[1:]
	return j.directory.FS.Remove(path)
}

// Close closes the last segment's file. It writes nothing.
func (j *Journal) Close() error {
	if j.file == nil {
		return nil
	}
	return j.file.Close()
}
