package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/erasure"
	"shardwalk/internal/system/timing"
)

// This file rebuilds shard files. A block is decoded from k others, so a node that decoded its own would need k times
// the bandwidth and the CPU time of its drives' writes. The set's other nodes take turns instead, and send only the result.

const (
	// decodeWindow is the number of stripes of one segment that other nodes decode at once.
	decodeWindow = 4
	// A rebuild waits for an unreachable source for as long as it has run so far, up to maxRebuildRetryTime.
	maxRebuildRetryTime, rebuildRetryInterval = time.Minute, time.Second
)

// StepStarter waits until a rebuild may decode a stripe with byteCount bytes of the object.
type StepStarter = func(ctx context.Context, byteCount int) (background.Step, error)

// Register adds the store's methods to mux.
func (s *Store) Register(mux *rpc.Mux) {
	diskapi.DecodeBlock.HandleInline(mux, func(request *diskapi.DecodeBlockRequest, respond func(*diskapi.DecodeBlockReply, error)) {
		go func() {
			ctx, cancel := context.WithTimeout(cmp.Or(s.client.Lifetime, context.Background()), diskapi.DecodeBlock.Timeout)
			defer cancel()
			reply, err := s.decodeBlock(ctx, request)
			if respond(reply, err); err == nil {
				reply.Data.Release()
			}
		}()
	})
}

func (s *Store) decodeBlock(ctx context.Context, request *diskapi.DecodeBlockRequest) (*diskapi.DecodeBlockReply, error) {
	target := request.Target
	if !s.layout.GetPlacement().IsServing(target.Set) {
		return nil, fmt.Errorf("%w: set %d does not serve", diskapi.ErrMoving, target.Set)
	}
	if !s.layout.AllDisks().Has(target.Index) || request.DataShards < 1 || request.DataShards > s.layout.SetSize() || request.Offset < 0 || request.Offset >= request.SegmentSize {
		return nil, fmt.Errorf("%w: target=%v, dataShards=%d, offset=%d, segmentSize=%d", rpc.ErrBadRequest, target, request.DataShards, request.Offset, request.SegmentSize)
	}
	source := &shardSource{store: s, set: target.Set, key: request.Key, stored: request.Record, local: s.selectLocalDisks(target.Set)}
	source.avoided.Store(uint32(request.Avoided))
	source.reported.Store(uint32(request.Reported))
	stored := &storedSegment{
		segment: segment{size: request.SegmentSize, dataShards: request.DataShards, seed: request.Seed}, set: target.Set,
		file: diskapi.SegmentID{WriteID: request.Record.Version.WriteID, Index: request.SegmentIndex}, dropped: layout.DiskMask(0).With(target.Index),
	}
	stripe := s.getCode(stored.segment).FindStripe(stored.size, request.Offset)
	blocks, err := source.readStripe(ctx, stored, stripe, stored.dropped)
	if err != nil {
		return nil, err
	}
	defer releaseBlocks(blocks)
	return &diskapi.DecodeBlockReply{
		Data:    stripe.AppendStored(diskapi.NewBlock(stripe.GetStoredSize())[:0], target.Index, blocks[target.Index]),
		Avoided: layout.DiskMask(source.avoided.Load()), Reported: layout.DiskMask(source.reported.Load()),
	}, nil
}

func (s *Store) selectLocalDisks(set layout.SetIndex) (local layout.DiskMask) {
	for index := range s.layout.AllDisks().All() {
		if s.layout.GetNode(layout.DiskID{Set: set, Index: index}) == s.client.Node {
			local = local.With(index)
		}
	}
	return local
}

// rebuild is the state of one rebuild of a payload's shard files.
type rebuild struct {
	*payload
	startStep StepStarter
	startTime time.Time
	// decoders are the disks whose nodes may decode. A node that has failed once is not asked again.
	decoders layout.DiskMask
}

// newRebuild delegates only the usual case, so that a failure or a second source has a single implementation.
func (p *payload) newRebuild(targets layout.DiskMask, startStep StepStarter) *rebuild {
	r := &rebuild{payload: p, startStep: startStep, startTime: time.Now()}
	if startStep == nil {
		r.startStep = func(context.Context, int) (background.Step, error) { return background.Step{}, nil }
	}
	if targets.Count() == 1 && p.parent == nil && !p.isUncommitted {
		r.decoders = p.store.layout.AllDisks() &^ targets
	}
	return r
}

