package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// maxDecodedRunStripes bounds a run, of which its decoder holds k shards.
	maxDecodedRunStripes = 8
	// maxDelegatedStripes bounds what other nodes decode at once for one node, and so their memory and queues. Fewer than
	// fullDecoderNodeCount nodes get a part of it. journal/decisions/growth/rebuild-runs.md has the measurements.
	maxDelegatedStripes, fullDecoderNodeCount = 128, 8
	// decodeWindow is the number of runs of one payload that other nodes decode at once. Several targets share it, down to minDecodeWindow.
	decodeWindow, minDecodeWindow = 4, 2
	// A rebuild waits for an unreachable source for as long as it has run so far, up to maxRebuildRetryTime.
	maxRebuildRetryTime, rebuildRetryInterval = time.Minute, time.Second
)

// StepStarter waits until a rebuild may decode stripes with byteCount bytes of the object, or longByteCount if the step may be long.
type StepStarter = func(ctx context.Context, byteCount, longByteCount int) (background.Step, error)

// Register adds the store's methods to mux.
func (s *Store) Register(mux *rpc.Mux) {
	diskapi.DecodeBlock.HandleInline(mux, func(request *diskapi.DecodeBlockRequest, respond func(*diskapi.DecodeBlockReply, error)) {
		go func() {
			ctx, cancel := context.WithTimeout(cmp.Or(s.client.Lifetime, context.Background()), diskapi.DecodeBlock.Timeout)
			defer cancel()
			reply, err := s.decodeBlock(ctx, request)
			if respond(reply, err); err == nil {
				for _, run := range reply.Runs {
					run.Release()
				}
			}
		}()
	})
}

func (s *Store) decodeBlock(ctx context.Context, request *diskapi.DecodeBlockRequest) (*diskapi.DecodeBlockReply, error) {
	set, targets := request.Set, request.Targets
	if !s.layout.GetPlacement().IsServing(set) {
		return nil, fmt.Errorf("%w: set %d does not serve", diskapi.ErrMoving, set)
	}
	if targets&^s.layout.AllDisks() != 0 || request.DataShards < 1 || request.DataShards > s.layout.SetSize() || request.Offset < 0 || request.Offset >= request.SegmentSize ||
		request.StripeCount < 1 || request.StripeCount > maxDecodedRunStripes {
		return nil, fmt.Errorf("%w: targets=%#x, dataShards=%d, offset=%d, stripeCount=%d, segmentSize=%d",
			rpc.ErrBadRequest, targets, request.DataShards, request.Offset, request.StripeCount, request.SegmentSize)
	}
	source := &shardSource{store: s, set: set, key: request.Key, stored: request.Record, local: s.selectLocalDisks(set)}
	source.avoided.Store(uint32(request.Avoided))
	source.reported.Store(uint32(request.Reported))
	stored := &storedSegment{
		segment: segment{size: request.SegmentSize, dataShards: request.DataShards, seed: request.Seed}, set: set,
		file: diskapi.SegmentID{WriteID: request.Record.Version.WriteID, Index: request.SegmentIndex}, dropped: targets,
	}
	run := s.getCode(stored.segment).FindRun(stored.size, request.Offset, request.StripeCount)
	blocks, err := source.readStripe(ctx, stored, run, targets)
	if err != nil {
		return nil, err
	}
	defer releaseBlocks(blocks)
	reply := &diskapi.DecodeBlockReply{Avoided: layout.DiskMask(source.avoided.Load()), Reported: layout.DiskMask(source.reported.Load())}
	for target := range targets.All() {
		reply.Runs = append(reply.Runs, run.AppendStored(blocks[target][:0], target, blocks[target]))
		blocks[target] = nil
	}
	return reply, nil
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
	// live are the targets that have not been dropped, and cause is why the last one was.
	live  layout.DiskMask
	cause error
	// writer is that of the current segment.
	writer *shardWriter
}

// newRebuild delegates only the usual case, so that a failure or a second source has a single implementation.
func (p *payload) newRebuild(targets layout.DiskMask, startStep StepStarter) *rebuild {
	r := &rebuild{payload: p, startStep: startStep, startTime: time.Now(), live: targets}
	if p.parent == nil && !p.isUncommitted {
		r.decoders = p.store.layout.AllDisks() &^ targets
	}
	return r
}

