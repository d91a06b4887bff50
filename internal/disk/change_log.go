package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
)

const (
	defaultChangeLogBytes = 32 << 20
	// retainedLogBytes outlive a purge, so that a change feed that was idle can continue from its cursor.
	retainedLogBytes = 1 << 20
	// trimStepBytes bounds the delay that trimming adds to client writes.
	trimStepBytes = 1 << 20
	// logEntryOverhead is counted for each log entry in addition to its changes.
	logEntryOverhead = 48
	// maxTailChanges bounds the in-memory copy of the log's end, in changes plus entries.
	maxTailChanges = 4096
	// defaultChangeLimit applies to a request without a limit, and bounds the empty entries that one request reads.
	defaultChangeLimit = 4096
)

// appendLogEntry logs the batch's totals and changes under the next sequence number.
func (b *batch) appendLogEntry() error {
	if limit := uint64(b.disk.options.ChangeLogBytes); b.logBytes > limit {
		if err := b.trimLog(limit-limit/16, b.sequence); err != nil {
			return err
		}
	}
	encoded := b.valueBuffer[:0]
	for index := range b.changes {
		b.keyBuffer = b.changes[index].Record.Append(b.keyBuffer[:0])
		encoded = appendField(appendField(encoded, b.changes[index].Key), b.keyBuffer)
	}
	changesSize := len(encoded)
	b.sequence++
	b.logBytes += uint64(changesSize + logEntryOverhead)
	for _, field := range b.listFields() {
		encoded = binary.AppendUvarint(encoded, *field)
	}
	b.valueBuffer = encoded
	// The entry is the totals followed by the changes.
	operation := b.writes.SetDeferred(9, len(encoded))
	copy(operation.Key, keyspaceLog.encodeNumber(b.sequence))
	copy(operation.Value[copy(operation.Value, encoded[changesSize:]):], encoded[:changesSize])

	// Published views keep their own slice headers, and no element is ever overwritten.
	b.logTail = append(b.logTail, b.changes)
	for b.tailChangeCount += 1 + len(b.changes); b.tailChangeCount > maxTailChanges; b.logTail = b.logTail[1:] {
		b.tailChangeCount -= 1 + len(b.logTail[0])
	}
	return operation.Finish()
}

// trimLog removes the oldest entries until at most targetBytes remain, but none after lastSequence.
func (b *batch) trimLog(targetBytes, lastSequence uint64) error {
	iterator, err := b.disk.database.NewIter(keyspaceLog.getBounds())
	if err != nil {
		return err
	}
	start := keyspaceLog.encodeNumber(b.trimmedSequence + 1)
	for valid := iterator.SeekGE(start); valid && b.logBytes > targetBytes && b.trimmedSequence < lastSequence; valid = iterator.Next() {
		_, changes := decodeLogTotals(iterator.Value())
		entryBytes := uint64(len(changes.remaining) + logEntryOverhead)
		b.logBytes -= entryBytes
		b.disk.trimmedLogBytes.Add(entryBytes)
		b.trimmedSequence++
	}
	return errors.Join(iterator.Close(), b.writes.DeleteRange(start, keyspaceLog.encodeNumber(b.trimmedSequence+1), nil))
}

// notePurge records that the floor has risen. A purge first stores, on every disk of the set, cursors at the
// heads of all logs, so no catch-up needs the entries from before the previous one.
func (b *batch) notePurge() {
	b.obsoleteSequence, b.purgeSequence = b.purgeSequence, b.sequence
}

// trimObsoleteLog removes the entries before obsoleteSequence, down to retainedLogBytes.
func (d *Disk) trimObsoleteLog(current *view) error {
	hasObsoleteEntries := func(v *view) bool {
		return v.logBytes > retainedLogBytes && v.trimmedSequence+1 < current.obsoleteSequence
	}
	if !hasObsoleteEntries(current) {
		return nil
	}
	// loadLogEnd notices the loss of the last flush only if that flush's last entry has not been trimmed.
	err := d.flushMemTables()
	for latest := current; err == nil && hasObsoleteEntries(latest); {
		latest, err = d.mutate(d.guard.ctx, func(b *batch) error {
			if !hasObsoleteEntries(&b.view) {
				return nil
			}
			return b.trimLog(max(b.logBytes, retainedLogBytes+trimStepBytes)-trimStepBytes, current.obsoleteSequence-1)
		})
	}
	if isRefusal(err) {
		return nil
	} else if err != nil {
		return err
	}
	return d.compactAfterRemovals(&d.trimmedLogBytes, 1, keyspaceLog, keyspaceLog)
}

// decodeLogTotals returns the totals of a log entry and a reader of its changes.
func decodeLogTotals(entry []byte) (totals, valueReader) {
	var decoded totals
	changes := valueReader{remaining: entry}
	for _, field := range decoded.listFields() {
		*field = changes.readNumber()
	}
	return decoded, changes
}

