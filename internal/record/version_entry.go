package record

import "strings"

// In a versioned bucket, a key's record is its head: the current object, or a tombstone. Its other versions and its
// delete markers are entries, which are records in SpaceObject under GetEntryBucket. An entry of a version is a KindObject
// with that version's summary, and that of a marker is an empty object. Entries sort by key, and then newest first.
const (
	// EntrySeparator follows the escaped key in an entry's name. It is not valid UTF-8, so no object's name contains it.
	EntrySeparator = NameTerminator + "\xff"
	// EntrySuffixSize is the size of what follows the escaped key: EntrySeparator and the complemented version id.
	EntrySuffixSize = len(EntrySeparator) + versionIDSize
	complementMask  = 0xff
)

// GetEntryBucket returns the id of the hidden bucket with the entries of bucket. It is its own inverse.
func GetEntryBucket(bucket BucketID) BucketID { return ^bucket }

// EscapeName returns the common prefix of the names of the entries whose key starts with keyPrefix. It preserves the order of keys.
func EscapeName(keyPrefix string) string { return strings.ReplaceAll(keyPrefix, "\x00", EscapedZero) }

// UnescapeName is the inverse of EscapeName.
func UnescapeName(escaped string) string { return strings.ReplaceAll(escaped, EscapedZero, "\x00") }

// NewEntryName returns the name of the entry of one version of key.
func NewEntryName(key string, id VersionID) string {
	return string(id.appendEncoded([]byte(EscapeName(key)+EntrySeparator), complementMask))
}

// IsEntryName reports whether name has the form of NewEntryName.
func IsEntryName(name string) bool {
	return len(name) >= EntrySuffixSize && strings.HasPrefix(name[len(name)-EntrySuffixSize:], EntrySeparator)
}

// ParseEntryName is the inverse of NewEntryName.
func ParseEntryName(name string) (key string, id VersionID, isEntry bool) {
	if !IsEntryName(name) {
		return "", VersionID{}, false
	}
	id, isEntry = decodeVersionID(name[len(name)-versionIDSize:], complementMask)
	return UnescapeName(name[:len(name)-EntrySuffixSize]), id, isEntry
}

// MayMatchEntrySyntax reports whether delimiter, which is UTF-8, can match an entry's name where it does not match the entry's key.
func MayMatchEntrySyntax(delimiter string) bool {
	return strings.ContainsAny(delimiter, EscapedZero) || strings.Trim(delimiter, "0123456789abcdef"+string(objectVersionKind)+string(deleteMarkerKind)) == ""
}

// GetEntryPrefix returns the common prefix of the keys of the entries of head.
func GetEntryPrefix(head Key) Key {
	return NewKey(SpaceObject, GetEntryBucket(head.Bucket()), EscapeName(head.Name())+EntrySeparator)
}

// GetEntryKey returns the key of the entry of one version of head.
func GetEntryKey(head Key, id VersionID) Key {
	return NewKey(SpaceObject, GetEntryBucket(head.Bucket()), NewEntryName(head.Name(), id))
}

// GetRetiredIDKey returns the key of the record that keeps later versions newer than a removed one. entryKey may also be a prefix.
func GetRetiredIDKey(entryKey Key) Key { return Key(SpaceRetiredID) + entryKey[1:] }

// getHead returns the bucket and the key of the object that an entry belongs to. For any other name it returns its arguments.
func getHead(bucket BucketID, name string) (BucketID, string) {
	if !IsEntryName(name) {
		return bucket, name
	}
	return GetEntryBucket(bucket), UnescapeName(name[:len(name)-EntrySuffixSize])
}