// pendingRun is a run of stripes that a node may be decoding.
type pendingRun struct {
	stored *storedSegment
	run    erasure.Stripe
	// reply is nil unless the node of decoder decodes the blocks of targets. It receives nil if that fails.
	reply   chan *diskapi.DecodeBlockReply
	decoder layout.DiskIndex
	targets layout.DiskMask
}

// rebuildSegments writes the files of segments to the disks in r.live, and drops those that fail.
func (r *rebuild) rebuildSegments(ctx context.Context, segments []storedSegment) error {
	var window []pendingRun
	for index := range segments {
		stored := &segments[index]
		for offset := int64(0); offset < stored.size; {
			if len(window) >= max(decodeWindow/r.live.Count(), minDecodeWindow) {
				if err := r.writeRun(ctx, window[0]); err != nil {
					return err
				}
				window = window[1:]
			}
			stored.dropped = r.live
			pending := pendingRun{stored: stored}
			if err := r.startDecoding(ctx, &pending, offset); err != nil {
				return err
			}
			window, offset = append(window, pending), offset+int64(pending.run.GetRunSize())
		}
	}
	for _, pending := range window {
		if err := r.writeRun(ctx, pending); err != nil {
			return err
		}
	}
	return r.flushWriter(ctx)
}

// flushWriter waits for the writes in progress.
func (r *rebuild) flushWriter(ctx context.Context) error {
	if r.writer == nil {
		return nil
	}
	if err := r.writer.flush(ctx); err != nil {
		return err
	}
	if r.live != r.writer.live {
		r.live, r.cause = r.writer.live, errors.Join(fmt.Errorf("a disk was dropped from segment %d", r.writer.file.Index), r.writer.cause)
	}
	return nil
}

// writeRun writes what another node has decoded, if that is intact. Otherwise it decodes each stripe itself.
func (r *rebuild) writeRun(ctx context.Context, pending pendingRun) error {
	// A disk writes one block of a payload at a time, so a queue of runs would only take the memory that uploads need there.
	if err := r.flushWriter(ctx); err != nil {
		return err
	}
	if file := pending.stored.file; r.writer == nil || r.writer.file != file {
		r.writer = &shardWriter{store: r.store, set: r.set, key: r.key, file: file, isRebuild: true, live: r.live, minCount: 1, sufficientCount: r.live.Count()}
	}
	if blocks := r.receiveRun(ctx, pending); blocks != nil {
		return r.writer.write(ctx, pending.run, blocks, func() { releaseBlocks(blocks) })
	}
	for _, stripe := range pending.run.SplitRun() {
		uncountedBytes := stripe.Size
		if pending.reply != nil {
			uncountedBytes = 0
		}
		blocks, err := r.decodeStripe(ctx, pending.stored, stripe, uncountedBytes)
		if err != nil {
			return err
		}
		if err := r.writer.write(ctx, stripe, blocks, func() { releaseBlocks(blocks) }); err != nil {
			return err
		}
	}
	return nil
}

// selectDecoder returns the next one of decoders whose disk and node seem to work. There is none for a stripe that
// seems unreadable, because the attempt would be repeated locally, and a bad sector is slow to read.
func (r *rebuild) selectDecoder(stored *storedSegment) (_ layout.DiskIndex, found bool) {
	sources := r.store.client.ReadHealth.GetHealthy(r.set) &^ stored.dropped &^ layout.DiskMask(r.avoided.Load())
	if sources.Count() < stored.dataShards || sources&r.decoders == 0 {
		return 0, false
	}
	candidates := slices.Collect((sources & r.decoders).All())
	return candidates[r.store.delegatedRunCount.Add(1)%uint32(len(candidates))], true
}

func (r *rebuild) countDecoderNodes() int {
	var nodes []layout.NodeIndex
	for index := range r.decoders.All() {
		nodes = append(nodes, r.store.layout.GetNode(r.getDisk(index)))
	}
	slices.Sort(nodes)
	return len(slices.Compact(nodes))
}

