package sorted

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"shardwalk/internal/system/spool"
)

// FullBufferBytes is the size at which a Buffer should become a run.
const FullBufferBytes = 8 << 20

// Buffer holds records in memory. The last value of a key wins. The zero value is empty.
type Buffer struct {
	// text holds each record's key and then its value.
	text  []byte
	spans []span
}

type span struct{ start, keyEnd, end int32 }

// Put adds a copy of a record.
func (b *Buffer) Put(key, value []byte) {
	start := int32(len(b.text))
	b.text = append(append(b.text, key...), value...)
	b.spans = append(b.spans, span{start, start + int32(len(key)), int32(len(b.text))})
}

// GetSize returns the memory of the records.
func (b *Buffer) GetSize() int {
	const spanBytes = 12
	return len(b.text) + spanBytes*len(b.spans)
}

// Reset removes all records.
func (b *Buffer) Reset() { b.text, b.spans = b.text[:0], b.spans[:0] }

func (b *Buffer) getKey(record span) []byte { return b.text[record.start:record.keyEnd] }

// Iterate sorts the records. The result is valid until the buffer changes.
func (b *Buffer) Iterate() Iterator {
	slices.SortFunc(b.spans, func(first, second span) int {
		return cmp.Or(bytes.Compare(b.getKey(first), b.getKey(second)), int(second.start-first.start), int(second.end-first.end))
	})
	b.spans = slices.CompactFunc(b.spans, func(first, second span) bool { return bytes.Equal(b.getKey(first), b.getKey(second)) })
	return &bufferIterator{*b}
}

type bufferIterator struct{ remainder Buffer }

func (i *bufferIterator) Next() (key, value []byte, hasRecord bool) {
	if len(i.remainder.spans) == 0 {
		return nil, nil, false
	}
	record := i.remainder.spans[0]
	i.remainder.spans = i.remainder.spans[1:]
	return i.remainder.getKey(record), i.remainder.text[record.keyEnd:record.end], true
}

func (i *bufferIterator) Err() error { return nil }

// Table is a Buffer that overflows into TMPDIR. The zero value is empty. The caller closes it.
type Table struct {
	buffer Buffer
	file   spool.File
	// runStarts has the offset of each run in file. lastKey ends the last run.
	runStarts []int64
	lastKey   []byte
}

// Put adds a copy of a record. After an error, the table can only be closed.
func (t *Table) Put(key, value []byte) error {
	if t.buffer.Put(key, value); t.buffer.GetSize() < FullBufferBytes {
		return nil
	}
	records := t.buffer.Iterate()
	// Ascending input stays one run.
	if len(t.runStarts) == 0 || bytes.Compare(t.buffer.getKey(t.buffer.spans[0]), t.lastKey) <= 0 {
		t.runStarts = append(t.runStarts, t.file.Size())
	}
	t.lastKey = append(t.lastKey[:0], t.buffer.getKey(t.buffer.spans[len(t.buffer.spans)-1])...)
	defer t.buffer.Reset()
	return WriteRun(&t.file, records)
}

// Iterate returns the records. The result is valid until the table changes.
func (t *Table) Iterate() Iterator {
	var layers []Iterator
	bounds := append(slices.Clone(t.runStarts), t.file.Size())
	for index, start := range t.runStarts {
		layers = append(layers, ReadRun(io.NewSectionReader(&t.file, start, bounds[index+1]-start)))
	}
	return Overlay(append(layers, t.buffer.Iterate())...)
}

// Close discards the records. The table is then empty.
func (t *Table) Close() {
	t.file.Close()
	*t = Table{}
}
