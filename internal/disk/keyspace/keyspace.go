// Package keyspace defines the keys of a disk's index, and the varint encoding of its values. Both are part of
// the disk format. Each decoding error wraps ErrCorrupt.
package keyspace

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"shardwalk/internal/record"
)

// Prefix is the first byte of an index key. Its values are part of the disk format (docs/reference/formats.md).
type Prefix byte

// The prefixes, each with the rest of its keys and with its values.
const (
	Version1Log Prefix = 'c' // sequence number, in format version 1 only: six totals, and then the changes
	Link        Prefix = 'l' // write id: the hard links to and from its shard files
	Payload     Prefix = 'p' // write id: location in the payload log
	Record      Prefix = 'r' // record key: encoded record
	Sample      Prefix = 's' // record key: record kind
	Tombstone   Prefix = 't' // version counter, record key: nothing
	Prepare     Prefix = 'u' // write id of an uncommitted prepare: record key
	Segments    Prefix = 'v' // write id: the payload's shard files
	Missing     Prefix = 'w' // write id of a record that lacks its payload or a shard file: record key
	OrphanMark  Prefix = 'x' // write id: orphan mark, record key
	Metadata    Prefix = 'y' // name: value
	State       Prefix = 'z' // nothing: protocol state
	PayloadFile Prefix = '{' // number of a file of the payload log: its synced size
	Checkpoint  Prefix = '|' // nothing: checkpoint
)

// EncodeKey returns the index key of key.
func (p Prefix) EncodeKey(key record.Key) []byte {
	return append(append(make([]byte, 0, 1+len(key)), byte(p)), key...)
}

// EncodeWriteID returns the index key of id.
func (p Prefix) EncodeWriteID(id record.WriteID) []byte {
	return append(append(make([]byte, 0, 1+len(id)), byte(p)), id[:]...)
}

// EncodeNumber returns the index key of number. Such keys sort like their numbers.
func (p Prefix) EncodeNumber(number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), byte(p)), number)
}

// DecodeNumber decodes a key of EncodeNumber, without its prefix.
func DecodeNumber(encoded []byte) uint64 { return binary.BigEndian.Uint64(encoded) }

// GetBounds returns iterator options that cover the keyspace.
func (p Prefix) GetBounds() *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{byte(p)}, UpperBound: []byte{byte(p) + 1}}
}

// GetStateKey returns the only key of State.
func GetStateKey() []byte { return []byte{byte(State)} }

// EncodeTombstoneKey returns a key of Tombstone.
func EncodeTombstoneKey(key record.Key, counter uint64) []byte {
	return append(Tombstone.EncodeNumber(counter), key...)
}

// NewLookupOptions returns the options of an iterator for LookUp.
func NewLookupOptions() *pebble.IterOptions {
	// Most lookups are for new keys, and most keys are in the last level, whose filters Pebble skips by default.
	return &pebble.IterOptions{UseL6Filters: true}
}

// LookUp returns the value of key, valid until iterator moves, or nil if there is none.
func LookUp(iterator *pebble.Iterator, key []byte) ([]byte, error) {
	if !iterator.SeekPrefixGE(key) {
		return nil, iterator.Error()
	}
	return iterator.ValueAndErr()
}

// GetCheckpointKey returns the only key of Checkpoint.
func GetCheckpointKey() []byte { return []byte{byte(Checkpoint)} }
