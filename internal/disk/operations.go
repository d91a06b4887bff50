package disk

import (
	"encoding/binary"
	"fmt"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/journal"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// This file encodes a batch as the body of a journal entry: its sequence number, followed by operations.

const sequenceSize = 8

// maxIdleEntrySize is the capacity that batch.entry may keep after a small batch.
const maxIdleEntrySize = 512 << 10

// operationKind is the first byte of an operation, which continues with a key and a value. Its values are part of
// the disk format (docs/reference/formats.md).
type operationKind byte

const (
	// operationSet and operationDelete change an index key.
	operationSet operationKind = iota + 1
	operationDelete
	// operationStoreRecord sets the record of a record key, and is a change of the change log.
	operationStoreRecord
	// operationLogChange is a change of the change log that leaves the index as it is.
	operationLogChange
	// operationAppendPayloads has a payloadlog.Location as its key, and bytes of the payload log as its value.
	operationAppendPayloads
	// operationSetTotals ends every entry, and has an empty key.
	operationSetTotals
)

func (b *batch) beginEntry() {
	if cap(b.entry) > max(maxIdleEntrySize, 4*len(b.entry)) {
		b.entry = nil
	}
	b.entry, b.changes = append(b.entry[:0], make([]byte, sequenceSize)...), nil
}

// finishEntry adds the sequence number and the totals, and returns the entry.
func (b *batch) finishEntry() []byte {
	binary.LittleEndian.PutUint64(b.entry, b.sequence)
	b.valueBuffer = b.appendTotals(b.valueBuffer[:0])
	b.addOperation(operationSetTotals, nil, b.valueBuffer)
	return b.entry
}

// addOperation appends an operation to the batch's entry.
func (b *batch) addOperation(kind operationKind, key, value []byte) {
	b.beginOperation(kind, key)
	b.entry = keyspace.AppendField(b.entry, value)
}

// beginOperation appends an operation up to the end of its key.
func (b *batch) beginOperation(kind operationKind, key []byte) {
	b.entry = append(binary.AppendUvarint(append(b.entry, byte(kind)), uint64(len(key))<<1), key...)
}

// addOperationWithKeyAt is addOperation for a key that the journal may have at earlier already.
func (b *batch) addOperationWithKeyAt(earlier journal.Position, kind operationKind, key, value []byte) {
	if earlier.SegmentNumber != b.journal.GetEnd().SegmentNumber {
		b.addOperation(kind, key, value)
		return
	}
	b.entry = binary.AppendUvarint(append(b.entry, byte(kind)), uint64(len(key))<<1|1)
	b.entry = keyspace.AppendField(binary.AppendUvarint(b.entry, uint64(earlier.Offset)), value)
}

// locateEntrySuffix returns the position that the last size bytes of the entry will have in the journal.
func (b *batch) locateEntrySuffix(size int) journal.Position {
	position := b.journal.GetEnd()
	position.Offset = position.GetBodyOffset() + len(b.entry) - size
	return position
}

// set and remove ignore errors, which only an indexed pebble.Batch returns.
func (b *batch) set(key, value []byte) {
	b.addOperation(operationSet, key, value)
	_ = b.writes.Set(key, value, nil)
}

func (b *batch) remove(key []byte) {
	b.addOperation(operationDelete, key, nil)
	_ = b.writes.Delete(key, nil)
}

// setRecord writes a record that is not absent, and logs it as a change.
func (b *batch) setRecord(key record.Key, stored *record.Record) {
	b.valueBuffer = stored.Append(b.valueBuffer[:0])
	indexKey := b.encodeKey(keyspace.Record, key)
	var earlier journal.Position
	if prepared := b.prepares[stored.Version.WriteID]; prepared.key == key {
		earlier = prepared.keyPosition
	}
	b.addOperationWithKeyAt(earlier, operationStoreRecord, indexKey[1:], b.valueBuffer)
	_ = b.writes.Set(indexKey, b.valueBuffer, nil)
	b.changes = append(b.changes, diskapi.Change{Key: key, Record: *stored})
}

// logChange adds a change to the change log, and stores nothing.
func (b *batch) logChange(change diskapi.Change) {
	b.addOperation(operationLogChange, []byte(change.Key), change.Record.Append(nil))
	b.changes = append(b.changes, change)
}

// decodeSequence returns the sequence number of the last change log entry at or before entry.
func decodeSequence(entry journal.Entry) uint64 { return binary.LittleEndian.Uint64(entry.Body) }

// visitOperations calls visit for each operation of entry, with slices of entry.Segment.
func visitOperations(entry journal.Entry, visit func(kind operationKind, key, value []byte) error) error {
	for fields := (keyspace.Reader{Remaining: entry.Body[sequenceSize:]}); fields.HasMore(); {
		kind, keyHeader := operationKind(fields.ReadNumber()), fields.ReadNumber()
		keySource := &fields
		if isReference := keyHeader&1 != 0; isReference {
			keySource = &keyspace.Reader{Remaining: entry.Segment}
			keySource.ReadBytes(fields.ReadNumber())
		}
		key, value := keySource.ReadBytes(keyHeader>>1), fields.ReadField()
		if fields.Err != nil || keySource.Err != nil || kind < operationSet || kind > operationSetTotals {
			return fmt.Errorf("%w: the journal entry with sequence number %d has a malformed operation of kind %d", keyspace.ErrCorrupt, decodeSequence(entry), kind)
		}
		if err := visit(kind, key, value); err != nil {
			return err
		}
	}
	return nil
}
