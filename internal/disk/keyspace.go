package disk

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// keyspace is the first byte of an index key. Its values are part of the disk format (docs/reference/formats.md).
type keyspace byte

const (
	keyspacePayload     keyspace = 'p' // write id: payloadLocation
	keyspaceRecord      keyspace = 'r' // record key: encoded record
	keyspaceSample      keyspace = 's' // record key: record kind
	keyspaceTombstone   keyspace = 't' // version counter, record key: nothing
	keyspacePrepare     keyspace = 'u' // write id of an uncommitted prepare: record key
	keyspaceSegments    keyspace = 'v' // write id: the payload's shard files
	keyspaceMissing     keyspace = 'w' // write id of a record that lacks its payload or a shard file: record key
	keyspaceOrphanMark  keyspace = 'x' // write id: orphanMark, record key
	keyspaceMetadata    keyspace = 'y' // name: value
	keyspaceState       keyspace = 'z' // nothing: protocolState
	keyspacePayloadFile keyspace = '{' // number of a file of the payload log: its synced size
	keyspaceCheckpoint  keyspace = '|' // nothing: checkpoint
)

func (k keyspace) encodeKey(key record.Key) []byte {
	return append(append(make([]byte, 0, 1+len(key)), byte(k)), key...)
}

func (k keyspace) encodeWriteID(id record.WriteID) []byte {
	return append(append(make([]byte, 0, 1+len(id)), byte(k)), id[:]...)
}

func (k keyspace) encodeNumber(number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), byte(k)), number)
}

func decodeNumber(encoded []byte) uint64 { return binary.BigEndian.Uint64(encoded) }

// getBounds returns iterator options that cover the keyspace.
func (k keyspace) getBounds() *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{byte(k)}, UpperBound: []byte{byte(k) + 1}}
}

func stateKey() []byte { return []byte{byte(keyspaceState)} }

func encodeTombstoneKey(key record.Key, counter uint64) []byte {
	return append(keyspaceTombstone.encodeNumber(counter), key...)
}

// appendField appends a length-prefixed field.
func appendField[Bytes ~string | ~[]byte](buffer []byte, field Bytes) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// valueReader decodes the numbers and fields of an index value. After an error it returns zero values.
type valueReader struct {
	remaining []byte
	err       error
}

func (r *valueReader) hasMore() bool { return len(r.remaining) > 0 }

func (r *valueReader) readNumber() uint64 {
	number, size := binary.Uvarint(r.remaining)
	if size <= 0 {
		*r = valueReader{err: fmt.Errorf("%w: a value ends inside a number", errCorrupt)}
		return 0
	}
	r.remaining = r.remaining[size:]
	return number
}

func (r *valueReader) readField() []byte { return r.readBytes(r.readNumber()) }

func (r *valueReader) readBytes(size uint64) []byte {
	if size > uint64(len(r.remaining)) {
		*r = valueReader{err: fmt.Errorf("%w: a field of %d bytes exceeds its value", errCorrupt, size)}
		return nil
	}
	field := r.remaining[:size:size]
	r.remaining = r.remaining[size:]
	return field
}

// decodePayload returns slices of a value of keyspacePayload from format version 1.
func decodePayload(value []byte) (diskapi.Payload, error) {
	reader := valueReader{remaining: value}
	header := reader.readField()
	return diskapi.Payload{Header: header, Shard: reader.remaining}, reader.err
}

func encodeSegments(segments []diskapi.Segment) []byte {
	var value []byte
	for _, segment := range segments {
		value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(segment.Index)), uint64(segment.Size))
	}
	return value
}

func decodeSegments(value []byte) ([]diskapi.Segment, error) {
	var segments []diskapi.Segment
	reader := valueReader{remaining: value}
	for reader.hasMore() {
		segments = append(segments, diskapi.Segment{Index: uint32(reader.readNumber()), Size: int64(reader.readNumber())})
	}
	return segments, reader.err
}

func decodeRecord(value []byte) (record.Record, error) {
	var decoded record.Record
	if err := decoded.Decode(value); err != nil {
		return decoded, fmt.Errorf("%w: %v", errCorrupt, err)
	}
	return decoded, nil
}

// newLookupOptions returns the options of an iterator for lookUp.
func newLookupOptions() *pebble.IterOptions {
	// Most lookups are for new keys, and most keys are in the last level, whose filters Pebble skips by default.
	return &pebble.IterOptions{UseL6Filters: true}
}

// lookUp returns the value of key, valid until iterator moves, or nil if there is none.
func lookUp(iterator *pebble.Iterator, key []byte) ([]byte, error) {
	if !iterator.SeekPrefixGE(key) {
		return nil, iterator.Error()
	}
	return iterator.ValueAndErr()
}
