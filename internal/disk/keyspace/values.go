package keyspace

import (
	"encoding/binary"
	"errors"
	"fmt"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// ErrCorrupt marks a failure after which the index cannot be trusted, unless another open finds it intact.
var ErrCorrupt = errors.New("index is corrupt")

// AppendNumbers appends each of numbers as a varint.
func AppendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

// AppendField appends a length-prefixed field.
func AppendField[Bytes ~string | ~[]byte](buffer []byte, field Bytes) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// Reader decodes the numbers and fields of an index value. After an error it returns zero values.
type Reader struct {
	Remaining []byte
	Err       error
}

// HasMore reports whether any bytes remain.
func (r *Reader) HasMore() bool { return len(r.Remaining) > 0 }

// ReadNumber reads one number of AppendNumbers.
func (r *Reader) ReadNumber() uint64 {
	number, size := binary.Uvarint(r.Remaining)
	if size <= 0 {
		*r = Reader{Err: fmt.Errorf("%w: a value ends inside a number", ErrCorrupt)}
		return 0
	}
	r.Remaining = r.Remaining[size:]
	return number
}

// ReadField reads a field of AppendField, without a copy.
func (r *Reader) ReadField() []byte { return r.ReadBytes(r.ReadNumber()) }

// ReadBytes reads size bytes, without a copy.
func (r *Reader) ReadBytes(size uint64) []byte {
	if size > uint64(len(r.Remaining)) {
		*r = Reader{Err: fmt.Errorf("%w: a field of %d bytes exceeds its value", ErrCorrupt, size)}
		return nil
	}
	field := r.Remaining[:size:size]
	r.Remaining = r.Remaining[size:]
	return field
}

// DecodeVersion1Payload returns slices of a value of Payload from format version 1.
func DecodeVersion1Payload(value []byte) (diskapi.Payload, error) {
	reader := Reader{Remaining: value}
	header := reader.ReadField()
	return diskapi.Payload{Header: header, Shard: reader.Remaining}, reader.Err
}

// EncodeSegments returns a value of Segments.
func EncodeSegments(segments []diskapi.Segment) []byte {
	var value []byte
	for _, segment := range segments {
		value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(segment.Index)), uint64(segment.Size))
	}
	return value
}

// DecodeSegments decodes a value of Segments.
func DecodeSegments(value []byte) ([]diskapi.Segment, error) {
	var segments []diskapi.Segment
	reader := Reader{Remaining: value}
	for reader.HasMore() {
		segments = append(segments, diskapi.Segment{Index: uint32(reader.ReadNumber()), Size: int64(reader.ReadNumber())})
	}
	return segments, reader.Err
}

// DecodeRecord decodes a value of Record.
func DecodeRecord(value []byte) (record.Record, error) {
	var decoded record.Record
	if err := decoded.Decode(value); err != nil {
		return decoded, fmt.Errorf("%w: %v", ErrCorrupt, err)
	}
	return decoded, nil
}
