package object

import (
	"context"
	"errors"
	"time"

	"shardwalk/internal/system/timing"
)

// A re-encode waits for up to reencodeRetryTimeout for a disk that it needs, which is long enough for the restart of a node.
const reencodeRetryTimeout, reencodeRetryInterval = 15 * time.Second, 250 * time.Millisecond

// reencodeReader reads a segment with fewer than k + P shards, which a fault within parity can make unreadable while it lasts.
type reencodeReader struct {
	*Reader
	store   *Store
	ctx     context.Context
	segment storedSegment
	offset  int64
}

func (s *Store) newReencodeReader(ctx context.Context, segment storedSegment) *reencodeReader {
	reader := &reencodeReader{store: s, ctx: ctx, segment: segment}
	reader.openRest()
	return reader
}

func (r *reencodeReader) openRest() {
	source := &shardSource{store: r.store, set: r.segment.set}
	r.Reader = r.store.newSegmentReader(r.ctx, source, segmentCursor{first: r.segment}, Range{Offset: r.offset, Length: r.segment.size - r.offset})
	if r.Range.Length > 0 {
		r.startLeaseRenewal()
	}
}

// Read implements io.Reader.
func (r *reencodeReader) Read(buffer []byte) (int, error) {
	for deadline := (time.Time{}); ; r.openRest() {
		size, err := r.Reader.Read(buffer)
		r.offset += int64(size)
		isTransient := errors.Is(err, ErrUnreadable) && !errors.Is(err, ErrShardsLost) && r.store.client.ReachesQuorum(r.segment.set)
		if isTransient && deadline.IsZero() {
			deadline = time.Now().Add(reencodeRetryTimeout)
		}
		if !isTransient || time.Now().After(deadline) || !timing.Sleep(r.ctx, reencodeRetryInterval) {
			return size, err
		}
		r.Close()
	}
}

// Close closes the current Reader. A deferred call of the promoted method would close the first.
func (r *reencodeReader) Close() { r.Reader.Close() }
