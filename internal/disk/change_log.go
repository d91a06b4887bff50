package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/journal"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// The change log is the changes in the journal's entries, so it costs no write of its own.

const (
	defaultChangeLogBytes = 128 << 20
	// maxTailChanges bounds the in-memory copy of the log's end, in changes plus entries.
	maxTailChanges = 4096
	// defaultChangeLimit applies to a request without a limit, and bounds the empty entries that one request reads.
	defaultChangeLimit = 4096
	// maxReplyValueBytes ends a reply that a count of records would not keep below rpc.MaxMessageBytes, because a
	// bucket's record can have 64 KiB. It exceeds a page of objects with the longest keys.
	maxReplyValueBytes = 4 << 20
)

// changePage collects whole log entries in result, until they hold limit changes or maxReplyValueBytes of keys and values.
type changePage struct {
	result            *diskapi.ChangesResult
	limit, valueBytes int
}

func (p *changePage) addChanges(changes ...diskapi.Change) {
	p.result.Changes = append(p.result.Changes, changes...)
	for index := range changes {
		p.valueBytes += len(changes[index].Key) + len(changes[index].Record.Value)
	}
}

func (p *changePage) isFull() bool {
	return len(p.result.Changes) >= p.limit || p.valueBytes >= maxReplyValueBytes
}

// appendLogEntry gives the batch's changes the next sequence number.
func (b *batch) appendLogEntry() {
	b.sequence++
	// Published views keep their own slice headers, and no element is ever overwritten.
	b.logTail = append(b.logTail, b.changes)
	for b.tailChangeCount += 1 + len(b.changes); b.tailChangeCount > maxTailChanges; b.logTail = b.logTail[1:] {
		b.tailChangeCount -= 1 + len(b.logTail[0])
	}
}

// notePurge records that the floor has risen. A purge first stores, on every disk of the set, cursors at the
// heads of all logs, so no catch-up needs the entries from before the previous one.
func (b *batch) notePurge() {
	b.obsoleteSequence, b.purgeSequence = max(b.obsoleteSequence, b.purgeSequence), b.sequence
}

// noteSyncCursors records the cursors that a coordinator is storing on the disks. It has a cursor of each
// disk only while all take part, and sends the next ones only after all have stored these.
func (b *batch) noteSyncCursors(cursors []diskapi.Cursor) {
	if len(cursors) > 0 && !slices.Contains(cursors, diskapi.Cursor{}) {
		b.obsoleteSequence, b.sharedSequence = max(b.obsoleteSequence, b.sharedSequence), cursors[b.disk.id.Index].Sequence
	}
}

// getTrimmedSequence returns the sequence number after which the log has every entry.
func (v *view) getTrimmedSequence() uint64 {
	return max(v.segments[0].BaseSequence, v.unreadableSequence)
}

// rejectUnreadableLog trims the log through sequence, so that every reader's cursor is rejected alike, whatever its
// limit. The checkpoint keeps the next open from needing the damaged entries.
func (d *Disk) rejectUnreadableLog(sequence uint64) error {
	_, err := d.waitForMutation(d.guard.Context(), 0, func(b *batch) error {
		if sequence <= b.getTrimmedSequence() {
			return nil
		}
		b.unreadableSequence = sequence
		return b.requestCheckpoint()
	})
	return d.containError(cmp.Or(err, fmt.Errorf("%w: the entries through %d were trimmed or are unreadable", diskapi.ErrCursorInvalid, sequence)))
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
	if cursor.Sequence > lastSequence || cursor.Sequence < v.getTrimmedSequence() {
		return fmt.Errorf("%w: sequence %d is outside %d to %d", diskapi.ErrCursorInvalid, cursor.Sequence, v.getTrimmedSequence(), lastSequence)
	}
	return nil
}

// newChangesResult returns the result with no changes yet.
func (v *view) newChangesResult(cursor diskapi.Cursor) (diskapi.ChangesResult, error) {
	result := diskapi.ChangesResult{State: v.getState(""), Next: v.getCursor(), ExcludedBound: max(v.excludedBound, v.state.Floor)}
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
	if cursor.Sequence < current.getTailSequence() {
		return result, false, nil
	}
	current.appendTailChanges(&changePage{result: &result, limit: limit})
	return result, true, nil
}

// getTailSequence returns the sequence number after which logTail has every entry.
func (v *view) getTailSequence() uint64 { return v.sequence - uint64(len(v.logTail)) }

// appendTailChanges continues page from logTail, which must have its next entry, until it is full.
func (v *view) appendTailChanges(page *changePage) {
	result := page.result
	for _, changes := range v.logTail[result.Next.Sequence-v.getTailSequence():] {
		page.addChanges(changes...)
		if result.Next.Sequence++; page.isFull() {
			break
		}
	}
	result.HasMore = result.Next.Sequence < v.sequence
}

// readChanges returns the changePage after cursor.
func (d *Disk) readChanges(cursor diskapi.Cursor, limit int) (diskapi.ChangesResult, error) {
	result, isAnswered, err := d.readRecentChanges(cursor, limit)
	if isAnswered {
		return result, err
	}
	current := d.view.Load()
	if result, err = current.newChangesResult(cursor); err != nil {
		return result, err
	}
	// The last entries come from memory, because the journal may be rewriting both of their blocks.
	lastSequence := min(current.getTailSequence(), cursor.Sequence+uint64(limit)+defaultChangeLimit)
	page := &changePage{result: &result, limit: limit}
	isDone := func() bool { return result.Next.Sequence == lastSequence || page.isFull() }
	addChange := func(kind operationKind, key, value []byte) error {
		if kind != operationStoreRecord && kind != operationLogChange {
			return nil
		}
		stored, err := keyspace.DecodeRecord(value)
		page.addChanges(diskapi.Change{Key: record.Key(key), Record: stored})
		return err
	}
	// The first journal entry with a sequence number is the one with its changes.
	addEntry := func(entry journal.Entry) error {
		if isDone() || decodeSequence(entry) != result.Next.Sequence+1 {
			return nil
		}
		result.Next.Sequence++
		return visitOperations(entry, addChange)
	}
	segments := current.segments
	for len(segments) > 1 && segments[1].BaseSequence <= cursor.Sequence {
		segments = segments[1:]
	}
	for isWhole := true; isWhole && len(segments) > 0 && !isDone(); segments = segments[1:] {
		if isWhole, err = d.getJournalDirectory().ReadSegment(segments[0], addEntry, d.countReadError); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.logger.Warn("cannot read the change log", "error", err)
		}
	}
	if !isDone() || err != nil {
		if len(segments) > 0 {
			return result, d.rejectUnreadableLog(segments[0].BaseSequence)
		}
		return result, d.rejectUnreadableLog(current.sequence)
	}
	if result.Next.Sequence == current.getTailSequence() && !page.isFull() {
		current.appendTailChanges(page)
	}
	return result, d.containError(nil)
}
