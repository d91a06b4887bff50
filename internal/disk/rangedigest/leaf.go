package rangedigest

import (
	"bytes"
	"slices"
	"unsafe"

	"shardwalk/internal/record"
)

const (
	// maxLeafRanges trades the bytes that front coding saves against the steps of a search.
	maxLeafRanges = 64
	leafBytes     = int64(unsafe.Sizeof(leaf{}))
	entryBytes    = int64(unsafe.Sizeof(entry{}))
)

// entry is a range. Its start is sharedSize bytes of the previous start in its leaf, and suffixSize bytes of its own.
type entry struct {
	Sum
	sharedSize, suffixSize uint16
	// mergeCount counts the ranges that have become part of this one since it was last reported as depleted.
	mergeCount uint16
	startLevel Level
}

// leaf holds at least one range, in two allocations that the garbage collector need not scan.
type leaf struct {
	suffixes []byte
	entries  []entry
}

// decodedRange is an entry with its whole start.
type decodedRange struct {
	start      []byte
	startLevel Level
	Sum
	mergeCount uint16
}

func encodeLeaf(ranges []decodedRange) leaf {
	encoded, suffixBytes := leaf{entries: make([]entry, len(ranges))}, 0
	var previous []byte
	for index, source := range ranges {
		sharedSize := record.CountSharedBytes(previous, source.start)
		encoded.entries[index] = entry{source.Sum, uint16(sharedSize), uint16(len(source.start) - sharedSize), source.mergeCount, source.startLevel}
		previous, suffixBytes = source.start, suffixBytes+len(source.start)-sharedSize
	}
	encoded.suffixes = make([]byte, 0, suffixBytes)
	for index, source := range ranges {
		encoded.suffixes = append(encoded.suffixes, source.start[encoded.entries[index].sharedSize:]...)
	}
	return encoded
}

func (l *leaf) decodeRanges() []decodedRange {
	ranges, suffixes := make([]decodedRange, len(l.entries), len(l.entries)+1), l.suffixes
	var start []byte
	for index, source := range l.entries {
		start, suffixes = slices.Concat(start[:source.sharedSize], suffixes[:source.suffixSize]), suffixes[source.suffixSize:]
		ranges[index] = decodedRange{start, source.startLevel, source.Sum, source.mergeCount}
	}
	return ranges
}

func (l *leaf) getMemorySize() int64 {
	return leafBytes + int64(len(l.suffixes)) + entryBytes*int64(len(l.entries))
}

func (l *leaf) getFirstStart() []byte { return l.suffixes[:l.entries[0].suffixSize] }

func (l *leaf) decodeStart(entryIndex int) record.Key {
	start, suffixes := make([]byte, 0, 256), l.suffixes
	for _, source := range l.entries[:entryIndex+1] {
		start, suffixes = append(start[:source.sharedSize], suffixes[:source.suffixSize]...), suffixes[source.suffixSize:]
	}
	return record.Key(start)
}

// findEntry returns the last entry whose start is at most key, and whether they are equal. The first start is at most key.
func (l *leaf) findEntry(key []byte) (entryIndex int, isStart bool) {
	// The previous start is less than key, and shares matchedSize bytes with it.
	matchedSize, suffixes := 0, l.suffixes
	for index := range l.entries {
		sharedSize, suffix := int(l.entries[index].sharedSize), suffixes[:l.entries[index].suffixSize]
		if suffixes = suffixes[len(suffix):]; sharedSize > matchedSize {
			continue
		}
		order := bytes.Compare(suffix, key[sharedSize:])
		if order > 0 {
			return index - 1, false
		} else if order == 0 {
			return index, true
		}
		matchedSize += record.CountSharedBytes(suffix, key[sharedSize:])
	}
	return len(l.entries) - 1, false
}
