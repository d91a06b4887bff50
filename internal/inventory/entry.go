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

// entryBatch is a copy of consecutive entries that has no pointer for each.
type entryBatch struct {
	// text holds each entry's key and then its ETag.
	text []byte
	rows []batchRow
}

type batchRow struct {
	keyLength, etagLength int32
	size, modifiedMillis  int64
}

var entryBatchPool = sync.Pool{New: func() any { return new(entryBatch) }}

func newEntryBatch() *entryBatch {
	batch := entryBatchPool.Get().(*entryBatch)
	batch.text, batch.rows = batch.text[:0], batch.rows[:0]
	return batch
}

func copyEntries(entries entrySequence) *entryBatch {
	batch := newEntryBatch()
	for entry := range entries {
		batch.appendEntry(entry)
	}
	return batch
}

func (b *entryBatch) appendEntry(entry *Entry) {
	b.text = append(append(b.text, entry.Key...), entry.ETag...)
	b.rows = append(b.rows, batchRow{int32(len(entry.Key)), int32(len(entry.ETag)), entry.Size, entry.ModifiedMillis})
}

// popEntry moves the first row to entry, which refers to the batch's text.
func (b *entryBatch) popEntry(entry *Entry) {
	row := b.rows[0]
	end := row.keyLength + row.etagLength
	*entry = Entry{b.text[:row.keyLength], b.text[row.keyLength:end], row.size, row.modifiedMillis}
	b.text, b.rows = b.text[end:], b.rows[1:]
}

// visitEntries is an entrySequence whose keys and ETags stay valid until release.
func (b *entryBatch) visitEntries(yield func(*Entry) bool) {
	var entry Entry
	for remainder := *b; len(remainder.rows) > 0; {
		if remainder.popEntry(&entry); !yield(&entry) {
			return
		}
	}
}

func (b *entryBatch) release() {
	entryBatchPool.Put(b)
}
