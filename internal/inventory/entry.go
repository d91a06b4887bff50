package inventory

import (
	"iter"
	"sync"
)

// Entry is one object of a manifest.
type Entry struct {
	Key []byte
	// ETag has no quotes.
	ETag []byte
	Size int64
	// ModifiedMillis is a Unix time in milliseconds.
	ModifiedMillis int64
}

// entrySequence yields entries in key order. An entry is valid until the next one.
type entrySequence = iter.Seq[*Entry]

// segmentTextBytes is the capacity of a segment. Equal sizes let any batch reuse any segment, so that none is ever copied to grow.
const segmentTextBytes = 64 << 10

// entryBatch is a copy of consecutive entries that has no pointer for each. The zero value is empty.
type entryBatch struct {
	segments   []*batchSegment
	entryCount int
}

// batchSegment is a non-empty part of a batch.
type batchSegment struct {
	// text holds each entry's key and then its ETag.
	text []byte
	rows []batchRow
}

type batchRow struct {
	keyLength, etagLength int32
	size, modifiedMillis  int64
}

var segmentPool = sync.Pool{New: func() any {
	const typicalTextBytes = 128
	return &batchSegment{make([]byte, 0, segmentTextBytes), make([]batchRow, 0, segmentTextBytes/typicalTextBytes)}
}}

func copyEntries(entries entrySequence) *entryBatch {
	batch := new(entryBatch)
	for entry := range entries {
		batch.appendEntry(entry)
	}
	return batch
}

func (b *entryBatch) appendEntry(entry *Entry) {
	if len(b.segments) == 0 || len(b.segments[len(b.segments)-1].text)+len(entry.Key)+len(entry.ETag) > segmentTextBytes {
		b.segments = append(b.segments, segmentPool.Get().(*batchSegment))
	}
	last := b.segments[len(b.segments)-1]
	last.text = append(append(last.text, entry.Key...), entry.ETag...)
	last.rows = append(last.rows, batchRow{int32(len(entry.Key)), int32(len(entry.ETag)), entry.Size, entry.ModifiedMillis})
	b.entryCount++
}

// getTextCapacity returns the memory that holds the keys and ETags.
func (b *entryBatch) getTextCapacity() int { return len(b.segments) * segmentTextBytes }

// batchReader iterates over a batch. The zero value is at its end.
type batchReader struct {
	// remainder is the unread part of the current segment.
	remainder batchSegment
	following []*batchSegment
}

// readEntry returns false at the end. entry refers to the batch's text.
func (r *batchReader) readEntry(entry *Entry) bool {
	if len(r.remainder.rows) == 0 {
		if len(r.following) == 0 {
			return false
		}
		r.remainder, r.following = *r.following[0], r.following[1:]
	}
	row, text := &r.remainder.rows[0], r.remainder.text
	end := row.keyLength + row.etagLength
	entry.Key, entry.ETag, entry.Size, entry.ModifiedMillis = text[:row.keyLength], text[row.keyLength:end], row.size, row.modifiedMillis
	r.remainder.text, r.remainder.rows = text[end:], r.remainder.rows[1:]
	return true
}

// visitEntries is an entrySequence whose keys and ETags stay valid until release.
func (b *entryBatch) visitEntries(yield func(*Entry) bool) {
	var entry Entry
	for reader := (batchReader{following: b.segments}); reader.readEntry(&entry); {
		if !yield(&entry) {
			return
		}
	}
}

// release empties the batch.
func (b *entryBatch) release() {
	for _, segment := range b.segments {
		segment.text, segment.rows = segment.text[:0], segment.rows[:0]
		segmentPool.Put(segment)
	}
	*b = entryBatch{}
}
