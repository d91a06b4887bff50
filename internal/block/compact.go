package block

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"shardwalk/internal/record"
)

// The compact form stores the fields of the entries in columns, for the block API (docs/reference/block-api.md).
// ETags do not compress, so they stay out of the zstd frames, which halves the time to decode.

// compactHeader starts the compact form. The ETags, the packed numbers, the shapes and the text follow.
type compactHeader struct {
	Count uint32
	// ShapesSize is the size of the zstd frame of the shapes.
	ShapesSize uint32
	// MinMillis is subtracted from each modification time.
	MinMillis          uint64
	TimeBits, SizeBits uint8
}

const (
	// A shape is four 16-bit fields: the bytes that a name shares with the start of the previous one, its own
	// bytes in the text, the bytes that it shares with the end of the previous one, and the part count.
	shapeSize = 8
	etagSize  = 16
	// packedPadding lets every packed number be read and written as one 64-bit word.
	packedPadding = 8
	maxFieldBits  = 48
	// maxNameSize is S3's limit for a key.
	maxNameSize = 1024
)

func (h *compactHeader) getPackedSize() int {
	return int(h.Count)*int(h.TimeBits+h.SizeBits)/8 + packedPadding
}

// The constructors fail only for invalid options. Each concurrent decoder retains its last input and output.
var (
	compressor      = newCompressor()
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(4), zstd.WithDecodeAllCapLimit(true))
)

// newCompressor omits the checksums of frames, because the reply that carries a block has its own.
func newCompressor() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(256<<10), zstd.WithEncoderConcurrency(4), zstd.WithLowerEncoderMem(true))
	// The first use creates a channel, which must not belong to the synctest bubble of one simulation.
	encoder.EncodeAll([]byte{0}, nil)
	return encoder
}

// columns are the uncompressed shapes and text of one block.
type columns struct{ shapes, text []byte }

var columnsPool = sync.Pool{New: func() any { return new(columns) }}

// EncodeCompact returns the compact form of the entries of b whose names are in [start, end).
func (b *Block) EncodeCompact(start, end string) []byte {
	count := b.FindIndex(end) - b.FindIndex(start)
	header := b.measureEntries(start, count)
	fixed := make([]byte, count*etagSize+header.getPackedSize())
	packed, bitOffset := fixed[count*etagSize:], 0
	pack := func(value uint64, bitCount uint8) {
		word := packed[bitOffset/8:]
		binary.LittleEndian.PutUint64(word, uint64(word[0])|value<<(bitOffset%8))
		bitOffset += int(bitCount)
	}
	scratch := columnsPool.Get().(*columns)
	defer columnsPool.Put(scratch)
	shapes, text := scratch.shapes[:0], scratch.text[:0]
	var previous []byte
	var iterator Iterator
	iterator.Seek(b, start)
	for index := range count {
		name := iterator.Name
		headSize := record.CountSharedBytes(previous, name)
		tailSize := countSharedTail(previous[headSize:], name[headSize:])
		middle := name[headSize : len(name)-tailSize]
		shapes = binary.LittleEndian.AppendUint64(shapes, uint64(headSize)|uint64(len(middle))<<16|uint64(tailSize)<<32|uint64(iterator.PartCount())<<48)
		text, previous = append(text, middle...), append(previous[:headSize], name[headSize:]...)
		copy(fixed[index*etagSize:], iterator.ETag()[:])
		pack(uint64(iterator.ModifiedMillis())-header.MinMillis, header.TimeBits)
		pack(uint64(iterator.Size()), header.SizeBits)
		iterator.Next()
	}
	scratch.shapes, scratch.text = shapes, text
	frames := compressor.EncodeAll(shapes, make([]byte, 0, len(text)))
	header.ShapesSize = uint32(len(frames))
	encodedHeader, _ := binary.Append(nil, binary.LittleEndian, &header) // It fails only for a type without a fixed size.
	return slices.Concat(encodedHeader, fixed, compressor.EncodeAll(text, frames))
}

func (b *Block) measureEntries(start string, count int) compactHeader {
	if count == 0 {
		return compactHeader{}
	}
	var iterator Iterator
	iterator.Seek(b, start)
	var minMillis, maxMillis, maxSize int64 = mask48, 0, 0
	for range count {
		millis := iterator.ModifiedMillis()
		minMillis, maxMillis, maxSize = min(minMillis, millis), max(maxMillis, millis), max(maxSize, iterator.Size())
		iterator.Next()
	}
	return compactHeader{
		Count: uint32(count), MinMillis: uint64(minMillis),
		TimeBits: uint8(bits.Len64(uint64(maxMillis - minMillis))), SizeBits: uint8(bits.Len64(uint64(maxSize))),
	}
}

