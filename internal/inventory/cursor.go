package inventory

import "context"

const (
	cursorBatchTextBytes = 256 << 10
	cursorBatchCount     = 4
)

// Cursor iterates over a stream that another goroutine reads ahead.
type Cursor struct {
	cancel  context.CancelFunc
	batches chan *entryBatch
	// err is set before batches is closed.
	err error

	batch *entryBatch
	// remainder is the part of batch after entry.
	remainder entryBatch
	entry     Entry
}

// StartCursor starts to read stream. The caller closes the cursor.
func StartCursor(ctx context.Context, stream EntryStream) *Cursor {
	ctx, cancel := context.WithCancel(ctx)
	cursor := &Cursor{cancel: cancel, batches: make(chan *entryBatch, cursorBatchCount), batch: newEntryBatch()}
	pending := newEntryBatch()
	sendBatch := func() error {
		select {
		case cursor.batches <- pending:
			pending = newEntryBatch()
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	go func() {
		defer close(cursor.batches)
		cursor.err = stream.VisitEntries(ctx, func(entry *Entry) error {
			if pending.appendEntry(entry); len(pending.text) < cursorBatchTextBytes {
				return nil
			}
			return sendBatch()
		})
		if cursor.err == nil {
			cursor.err = sendBatch()
		}
	}()
	return cursor
}

// Close returns once the goroutine has ended.
func (c *Cursor) Close() {
	c.cancel()
	for batch := range c.batches {
		batch.release()
	}
}

// ReadEntry returns nil at the stream's end. The entry is valid until the next call.
func (c *Cursor) ReadEntry() (*Entry, error) {
	for len(c.remainder.rows) == 0 {
		batch, isOpen := <-c.batches
		if !isOpen {
			return nil, c.err
		}
		c.batch.release()
		c.batch, c.remainder = batch, *batch
	}
	c.remainder.popEntry(&c.entry)
	return &c.entry, nil
}
