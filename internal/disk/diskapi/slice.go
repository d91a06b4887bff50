package diskapi

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Slice ObjectRange

// MaxInlineSize is the largest object whose shards are in its payloads. It fits one stripe for every k, because
// k > N / 3. Disk formats 1 to 4 had shard files above 256 KiB, so only a header tells where an object's data is.
const MaxInlineSize = 512 << 10

// ChecksumSize is the number of bytes that follow each stored block or inline shard. They are the xxh3 of the
// block XOR a hash of its address.
const ChecksumSize = 8

// minSlicedObjectSize is the size up to which whole inline shards cost less than a second read after a lacking slice.
const minSlicedObjectSize = 64 << 10

// Slice is the bytes [Start, End) of a block. The zero value selects the whole block.
type Slice struct{ Start, End int }

// Cut replaces a stored block with the slice and its checksum, in place. It requires 0 <= Start <= End <= the
// block's size. The checksum equals ComputeChecksum under the block's address exactly if the whole block was
// intact, so the reader detects damage on the disk and in transit alike, and the disk needs no address.
func (s Slice) Cut(stored []byte) []byte {
	block := stored[:len(stored)-ChecksumSize]
	addressHash := binary.LittleEndian.Uint64(stored[len(block):]) ^ xxh3.Hash(block)
	data := block[:copy(block, block[s.Start:s.End])]
	return binary.LittleEndian.AppendUint64(data, s.ComputeChecksum(data, addressHash))
}

// ComputeChecksum returns the checksum of data, which is the slice of a block with addressHash.
func (s Slice) ComputeChecksum(data []byte, addressHash uint64) uint64 {
	return xxh3.Hash(data) ^ addressHash ^ uint64(s.Start)
}

// ObjectRange is Length bytes of an object of unknown size. A negative Offset counts from the end. The zero value is no range.
type ObjectRange struct{ Offset, Length int64 }

// ResolveInline clamps r to an object of objectSize bytes. isSliced reports whether disks answer a Read of that
// object with slices in place of whole inline shards.
func (r ObjectRange) ResolveInline(objectSize int64) (resolved ObjectRange, isSliced bool) {
	if resolved.Offset = min(r.Offset, objectSize); r.Offset < 0 {
		resolved.Offset = max(objectSize+r.Offset, 0)
	}
	resolved.Length = min(r.Length, objectSize-resolved.Offset)
	return resolved, r.Length > 0 && objectSize > minSlicedObjectSize && objectSize <= MaxInlineSize && resolved.Length <= objectSize/2
}

// FindSlice returns the part of a resolved range that is in one block of an inline object, and whether there is any.
func (r ObjectRange) FindSlice(blockIndex, blockSize int) (_ Slice, exists bool) {
	start := int(r.Offset) - blockIndex*blockSize
	found := Slice{Start: max(start, 0), End: min(start+int(r.Length), blockSize)}
	return found, found.Start < found.End
}
