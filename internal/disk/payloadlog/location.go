package payloadlog

import (
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// Location is a payload in the payload log: the prefix of its frame, its header and its shard.
type Location struct {
	FileNumber, Offset, HeaderSize, ShardSize uint64
	// PrefixSize is zero for a payload from format version 2.
	PrefixSize uint64
	// IsSalvaged is set if a scan found the payload, and no write has confirmed it.
	IsSalvaged bool
}

// GetSize returns the bytes that the payload occupies in its file.
func (l Location) GetSize() uint64 { return l.PrefixSize + l.HeaderSize + l.ShardSize }

// AppendTo appends a value of keyspace.Payload. Its zero byte tells it from the values of format version 1,
// which are the payload itself and start with the size of its header.
func (l Location) AppendTo(buffer []byte) []byte {
	buffer = keyspace.AppendNumbers(buffer, 0, l.FileNumber, l.Offset, l.HeaderSize, l.ShardSize, l.PrefixSize)
	if l.IsSalvaged {
		buffer = append(buffer, 1)
	}
	return buffer
}

// IsLocation reports whether a value of keyspace.Payload is a location, and not a payload of format version 1.
func IsLocation(value []byte) bool { return len(value) > 0 && value[0] == 0 }

// DecodeLocation decodes a value of Location.AppendTo.
func DecodeLocation(value []byte) (Location, error) {
	fields := keyspace.Reader{Remaining: value}
	fields.ReadNumber()
	location := Location{FileNumber: fields.ReadNumber(), Offset: fields.ReadNumber(), HeaderSize: fields.ReadNumber(), ShardSize: fields.ReadNumber()}
	if fields.HasMore() {
		location.PrefixSize = fields.ReadNumber()
	}
	location.IsSalvaged = fields.HasMore()
	return location, fields.Err
}

// IsSalvaged reports whether a value of keyspace.Payload is a location with IsSalvaged.
func IsSalvaged(value []byte) bool {
	if !IsLocation(value) {
		return false
	}
	location, _ := DecodeLocation(value) // The next use of the payload reports a malformed location.
	return location.IsSalvaged
}

// File is an entry of keyspace.PayloadFile: a file of the log, and the bytes of it that are synced.
type File struct{ Number, Size uint64 }

// EncodeKey returns the file's index key.
func (f File) EncodeKey() []byte { return keyspace.PayloadFile.EncodeNumber(f.Number) }

// EncodeValue returns the file's index value.
func (f File) EncodeValue() []byte { return keyspace.AppendNumbers(nil, f.Size) }

// Entry is an entry of keyspace.Payload.
type Entry struct {
	ID       record.WriteID
	Location Location
}
