package journal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/drive"
)

// These values are part of the disk format (docs/formats.md).
const (
	// sectorSize aligns every entry, so that an append rewrites no synced byte and can bypass the page cache.
	sectorSize = 512
	// An entry starts with a checksum (8) and the size of its body (4).
	checksumSize    = 8
	entryHeaderSize = checksumSize + 4
	// linkMarker is the size field of a link: an entry without a body, which says that the next segment exists.
	linkMarker     = math.MaxUint32
	fileNameFormat = "journal-%06d.log"
)

// Segment describes one file of a journal. It is the body of the file's first entry.
type Segment struct {
	// Number is one more than that of the previous segment.
	Number uint64
	// BaseSequence is the caller's position before the segment's entries.
	BaseSequence uint64
	// Size is the size with which the file was created. The last entries may extend it.
	Size int64
	// Seed is random and keys the checksums, so neither a recycled file's old entries nor stored data can pass for entries.
	Seed uint64
	// FileIndex names the file. A recycled file keeps it, which saves a sync of the directory.
	FileIndex uint64
}

// Entry is an intact entry.
type Entry struct {
	// Segment is the content of the entry's file, in which a body may refer to earlier bytes by their offset.
	Segment []byte
	Body    []byte
}

func alignToSector(size int) int { return (size + sectorSize - 1) &^ (sectorSize - 1) }

// newAlignedBuffer returns zeroed memory that direct I/O accepts.
func newAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+sectorSize)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % sectorSize)
	return buffer[start : start+size : start+size]
}

// encodeEntry fills destination, which consists of whole sectors.
func encodeEntry(destination []byte, sizeField uint32, body []byte, seed uint64) {
	binary.LittleEndian.PutUint32(destination[checksumSize:], sizeField)
	end := entryHeaderSize + copy(destination[entryHeaderSize:], body)
	clear(destination[end:])
	binary.LittleEndian.PutUint64(destination, xxh3.Hash(destination[checksumSize:end])^seed)
}

// decodeEntry decodes the entry at offset.
func decodeEntry(content []byte, offset int, segmentSeed uint64) (body []byte, isLink, isIntact bool) {
	if offset+entryHeaderSize > len(content) {
		return nil, false, false
	}
	encoded := content[offset:]
	size := binary.LittleEndian.Uint32(encoded[checksumSize:])
	if isLink = size == linkMarker; isLink {
		size = 0
	}
	if uint64(size) > uint64(len(encoded)-entryHeaderSize) {
		return nil, false, false
	}
	encoded = encoded[:entryHeaderSize+size]
	isIntact = binary.LittleEndian.Uint64(encoded) == xxh3.Hash(encoded[checksumSize:])^(segmentSeed+uint64(offset))
	return encoded[entryHeaderSize:], isLink && isIntact, isIntact
}

// Directory locates the files of a journal. Its methods are safe for concurrent use.
type Directory struct {
	FS   vfs.FS
	Path string
}

func (d Directory) getPath(fileIndex uint64) string {
	return d.FS.PathJoin(d.Path, fmt.Sprintf(fileNameFormat, fileIndex))
}

func (d Directory) syncFile(fileIndex uint64) error {
	file, err := d.FS.OpenReadWrite(d.getPath(fileIndex), WriteCategory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// readFile returns at most limit bytes of a file, from the device.
func (d Directory) readFile(fileIndex uint64, limit int64) ([]byte, error) {
	file, err := d.FS.Open(d.getPath(fileIndex))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// After a failed sync, Linux keeps pages in its cache that the device never stored.
	drive.EvictCachedPages(file)
	drive.EnableDirectIO(file, sectorSize)
	content := newAlignedBuffer(int(min(info.Size(), limit)) / sectorSize * sectorSize)
	size, err := file.ReadAt(content, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:size], err
}

// listSegments returns the segments by number, and the indexes of all files, with or without an intact header.
func (d Directory) listSegments() (segments map[uint64]Segment, fileIndexes []uint64, err error) {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return nil, nil, err
	}
	segments = map[uint64]Segment{}
	for _, name := range names {
		var fileIndex uint64
		if _, err := fmt.Sscanf(name, fileNameFormat, &fileIndex); err != nil || name != fmt.Sprintf(fileNameFormat, fileIndex) {
			continue
		}
		fileIndexes = append(fileIndexes, fileIndex)
		content, err := d.readFile(fileIndex, sectorSize)
		if err != nil {
			return nil, nil, err
		}
		var segment Segment
		body, _, isIntact := decodeEntry(content, 0, 0)
		if _, err := binary.Decode(body, binary.LittleEndian, &segment); isIntact && err == nil && segment.FileIndex == fileIndex {
			segments[segment.Number] = segment
		}
	}
	return segments, fileIndexes, nil
}

// visitEntries calls visit for the consecutive intact entries from offset on, and returns the offset after them.
func visitEntries(content []byte, offset int, seed uint64, visit func(Entry) error) (end int, isLinked bool, err error) {
	for {
		body, isLink, isIntact := decodeEntry(content, offset, seed)
		if !isIntact || isLink {
			return offset, isLink, nil
		}
		if err := visit(Entry{content, body}); err != nil {
			return offset, false, err
		}
		offset += alignToSector(entryHeaderSize + len(body))
	}
}

// hasIntactEntry reports whether an intact entry starts at or after offset.
func hasIntactEntry(content []byte, offset int, seed uint64) bool {
	for ; offset < len(content); offset += sectorSize {
		if _, _, isIntact := decodeEntry(content, offset, seed); isIntact {
			return true
		}
	}
	return false
}

// ReadSegment calls visit for the entries of segment, up to the first one that is damaged, recycled or not
// yet written. isWhole says that it reached the link to the next segment.
func (d Directory) ReadSegment(segment Segment, visit func(Entry) error) (isWhole bool, err error) {
	content, err := d.readFile(segment.FileIndex, math.MaxInt64)
	if err != nil {
		return false, err
	}
	_, isWhole, err = visitEntries(content, sectorSize, segment.Seed, visit)
	return isWhole, err
}
