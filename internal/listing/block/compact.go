package block

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"shardwalk/internal/disk/record"
)

// The compact form stores the fields of the entries in columns, for the block API (docs/block-api.md).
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

// The constructors fail only for invalid options.
var (
	compressor      = newCompressor()
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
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

// Decode returns the block [start, end) whose entries are in compact. It is valid until the next call. Decode
// checks that the names ascend and are in that range. Any error matches ErrMalformed.
func (d *Decoder) Decode(start, end string, compact []byte) (*Block, error) {
	var header compactHeader
	headerSize, err := binary.Decode(compact, binary.LittleEndian, &header)
	fixedSize := int(header.Count)*etagSize + header.getPackedSize()
	if err != nil || max(header.TimeBits, header.SizeBits) > maxFieldBits || headerSize+fixedSize+int(header.ShapesSize) > len(compact) {
		return nil, fmt.Errorf("%w: %d bytes do not fit the header %+v", ErrMalformed, len(compact), header)
	}
	scratch := columnsPool.Get().(*columns)
	defer columnsPool.Put(scratch)
	dataSize, err := scratch.decompress(&header, compact[headerSize+fixedSize:])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if cap(d.data) < dataSize {
		d.data = make([]byte, dataSize)
	}
	d.data, d.chunks = d.data[:dataSize], slices.Grow(d.chunks[:0], int(header.Count)/restartInterval+1)
	if err := d.decodeEntries(&header, compact[headerSize:], scratch); err != nil {
		return nil, err
	}
	decoded := &Block{Start: start, End: end, chunks: d.chunks, count: int(header.Count), size: dataSize, retainedSize: cap(d.data)}
	if decoded.FindIndex(start) != 0 || decoded.FindIndex(end) != decoded.count {
		return nil, fmt.Errorf("%w: a name is outside the range [%q, %q)", ErrMalformed, start, end)
	}
	return decoded, nil
}

// decompress fills the columns from their frames, and returns the size of the decoded entries.
func (c *columns) decompress(header *compactHeader, frames []byte) (dataSize int, err error) {
	count := int(header.Count)
	if c.shapes, err = decompressFrame(c.shapes, frames[:header.ShapesSize], count*shapeSize); err != nil {
		return 0, err
	}
	textSize := 0
	for index := range count {
		headSize, middleSize, tailSize := splitShape(binary.LittleEndian.Uint64(c.shapes[index*shapeSize:]))
		if headSize+middleSize+tailSize > maxNameSize {
			return 0, fmt.Errorf("name %d has more than %d bytes", index, maxNameSize)
		}
		if index%restartInterval == 0 {
			dataSize += headSize
		}
		textSize, dataSize = textSize+middleSize, dataSize+entryHeaderSize+middleSize+tailSize
	}
	c.text, err = decompressFrame(c.text, frames[header.ShapesSize:], textSize)
	return dataSize, err
}

func decompressFrame(buffer, frame []byte, expectedSize int) ([]byte, error) {
	// With spare capacity the decompressor copies whole words.
	const spareSize = 64
	buffer, err := decompressor.DecodeAll(frame, slices.Grow(buffer[:0], expectedSize+spareSize))
	if err == nil && len(buffer) != expectedSize {
		err = fmt.Errorf("a column has %d bytes, expected %d", len(buffer), expectedSize)
	}
	return buffer, err
}

func splitShape(shape uint64) (headSize, middleSize, tailSize int) {
	return int(uint16(shape)), int(uint16(shape >> 16)), int(uint16(shape >> 32))
}

func unpackNumber(packed []byte, bitOffset uint, bitCount uint8) uint64 {
	return binary.LittleEndian.Uint64(packed[bitOffset/8:]) >> (bitOffset % 8) & (1<<(bitCount%64) - 1)
}

// decodeEntries fills data and chunks. fixed starts with the ETags and the packed numbers.
func (d *Decoder) decodeEntries(header *compactHeader, fixed []byte, source *columns) error {
	count, text, data := int(header.Count), source.text, d.data
	packed, entryBits := fixed[count*etagSize:], uint(header.TimeBits+header.SizeBits)
	// Every byte of every name occurs in the text, so most blocks need no search for escapes in each name.
	mayNeedEscape := findEscapeFlags(text) != 0
	var name [maxNameSize]byte
	var flags byte
	nameSize, offset, chunkOffset := 0, 0, 0
	for index := range count {
		shape := binary.LittleEndian.Uint64(source.shapes[index*shapeSize:])
		headSize, middleSize, tailSize := splitShape(shape)
		if headSize+tailSize > nameSize || middleSize+tailSize == 0 {
			return fmt.Errorf("%w: name %d has the invalid shape %#x", ErrMalformed, index, shape)
		}
		previousSize, previousByte := nameSize, name[headSize]
		if nameSize = headSize + middleSize + tailSize; nameSize != previousSize {
			copy(name[nameSize-tailSize:], name[previousSize-tailSize:previousSize])
		}
		text = text[copy(name[headSize:], text[:middleSize]):]
		if headSize < previousSize && name[headSize] <= previousByte {
			return fmt.Errorf("%w: name %d is not greater than the previous one", ErrMalformed, index)
		}
		if flags != 0 {
			flags = findEscapeFlags(name[:nameSize])
		} else if mayNeedEscape {
			flags = findEscapeFlags(name[headSize:nameSize])
		}
		entry, bitOffset := (*[entryHeaderSize]byte)(data[offset:]), uint(index)*entryBits
		if entry[offsetFlags] = flags; index%restartInterval == 0 {
			entry[offsetFlags], headSize, chunkOffset = flags|flagRestart, 0, offset
		}
		binary.LittleEndian.PutUint16(entry[offsetShared:], uint16(headSize))
		binary.LittleEndian.PutUint16(entry[offsetSuffixSize:], uint16(nameSize-headSize))
		putFields(entry, (*[etagSize]byte)(fixed[index*etagSize:]), header.MinMillis+unpackNumber(packed, bitOffset, header.TimeBits),
			unpackNumber(packed, bitOffset+uint(header.TimeBits), header.SizeBits), uint16(shape>>48))
		offset += entryHeaderSize + copy(data[offset+entryHeaderSize:], name[headSize:nameSize])
		if position := index % restartInterval; position == restartInterval-1 || index == count-1 {
			d.chunks = append(d.chunks, chunk{data: data[chunkOffset:offset], count: position + 1, firstIndex: index - position})
		}
	}
	return nil
}