func countSharedTail(first, second []byte) (count int) {
	for count < min(len(first), len(second)) && first[len(first)-1-count] == second[len(second)-1-count] {
		count++
	}
	return count
}

// Decoder decodes the compact form into memory that it reuses. The zero value is ready.
type Decoder struct {
	data   []byte
	chunks []chunk
}

// MeasureCompact returns the size of the decoded entries of compact. Decode needs up to twice as much while it runs.
func MeasureCompact(compact []byte) (dataSize int, err error) {
	scratch := columnsPool.Get().(*columns)
	defer columnsPool.Put(scratch)
	parts, err := scratch.splitCompact(compact)
	return parts.dataSize, err
}

// Decode returns the block [start, end) whose entries are in compact. It is valid until the next call. Decode
// checks that the names ascend and are in that range. Any error matches ErrMalformed.
func (d *Decoder) Decode(start, end string, compact []byte) (*Block, error) {
	scratch := columnsPool.Get().(*columns)
	defer columnsPool.Put(scratch)
	parts, err := scratch.splitCompact(compact)
	if err != nil {
		return nil, err
	}
	if scratch.text, err = decompressFrame(scratch.text, parts.textFrame, parts.textSize); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	header, dataSize := parts.header, parts.dataSize
	if cap(d.data) < dataSize+2*wordSize {
		d.data = make([]byte, dataSize+2*wordSize)
	}
	d.data, d.chunks = d.data[:dataSize], slices.Grow(d.chunks[:0], int(header.Count)/restartInterval+1)
	if err := d.decodeNames(scratch); err != nil {
		return nil, err
	}
	decodeFields(d.data, &header, parts.fixed)
	decoded := &Block{Start: start, End: end, chunks: d.chunks, count: int(header.Count), size: dataSize, retainedSize: cap(d.data)}
	if decoded.FindIndex(start) != 0 || decoded.FindIndex(end) != decoded.count {
		return nil, fmt.Errorf("%w: a name is outside the range [%q, %q)", ErrMalformed, start, end)
	}
	return decoded, nil
}

// compactParts are the parts of a compact form other than its shapes, and the sizes of its text and of its decoded entries.
type compactParts struct {
	header             compactHeader
	fixed, textFrame   []byte
	textSize, dataSize int
}

