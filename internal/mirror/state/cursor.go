package state

import (
	"bytes"

	"shardwalk/internal/mirror/sorted"
)

// Cursor reads the records that a store had when the cursor was created, in order of their names.
type Cursor struct {
	store   *Store
	records *sorted.Cursor
}

// NewCursor returns a cursor before the first record.
func (s *Store) NewCursor() *Cursor {
	s.flush()
	s.cursorEnd = s.getNextSequence()
	return &Cursor{s, sorted.NewCursor(s.readRuns(s.runs))}
}

// Find returns the record of name. It must be called with every name that the destination has, in ascending order,
// because it deletes the records that it skips.
func (c *Cursor) Find(name []byte) (record Record, isFound bool) {
	for ; c.records.HasRecord; c.skipRecord() {
		switch bytes.Compare(c.records.Key, name) {
		case 0:
			record, isFound = decodeRecord(c.records.Value)
			c.records.Advance()
			return record, isFound
		case 1:
			return Record{}, false
		}
	}
	return Record{}, false
}

// Peek is Find for any ascending names. It deletes nothing, and returns the zero Record for a name without one.
func (c *Cursor) Peek(name []byte) (record Record) {
	if c.records.Seek(name) {
		record, _ = decodeRecord(c.records.Value)
	}
	return record
}

// Finish deletes the records after the destination's last name.
func (c *Cursor) Finish() {
	for c.records.HasRecord {
		c.skipRecord()
	}
}

func (c *Cursor) skipRecord() {
	if len(c.records.Value) > 0 {
		c.store.Delete(c.records.Key)
	}
	c.records.Advance()
}
