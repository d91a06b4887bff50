package journal

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// A segment of release 0.2.0 has no frames: each entry starts at a sector, with a checksum (8) and the size of its
// body (4). Such a segment is read and linked, but gets no further entries. The header of every segment has this encoding.

const checksumSize, legacyHeaderSize = 8, 12

// encodeLegacyEntry fills sector.
func encodeLegacyEntry(sector []byte, sizeField uint32, body []byte, seed uint64) {
	binary.LittleEndian.PutUint32(sector[checksumSize:], sizeField)
	end := legacyHeaderSize + copy(sector[legacyHeaderSize:], body)
	clear(sector[end:])
	binary.LittleEndian.PutUint64(sector, xxh3.Hash(sector[checksumSize:end])^seed)
}

// decodeLegacyEntry decodes the entry at offset.
func decodeLegacyEntry(content []byte, offset int, seed uint64) (body []byte, isLink, isIntact bool) {
	if offset+legacyHeaderSize > len(content) {
		return nil, false, false
	}
	encoded := content[offset:]
	size := binary.LittleEndian.Uint32(encoded[checksumSize:])
	if isLink = size == linkMarker; isLink {
		size = 0
	}
	if uint64(size) > uint64(len(encoded)-legacyHeaderSize) {
		return nil, false, false
	}
	encoded = encoded[:legacyHeaderSize+size]
	isIntact = binary.LittleEndian.Uint64(encoded) == xxh3.Hash(encoded[checksumSize:])^seed
	return encoded[legacyHeaderSize:], isLink && isIntact, isIntact
}

// scanLegacyEntries is scanFrames for a segment of release 0.2.0.
func scanLegacyEntries(content []byte, seed uint64, start Position, unreadableBlocks []int) (result scanResult) {
	offset := start.Offset
	for {
		body, isLink, isIntact := decodeLegacyEntry(content, offset, seed+uint64(offset))
		if result.isLinked = isLink; isLink || !isIntact {
			break
		}
		result.entries, offset = append(result.entries, Entry{content, body}), offset+alignUp(legacyHeaderSize+len(body), sectorSize)
	}
	result.end = Position{SegmentNumber: start.SegmentNumber, Offset: offset}
	if _, isLink, _ := decodeLegacyEntry(content, alignUp(offset, blockSize), seed+uint64(offset)); isLink || result.isLinked {
		result.isLinked, result.isUsed = true, true
		return result
	}
	// An entry of any size may follow.
	for index := offset / blockSize; index*blockSize < len(content); index++ {
		result.nextWriteBlocks = append(result.nextWriteBlocks, index)
	}
	// An entry was written only after the previous one was synced, so a torn entry has no intact successor.
	for result.hasLostEntries = slices.Contains(unreadableBlocks, offset/blockSize); offset < len(content) && !result.hasLostEntries; offset += sectorSize {
		_, _, result.hasLostEntries = decodeLegacyEntry(content, offset, seed+uint64(offset))
	}
	result.isUsed = len(result.entries) > 0 || result.hasLostEntries
	return result
}

// linkLegacySegment writes the link to the first block without entries.
func (j *Journal) linkLegacySegment() error {
	encodeLegacyEntry(j.buffer[:sectorSize], linkMarker, nil, j.getLastSegment().Seed+uint64(j.end.Offset))
	return j.writeAndSync(j.buffer[:sectorSize], alignUp(j.end.Offset, blockSize)/blockSize)
}
