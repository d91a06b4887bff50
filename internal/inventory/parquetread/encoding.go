package parquetread

import (
	"encoding/binary"
	"fmt"

	"github.com/parquet-go/parquet-go/format"
)

// Value is one field of a row.
type Value struct {
	// Bytes is the value of a BYTE_ARRAY.
	Bytes []byte
	// Integer is an INT32 or INT64, 0 or 1 for a BOOLEAN, the bits of a DOUBLE, or the Unix nanoseconds of an INT96.
	Integer int64
	IsNull  bool
}

// valueDecoder returns the next value of a page. Like every decoder in this file, it allocates nothing
// for a declared count, and panics if it passes the end of its data, whose capacity must equal its length.
type valueDecoder func() Value

func newValueDecoder(valueType format.Type, encoding format.Encoding, data []byte, dictionary []Value) (valueDecoder, error) {
	readBytes := func(count int) (result []byte) {
		result, data = splitBytes(data, count)
		return result
	}
	readInt32 := func() int64 { return int64(int32(binary.LittleEndian.Uint32(readBytes(4)))) }
	readInt64 := func() int64 { return int64(binary.LittleEndian.Uint64(readBytes(8))) }
	switch isPlain := encoding == format.Plain; {
	case len(data) == 0 || (isPlain && valueType == format.ByteArray): // A page of nulls may lack its encoding's header.
		return func() Value { return Value{Bytes: readBytes(int(readInt32()))} }, nil
	case isPlain && valueType == format.Int32:
		return func() Value { return Value{Integer: readInt32()} }, nil
	case isPlain && (valueType == format.Int64 || valueType == format.Double):
		return func() Value { return Value{Integer: readInt64()} }, nil
	case isPlain && valueType == format.Int96:
		const unixEpochJulianDay, nanosPerDay = 2_440_588, 86_400e9
		return func() Value { return Value{Integer: readInt64() + (readInt32()-unixEpochJulianDay)*nanosPerDay} }, nil
	case isPlain && valueType == format.Boolean:
		bits := bitReader{data: data}
		return func() Value { return Value{Integer: bits.readBits(1)} }, nil
	case encoding == format.RLE && valueType == format.Boolean:
		runs := runDecoder{data: data[4:], bitWidth: 1}
		return func() Value { return Value{Integer: runs.decodeInteger()} }, nil
	case encoding == format.RLEDictionary || encoding == format.PlainDictionary: //nolint:staticcheck // Files of format version 1 have it.
		indexes := runDecoder{data: data[1:], bitWidth: int(data[0])}
		return func() Value { return dictionary[indexes.decodeInteger()] }, nil
	case encoding == format.DeltaBinaryPacked && valueType == format.Int32:
		deltas := newDeltaDecoder(data)
		return func() Value { return Value{Integer: int64(int32(deltas.decodeInteger()))} }, nil
	case encoding == format.DeltaBinaryPacked && valueType == format.Int64:
		deltas := newDeltaDecoder(data)
		return func() Value { return Value{Integer: deltas.decodeInteger()} }, nil
	case encoding == format.DeltaLengthByteArray && valueType == format.ByteArray:
		lengths := newDeltaDecoder(data)
		data = lengths.findRemainder()
		return func() Value { return Value{Bytes: readBytes(int(lengths.decodeInteger()))} }, nil
	case encoding == format.DeltaByteArray && valueType == format.ByteArray:
		prefixLengths := newDeltaDecoder(data)
		suffixLengths := newDeltaDecoder(prefixLengths.findRemainder())
		data = suffixLengths.findRemainder()
		var value []byte
		return func() Value {
			prefix, _ := splitBytes(value, int(prefixLengths.decodeInteger()))
			value = append(value[:len(prefix)], readBytes(int(suffixLengths.decodeInteger()))...)
			return Value{Bytes: value}
		}, nil
	}
	return nil, fmt.Errorf("encoding %s of type %s is not supported", encoding, valueType)
}

func splitBytes(data []byte, length int) (head, remainder []byte) {
	return data[:length:length], data[length:]
}

