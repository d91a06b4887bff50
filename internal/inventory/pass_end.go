package inventory

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"iter"
	"time"

	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/system/spool"
)

// spoolReadBytes is the buffer of each reader of a spool.
const spoolReadBytes = 16 << 10

// KeyState is the state of a changed key at the final instant of a pass.
type KeyState byte

// The states.
const (
	// KeyAsListed means that the key keeps the entry that the scan delivered, or its absence.
	KeyAsListed KeyState = iota
	KeyPresent
	KeyAbsent
)

// KeyChange is a key that was written during a pass. Only the Key of its Entry is set unless its State is KeyPresent.
type KeyChange struct {
	Entry
	State KeyState
	// IsUndecided marks a key that was written around the final instant. It is KeyAbsent only with hasRejectedObject.
	IsUndecided bool
	// hasRejectedObject means that the filter rejects an object from around that instant, which may have replaced a selected one.
	hasRejectedObject bool
}

func (c *KeyChange) appendRecord(buffer []byte) []byte {
	buffer = msgp.AppendBytes(msgp.AppendBytes(buffer, c.Key), c.ETag)
	buffer = msgp.AppendInt64(msgp.AppendInt64(buffer, c.Size), c.ModifiedMillis)
	return msgp.AppendBool(msgp.AppendBool(msgp.AppendByte(buffer, byte(c.State)), c.IsUndecided), c.hasRejectedObject)
}

// changeReader reads the results of appendRecord.
type changeReader struct {
	input  *msgp.Reader
	change KeyChange
}

func newChangeReader(input io.Reader) *changeReader {
	return &changeReader{input: msgp.NewReaderSize(input, spoolReadBytes)}
}

// readChange returns nil at the end. The change is valid until the next call.
func (r *changeReader) readChange() (*KeyChange, error) {
	if _, err := r.input.NextType(); errors.Is(err, io.EOF) {
		return nil, nil
	}
	var errs [7]error
	var state byte
	change := &r.change
	change.Key, errs[0] = r.input.ReadBytes(change.Key)
	change.ETag, errs[1] = r.input.ReadBytes(change.ETag)
	change.Size, errs[2] = r.input.ReadInt64()
	change.ModifiedMillis, errs[3] = r.input.ReadInt64()
	state, errs[4] = r.input.ReadByte()
	change.IsUndecided, errs[5] = r.input.ReadBool()
	change.hasRejectedObject, errs[6] = r.input.ReadBool()
	change.State = KeyState(state)
	return change, errors.Join(errs[:]...)
}

// PassEnd says how a finished scan relates to one instant.
type PassEnd struct {
	// IsExact means that the scan's entries, with Changes applied, are the objects at one instant, except for undecided keys.
	IsExact bool
	// Reason says why the pass is not exact.
	Reason      string
	ChangeCount int
	// UndecidedCount counts the changes with IsUndecided.
	UndecidedCount int
	// StartedAt is when the pass began, in whole seconds of the store's clock if its first response had a date.
	StartedAt time.Time

	removedVersions removedVersions
	changes         spool.File
	buffer          []byte
	// spoolErr is the first failure to store a change.
	spoolErr error
	// listed is nil unless the scan has kept its blocks.
	listed *blockSpool
}

// appendChange takes the changes in ascending order.
func (e *PassEnd) appendChange(change *KeyChange) error {
	if e.ChangeCount++; change.IsUndecided {
		e.UndecidedCount++
	}
	e.buffer = change.appendRecord(e.buffer[:0])
	_, err := e.changes.Write(e.buffer)
	e.spoolErr = cmp.Or(e.spoolErr, err)
	return err
}

// markInexact discards the changes.
func (e *PassEnd) markInexact(reason string) {
	e.Close()
	e.IsExact, e.Reason, e.ChangeCount, e.UndecidedCount = false, reason, 0, 0
}

// Changes yields the keys that were written during an exact pass, in ascending order. A change is valid until the next one.
func (e *PassEnd) Changes() iter.Seq2[*KeyChange, error] {
	return func(yield func(*KeyChange, error) bool) {
		for reader := newChangeReader(e.changes.NewReader()); ; {
			change, err := reader.readChange()
			if change == nil || !yield(change, err) || err != nil {
				return
			}
		}
	}
}

// NewListedCursor returns nil unless the scan had KeepsListedEntries, was exact, and had the space for its blocks.
func (e *PassEnd) NewListedCursor() *ListedCursor {
	if e.listed == nil {
		return nil
	}
	return &ListedCursor{blocks: e.listed.newReader()}
}

// Close discards the changes and the listed entries.
func (e *PassEnd) Close() {
	if e.changes.Close(); e.listed != nil {
		e.listed.file.Close()
		e.listed = nil
	}
}

// nameChanges iterates over the changes under a stream's prefix, by their names.
type nameChanges struct {
	reader     *changeReader
	prefix     []byte
	nameOffset int
	// change is nil at the end.
	change *KeyChange
}

func (n *nameChanges) readNext() (err error) {
	for {
		if n.change, err = n.reader.readChange(); n.change == nil || err != nil || bytes.HasPrefix(n.change.Key, n.prefix) {
			return err
		}
	}
}

func (n *nameChanges) getName() []byte { return n.change.Key[n.nameOffset:] }

// GetPassEnd returns the end of the latest scan, which must have succeeded. The caller closes it.
func (s *Source) GetPassEnd() *PassEnd { return s.end }

// GetBucketID returns, once a scan has begun, the id of the bucket, or zero on a store without the block API.
func (s *Source) GetBucketID() uint64 { return s.origin.BucketID }
