// Package sorted keeps key-value records in key order, in memory that does not grow with their number.
//
// A run is a sequence of blocks with strictly ascending keys. A block is its length and CRC-32C, each in 4 little-endian
// bytes, and records. A record is three varints, the bytes of its key that differ from the previous key, and its value.
package sorted

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
)

const (
	blockHeaderBytes = 8
	blockBytes       = 32 << 10
	maxBlockBytes    = 1 << 20
)

// ErrDamaged means that a run is not as it was written.
var ErrDamaged = errors.New("a block is truncated or fails its checksum")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Iterator yields records in strictly ascending key order.
type Iterator interface {
	// Next returns false at the end and after an error. key and value are valid until the next call.
	Next() (key, value []byte, hasRecord bool)
	Err() error
}

// WriteRun writes all records of source, and returns its error too.
func WriteRun(output io.Writer, source Iterator) error {
	block, previousKey := make([]byte, blockHeaderBytes, 2*blockBytes), []byte(nil)
	for {
		key, value, hasRecord := source.Next()
		if hasRecord {
			shared := 0
			for limit := min(len(key), len(previousKey)); shared < limit && key[shared] == previousKey[shared]; {
				shared++
			}
			for _, length := range [...]int{shared, len(key) - shared, len(value)} {
				block = binary.AppendUvarint(block, uint64(length))
			}
			block, previousKey = append(append(block, key[shared:]...), value...), append(previousKey[:shared], key[shared:]...)
		}
		if records := block[blockHeaderBytes:]; len(records) >= blockBytes || !hasRecord && len(records) > 0 {
			binary.LittleEndian.PutUint32(block, uint32(len(records)))
			binary.LittleEndian.PutUint32(block[4:], crc32.Checksum(records, castagnoli))
			if _, err := output.Write(block); err != nil {
				return err
			}
			block, previousKey = block[:blockHeaderBytes], previousKey[:0]
		}
		if !hasRecord {
			return source.Err()
		}
	}
}

type runReader struct {
	input io.Reader
	// remainder is the unread end of block.
	block, remainder, key []byte
	// err is io.EOF at the end.
	err error
}

// ReadRun returns the records that WriteRun wrote.
func ReadRun(input io.Reader) Iterator { return &runReader{input: input} }

func (r *runReader) Next() (key, value []byte, hasRecord bool) {
	if len(r.remainder) == 0 && r.err == nil {
		r.err = r.readBlock()
	}
	if r.err != nil {
		return nil, nil, false
	}
	var lengths [3]uint64
	for index := range lengths {
		length, byteCount := binary.Uvarint(r.remainder)
		if byteCount <= 0 || length > maxBlockBytes {
			r.err = ErrDamaged
			return nil, nil, false
		}
		lengths[index], r.remainder = length, r.remainder[byteCount:]
	}
	shared, keyEnd, valueEnd := int(lengths[0]), int(lengths[1]), int(lengths[1]+lengths[2])
	if shared > len(r.key) || valueEnd > len(r.remainder) {
		r.err = ErrDamaged
		return nil, nil, false
	}
	r.key = append(r.key[:shared], r.remainder[:keyEnd]...)
	value, r.remainder = r.remainder[keyEnd:valueEnd], r.remainder[valueEnd:]
	return r.key, value, true
}

func (r *runReader) readBlock() error {
	var header [blockHeaderBytes]byte
	if _, err := io.ReadFull(r.input, header[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrDamaged
	} else if err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint32(header[:]))
	if size > maxBlockBytes {
		return ErrDamaged
	}
	r.block = slices.Grow(r.block[:0], size)[:size]
	_, err := io.ReadFull(r.input, r.block)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && crc32.Checksum(r.block, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return ErrDamaged
	}
	r.remainder = r.block
	return err
}

func (r *runReader) Err() error {
	if errors.Is(r.err, io.EOF) {
		return nil
	}
	return r.err
}