// readVarint consumes a number from data, with binary.Uvarint or binary.Varint as decode.
func readVarint[Integer int64 | uint64](data *[]byte, decode func([]byte) (Integer, int)) Integer {
	value, length := decode(*data)
	if length <= 0 {
		panic("invalid varint")
	}
	*data = (*data)[length:]
	return value
}

// bitReader reads integers that are packed from the least significant bit.
type bitReader struct {
	data      []byte
	bitOffset int
}

func (r *bitReader) readBits(bitWidth int) (value int64) {
	for bitCount := 0; bitCount < bitWidth; {
		offset := r.bitOffset + bitCount
		value |= int64(r.data[offset>>3]>>(offset&7)) << bitCount
		bitCount += 8 - offset&7
	}
	r.bitOffset += bitWidth
	return value & (1<<bitWidth - 1)
}

// runDecoder decodes the hybrid of run-length encoding and bit packing.
type runDecoder struct {
	data     []byte
	bitWidth int

	run            bitReader
	isRepeated     bool
	remainingCount int
}

func (d *runDecoder) decodeInteger() int64 {
	for d.remainingCount == 0 {
		header := uint32(readVarint(&d.data, binary.Uvarint))
		byteCount := (d.bitWidth + 7) / 8
		if d.isRepeated, d.remainingCount = header&1 == 0, int(header>>1); !d.isRepeated {
			byteCount, d.remainingCount = d.remainingCount*d.bitWidth, d.remainingCount*8
		}
		d.run, d.data = bitReader{data: d.data}, d.data[min(byteCount, len(d.data)):] // Some writers omit the final padding.
	}
	if d.remainingCount--; d.isRepeated {
		d.run.bitOffset = 0
	}
	return d.run.readBits(d.bitWidth)
}

// deltaDecoder decodes DELTA_BINARY_PACKED: a first value, and blocks of bit-packed differences.
type deltaDecoder struct {
	data                                        []byte
	miniblockLength, miniblockCount, valueCount int

	value, minDelta int64
	isStarted       bool
	// bitWidths belongs to the miniblocks after the current one, in its block.
	bitWidths                []byte
	miniblock                bitReader
	bitWidth, remainingCount int
}

func newDeltaDecoder(data []byte) *deltaDecoder {
	blockLength, miniblockCount, valueCount := readVarint(&data, binary.Uvarint), readVarint(&data, binary.Uvarint), readVarint(&data, binary.Uvarint)
	if max(blockLength, valueCount) > maxPageValueCount || miniblockCount > blockLength {
		panic("invalid block header")
	}
	firstValue := readVarint(&data, binary.Varint)
	return &deltaDecoder{data: data, miniblockLength: int(blockLength / miniblockCount), miniblockCount: int(miniblockCount), valueCount: int(valueCount), value: firstValue}
}

func (d *deltaDecoder) startMiniblock() {
	if len(d.bitWidths) == 0 {
		d.minDelta = readVarint(&d.data, binary.Varint)
		d.bitWidths, d.data = splitBytes(d.data, d.miniblockCount)
	}
	d.bitWidth, d.bitWidths, d.remainingCount = int(d.bitWidths[0]), d.bitWidths[1:], d.miniblockLength
	d.miniblock, d.data = bitReader{data: d.data}, d.data[min(d.miniblockLength*d.bitWidth/8, len(d.data)):]
}

func (d *deltaDecoder) decodeInteger() int64 {
	if d.valueCount--; d.valueCount < 0 {
		panic("no value remains")
	}
	if d.isStarted {
		if d.remainingCount == 0 {
			d.startMiniblock()
		}
		d.remainingCount--
		d.value += d.minDelta + d.miniblock.readBits(d.bitWidth)
	}
	d.isStarted = true
	return d.value
}

// findRemainder returns the data after the last value of a decoder that has not started.
func (d *deltaDecoder) findRemainder() []byte {
	scanner := *d
	for skippedCount := 1; skippedCount < d.valueCount; skippedCount += d.miniblockLength {
		scanner.startMiniblock()
	}
	return scanner.data
}
