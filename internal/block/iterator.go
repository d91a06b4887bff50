package block

import (
	"encoding/binary"

	"shardwalk/internal/record"
)

// Iterator reads a block's entries in order. The zero value is ready for Seek.
type Iterator struct {
	// Name is the current entry's name, valid until the next call of Next or Seek.
	Name   []byte
	header *[entryHeaderSize]byte
	// remaining is the rest of the current chunk, and following are the chunks after it.
	remaining []byte
	following []chunk
}

// Seek moves to the first entry of source whose name is at least name, and reports whether there is one.
func (it *Iterator) Seek(source *Block, name string) bool {
	it.remaining, it.following = nil, source.chunks[source.findChunk(name):]
	for it.Next() {
		if string(it.Name) >= name {
			return true
		}
	}
	return false
}

// Next advances to the next entry and reports whether there is one.
func (it *Iterator) Next() bool {
	if len(it.remaining) == 0 {
		if len(it.following) == 0 {
			return false
		}
		it.remaining, it.following = it.following[0].data, it.following[1:]
	}
	header := (*[entryHeaderSize]byte)(it.remaining)
	end := entryHeaderSize + int(binary.LittleEndian.Uint16(header[offsetSuffixSize:]))
	it.Name = append(it.Name[:binary.LittleEndian.Uint16(header[offsetShared:])], it.remaining[entryHeaderSize:end]...)
	it.header, it.remaining = header, it.remaining[end:]
	return true
}

// ETag returns the current entry's record.Summary.ETag.
func (it *Iterator) ETag() *[16]byte { return (*[16]byte)(it.header[offsetETag:]) }

// ModifiedMillis returns the current entry's modification time.
func (it *Iterator) ModifiedMillis() int64 {
	return int64(binary.LittleEndian.Uint64(it.header[offsetModified:]) & mask48)
}

// Size returns the current entry's object size.
func (it *Iterator) Size() int64 {
	return int64(binary.LittleEndian.Uint64(it.header[offsetSize:]) & mask48)
}

// PartCount returns the current entry's record.Summary.PartCount.
func (it *Iterator) PartCount() uint16 {
	return binary.LittleEndian.Uint16(it.header[offsetPartCount:])
}

// NeedsXMLEscape reports whether Name may contain a byte for which IsXMLSafe is false.
func (it *Iterator) NeedsXMLEscape() bool { return it.header[offsetFlags]&flagNeedsXMLEscape != 0 }

// NeedsURLEscape reports whether Name may contain a byte for which IsURLSafe is false.
func (it *Iterator) NeedsURLEscape() bool { return it.header[offsetFlags]&flagNeedsURLEscape != 0 }

// GetSummary returns all listed fields of the current entry.
func (it *Iterator) GetSummary() record.Summary {
	return record.Summary{ETag: *it.ETag(), ModifiedMillis: it.ModifiedMillis(), Size: it.Size(), PartCount: it.PartCount()}
}
