package block

import (
	"encoding/binary"
	"strings"

	"shardwalk/internal/record"
)

// IsXMLSafe reports whether character is printable ASCII that stands for itself in XML text.
func IsXMLSafe(character byte) bool {
	return character >= ' ' && character < 0x7f && !strings.ContainsRune(`<>&"'`, rune(character))
}

// IsURLSafe reports whether character is left unchanged by a listing's encoding-type=url.
func IsURLSafe(character byte) bool {
	return 'a' <= character|0x20 && character|0x20 <= 'z' || '-' <= character && character <= '9' || character == '_' || character == '~'
}

// escapeFlags moves the search for bytes that need escaping from every page to the block's construction.
var escapeFlags = func() (flags [256]byte) {
	for character := range flags {
		if !IsXMLSafe(byte(character)) {
			flags[character] |= flagNeedsXMLEscape
		}
		if !IsURLSafe(byte(character)) {
			flags[character] |= flagNeedsURLEscape
		}
	}
	return flags
}()

// Builder builds a block from entries in ascending order. The zero value is ready.
type Builder struct {
	data []byte
	// restarts become the chunks once data no longer moves.
	restarts     []restart
	previousName []byte
	// previousFlags are the escape flags of previousName.
	previousFlags byte
	// untilRestart is the number of entries that may still share a prefix.
	untilRestart int
}

// restart locates a chunk in the data of a Builder.
type restart struct {
	offset, entryCount int
}

// Grow reserves space for about size bytes of entries.
func (b *Builder) Grow(size int) {
	b.data = append(make([]byte, 0, len(b.data)+size), b.data...)
}

// Add appends an object.
func (b *Builder) Add(name []byte, summary *record.Summary) {
	var header [entryHeaderSize]byte
	putFields(&header, &summary.ETag, uint64(summary.ModifiedMillis), uint64(summary.Size), summary.PartCount)
	shared := record.CountSharedBytes(b.previousName, name)
	header[offsetFlags] = updateEscapeFlags(b.previousFlags, name, shared)
	b.appendEntry(&header, name, shared)
}

func putFields(header *[entryHeaderSize]byte, etag *[etagSize]byte, modifiedMillis, size uint64, partCount uint16) {
	*(*[etagSize]byte)(header[offsetETag:]) = *etag
	// Each 64-bit store spills two bytes that the next store replaces.
	binary.LittleEndian.PutUint64(header[offsetModified:], modifiedMillis)
	binary.LittleEndian.PutUint64(header[offsetSize:], size)
	binary.LittleEndian.PutUint16(header[offsetPartCount:], partCount)
}

// updateEscapeFlags returns the flags of a name whose first shared bytes are those of a name with previousFlags.
func updateEscapeFlags(previousFlags byte, name []byte, shared int) byte {
	if previousFlags == 0 {
		name = name[shared:]
	}
	return findEscapeFlags(name)
}

func findEscapeFlags(text []byte) (flags byte) {
	for table := &escapeFlags; len(text) >= 8; text = text[8:] {
		flags |= table[text[0]] | table[text[1]] | table[text[2]] | table[text[3]] | table[text[4]] | table[text[5]] | table[text[6]] | table[text[7]]
	}
	for _, character := range text {
		flags |= escapeFlags[character]
	}
	return flags
}

// AddEntry appends the current entry of source.
func (b *Builder) AddEntry(source *Iterator) {
	header := *source.header
	header[offsetFlags] &^= flagRestart
	b.appendEntry(&header, source.Name, record.CountSharedBytes(b.previousName, source.Name))
}

func (b *Builder) appendEntry(header *[entryHeaderSize]byte, name []byte, shared int) {
	b.previousName, b.previousFlags = append(b.previousName[:shared], name[shared:]...), header[offsetFlags]
	if b.untilRestart == 0 {
		b.restarts = append(b.restarts, restart{offset: len(b.data)})
		header[offsetFlags] |= flagRestart
		shared, b.untilRestart = 0, restartInterval
	}
	binary.LittleEndian.PutUint16(header[offsetShared:], uint16(shared))
	binary.LittleEndian.PutUint16(header[offsetSuffixSize:], uint16(len(name)-shared))
	b.data = append(append(b.data, header[:]...), name[shared:]...)
	b.untilRestart--
	b.restarts[len(b.restarts)-1].entryCount++
}

// moveChunks appends the entries so far to target, which then shares the builder's buffer.
func (b *Builder) moveChunks(target *Block) {
	for index, point := range b.restarts {
		end := len(b.data)
		if index+1 < len(b.restarts) {
			end = b.restarts[index+1].offset
		}
		target.appendChunks(chunk{data: b.data[point.offset:end], count: point.entryCount})
	}
	target.retainedSize += cap(b.data)
	b.data, b.restarts, b.untilRestart = nil, b.restarts[:0], 0
}

// Finish returns the block, which covers [start, end). The builder must not be used again.
func (b *Builder) Finish(start, end string) *Block {
	finished := &Block{Start: start, End: end, chunks: make([]chunk, 0, len(b.restarts))}
	b.moveChunks(finished)
	return finished
}
