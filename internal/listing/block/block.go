// Package block holds a range of a bucket's listing as an immutable, front-coded sequence of live objects.
// Fresh walks, cached blocks and page slices all use this one format. It performs no I/O.
package block

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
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
	data       []byte
	// restarts locates the entries that hold a whole name. The first entry is one.
	restarts []restart
	count    int
}

type restart struct {
	offset, entryIndex uint32
}

// Count returns the number of entries.
func (b *Block) Count() int { return b.count }

// GetMemorySize returns the approximate number of bytes that the block retains.
func (b *Block) GetMemorySize() int64 {
	return int64(cap(b.data) + 8*cap(b.restarts) + len(b.Start) + len(b.End) + 128)
}

// Contains reports whether the block covers name.
func (b *Block) Contains(name string) bool { return b.Start <= name && name < b.End }

func (b *Block) getRestartName(index int) []byte {
	entry := b.data[b.restarts[index].offset:]
	return entry[entryHeaderSize:][:binary.LittleEndian.Uint16(entry[offsetSuffixSize:])]
}

// getRestart also accepts the index after the last restart.
func (b *Block) getRestart(index int) restart {
	if index == len(b.restarts) {
		return restart{uint32(len(b.data)), uint32(b.count)}
	}
	return b.restarts[index]
}

// findRestart returns the last restart whose name is at most name, or zero.
func (b *Block) findRestart(name string) int {
	return max(0, sort.Search(len(b.restarts), func(index int) bool { return string(b.getRestartName(index)) > name })-1)
}

// Slice returns a block, sharing b's memory, that covers start and extends to end or over at least
// entryCount entries from start, whichever is shorter. It may cover a little more on both sides.
func (b *Block) Slice(start, end string, entryCount int) *Block {
	if b.count == 0 {
		return b
	}
	first := b.findRestart(start)
	last := first + 1
	firstCounted := b.getRestart(last).entryIndex
	for last < len(b.restarts) && int(b.restarts[last].entryIndex-firstCounted) < entryCount && string(b.getRestartName(last)) < end {
		last++
	}
	from, to := b.restarts[first], b.getRestart(last)
	slice := &Block{Start: b.Start, End: b.End, data: b.data[from.offset:to.offset:to.offset], count: int(to.entryIndex - from.entryIndex)}
	if first > 0 {
		slice.Start = string(b.getRestartName(first))
	}
	if last < len(b.restarts) {
		slice.End = string(b.getRestartName(last))
	}
	slice.restarts = make([]restart, last-first)
	for index, point := range b.restarts[first:last] {
		slice.restarts[index] = restart{point.offset - from.offset, point.entryIndex - from.entryIndex}
	}
	return slice
}

// MarshalMsg implements msgp.Marshaler.
func (b *Block) MarshalMsg(buffer []byte) ([]byte, error) {
	buffer = msgp.AppendArrayHeader(msgp.Require(buffer, b.Msgsize()), 3)
	return msgp.AppendBytes(msgp.AppendString(msgp.AppendString(buffer, b.Start), b.End), b.data), nil
}

// Msgsize implements msgp.Sizer.
func (b *Block) Msgsize() int { return 16 + len(b.Start) + len(b.End) + len(b.data) }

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
	b.data = bytes.Clone(data)
	return rest, b.indexEntries()
}

func (b *Block) indexEntries() error {
	b.restarts = make([]restart, 0, len(b.data)/(restartInterval*(entryHeaderSize+8))+1)
	previousSize := 0
	for offset := 0; offset < len(b.data); b.count++ {
		entry := b.data[offset:]
		if len(entry) < entryHeaderSize || offset > math.MaxInt32 {
			return fmt.Errorf("%w: truncated entry at offset %d", ErrMalformed, offset)
		}
		shared, suffixSize := int(binary.LittleEndian.Uint16(entry[offsetShared:])), int(binary.LittleEndian.Uint16(entry[offsetSuffixSize:]))
		isRestart := entry[offsetFlags]&flagRestart != 0
		if shared > previousSize || entryHeaderSize+suffixSize > len(entry) || isRestart && shared != 0 || offset == 0 && !isRestart {
			return fmt.Errorf("%w: entry at offset %d has shared=%d, suffixSize=%d", ErrMalformed, offset, shared, suffixSize)
		}
		if isRestart {
			b.restarts = append(b.restarts, restart{uint32(offset), uint32(b.count)})
		}
		previousSize, offset = shared+suffixSize, offset+entryHeaderSize+suffixSize
	}
	return nil
}