// splitCompact fills c.shapes.
func (c *columns) splitCompact(compact []byte) (parts compactParts, err error) {
	header := &parts.header
	headerSize, err := binary.Decode(compact, binary.LittleEndian, header)
	count := int(header.Count)
	shapesOffset := headerSize + count*etagSize + header.getPackedSize()
	textOffset := shapesOffset + int(header.ShapesSize)
	if err != nil || max(header.TimeBits, header.SizeBits) > maxFieldBits || textOffset > len(compact) {
		return parts, fmt.Errorf("%w: %d bytes do not fit the header %+v", ErrMalformed, len(compact), *header)
	}
	parts.fixed, parts.textFrame = compact[headerSize:], compact[textOffset:]
	if c.shapes, err = decompressFrame(c.shapes, compact[shapesOffset:textOffset], count*shapeSize); err != nil {
		return parts, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	for index := range count {
		headSize, middleSize, tailSize := splitShape(binary.LittleEndian.Uint64(c.shapes[index*shapeSize:]))
		if headSize+middleSize+tailSize > maxNameSize {
			return parts, fmt.Errorf("%w: name %d has more than %d bytes", ErrMalformed, index, maxNameSize)
		}
		if index%restartInterval == 0 {
			parts.dataSize += headSize
		}
		parts.textSize, parts.dataSize = parts.textSize+middleSize, parts.dataSize+entryHeaderSize+middleSize+tailSize
	}
	return parts, nil
}

func decompressFrame(buffer, frame []byte, expectedSize int) ([]byte, error) {
	buffer, err := decompressor.DecodeAll(frame, slices.Grow(buffer[:0], expectedSize+4*wordSize))
	if err == nil && len(buffer) != expectedSize {
		err = fmt.Errorf("a column has %d bytes, expected %d", len(buffer), expectedSize)
	}
	return slices.Grow(buffer, wordSize), err
}

func splitShape(shape uint64) (headSize, middleSize, tailSize int) {
	return int(uint16(shape)), int(uint16(shape >> 16)), int(uint16(shape >> 32))
}

// wordSize is the size of a word, and the spare capacity after the buffers that are copied in words.
const wordSize = 16

// word is copied with one instruction. A call of memmove for each part of each name would take half of the time to decode.
type word = [wordSize]byte

// decodeNames writes everything but the ETags and numbers of the entries to data, and fills chunks.
func (d *Decoder) decodeNames(source *columns) error {
	// Every byte of every name occurs in the text, so most blocks need no search for escapes in each name.
	names := nameDecoder{text: source.text, mayNeedEscape: findEscapeFlags(source.text) != 0}
	data, firstIndex := d.data, 0
	for shapes := range slices.Chunk(source.shapes, restartInterval*shapeSize) {
		size, isValid := names.decodeChunk(data, shapes)
		if !isValid {
			return fmt.Errorf("%w: the names from index %d on have an invalid shape, or do not ascend", ErrMalformed, firstIndex)
		}
		d.chunks = append(d.chunks, chunk{data: data[:size], count: len(shapes) / shapeSize, firstIndex: firstIndex})
		data, firstIndex = data[size:], firstIndex+restartInterval
	}
	return nil
}

// nameDecoder holds the previous name and the remaining text.
type nameDecoder struct {
	text          []byte
	mayNeedEscape bool
	flags         byte
	nameSize      int
	name          [maxNameSize + wordSize]byte
}

// decodeChunk writes the entries of shapes to data, and returns their size.
func (n *nameDecoder) decodeChunk(data, shapes []byte) (size int, isValid bool) {
	for text, nameSize := n.text, n.nameSize; len(shapes) >= shapeSize; shapes = shapes[shapeSize:] {
		shape := binary.LittleEndian.Uint64(shapes)
		headSize, middleSize, tailSize := splitShape(shape)
		if headSize+tailSize > nameSize || middleSize+tailSize == 0 {
			return 0, false
		}
		previousSize, previousByte := nameSize, n.name[headSize]
		nameSize = headSize + middleSize + tailSize
		entry, shared := (*[entryHeaderSize + 2*wordSize]byte)(data[size:cap(data)]), headSize
		if size > 0 && middleSize <= wordSize && tailSize <= wordSize {
			middle, tail := word(text[:wordSize]), word(n.name[previousSize-tailSize:])
			*(*word)(n.name[headSize:]), *(*word)(entry[entryHeaderSize:]) = middle, middle
			*(*word)(n.name[headSize+middleSize:]), *(*word)(entry[entryHeaderSize+middleSize:]) = tail, tail
		} else {
			copy(n.name[nameSize-tailSize:], n.name[previousSize-tailSize:previousSize])
			if copy(n.name[headSize:], text[:middleSize]); size == 0 {
				shared = 0
			}
			copy(data[size+entryHeaderSize:], n.name[shared:nameSize])
		}
		if headSize < previousSize && n.name[headSize] <= previousByte {
			return 0, false
		}
		if n.mayNeedEscape {
			n.flags = updateEscapeFlags(n.flags, n.name[:nameSize], headSize)
		}
		binary.LittleEndian.PutUint16(entry[offsetShared:], uint16(shared))
		binary.LittleEndian.PutUint16(entry[offsetSuffixSize:], uint16(nameSize-shared))
		binary.LittleEndian.PutUint16(entry[offsetPartCount:], uint16(shape>>48))
		entry[offsetFlags], size, text = n.flags, size+entryHeaderSize+nameSize-shared, text[middleSize:]
		if len(shapes) == shapeSize {
			n.text, n.nameSize = text, nameSize
		}
	}
	data[offsetFlags] |= flagRestart
	return size, true
}

// decodeFields completes the entries in data. fixed starts with the ETags and the packed numbers.
func decodeFields(data []byte, header *compactHeader, fixed []byte) {
	packed, minMillis := fixed[int(header.Count)*etagSize:], header.MinMillis
	timeBits, sizeBits := uint(header.TimeBits), uint(header.SizeBits)
	timeMask, sizeMask := uint64(1)<<timeBits-1, uint64(1)<<sizeBits-1
	unpack := func(bitOffset uint) uint64 {
		return binary.LittleEndian.Uint64(packed[bitOffset/8:bitOffset/8+8]) >> (bitOffset % 8)
	}
	for offset, etagOffset, bitOffset := 0, 0, uint(0); offset < len(data); etagOffset, bitOffset = etagOffset+etagSize, bitOffset+timeBits+sizeBits {
		entry := (*[entryHeaderSize]byte)(data[offset : offset+entryHeaderSize])
		offset += entryHeaderSize + int(binary.LittleEndian.Uint16(entry[offsetSuffixSize:]))
		putFields(entry, (*[etagSize]byte)(fixed[etagOffset:etagOffset+etagSize]), minMillis+unpack(bitOffset)&timeMask,
			unpack(bitOffset+timeBits)&sizeMask, binary.LittleEndian.Uint16(entry[offsetPartCount:]))
	}
}
