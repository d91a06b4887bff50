// Package record defines the keys and versioned records of the quorum register, their encodings, and the
// one merge function that reads, listings and healing share. It performs no I/O.
package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// Space is the first byte of a Key. Its values are part of the disk format.
type Space byte

// The key spaces.
const (
	// SpaceAccessKey holds access keys. The bucket id is zero.
	SpaceAccessKey Space = 'a'
	// SpaceBucket holds bucket records. The bucket id is zero.
	SpaceBucket Space = 'b'
	// SpaceBucketCopy holds copies of the bucket records of other sets, which only a recovery reads. The bucket id is zero.
	SpaceBucketCopy Space = 'c'
	// SpaceFence holds the bucket fences of NewFenceKey.
	SpaceFence Space = 'f'
	// SpaceRetiredID holds the records of GetRetiredIDKey.
	SpaceRetiredID Space = 'i'
	// SpaceMarker holds each bucket's listing marker, whose versions are epochs.
	SpaceMarker Space = 'm'
	// SpaceObject is the listing index.
	SpaceObject Space = 'o'
	// SpacePart holds the parts of multipart uploads.
	SpacePart Space = 'p'
	// SpacePromise holds the Promise of each object key that has one.
	SpacePromise Space = 'r'
	// SpaceTable holds the versions of the placement table. The bucket id is zero.
	SpaceTable Space = 't'
	// SpaceUpload holds multipart uploads in progress.
	SpaceUpload Space = 'u'
	// SpaceUploadDecision holds the consensus on how a multipart upload ends.
	SpaceUploadDecision Space = 'v'
	// SpaceCompletion holds the markers of GetCompletionKey.
	SpaceCompletion Space = 'w'
)

// BucketID identifies one incarnation of a bucket. It is random and not zero.
type BucketID uint64

// AllBuckets is the bucket id of a fence that applies to every bucket. The recovery of a set writes one.
const AllBuckets BucketID = 0

// Key is a space byte, a big-endian bucket id and a name. Keys sort bytewise.
type Key string

// KeyPrefixSize is the offset of the name in a Key.
const KeyPrefixSize = 9

// NewKey builds a key.
func NewKey(space Space, bucket BucketID, name string) Key {
	prefix := [KeyPrefixSize]byte{byte(space)}
	binary.BigEndian.PutUint64(prefix[1:], uint64(bucket))
	return Key(string(prefix[:]) + name)
}

// NewFenceKey returns the key of a bucket fence. A disk that holds a live record under it refuses the
// commits of that bucket whose generation is at most generation. A fence is never deleted.
func NewFenceKey(bucket BucketID, generation uint64) Key {
	return NewKey(SpaceFence, bucket, string(binary.BigEndian.AppendUint64(nil, generation)))
}

// FenceGeneration returns the generation of a key from NewFenceKey.
func (k Key) FenceGeneration() uint64 { return binary.BigEndian.Uint64([]byte(k.Name())) }

// Space returns the key's space.
func (k Key) Space() Space { return Space(k[0]) }

// Bucket returns the key's bucket id.
func (k Key) Bucket() BucketID { return BucketID(binary.BigEndian.Uint64([]byte(k[1:KeyPrefixSize]))) }

// Name returns the part after the bucket id.
func (k Key) Name() string { return string(k[KeyPrefixSize:]) }

func (k Key) String() string {
	if len(k) < KeyPrefixSize {
		return fmt.Sprintf("%q", string(k))
	}
	return fmt.Sprintf("%c/%016x/%q", k.Space(), k.Bucket(), k.Name())
}

// Successor returns the smallest string greater than text.
func Successor[Text ~string](text Text) Text { return text + "\x00" }

// PrefixEnd returns the smallest string greater than every string that starts with prefix. Where there is
// none (prefix is empty or all 0xff bytes), it returns prefix followed by 0xff, which bounds all valid UTF-8.
func PrefixEnd[Text ~string](prefix Text) Text {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return prefix[:index] + Text([]byte{prefix[index] + 1})
		}
	}
	return prefix + "\xff"
}

// Rollup describes how a delimiter listing groups keys under common prefixes. The zero value groups nothing.
type Rollup struct {
	// Offset is the length of the listing's prefix: the search for Delimiter starts there.
	Offset    int
	Delimiter []byte
}

// FindCommonPrefix returns the common prefix that key falls under, as a slice of key, or nil.
func (r Rollup) FindCommonPrefix(key []byte) []byte {
	if len(r.Delimiter) == 0 || len(key) < r.Offset {
		return nil
	}
	index := bytes.Index(key[r.Offset:], r.Delimiter)
	if index < 0 {
		return nil
	}
	return key[:r.Offset+index+len(r.Delimiter)]
}
