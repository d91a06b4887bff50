package inventory

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/blockclient"
)

// maxRereadCount bounds the reads of a prefix that follow the loss of its watch (journal/decisions/tools/watch-failover.md).
const maxRereadCount = 2

// entryVisitor is an EntryStream of whole keys.
type entryVisitor func(visit func(*Entry) error) error

// GetPrefix implements EntryStream.
func (entryVisitor) GetPrefix() string { return "" }

// VisitEntries implements EntryStream.
func (v entryVisitor) VisitEntries(_ context.Context, visit func(*Entry) error) error {
	return v(visit)
}

func (s *Source) visitSelected(entries entrySequence, visit func(*Entry) error) error {
	for entry := range entries {
		if !s.Filter.selectsEntry(entry) {
			continue
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

// recoverWatch fills in the changes of a pass whose watch failed with watchErr, or returns why it cannot.
func (s *Source) recoverWatch(ctx context.Context, pass *blockclient.Pass, listed *blockSpool, watchErr error) error {
	if listed.err != nil {
		return fmt.Errorf("%w; the prefix was not read again: %w", watchErr, listed.err)
	}
	var err error
	for range maxRereadCount {
		if err = s.rereadPrefix(ctx, pass, listed); err == nil || ctx.Err() != nil {
			return err
		}
	}
	if err.Error() == watchErr.Error() {
		return watchErr
	}
	return fmt.Errorf("%w; reading the prefix again failed: %w", watchErr, err)
}

// rereadPrefix makes another exact pass, and records how its final state differs from listed. The changes of
// the lost watch are not needed, because the comparison finds every key that they would change.
func (s *Source) rereadPrefix(ctx context.Context, pass *blockclient.Pass, listed *blockSpool) error {
	s.end.markInexact("")
	sorter := newChangeSorter(&s.Filter)
	defer sorter.runFile.Close()
	watch, err := pass.StartWatch(ctx, sorter)
	if err != nil {
		return err
	}
	defer watch.Close()
	if err := watch.GetFailure(); err != nil {
		return err
	}
	older := entryVisitor(func(visit func(*Entry) error) error {
		return listed.visitBlocks(func(objects *block.Block) error { return s.visitSelected(decodeBlock(objects), visit) })
	})
	newer := entryVisitor(func(visit func(*Entry) error) error {
		copyBlock := func(objects *block.Block) (*entryBatch, error) {
			return copyEntries(decodeBlock(objects)), watch.GetFailure()
		}
		return blockclient.Scan(ctx, pass, "", copyBlock, func(batch *entryBatch) error {
			defer batch.release()
			return s.visitSelected(batch.visitEntries, visit)
		})
	})
	var differences PassEnd
	defer differences.Close()
	if err := Join(ctx, older, newer, differences.appendDifference); err != nil {
		return err
	}
	if err := watch.Finish(); err != nil {
		return err
	}
	// The blocks are older than every change of the watch, or else the watch names their key again.
	sorter.runs = slices.Insert(sorter.runs, 0, differences.changes.NewReader())
	return sorter.visitSorted(s.end.appendChange)
}

// appendDifference appends the change from older to newer, if there is one. One of them may be nil.
func (e *PassEnd) appendDifference(key []byte, older, newer *Entry) error {
	switch {
	case newer == nil:
		return e.appendChange(&KeyChange{Entry: Entry{Key: key}, State: KeyAbsent})
	case older == nil || !bytes.Equal(older.ETag, newer.ETag) || older.Size != newer.Size || older.ModifiedMillis != newer.ModifiedMillis:
		return e.appendChange(&KeyChange{Entry: *newer, State: KeyPresent})
	}
	return nil
}
