package rangedigest

import "shardwalk/internal/record"

// Query selects whole ranges of one level, from the one that contains Start.
type Query struct {
	// Start is less than End, and the table covers both.
	Start, End record.Key
	// RecordCount ends the span once the ranges after the first have that many records.
	RecordCount int
	// Level applies unless that of the table is higher.
	Level Level
}

// Span is a sequence of whole ranges.
type Span struct {
	Start, End record.Key
	Sum
	// KeyBytes estimates the size of the span's keys.
	KeyBytes int
}

// FindSpan returns the ranges of query. They also end once they have about maxKeyBytes of keys.
func (t *Table) FindSpan(query Query, maxKeyBytes int) Span {
	return t.collectRanges(query, func(span, _ *Span) bool { return span.KeyBytes < maxKeyBytes })
}

// FindFirstEnd returns the end of the first range of query.
func (t *Table) FindFirstEnd(query Query) record.Key {
	rangeCount := 0
	return t.collectRanges(query, func(_, _ *Span) bool { rangeCount++; return rangeCount == 1 }).End
}

// FindDeletedEnd returns the start of the first range of query that has a live record, or the end of its last range.
func (t *Table) FindDeletedEnd(query Query) record.Key {
	return t.collectRanges(query, func(_, next *Span) bool { return next.liveCount == 0 }).End
}

// FindDeletedSpan returns the ranges of query up to the first that has a live record, so its End may be less than
// query.Start. Tombstones at or below floor mean the same as their absence, and disks drop them at different times.
// So either all of the span's records are such tombstones, and its Sum is zero, or each of its ranges may have a later one.
func (t *Table) FindDeletedSpan(query Query, floor uint64) Span {
	span := t.collectRanges(query, func(span, next *Span) bool {
		return next.liveCount == 0 && (span.recordCount == 0 || span.counterBound > floor == (next.counterBound > floor))
	})
	if span.counterBound <= floor {
		span.Sum = Sum{}
	}
	return span
}

// collectRanges adds the ranges of query to a span while admitRange accepts the next. The spans that it passes have no keys.
func (t *Table) collectRanges(query Query, admitRange func(span, next *Span) bool) (span Span) {
	t.ApplyDeferred()
	at, _ := t.findRange(query.Start)
	for t.getEntry(at).startLevel < query.Level {
		at = t.getPrevious(at)
	}
	end, isStart := t.findRange(query.End)
	if !isStart {
		end = t.getNext(end)
	}
	span.Start = t.decodeStart(at)
	var next Span
	for isFirst, remainingCount := true, query.RecordCount; at.isBefore(end) && remainingCount > 0; isFirst = false {
		following := t.sumRange(at, query.Level, &next)
		if !admitRange(&span, &next) {
			break
		}
		if span.Sum, span.KeyBytes, at = span.Add(next.Sum), span.KeyBytes+next.KeyBytes, following; !isFirst {
			remainingCount -= next.GetRecordCount()
		}
	}
	span.End = t.decodeStart(at)
	return span
}

// sumRange sets result to the range of level that starts at a position, and returns the position of the next.
func (t *Table) sumRange(at position, level Level, result *Span) position {
	first := t.getEntry(at)
	result.Sum = first.Sum
	for at = t.getNext(at); at.leafIndex < len(t.leaves) && t.getEntry(at).startLevel < level; at = t.getNext(at) {
		result.Sum = result.Add(t.getEntry(at).Sum)
	}
	result.KeyBytes = result.GetRecordCount() * (int(first.sharedSize) + int(first.suffixSize))
	return at
}
