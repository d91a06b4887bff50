package record

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"
)

// ErrMalformed marks bytes that are not a valid encoding.
var ErrMalformed = errors.New("malformed record encoding")

// WriteID identifies one attempt to write. Its time prefix only clusters inserts; uniqueness comes from
// its 80 random bits.
type WriteID [16]byte

// NewWriteID returns a unique write id.
func NewWriteID(now time.Time) WriteID {
	var id WriteID
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16)
	_, _ = rand.Read(id[6:]) // crypto/rand.Read never returns an error.
	return id
}

// GetUnixMillis returns the time prefix of id.
func (id WriteID) GetUnixMillis() int64 { return int64(binary.BigEndian.Uint64(id[:]) >> 16) }

func (id WriteID) String() string { return hex.EncodeToString(id[:]) }

// Version orders the writes of a key. Floors, commit cutoffs and epochs are values of Counter.
type Version struct {
	Counter uint64
	WriteID WriteID
}

// Compare returns -1, 0 or 1.
func (v Version) Compare(other Version) int {
	if v.Counter != other.Counter {
		return cmp.Compare(v.Counter, other.Counter)
	}
	return bytes.Compare(v.WriteID[:], other.WriteID[:])
}

// Kind says what a record holds. Its values are part of the disk format.
type Kind uint8

// The kinds of record.
const (
	// KindAbsent is the zero Record: no record is stored.
	KindAbsent Kind = iota
	// KindTombstone marks a deleted key.
	KindTombstone
	// KindValue holds a small Value, replicated in full. Like a tombstone, its prepare stores nothing.
	KindValue
	// KindObject has a payload, stored on each disk under Version.WriteID.
	KindObject
)

// IsLive reports whether a key with this kind of record exists.
func (k Kind) IsLive() bool { return k >= KindValue }

// Summary is what a listing shows of an object.
type Summary struct {
	// ETag is the MD5 of the body, or of the part MD5s if PartCount is not zero.
	ETag           [16]byte
	ModifiedMillis int64
	Size           int64
	PartCount      uint16
}

// Record is the state of one key. Two records with the same Version are identical.
type Record struct {
	Kind    Kind
	Version Version
	// Summary is set for KindObject.
	Summary
	// Value is set for KindValue.
	Value []byte
}

const (
	headerSize  = 1 + 8 + 16
	summarySize = 16 + 8 + 8 + 2
)

// GetEncodedKind returns the kind of an encoded record without decoding it.
func GetEncodedKind(encoded []byte) Kind {
	if len(encoded) == 0 {
		return KindAbsent
	}
	return Kind(encoded[0])
}

// GetEncodedCounter returns the version counter of an encoded record without decoding it, or zero if it has none.
func GetEncodedCounter(encoded []byte) uint64 {
	if len(encoded) < headerSize {
		return 0
	}
	return binary.BigEndian.Uint64(encoded[1:])
}

// Append appends the record's encoding, which is the same on disk and on the wire. An absent record is empty.
func (r *Record) Append(buffer []byte) []byte {
	if r.Kind == KindAbsent {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(r.Kind)), r.Version.Counter)
	buffer = append(buffer, r.Version.WriteID[:]...)
	if r.Kind != KindObject {
		return append(buffer, r.Value...)
	}
	buffer = append(buffer, r.ETag[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.ModifiedMillis))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.Size))
	return binary.BigEndian.AppendUint16(buffer, r.PartCount)
}

// Decode replaces r with the record in encoded. It does not retain encoded.
func (r *Record) Decode(encoded []byte) error {
	*r = Record{Kind: GetEncodedKind(encoded)}
	switch {
	case len(encoded) == 0:
		return nil
	case r.Kind == KindTombstone && len(encoded) == headerSize:
	case r.Kind == KindValue && len(encoded) >= headerSize:
		r.Value = bytes.Clone(encoded[headerSize:])
	case r.Kind == KindObject && len(encoded) == headerSize+summarySize:
		summary := encoded[headerSize:]
		r.ETag = [16]byte(summary)
		r.ModifiedMillis = int64(binary.BigEndian.Uint64(summary[16:]))
		r.Size = int64(binary.BigEndian.Uint64(summary[24:]))
		r.PartCount = binary.BigEndian.Uint16(summary[32:])
	default:
		return fmt.Errorf("%w: kind=%d, length=%d", ErrMalformed, r.Kind, len(encoded))
	}
	r.Version = Version{binary.BigEndian.Uint64(encoded[1:]), WriteID(encoded[9:])}
	return nil
}

// MarshalMsg implements msgp.Marshaler.
func (r *Record) MarshalMsg(buffer []byte) ([]byte, error) {
	var scratch [headerSize + summarySize]byte
	return msgp.AppendBytes(buffer, r.Append(scratch[:0])), nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (r *Record) UnmarshalMsg(data []byte) ([]byte, error) {
	encoded, rest, err := msgp.ReadBytesZC(data)
	if err != nil {
		return data, err
	}
	return rest, r.Decode(encoded)
}

// Msgsize implements msgp.Sizer.
func (r *Record) Msgsize() int { return msgp.BytesPrefixSize + headerSize + summarySize + len(r.Value) }