// pendingStripe is a stripe that a node may be decoding. result is nil if none is.
type pendingStripe struct {
	stripe erasure.Stripe
	result chan blockResult
}

func (r *rebuild) rebuildSegment(ctx context.Context, stored *storedSegment, writer *shardWriter) error {
	stored.dropped = writer.live
	code := r.store.getCode(stored.segment)
	var window []pendingStripe
	for offset := int64(0); offset < stored.size || len(window) > 0; window = window[1:] {
		for ; offset < stored.size && len(window) < decodeWindow; offset += int64(code.GetStripeSize()) {
			pending, err := r.startDecoding(ctx, stored, code.FindStripe(stored.size, offset))
			if err != nil {
				return err
			}
			window = append(window, pending)
		}
		blocks, err := r.finishDecoding(ctx, stored, window[0], writer.live)
		if err != nil {
			return err
		}
		if err := writer.write(ctx, window[0].stripe, blocks, func() { releaseBlocks(blocks) }); err != nil {
			return err
		}
	}
	return writer.flush(ctx)
}

// selectDecoder returns a random one of decoders whose disk and node seem to work. There is none for a stripe that
// seems unreadable, because the attempt would be repeated locally, and a bad sector is slow to read.
func (r *rebuild) selectDecoder(stored *storedSegment) (_ layout.DiskIndex, found bool) {
	sources := r.store.client.ReadHealth.GetHealthy(r.set) &^ stored.dropped &^ layout.DiskMask(r.avoided.Load())
	if sources.Count() < stored.dataShards || sources&r.decoders == 0 {
		return 0, false
	}
	candidates := slices.Collect((sources & r.decoders).All())
	return candidates[rand.IntN(len(candidates))], true
}

func (r *rebuild) startDecoding(ctx context.Context, stored *storedSegment, stripe erasure.Stripe) (pendingStripe, error) {
	decoder, found := r.selectDecoder(stored)
	if !found {
		return pendingStripe{stripe: stripe}, nil
	}
	step, err := r.startStep(ctx, stripe.Size)
	if err != nil {
		return pendingStripe{}, err
	}
	request := &diskapi.DecodeBlockRequest{
		Key: r.key, Record: r.stored, SegmentIndex: stored.file.Index, SegmentSize: stored.size, DataShards: stored.dataShards, Seed: stored.seed,
		Offset: stripe.Offset, Avoided: layout.DiskMask(r.avoided.Load()), Reported: layout.DiskMask(r.reported.Load()),
	}
	for index := range stored.dropped.All() {
		request.Target = r.getDisk(index)
	}
	result := make(chan blockResult, 1)
	diskapi.DecodeBlock.Start(r.store.client.Transport, r.store.layout.GetNode(r.getDisk(decoder)), request, func(reply *diskapi.DecodeBlockReply, err error) {
		step.Finish()
		if err != nil {
			result <- blockResult{disk: decoder, err: err}
			return
		}
		r.avoided.Or(uint32(reply.Avoided))
		r.reported.Or(uint32(reply.Reported))
		result <- blockResult{disk: decoder, data: reply.Data}
	})
	return pendingStripe{stripe, result}, nil
}

// finishDecoding returns the blocks of targets. Unless another node has sent one that is intact, it decodes them itself.
func (r *rebuild) finishDecoding(ctx context.Context, stored *storedSegment, pending pendingStripe, targets layout.DiskMask) (erasure.Blocks, error) {
	stripe, uncountedBytes := pending.stripe, pending.stripe.Size
	if pending.result != nil {
		select {
		case result := <-pending.result:
			blocks := make(erasure.Blocks, r.store.layout.SetSize())
			for target := range stored.dropped.All() {
				if result.err == nil {
					blocks[target], result.err = stripe.Verify(target, result.data)
				}
			}
			if result.err == nil {
				return blocks, nil
			}
			r.decoders, uncountedBytes = r.decoders.Without(result.disk), 0
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	step, err := r.startStep(ctx, uncountedBytes)
	if err != nil {
		return nil, err
	}
	defer step.Finish()
	deadline := time.Now().Add(min(time.Since(r.startTime), maxRebuildRetryTime).Truncate(rebuildRetryInterval))
	blocks, err := r.readStripe(ctx, stored, stripe, targets)
	for errors.Is(err, ErrUnreadable) && !errors.Is(err, ErrShardsLost) && time.Now().Before(deadline) && timing.Sleep(ctx, rebuildRetryInterval) {
		blocks, err = r.readStripe(ctx, stored, stripe, targets)
	}
	return blocks, err
}
