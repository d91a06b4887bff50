package rangedigest

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/record"
)

// Options configure a Table.
type Options struct {
	Seed Seed
	// The table covers [Start, End). Each key of a record is greater than Start, and has under 64 KiB.
	Start, End record.Key
	// MaxBytes bounds the table's memory. It has room for at least the first range.
	MaxBytes int64
}

// Builder computes a table from records in ascending order.
type Builder struct {
	table *Table
	// pending are the ranges after the table's last leaf. There is at least one.
	pending []decodedRange
}

// NewBuilder returns a builder without records.
func NewBuilder(options Options) *Builder {
	return &Builder{&Table{options: options}, []decodedRange{{start: []byte(options.Start), startLevel: math.MaxInt8}}}
}

// AddRecord retains neither slice.
func (b *Builder) AddRecord(key, encoded []byte) {
	keyHash := xxh3.HashSeed(key, uint64(b.table.options.Seed))
	b.addRange(decodedRange{key, getStartLevel(keyHash), sumRecord(keyHash, encoded), 0})
	if b.table.byteCount > b.table.options.MaxBytes {
		b.flushLeaf()
		*b = *b.table.buildNextLevel()
	}
}

func (b *Builder) addRange(added decodedRange) {
	if added.startLevel < b.table.level {
		last := &b.pending[len(b.pending)-1]
		last.Sum = last.Add(added.Sum)
		return
	}
	// A new leaf has room for the splits of later writes.
	if len(b.pending) == maxLeafRanges*3/4 {
		b.flushLeaf()
	}
	b.pending = append(b.pending, decodedRange{bytes.Clone(added.start), added.startLevel, added.Sum, 0})
}

func (b *Builder) flushLeaf() {
	b.table.replaceLeaves(len(b.table.leaves), len(b.table.leaves), b.pending)
	b.pending = b.pending[:0]
}

// Finish returns the table. The builder must not be used again.
func (b *Builder) Finish() *Table {
	b.flushLeaf()
	return b.table
}

func (t *Table) buildNextLevel() *Builder {
	builder := &Builder{table: &Table{options: t.options, level: t.level + 1}}
	for index := range t.leaves {
		for _, source := range t.leaves[index].decodeRanges() {
			builder.addRange(source)
		}
	}
	return builder
}

// Coarsen returns a table of the same records with about half of the ranges. It only reads t, which must have no deferred updates.
func (t *Table) Coarsen() *Table { return t.buildNextLevel().Finish() }
