package inventory

import "context"

const (
	cursorBatchEntries = 2048
	cursorBatchCount   = 4
)

// Cursor iterates over a stream that another goroutine reads ahead.
type Cursor struct {
	cancel  context.CancelFunc
	batches chan *entryBatch
	// err is set before batches is closed.
	err error

	batch  *entryBatch
	reader batchReader
	entry  Entry
}

// StartCursor starts to read stream. The caller closes the cursor.
func StartCursor(ctx context.Context, stream EntryStream) *Cursor {
	ctx, cancel := context.WithCancel(ctx)
	cursor := &Cursor{cancel: cancel, batches: make(chan *entryBatch, cursorBatchCount), batch: new(entryBatch)}
	pending := new(entryBatch)
	sendBatch := func() error {
		select {
		case cursor.batches <- pending:
			pending = new(entryBatch)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	go func() {
		defer close(cursor.batches)
		cursor.err = stream.VisitEntries(ctx, func(entry *Entry) error {
			if pending.appendEntry(entry); pending.entryCount < cursorBatchEntries {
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
	for !c.reader.readEntry(&c.entry) {
		batch, isOpen := <-c.batches
		if !isOpen {
			return nil, c.err
		}
		c.batch.release()
		c.batch, c.reader = batch, batchReader{following: batch.segments}
	}
	return &c.entry, nil
}
