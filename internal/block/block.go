// Package block holds a range of a bucket's listing as an immutable, front-coded sequence of live objects.
// Fresh walks, cached blocks and page slices all use this one format. It performs no I/O.
package block

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/tinylib/msgp/msgp"
)

// An entry is a fixed-size header and the suffix of its name. Integers are little-endian.
const (
	offsetShared     = 0  // uint16: bytes shared with the previous name; zero at a restart
	offsetSuffixSize = 2  // uint16
	offsetETag       = 4  // 16 bytes
	offsetModified   = 20 // 48 bits, milliseconds
	offsetSize       = 26 // 48 bits
	offsetPartCount  = 32 // uint16
	offsetFlags      = 34
	entryHeaderSize  = 35

	flagRestart        = 1 << 0
	flagNeedsXMLEscape = 1 << 1
	flagNeedsURLEscape = 1 << 2

	restartInterval = 32
	mask48          = 1<<48 - 1
)

// EndOfBucket is greater than every object name, because names are UTF-8.
const EndOfBucket = "\xff"

// ErrMalformed marks bytes that are not a valid block.
var ErrMalformed = errors.New("malformed block")

// Block lists the live objects whose names are in [Start, End), in ascending order.
type Block struct {
	Start, End string
	// chunks are immutable, so slices and patched versions of a block share those that they have in common.
	chunks []chunk
	count  int
	// size is the bytes of the chunks, and retainedSize bounds the buffers that they keep allocated.
	size, retainedSize int
}

// chunk is a restart, which holds a whole name, and the entries that follow it up to the next restart.
type chunk struct {
	data  []byte
	count int
	// firstIndex is the index of the first entry in the block that holds this value.
	firstIndex int
}

// chunkOverhead is the size of a chunk without its data.
const chunkOverhead = 40

func (c *chunk) getFirstName() []byte {
	return c.data[entryHeaderSize:][:binary.LittleEndian.Uint16(c.data[offsetSuffixSize:])]
}

// Count returns the number of entries.
func (b *Block) Count() int { return b.count }

// GetEntryBytes returns the encoded size of the entries.
func (b *Block) GetEntryBytes() int { return b.size }

// EstimateNameSize returns the size of a name in the middle of the block, or zero if it is empty.
func (b *Block) EstimateNameSize() int {
	if b.count == 0 {
		return 0
	}
	return len(b.chunks[len(b.chunks)/2].getFirstName())
}

// GetMemorySize returns the approximate number of bytes that the block retains.
func (b *Block) GetMemorySize() int64 {
	return int64(b.retainedSize + chunkOverhead*cap(b.chunks) + len(b.Start) + len(b.End) + 128)
}

// Contains reports whether the block covers name.
func (b *Block) Contains(name string) bool { return b.Start <= name && name < b.End }

func (b *Block) appendChunks(chunks ...chunk) {
	b.chunks = append(b.chunks, chunks...)
	chunks = b.chunks[len(b.chunks)-len(chunks):]
	for index := range chunks {
		chunks[index].firstIndex = b.count
		b.count, b.size = b.count+chunks[index].count, b.size+len(chunks[index].data)
	}
}

// findChunk returns the last chunk whose first name is at most name, or zero.
func (b *Block) findChunk(name string) int {
	return max(0, sort.Search(len(b.chunks), func(index int) bool { return string(b.chunks[index].getFirstName()) > name })-1)
}

// Slice returns a block, sharing b's memory, that covers start and extends to end or over at least
// entryCount entries from start, whichever is shorter. It may cover a little more on both sides.
func (b *Block) Slice(start, end string, entryCount int) *Block {
	if b.count == 0 {
		return b
	}
	first := b.findChunk(start)
	last := first + 1
	for count := 0; last < len(b.chunks) && count < entryCount && string(b.chunks[last].getFirstName()) < end; last++ {
		count += b.chunks[last].count
	}
	slice := &Block{Start: b.Start, End: b.End, retainedSize: b.retainedSize}
	slice.appendChunks(b.chunks[first:last]...)
	if first > 0 {
		slice.Start = string(b.chunks[first].getFirstName())
	}
	if last < len(b.chunks) {
		slice.End = string(b.chunks[last].getFirstName())
	}
	return slice
}

