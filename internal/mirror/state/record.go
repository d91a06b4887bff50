package state

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/inventory"
)

const recordBytes = 24

// Record says that one version of a source object and one of a destination object are equal. That never
// becomes false, so an outdated record costs a comparison, but causes no wrong result. The zero Record matches nothing.
type Record struct {
	// sourceHash covers size, ETag and time. destinationHash lacks the time, of which a write tells only an interval.
	sourceHash, destinationHash uint64
	// The destination's time is at most maxSeconds, and at least spreadSeconds less. Times are compared modulo 2^32.
	maxSeconds, spreadSeconds uint32
}

func hashContent(entry *inventory.Entry) uint64 { return xxh3.HashSeed(entry.ETag, uint64(entry.Size)) }

// hashVersion uses whole seconds, because a HEAD has no more.
func hashVersion(entry *inventory.Entry) uint64 {
	return hashContent(entry) + uint64(entry.ModifiedMillis/1000)
}

// NewRecord returns the record of two equal objects. The destination's time may be up to spread before that of its entry.
func NewRecord(source, destination *inventory.Entry, spread time.Duration) Record {
	return Record{hashVersion(source), hashContent(destination), uint32(destination.ModifiedMillis / 1000), uint32(math.Ceil(spread.Seconds()))}
}

// NewAbsenceRecord says that a run's listings of the source have lacked the name of destination. It matches nothing.
func NewAbsenceRecord(destination *inventory.Entry) Record {
	return Record{destinationHash: hashVersion(destination), spreadSeconds: math.MaxUint32}
}

// getLeadSeconds returns how far the record's latest time is after that of destination.
func (r Record) getLeadSeconds(destination *inventory.Entry) int32 {
	return int32(r.maxSeconds - uint32(destination.ModifiedMillis/1000))
}

// Matches reports whether both objects have the recorded content, and neither has been written since.
func (r Record) Matches(source, destination *inventory.Entry) bool {
	return r != Record{} && r.sourceHash == hashVersion(source) && r.destinationHash == hashContent(destination) && r.getLeadSeconds(destination) >= 0
}

// IsNewerThan reports whether destination precedes the recorded object, as after the removal of that version.
func (r Record) IsNewerThan(destination *inventory.Entry) bool {
	return r.getLeadSeconds(destination) > int32(r.spreadSeconds)
}

func (r Record) encode() (encoded [recordBytes]byte) {
	binary.LittleEndian.PutUint64(encoded[:], r.sourceHash)
	binary.LittleEndian.PutUint64(encoded[8:], r.destinationHash)
	binary.LittleEndian.PutUint32(encoded[16:], r.maxSeconds)
	binary.LittleEndian.PutUint32(encoded[20:], r.spreadSeconds)
	return encoded
}

// decodeRecord returns false for a tombstone, which is empty.
func decodeRecord(encoded []byte) (Record, bool) {
	if len(encoded) != recordBytes {
		return Record{}, false
	}
	return Record{
		binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:]), binary.LittleEndian.Uint32(encoded[16:]), binary.LittleEndian.Uint32(encoded[20:]),
	}, true
}
