package record

import (
	"strings"

	"shardwalk/internal/cluster/layout"
)

// The names in SpaceUpload, SpacePart and SpaceUploadDecision start with the object's name, in which each zero byte is written as
// EscapedZero, and continue with NameTerminator.
const (
	EscapedZero    = "\x00\x01"
	NameTerminator = "\x00\x00"
)

// HashKey returns the placement hash of key. isEverywhere is set instead for a key of which every set has its own record.
// A move sends each record to the set of this hash, so a writer must choose a key's set by the same rule.
func HashKey(cluster *layout.Layout, key Key) (hash uint32, isEverywhere bool) {
	bucket, name := key.Bucket(), key.Name()
	switch key.Space() {
	case SpaceObject, SpacePromise, SpaceMarker, SpaceRetiredID:
		bucket, name = getHead(bucket, name)
	case SpaceUpload, SpacePart, SpaceUploadDecision:
		name, _, _ = strings.Cut(name, NameTerminator)
		name = UnescapeName(name)
	case SpaceCompletion:
		name = name[:max(len(name)-completionSuffixSize, 0)]
	case SpaceBucket:
		// The bucket's name is between a tag byte and a zero byte.
		name, _, _ = strings.Cut(name[min(1, len(name)):], "\x00")
	case SpaceFence, SpaceBucketCopy:
		return 0, true
	default:
		return 0, false
	}
	return uint32(cluster.HashName(uint64(bucket), name)), false
}

// IsInRange reports whether a set with the given hashes stores key.
func IsInRange(cluster *layout.Layout, hashes layout.HashRange, key Key) bool {
	hash, isEverywhere := HashKey(cluster, key)
	return isEverywhere || hashes.Contains(hash)
}
