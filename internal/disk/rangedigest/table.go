package rangedigest

import (
	"bytes"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/record"
)

const (
	maxDeferredUpdates = 256
	// A range is depleted each time about depletedRecordCount more records have been removed from it.
	depletedRecordCount = 1 << 16
)

// Table is a partition of keys into ranges, each with the digest of its records. It is not safe for concurrent use.
type Table struct {
	options Options
	level   Level
	// The first range of the first leaf starts at options.Start.
	leaves    []leaf
	byteCount int64
	// deferred updates wait for a reader, or for one that starts a range. A lone update misses the processor's caches
	// at every step of its search, and consecutive ones share most of those misses.
	deferred []Update
	// depletedKey is empty, or in the last range that was depleted.
	depletedKey record.Key
}

// position is that of a range, or with leafIndex == len(leaves) the end of the table.
type position struct{ leafIndex, entryIndex int }

func (p position) isBefore(other position) bool {
	return p.leafIndex < other.leafIndex || p.leafIndex == other.leafIndex && p.entryIndex < other.entryIndex
}

// GetLevel returns the level of the table's ranges.
func (t *Table) GetLevel() Level { return t.level }

// GetMemorySize returns the approximate number of bytes that the table retains.
func (t *Table) GetMemorySize() int64 { return t.byteCount }

// IsOversized reports whether the table should be replaced by the result of Coarsen.
func (t *Table) IsOversized() bool { return t.byteCount > t.options.MaxBytes }

func (t *Table) getEntry(at position) *entry { return &t.leaves[at.leafIndex].entries[at.entryIndex] }

func (t *Table) getNext(at position) position {
	if at.entryIndex++; at.entryIndex == len(t.leaves[at.leafIndex].entries) {
		return position{leafIndex: at.leafIndex + 1}
	}
	return at
}

func (t *Table) getPrevious(at position) position {
	if at.entryIndex == 0 {
		return position{at.leafIndex - 1, len(t.leaves[at.leafIndex-1].entries) - 1}
	}
	return position{at.leafIndex, at.entryIndex - 1}
}

func (t *Table) decodeStart(at position) record.Key {
	if at.leafIndex == len(t.leaves) {
		return t.options.End
	}
	return t.leaves[at.leafIndex].decodeStart(at.entryIndex)
}

// findRange returns the range that contains key, and whether it starts there.
func (t *Table) findRange(key record.Key) (found position, isStart bool) {
	searched := append(make([]byte, 0, 256), key...)
	found.leafIndex = sort.Search(len(t.leaves), func(index int) bool { return bytes.Compare(t.leaves[index].getFirstStart(), searched) > 0 }) - 1
	found.entryIndex, isStart = t.leaves[found.leafIndex].findEntry(searched)
	return found, isStart
}

// replaceLeaves replaces the leaves from startIndex up to endIndex by as few as hold ranges.
func (t *Table) replaceLeaves(startIndex, endIndex int, ranges []decodedRange) {
	for index := startIndex; index < endIndex; index++ {
		t.byteCount -= t.leaves[index].getMemorySize()
	}
	var added []leaf
	for leafCount := (len(ranges) + maxLeafRanges - 1) / maxLeafRanges; leafCount > 0; leafCount-- {
		count := len(ranges) / leafCount
		added, ranges = append(added, encodeLeaf(ranges[:count])), ranges[count:]
		t.byteCount += added[len(added)-1].getMemorySize()
	}
	t.leaves = slices.Replace(t.leaves, startIndex, endIndex, added...)
}

// AddUpdates returns the new keys that start a range, each of which the caller must pass to SplitRange. Until then the
// digests are exact all the same, and only differ from those of other tables.
func (t *Table) AddUpdates(updates []Update) (newStarts []record.Key) {
	t.deferred = append(t.deferred, updates...)
	if len(t.deferred) < maxDeferredUpdates && !slices.ContainsFunc(updates, func(update Update) bool { return update.startLevel >= t.level }) {
		return nil
	}
	return t.applyDeferred()
}

// ApplyDeferred ends the deferral of updates, none of which starts a range.
func (t *Table) ApplyDeferred() { t.applyDeferred() }

func (t *Table) applyDeferred() []record.Key {
	if len(t.deferred) == 0 {
		return nil
	}
	var newStarts []record.Key
	for _, update := range t.deferred {
		at, isStart := t.findRange(update.key)
		changed := t.getEntry(at)
		changed.Sum = changed.Add(update.difference)
		switch {
		case update.startLevel < t.level || update.difference.recordCount == 0:
		case update.difference.recordCount > 0:
			newStarts = append(newStarts, update.key)
		case isStart:
			t.mergeWithPrevious(at)
		default:
			newStarts = slices.DeleteFunc(newStarts, func(start record.Key) bool { return start == update.key })
		}
	}
	t.deferred = ResetUpdates(t.deferred)
	return newStarts
}

// ResetUpdates returns an empty slice, which reuses the memory of updates unless a large batch has grown it.
func ResetUpdates(updates []Update) []Update {
	if cap(updates) > 4*maxDeferredUpdates {
		return nil
	}
	return slices.Delete(updates, 0, len(updates))
}

func (t *Table) mergeWithPrevious(at position) {
	previous := t.getEntry(t.getPrevious(at))
	previous.Sum, previous.mergeCount = previous.Add(t.getEntry(at).Sum), previous.mergeCount+t.getEntry(at).mergeCount+1
	if int(previous.mergeCount) >= depletedRecordCount/t.level.GetMeanRecordCount() {
		previous.mergeCount, t.depletedKey = 0, t.decodeStart(at)
	}
	t.replaceLeaves(at.leafIndex, at.leafIndex+1, slices.Delete(t.leaves[at.leafIndex].decodeRanges(), at.entryIndex, at.entryIndex+1))
}

// TakeDepletedRange returns, once, the last range from which tens of thousands of records have been removed.
func (t *Table) TakeDepletedRange() (start, end record.Key, isFound bool) {
	if t.depletedKey == "" {
		return "", "", false
	}
	at, _ := t.findRange(t.depletedKey)
	t.depletedKey = ""
	return t.decodeStart(at), t.decodeStart(t.getNext(at)), true
}

// FindRangeEnd returns the end of the range that contains key.
func (t *Table) FindRangeEnd(key record.Key) record.Key {
	at, _ := t.findRange(key)
	return t.decodeStart(t.getNext(at))
}

// SplitRange makes start the start of a range. sum is that of the records from start up to FindRangeEnd(start).
func (t *Table) SplitRange(start record.Key, sum Sum) {
	at, _ := t.findRange(start)
	ranges := t.leaves[at.leafIndex].decodeRanges()
	ranges[at.entryIndex].Sum = ranges[at.entryIndex].subtract(sum)
	added := decodedRange{[]byte(start), getStartLevel(xxh3.HashStringSeed(string(start), uint64(t.options.Seed))), sum, 0}
	t.replaceLeaves(at.leafIndex, at.leafIndex+1, slices.Insert(ranges, at.entryIndex+1, added))
}