func decodeLogSequence(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// loadLogEnd reads the last log entry into loaded, and verifies that no recent entry is missing. Pebble takes
// a damaged end of its MANIFEST for a torn write, which can silently drop a table from the middle of history.
func loadLogEnd(iterator *pebble.Iterator, loaded *view) error {
	if !iterator.Last() {
		if loaded.state.BootID != 0 && iterator.Error() == nil {
			return fmt.Errorf("%w: the change log is empty", errCorrupt)
		}
		return iterator.Error()
	}
	var changes valueReader
	loaded.sequence = decodeLogSequence(iterator.Key())
	if loaded.totals, changes = decodeLogTotals(iterator.Value()); changes.err != nil {
		return changes.err
	}
	// A gap ends where the replayed WALs begin.
	verifiedBytes := 0
	for expected := loaded.sequence - 1; expected > loaded.trimmedSequence && verifiedBytes < memTableCount*maxMemTableSize; expected-- {
		if !iterator.Prev() || decodeLogSequence(iterator.Key()) != expected {
			if err := iterator.Error(); err != nil {
				return err
			}
			return fmt.Errorf("%w: change log entry %d of %d is missing", errCorrupt, expected, loaded.sequence)
		}
		verifiedBytes += len(iterator.Value()) + logEntryOverhead
	}
	return nil
}

// validateCursor checks that the log has every entry after cursor.
func (v *view) validateCursor(cursor diskapi.Cursor) error {
	lastSequence := v.sequence
	if cursor.BootID != v.state.BootID {
		index := slices.IndexFunc(v.state.PastBoots, func(boot pastBoot) bool { return boot.BootID == cursor.BootID })
		if index < 0 {
			return fmt.Errorf("%w: boot %016x is unknown", diskapi.ErrCursorInvalid, cursor.BootID)
		}
		lastSequence = v.state.PastBoots[index].LastSequence
	}
	if cursor.Sequence > lastSequence || cursor.Sequence < v.trimmedSequence {
		return fmt.Errorf("%w: sequence %d is outside %d to %d", diskapi.ErrCursorInvalid, cursor.Sequence, v.trimmedSequence, lastSequence)
	}
	return nil
}

// newChangesResult returns the result with no changes yet.
func (v *view) newChangesResult(cursor diskapi.Cursor) (diskapi.ChangesResult, error) {
	result := diskapi.ChangesResult{State: v.getState(""), Next: v.getCursor()}
	if cursor == (diskapi.Cursor{}) {
		return result, nil
	}
	result.Next.Sequence, result.HasMore = cursor.Sequence, cursor.Sequence < v.sequence
	return result, v.validateCursor(cursor)
}

// readRecentChanges answers from memory, or reports that it cannot.
func (d *Disk) readRecentChanges(cursor diskapi.Cursor, limit int) (result diskapi.ChangesResult, isAnswered bool, err error) {
	current := d.view.Load()
	if result, err = current.newChangesResult(cursor); err != nil || !result.HasMore {
		return result, true, err
	}
	entryCount := current.sequence - cursor.Sequence
	if entryCount > uint64(len(current.logTail)) {
		return result, false, nil
	}
	for _, changes := range current.logTail[len(current.logTail)-int(entryCount):] {
		result.Changes = append(result.Changes, changes...)
		if result.Next.Sequence++; len(result.Changes) >= limit {
			break
		}
	}
	result.HasMore = result.Next.Sequence < current.sequence
	return result, true, nil
}

// readChanges returns whole log entries after cursor, until they hold limit changes.
func (d *Disk) readChanges(cursor diskapi.Cursor, limit int) (diskapi.ChangesResult, error) {
	result, isAnswered, err := d.readRecentChanges(cursor, limit)
	if isAnswered {
		return result, err
	}
	err = d.readIndex(keyspaceLog.getBounds(), func(index reader) (err error) {
		if result, err = index.view.newChangesResult(cursor); err != nil {
			return err
		}
		lastSequence := min(index.cursor.Sequence, cursor.Sequence+uint64(limit)+defaultChangeLimit)
		valid := index.SeekGE(keyspaceLog.encodeNumber(cursor.Sequence + 1))
		for ; result.Next.Sequence < lastSequence && len(result.Changes) < limit; valid = index.Next() {
			if result.Next.Sequence++; !valid || decodeLogSequence(index.Key()) != result.Next.Sequence {
				return fmt.Errorf("%w: entry %d was trimmed", diskapi.ErrCursorInvalid, result.Next.Sequence)
			}
			if result.Changes, err = appendLogChanges(result.Changes, index.Value()); err != nil {
				return err
			}
		}
		result.HasMore = result.Next.Sequence < index.cursor.Sequence
		return nil
	})
	return result, err
}

func appendLogChanges(changes []diskapi.Change, entry []byte) ([]diskapi.Change, error) {
	_, fields := decodeLogTotals(entry)
	for fields.hasMore() {
		key := record.Key(fields.readField())
		stored, err := decodeRecord(fields.readField())
		if err != nil {
			return nil, err
		}
		changes = append(changes, diskapi.Change{Key: key, Record: stored})
	}
	return changes, fields.err
}
