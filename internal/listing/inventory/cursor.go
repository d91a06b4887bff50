package inventory

import "context"

const (
	cursorBatchTextBytes = 256 << 10
	cursorBatchCount     = 4
)

// listingCursor iterates over a listing that another goroutine reads ahead.
type listingCursor struct {
	cancel  context.CancelFunc
	batches chan *entryBatch
	// err is set before batches is closed.
	err error

	batch *entryBatch
	// remainder is the part of batch after entry.
	remainder entryBatch
	entry     Entry
}

func startCursor(ctx context.Context, listing Listing) *listingCursor {
	ctx, cancel := context.WithCancel(ctx)
	cursor := &listingCursor{cancel: cancel, batches: make(chan *entryBatch, cursorBatchCount), batch: newEntryBatch()}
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
		cursor.err = listing.visitEntries(ctx, func(entry *Entry) error {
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

// stopReading returns once the goroutine has ended.
func (c *listingCursor) stopReading() {
	c.cancel()
	for batch := range c.batches {
		batch.release()
	}
}

// readEntry returns nil at the listing's end. The entry is valid until the next call.
func (c *listingCursor) readEntry() (*Entry, error) {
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
