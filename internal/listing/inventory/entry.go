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

func copyEntries(entries entrySequence) *entryBatch {
	batch := entryBatchPool.Get().(*entryBatch)
	text, rows := batch.text[:0], batch.rows[:0]
	for entry := range entries {
		text = append(append(text, entry.Key...), entry.ETag...)
		rows = append(rows, batchRow{int32(len(entry.Key)), int32(len(entry.ETag)), entry.Size, entry.ModifiedMillis})
	}
	batch.text, batch.rows = text, rows
	return batch
}

// visitEntries is an entrySequence whose keys and ETags stay valid until release.
func (b *entryBatch) visitEntries(yield func(*Entry) bool) {
	var entry Entry
	text := b.text
	for _, row := range b.rows {
		end := row.keyLength + row.etagLength
		entry, text = Entry{text[:row.keyLength], text[row.keyLength:end], row.size, row.modifiedMillis}, text[end:]
		if !yield(&entry) {
			return
		}
	}
}

func (b *entryBatch) release() {
	entryBatchPool.Put(b)
}
