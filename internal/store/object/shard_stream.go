package object

import (
	"bytes"
	"context"
	"errors"
	"hash"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/erasure"
)

// pipelineDepth is the number of stripes that may wait for each stage.
const pipelineDepth = 2

var stripeBuffers = sync.Pool{New: func() any { return new([erasure.StripeBufferSize]byte) }}

// shardStream writes one new segment in three concurrent stages: reading, MD5, and encoding with sending.
type shardStream struct {
	store  *Store
	writer *shardWriter
	code   erasure.Code
	// reencodedSize is the length of the source's start that an earlier stream has written. It needs no MD5, and must not be refused.
	reencodedSize int64
	// digest receives the other bytes.
	digest hash.Hash
	// unsent are the bytes that writeFrom has read but neither hashed nor written, because it stopped early.
	unsent []byte
	// interruptIfStalled is that of the Body.
	interruptIfStalled func() bool
}

// bufferedStripe holds one unit of the upload budget until it is hashed and the disks have it.
type bufferedStripe struct {
	erasure.Stripe
	buffer *[erasure.StripeBufferSize]byte
	// referenceCount is the number of stages that have not released the stripe.
	referenceCount atomic.Int32
}

// newShardStream returns a stream whose k can be satisfied by diskCount disks.
func (s *Store) newShardStream(target quorum.Target, file diskapi.SegmentID, diskCount int) *shardStream {
	code := s.codec.NewCode(s.chooseDataShards(target.Set, diskCount), computeSeed(file))
	writer := &shardWriter{
		store: s, set: target.Set, key: target.Key, file: file, isRebuild: target.IsReproposal(), live: s.layout.AllDisks(),
		minCount: s.layout.Quorum(), sufficientCount: code.DataShards + s.layout.Parity(), dataShards: code.DataShards,
	}
	return &shardStream{store: s, writer: writer, code: code}
}

// writeFrom writes source, and reports whether it has reached its end. It stops earlier, but only beyond reencodedSize, if
// the segment could not survive P more failures. The files are not synced, and may be too few for I1.
func (s *shardStream) writeFrom(ctx context.Context, source io.Reader) (_ storedSegment, isEnd bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer s.store.newLease(s.writer.set, s.writer.file.WriteID).startRenewal(ctx, diskapi.RenewUpload, leaseRenewalInterval)()
	toHash, toSend := make(chan *bufferedStripe, pipelineDepth), make(chan *bufferedStripe, pipelineDepth)
	var stages sync.WaitGroup
	stages.Go(func() {
		for stripe := range toHash {
			if start := max(s.reencodedSize-stripe.Offset, 0); start < int64(stripe.Size) {
				s.digest.Write(stripe.buffer[start:stripe.Size])
			}
			s.release(stripe)
		}
	})
	stages.Go(func() {
		for stripe := range toSend {
			if err := s.writer.write(ctx, stripe.Stripe, stripe.Encode(stripe.buffer[:]), func() { s.release(stripe) }); err != nil {
				cancel(err)
			}
		}
		if err := s.writer.flush(ctx); err != nil {
			cancel(err)
		}
	})

	var size int64
	for !isEnd && ctx.Err() == nil && !s.stopsAt(size) {
		stripe, err := s.readStripe(ctx, source, size)
		if isEnd = errors.Is(err, io.EOF); err != nil && !isEnd {
			cancel(err)
		}
		if stripe != nil && s.stopsAt(size) {
			s.unsent = bytes.Clone(stripe.buffer[:stripe.Size])
			stripe.referenceCount.Store(1)
			s.release(stripe)
		} else if stripe != nil {
			size += int64(stripe.Size)
			stripe.referenceCount.Store(2)
			toHash <- stripe
			toSend <- stripe
		}
	}
	close(toHash)
	close(toSend)
	stages.Wait()

	stored := storedSegment{
		segment: segment{size: size, dataShards: s.code.DataShards, seed: s.code.Seed},
		set:     s.writer.set, file: s.writer.file, dropped: s.store.layout.AllDisks() &^ s.writer.live,
	}
	err := context.Cause(ctx)
	if err != nil {
		s.store.abandonSegment(stored)
	}
	return stored, isEnd, err
}

// stopsAt reports whether the stripe at offset is left to the next stream. Once true, it stays so.
func (s *shardStream) stopsAt(offset int64) bool {
	return offset > s.reencodedSize && s.writer.needsReencode()
}

// readStripe returns the stripe at offset, if source has any byte of it, and the error that ended source.
func (s *shardStream) readStripe(ctx context.Context, source io.Reader, offset int64) (*bufferedStripe, error) {
	// The first byte is read without a buffer, so a client that sends nothing holds no unit of the budget.
	var first [1]byte
	count, readErr := fillBuffer(source, first[:])
	if count == 0 {
		return nil, readErr
	}
	if err := s.store.uploadBudget.acquire(ctx, offset > 0 || s.reencodedSize > 0); err != nil {
		return nil, err
	}
	stripe := &bufferedStripe{
		Stripe: erasure.Stripe{Code: s.code, Offset: offset, Size: count},
		buffer: stripeBuffers.Get().(*[erasure.StripeBufferSize]byte),
	}
	stripe.buffer[0] = first[0]
	s.store.uploadBudget.addHolder(s)
	defer s.store.uploadBudget.removeHolder(s)
	maySpill, startTime := s.interruptIfStalled != nil && s.store.options.SpillDirectory != "", time.Now()
	for stripeSize := s.code.GetStripeSize(); stripe.Size < stripeSize && readErr == nil && !s.stopsAt(offset); {
		if maySpill && time.Since(startTime) >= spillDelay && s.store.uploadBudget.hasWaiters() {
			maySpill, readErr = false, s.spillStripe(ctx, source, stripe)
			continue
		}
		count, readErr = source.Read(stripe.buffer[stripe.Size:stripeSize])
		stripe.Size += count
	}
	return stripe, readErr
}

// reclaim implements holder. An upload that makes progress spills its stripe by itself, so only a stalled one is interrupted.
func (s *shardStream) reclaim() bool { return s.interruptIfStalled != nil && s.interruptIfStalled() }

// fillBuffer differs from io.ReadFull in that it keeps every error of source, and io.EOF, as it is.
func fillBuffer(source io.Reader, buffer []byte) (size int, err error) {
	for size < len(buffer) && err == nil {
		var count int
		count, err = source.Read(buffer[size:])
		size += count
	}
	return size, err
}

func (s *shardStream) release(stripe *bufferedStripe) {
	if stripe.referenceCount.Add(-1) == 0 {
		stripeBuffers.Put(stripe.buffer)
		s.store.uploadBudget.release()
	}
}
