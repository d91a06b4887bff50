package record

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
)

// VersionID names one version or delete marker of a key in a versioned bucket. The zero value is the version "null",
// which was written before versioning was enabled and is older than every other.
type VersionID struct {
	// Millis is the modification time, which strictly rises with each version of a key.
	Millis int64
	// Tag has the first bytes of an object's ETag, or the low bits of the tick under which a marker was written.
	Tag      uint32
	IsMarker bool
}

const (
	// NullVersionText is the text of the zero VersionID.
	NullVersionText = "null"
	// An encoded id is the hexadecimal text of Millis (6) and Tag (4), followed by its kind.
	versionIDBytes                      = 6 + 4
	versionIDSize                       = 2*versionIDBytes + 1
	objectVersionKind, deleteMarkerKind = 'v', 'm'
)

// GetVersionID returns the id of an object in a bucket whose versioning was enabled at enabledMillis.
func GetVersionID(summary *Summary, enabledMillis int64) VersionID {
	if summary.ModifiedMillis <= enabledMillis {
		return VersionID{}
	}
	return VersionID{Millis: summary.ModifiedMillis, Tag: binary.BigEndian.Uint32(summary.ETag[:])}
}

// ParseVersionID is the inverse of VersionID.String.
func ParseVersionID(text string) (id VersionID, isValid bool) {
	if text == NullVersionText {
		return VersionID{}, true
	}
	id, isValid = decodeVersionID(text, 0)
	return id, isValid && id.Millis != 0
}

// IsNull reports whether id is the version "null".
func (id VersionID) IsNull() bool { return id == VersionID{} }

// Compare returns -1 if id is older than other, 1 if it is newer, and 0 if they are equal. Entries sort in the opposite order.
func (id VersionID) Compare(other VersionID) int {
	return cmp.Or(cmp.Compare(id.Millis, other.Millis), cmp.Compare(id.Tag, other.Tag), cmp.Compare(other.getKind(), id.getKind()))
}

// Append appends the text that clients see, which needs no escaping in XML or a URL.
func (id VersionID) Append(text []byte) []byte {
	if id.IsNull() {
		return append(text, NullVersionText...)
	}
	return id.appendEncoded(text, 0)
}

func (id VersionID) String() string { return string(id.Append(nil)) }

func (id VersionID) getKind() byte {
	if id.IsMarker {
		return deleteMarkerKind
	}
	return objectVersionKind
}

// appendEncoded XORs each byte of the time and the tag with mask.
func (id VersionID) appendEncoded(text []byte, mask byte) []byte {
	var raw [versionIDBytes]byte
	binary.BigEndian.PutUint64(raw[:], uint64(id.Millis)<<16)
	binary.BigEndian.PutUint32(raw[6:], id.Tag)
	for index := range raw {
		raw[index] ^= mask
	}
	return append(hex.AppendEncode(text, raw[:]), id.getKind())
}

func decodeVersionID(text string, mask byte) (id VersionID, isValid bool) {
	var raw [versionIDBytes]byte
	if len(text) != versionIDSize {
		return VersionID{}, false
	} else if _, err := hex.Decode(raw[:], []byte(text[:versionIDSize-1])); err != nil {
		return VersionID{}, false
	}
	for index := range raw {
		raw[index] ^= mask
	}
	kind := text[versionIDSize-1]
	id = VersionID{Millis: int64(binary.BigEndian.Uint64(raw[:]) >> 16), Tag: binary.BigEndian.Uint32(raw[6:]), IsMarker: kind == deleteMarkerKind}
	return id, kind == id.getKind()
}
