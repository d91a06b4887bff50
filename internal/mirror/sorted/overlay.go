package sorted

import (
	"bytes"
	"cmp"
)

// Cursor is an Iterator that keeps its current record.
type Cursor struct {
	Iterator
	Key, Value []byte
	HasRecord  bool
}

// NewCursor returns a cursor at the first record of source.
func NewCursor(source Iterator) *Cursor {
	cursor := &Cursor{Iterator: source}
	cursor.Advance()
	return cursor
}

// Advance moves to the next record.
func (c *Cursor) Advance() { c.Key, c.Value, c.HasRecord = c.Next() }

// Seek advances to the first record at or after key, and reports whether it has that key.
func (c *Cursor) Seek(key []byte) bool {
	for ; c.HasRecord; c.Advance() {
		if order := bytes.Compare(c.Key, key); order >= 0 {
			return order == 0
		}
	}
	return false
}

// overlay is the union of two iterators.
type overlay struct {
	older, newer *Cursor
	// The cursors that supplied the previous key advance in the next call, which keeps that key valid.
	advancesOlder, advancesNewer bool
}

// Overlay returns the union of layers. A key has its value from the last layer that has it. An error of any ends the union.
func Overlay(layers ...Iterator) Iterator {
	switch len(layers) {
	case 0:
		return new(Buffer).Iterate()
	case 1:
		return layers[0]
	}
	middle := len(layers) / 2
	return &overlay{older: NewCursor(Overlay(layers[:middle]...)), newer: NewCursor(Overlay(layers[middle:]...))}
}

func (o *overlay) Next() (key, value []byte, hasRecord bool) {
	if o.advancesOlder {
		o.older.Advance()
	}
	if o.advancesNewer {
		o.newer.Advance()
	}
	o.advancesOlder, o.advancesNewer = o.older.HasRecord, o.newer.HasRecord
	switch {
	case o.advancesOlder && o.advancesNewer:
		order := bytes.Compare(o.older.Key, o.newer.Key)
		o.advancesOlder, o.advancesNewer = order <= 0, order >= 0
	case !o.advancesOlder && o.older.Err() != nil, !o.advancesNewer && o.newer.Err() != nil:
		o.advancesOlder, o.advancesNewer = false, false
	}
	if o.advancesNewer {
		return o.newer.Key, o.newer.Value, true
	}
	return o.older.Key, o.older.Value, o.advancesOlder
}

func (o *overlay) Err() error { return cmp.Or(o.older.Err(), o.newer.Err()) }

type filteredIterator struct {
	Iterator
	keeps func(key, value []byte) bool
}

// Filter returns the records of source that keeps accepts.
func Filter(source Iterator, keeps func(key, value []byte) bool) Iterator {
	return filteredIterator{source, keeps}
}

func (f filteredIterator) Next() (key, value []byte, hasRecord bool) {
	for {
		if key, value, hasRecord = f.Iterator.Next(); !hasRecord || f.keeps(key, value) {
			return key, value, hasRecord
		}
	}
}

// Visit calls visit for each record of source, and returns the first error of either.
func Visit(source Iterator, visit func(key, value []byte) error) error {
	for {
		key, value, hasRecord := source.Next()
		if !hasRecord {
			return source.Err()
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
}
