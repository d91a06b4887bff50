package state

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/inventory"
)

const recordBytes = 24

// Record says that one version of a source object and one of a destination object are equal. That never
// becomes false, so an outdated record costs a comparison, but causes no wrong result. The zero Record matches nothing.
type Record struct {
	// sourceHash covers size, ETag and time. destinationHash lacks the time, of which a write tells only a bound.
	sourceHash, destinationHash uint64
	maxDestinationSeconds       int64
}

func hashContent(entry *inventory.Entry) uint64 { return xxh3.HashSeed(entry.ETag, uint64(entry.Size)) }

// hashVersion uses whole seconds, because a HEAD has no more.
func hashVersion(entry *inventory.Entry) uint64 {
	return hashContent(entry) + uint64(entry.ModifiedMillis/1000)
}

// NewRecord returns the record of two equal objects.
func NewRecord(source, destination *inventory.Entry) Record {
	return Record{hashVersion(source), hashContent(destination), destination.ModifiedMillis / 1000}
}

// Matches reports whether neither object has been written since the record.
func (r Record) Matches(source, destination *inventory.Entry) bool {
	return r != Record{} && r.sourceHash == hashVersion(source) && r.destinationHash == hashContent(destination) &&
		destination.ModifiedMillis/1000 <= r.maxDestinationSeconds
}

func (r Record) encode() (encoded [recordBytes]byte) {
	binary.LittleEndian.PutUint64(encoded[:], r.sourceHash)
	binary.LittleEndian.PutUint64(encoded[8:], r.destinationHash)
	binary.LittleEndian.PutUint64(encoded[16:], uint64(r.maxDestinationSeconds))
	return encoded
}

// decodeRecord returns false for a tombstone, which is empty.
func decodeRecord(encoded []byte) (Record, bool) {
	if len(encoded) != recordBytes {
		return Record{}, false
	}
	return Record{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:]), int64(binary.LittleEndian.Uint64(encoded[16:]))}, true
}
