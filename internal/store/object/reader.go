package object

import (
	"context"
	"errors"
	"io"
	"time"

	"shardwalk/internal/disk/record"
	"shardwalk/internal/store/erasure"
)

// readaheadStripes is the number of stripes that a reader fetches at once while the budget has spare units.
const readaheadStripes = 8

// Reader reads a range of one version of an object. It must be closed, and is not safe for concurrent use.
// While it is open, the disks keep that version's shard files, even after an overwrite.
type Reader struct {
	Info  *Info
	Range Range

	key     record.Key
	current extent
	err     error

	// The other fields are set only for data in segments.
	ctx        context.Context
	cancel     context.CancelFunc
	leaseTimer *time.Timer
	source     *shardSource
	budget     *budget
	// The unrequested bytes start at unrequested.Offset from the beginning of segments[0].
	segments    []storedSegment
	unrequested Range
	// Each fetch holds a unit of the budget, and so does current if holdsUnit is set.
	fetches   []chan extent
	holdsUnit bool
}

// extent is the bytes [start, end) of a stripe, or the error of reading them.
type extent struct {
	stripe     erasure.Stripe
	blocks     erasure.Blocks
	start, end int
	err        error
}

func (s *Store) newSegmentReader(ctx context.Context, source *shardSource, segments []storedSegment, span Range) *Reader {
	reader := &Reader{Range: span, source: source, budget: &s.downloadBudget, segments: segments, unrequested: span}
	reader.ctx, reader.cancel = context.WithCancel(ctx)
	return reader
}

// Read implements io.Reader, for copies. It never waits for the download budget, because its caller holds a
// unit of the upload budget, for which other copies wait while they hold theirs.
func (r *Reader) Read(buffer []byte) (int, error) {
	data, err := r.peek(false)
	count := copy(buffer, data)
	r.current.start += count
	return count, err
}

// CopyTo writes the rest of the range without an intermediate copy. interrupt, which may be nil, is like
// Body.Interrupt, for writer.Write.
func (r *Reader) CopyTo(writer io.Writer, interrupt func()) error {
	for {
		data, err := r.peek(true)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var count int
		if r.holdsUnit {
			r.budget.runTransfer(interrupt, func() { count, err = writer.Write(data[:min(len(data), clientTransferSize)]) })
		} else {
			count, err = writer.Write(data)
		}
		if r.current.start += count; err != nil {
			return err
		}
	}
}

// Close releases the reader's buffers.
func (r *Reader) Close() {
	if r.cancel != nil {
		r.cancel()
	}
	if r.leaseTimer != nil {
		r.leaseTimer.Stop()
	}
	r.releaseCurrent()
	for range r.fetches {
		r.budget.release()
	}
	r.fetches, r.err = nil, io.ErrClosedPipe
}

// peek returns the next bytes without consuming them.
func (r *Reader) peek(waitsForBudget bool) ([]byte, error) {
	if r.err == nil && r.current.start == r.current.end {
		r.err = r.advance(waitsForBudget)
	}
	if r.err != nil {
		return nil, r.err
	}
	return r.current.stripe.SliceData(r.current.blocks, r.current.start, r.current.end), nil
}

func (r *Reader) releaseCurrent() {
	if r.holdsUnit {
		releaseBlocks(r.current.blocks)
		r.budget.release()
	}
	r.current, r.holdsUnit = extent{}, false
}

// advance makes the next stripe current.
func (r *Reader) advance(waitsForBudget bool) error {
	r.releaseCurrent()
	if len(r.fetches) == 0 {
		if r.unrequested.Length == 0 {
			return io.EOF
		}
		if !waitsForBudget {
			r.budget.acquireImmediately()
		} else if err := r.budget.acquire(r.ctx); err != nil {
			return err
		}
		r.startFetch()
	}
	for len(r.fetches) < readaheadStripes && r.unrequested.Length > 0 && r.budget.tryAcquireSpare() {
		r.startFetch()
	}
	r.current, r.fetches, r.holdsUnit = <-r.fetches[0], r.fetches[1:], true
	return r.current.err
}

func (r *Reader) startFetch() {
	for r.unrequested.Offset >= r.segments[0].size {
		r.unrequested.Offset -= r.segments[0].size
		r.segments = r.segments[1:]
	}
	stored := &r.segments[0]
	next := extent{stripe: r.source.store.getCode(stored.segment).FindStripe(stored.size, r.unrequested.Offset)}
	next.start = int(r.unrequested.Offset - next.stripe.Offset)
	length := min(int64(next.stripe.Size-next.start), r.unrequested.Length)
	next.end = next.start + int(length)
	r.unrequested = Range{Offset: r.unrequested.Offset + length, Length: r.unrequested.Length - length}

	fetched := make(chan extent, 1)
	r.fetches = append(r.fetches, fetched)
	go func() {
		next.blocks, next.err = r.source.readStripe(r.ctx, stored, next.stripe, next.stripe.GetDataShards(next.start, next.end))
		fetched <- next
	}()
}