// Truncate returns the part of b, sharing its memory, that is before end. end is greater than b.Start.
func (b *Block) Truncate(end string) *Block {
	if end >= b.End {
		return b
	}
	truncated := &Block{Start: b.Start, End: end, retainedSize: b.retainedSize}
	if b.count == 0 {
		return truncated
	}
	lastIndex := b.findChunk(end)
	truncated.appendChunks(b.chunks[:lastIndex]...)
	data, last := b.chunks[lastIndex].data, chunk{}
	for iterator := (Iterator{remaining: data}); iterator.Next() && string(iterator.Name) < end; {
		last = chunk{data: data[:len(data)-len(iterator.remaining)], count: last.count + 1}
	}
	if last.count > 0 {
		truncated.appendChunks(last)
	}
	return truncated
}

// Compact returns a copy of b that retains no memory of other blocks and no spare capacity.
func (b *Block) Compact() *Block {
	compacted := *b
	compacted.chunks, compacted.retainedSize = make([]chunk, len(b.chunks)), b.size
	data := b.appendEntries(make([]byte, 0, b.size))
	for index, source := range b.chunks {
		compacted.chunks[index], data = chunk{data[:len(source.data)], source.count, source.firstIndex}, data[len(source.data):]
	}
	return &compacted
}

func (b *Block) appendEntries(buffer []byte) []byte {
	for _, source := range b.chunks {
		buffer = append(buffer, source.data...)
	}
	return buffer
}

// MarshalMsg implements msgp.Marshaler.
func (b *Block) MarshalMsg(buffer []byte) ([]byte, error) {
	buffer = msgp.AppendArrayHeader(msgp.Require(buffer, b.Msgsize()), 3)
	buffer = msgp.AppendString(msgp.AppendString(buffer, b.Start), b.End)
	return b.appendEntries(msgp.AppendBytesHeader(buffer, uint32(b.size))), nil
}

// Msgsize implements msgp.Sizer.
func (b *Block) Msgsize() int { return 16 + len(b.Start) + len(b.End) + b.size }

// UnmarshalMsg implements msgp.Unmarshaler. It checks the structure, so that iteration stays in bounds.
func (b *Block) UnmarshalMsg(encoded []byte) (rest []byte, err error) {
	*b = Block{}
	var data []byte
	if _, rest, err = msgp.ReadArrayHeaderBytes(encoded); err != nil {
		return rest, err
	}
	if b.Start, rest, err = msgp.ReadStringBytes(rest); err != nil {
		return rest, err
	}
	if b.End, rest, err = msgp.ReadStringBytes(rest); err != nil {
		return rest, err
	}
	if data, rest, err = msgp.ReadBytesZC(rest); err != nil {
		return rest, err
	}
	return rest, b.indexEntries(bytes.Clone(data))
}

func (b *Block) indexEntries(data []byte) error {
	b.chunks, b.size, b.retainedSize = make([]chunk, 0, len(data)/(restartInterval*(entryHeaderSize+16))+1), len(data), cap(data)
	previousSize, chunkOffset := 0, 0
	for offset := 0; offset < len(data); b.count++ {
		entry := data[offset:]
		if len(entry) < entryHeaderSize {
			return fmt.Errorf("%w: truncated entry at offset %d", ErrMalformed, offset)
		}
		shared, suffixSize := int(binary.LittleEndian.Uint16(entry[offsetShared:])), int(binary.LittleEndian.Uint16(entry[offsetSuffixSize:]))
		isRestart := entry[offsetFlags]&flagRestart != 0
		if shared > previousSize || entryHeaderSize+suffixSize > len(entry) || isRestart && shared != 0 || offset == 0 && !isRestart {
			return fmt.Errorf("%w: entry at offset %d has shared=%d, suffixSize=%d", ErrMalformed, offset, shared, suffixSize)
		}
		if isRestart {
			b.chunks, chunkOffset = append(b.chunks, chunk{}), offset
		}
		previousSize, offset = shared+suffixSize, offset+entryHeaderSize+suffixSize
		last := &b.chunks[len(b.chunks)-1]
		*last = chunk{data[chunkOffset:offset], last.count + 1, b.count - last.count}
	}
	return nil
}
