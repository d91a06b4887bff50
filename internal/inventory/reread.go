package inventory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/system/spool"
)

const (
	// maxRereadCount bounds the reads of a prefix that follow the loss of its watch (journal/decisions/tools/watch-failover.md).
	maxRereadCount = 2
	// unmeasuredSpoolBytes holds about 80 million keys. A larger blockSpool lasts while TMPDIR has as much free space as
	// the spool takes, because the output and the changes may need that space, and the pass needs them more.
	unmeasuredSpoolBytes = 2 << 30
)

// hasSpoolSpace reports whether a blockSpool may have size bytes.
func hasSpoolSpace(size int64, getFreeBytes func() int64) bool {
	return size <= unmeasuredSpoolBytes || size <= getFreeBytes()
}

// blockSpool holds the blocks that a pass has delivered, in their compact form.
type blockSpool struct {
	file   spool.File
	buffer []byte
	// err is the first failure of a write. The spool is then empty, which matters only if the watch is lost.
	err error
}

func (s *blockSpool) appendBlock(start, end string, compact []byte) {
	if s.err != nil {
		return
	}
	s.buffer = msgp.AppendBytes(msgp.AppendString(msgp.AppendString(s.buffer[:0], start), end), compact)
	if size := s.file.Size() + int64(len(s.buffer)); !hasSpoolSpace(size, spool.GetFreeBytes) {
		s.err = fmt.Errorf("its blocks took %d bytes, over half of the space that TMPDIR had for them", size)
	} else {
		_, s.err = s.file.Write(s.buffer)
	}
	if s.err != nil {
		s.file.Close()
	}
}

func (s *blockSpool) visitBlocks(visit func(*block.Block) error) error {
	var decoder block.Decoder
	for input := msgp.NewReaderSize(s.file.NewReader(), spoolReadBytes); ; {
		start, startErr := input.ReadString()
		if errors.Is(startErr, io.EOF) {
			return nil
		}
		end, endErr := input.ReadString()
		compact, compactErr := input.ReadBytes(nil)
		if err := errors.Join(startErr, endErr, compactErr); err != nil {
			return err
		}
		objects, err := decoder.Decode(start, end, compact)
		if err != nil {
			return err
		}
		if err := visit(objects); err != nil {
			return err
		}
	}
}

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