// startDecoding sets pending.run to the run at offset, and pending.reply unless no other node can decode it.
// A run has about 1 MiB of each shard, for which a source takes one call, wake-up and seek. Beside clients it is a single
// stripe, because their calls queue behind it on each link, and the scheduler's share counts steps of any size.
func (r *rebuild) startDecoding(ctx context.Context, pending *pendingRun, offset int64) error {
	stored, code := pending.stored, r.store.getCode(pending.stored.segment)
	pending.run = code.FindRun(stored.size, offset, min(max(r.store.layout.SetSize()/2, 1), maxDecodedRunStripes))
	decoder, found := r.selectDecoder(stored)
	if !found {
		return nil
	}
	stripeWeight := int64(max(fullDecoderNodeCount/r.countDecoderNodes(), 1))
	weight := int64(1+pending.run.FollowingCount) * stripeWeight
	if err := r.store.delegatedStripes.Acquire(ctx, weight); err != nil {
		return err
	}
	step, err := r.startStep(ctx, pending.run.Size, pending.run.GetRunSize())
	if err != nil {
		r.store.delegatedStripes.Release(weight)
		return err
	}
	if !step.MayBeLong {
		r.store.delegatedStripes.Release(weight - stripeWeight)
		pending.run, weight = code.FindRun(stored.size, offset, 1), stripeWeight
	}
	request := &diskapi.DecodeBlockRequest{
		Set: r.set, Targets: r.live, Key: r.key, Record: r.stored, SegmentIndex: stored.file.Index, SegmentSize: stored.size, DataShards: stored.dataShards, Seed: stored.seed,
		Offset: pending.run.Offset, StripeCount: 1 + pending.run.FollowingCount, Avoided: layout.DiskMask(r.avoided.Load()), Reported: layout.DiskMask(r.reported.Load()),
	}
	result := make(chan *diskapi.DecodeBlockReply, 1)
	diskapi.DecodeBlock.Start(r.store.client.Transport, r.store.layout.GetNode(r.getDisk(decoder)), request, func(reply *diskapi.DecodeBlockReply, err error) {
		step.Finish()
		if r.store.delegatedStripes.Release(weight); err == nil {
			r.avoided.Or(uint32(reply.Avoided))
			r.reported.Or(uint32(reply.Reported))
		}
		result <- reply
	})
	pending.reply, pending.decoder, pending.targets = result, decoder, r.live
	return nil
}

// receiveRun returns the verified blocks that another node has decoded, or nil.
func (r *rebuild) receiveRun(ctx context.Context, pending pendingRun) erasure.Blocks {
	if pending.reply == nil {
		return nil
	}
	select {
	case reply := <-pending.reply:
		if blocks := r.verifyRun(pending, reply); blocks != nil {
			return blocks
		}
		r.decoders = r.decoders.Without(pending.decoder)
	case <-ctx.Done():
	}
	return nil
}

// verifyRun returns nil unless reply has intact blocks for all targets.
func (r *rebuild) verifyRun(pending pendingRun, reply *diskapi.DecodeBlockReply) erasure.Blocks {
	if reply == nil || len(reply.Runs) != pending.targets.Count() {
		return nil
	}
	blocks := make(erasure.Blocks, r.store.layout.SetSize())
	for position, target := range slices.Collect(pending.targets.All()) {
		var err error
		if blocks[target], err = pending.run.Verify(target, reply.Runs[position]); err != nil {
			return nil
		}
	}
	return blocks
}

// decodeStripe returns the blocks of the writer's disks.
func (r *rebuild) decodeStripe(ctx context.Context, stored *storedSegment, stripe erasure.Stripe, uncountedBytes int) (erasure.Blocks, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	step, err := r.startStep(ctx, uncountedBytes, uncountedBytes)
	if err != nil {
		return nil, err
	}
	defer step.Finish()
	deadline := time.Now().Add(min(time.Since(r.startTime), maxRebuildRetryTime).Truncate(rebuildRetryInterval))
	blocks, err := r.readStripe(ctx, stored, stripe, r.writer.live)
	for errors.Is(err, ErrUnreadable) && !errors.Is(err, ErrShardsLost) && time.Now().Before(deadline) && timing.Sleep(ctx, rebuildRetryInterval) {
		blocks, err = r.readStripe(ctx, stored, stripe, r.writer.live)
	}
	return blocks, err
}
