package object

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"hash"
	"io"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/erasure"
)

// storedSegment is a segment and the files that hold it.
type storedSegment struct {
	segment
	set  layout.SetIndex
	file diskapi.SegmentID
	// dropped are the disks whose file is known to be incomplete.
	dropped layout.DiskMask
	// isCommitted is set if a record lists the files, so that a move takes them along.
	isCommitted bool
}

// locateSegments returns the segments of a committed payload.
func locateSegments(set layout.SetIndex, writeID record.WriteID, segments []segment) []storedSegment {
	stored := make([]storedSegment, len(segments))
	for index, segment := range segments {
		stored[index] = storedSegment{segment: segment, set: set, file: diskapi.SegmentID{WriteID: writeID, Index: uint32(index)}, isCommitted: true}
	}
	return stored
}

func (s *Store) getCode(segment segment) erasure.Code {
	return s.codec.NewCode(segment.dataShards, segment.seed)
}

// listFiles returns the files of the payload of writeID, linking those that belong to another write.
func (s *Store) listFiles(writeID record.WriteID, segments []storedSegment) []diskapi.Segment {
	files := make([]diskapi.Segment, 0, len(segments))
	for index := range segments {
		stored := &segments[index]
		file := diskapi.Segment{Index: uint32(index), Size: s.getCode(stored.segment).GetShardSize(stored.size)}
		if stored.file.WriteID != writeID {
			file.LinkFrom = &stored.file
		}
		if stored.size > 0 {
			files = append(files, file)
		}
	}
	return files
}

// segmentedWrite commits an object or a part whose data is in shard files. Each attempt has a new write id and
// links the files of earlier attempts or of parts, so the write can be repeated after its bucket was fenced.
type segmentedWrite struct {
	store    *Store
	summary  record.Summary
	header   payloadHeader
	segments []storedSegment
	// unprepared are the disks that did not confirm the last Prepare.
	unprepared layout.DiskMask
	// isLinkOnly makes the write fail with errNeedsReencode where it would encode a segment again.
	isLinkOnly bool
	// superseded discards the prepare of each attempt that has re-encoded instead of committing.
	superseded map[record.WriteID]func()
}

// commitBody streams source as the only segment, unless an earlier call has done so, and commits it.
func (w *segmentedWrite) commitBody(ctx context.Context, target quorum.Target, source io.Reader, body *Body) error {
	store := w.store
	write := store.client.BeginWrite(target)
	defer write.WatchKey(ctx)()
	if w.segments == nil {
		digest, startMillis := md5.New(), cmp.Or(body.startMillis, store.client.Now().UnixMilli())
		var stored storedSegment
		var err error
		if write, stored, err = w.streamBody(ctx, write, source, body, digest); err != nil {
			return err
		}
		md5Sum := [md5.Size]byte(digest.Sum(nil))
		if w.header.checksum, err = body.finish(md5Sum); err != nil {
			store.abandonSegment(stored)
			return err
		}
		if body.backdate != nil {
			startMillis = body.backdate()
		}
		w.segments = []storedSegment{stored}
		w.summary = record.Summary{ETag: md5Sum, Size: stored.size}
		w.summary.ModifiedMillis, w.header.provenance.endMillis = store.readModifiedMillis(ctx, target, startMillis)
	}
	return w.commit(ctx, write)
}

// streamBody writes source as one segment, and returns the attempt that has its files. A dropped disk never rejoins a
// segment, so failures at different times would add up. The bytes so far are therefore encoded again as soon as they
// have fewer than k + P shards, and the disks that have returned take part in that.
func (w *segmentedWrite) streamBody(ctx context.Context, write *quorum.Write, source io.Reader, body *Body, digest hash.Hash) (*quorum.Write, storedSegment, error) {
	store := w.store
	for written, hadQuorum := (storedSegment{}), true; ; write = write.Restart() {
		stream := store.newShardStream(write.GetTarget(), diskapi.SegmentID{WriteID: write.ID}, store.layout.SetSize()-written.dropped.Count())
		stream.reencodedSize, stream.digest, stream.interruptIfStalled = written.size, digest, body.InterruptIfStalled
		stream.writer.expectsQuorum = hadQuorum && store.client.ReachesQuorum(write.GetTarget().Set)
		reader := store.newReencodeReader(ctx, written)
		stored, isEnd, err := stream.writeFrom(ctx, io.MultiReader(reader, source))
		reader.Close()
		// Without a quorum, a prepare would leave orphans that no clean-up removes while the outage lasts.
		if store.abandonSegment(written); err != nil || isEnd && stream.unsent == nil && stream.writer.live.Count() >= store.layout.Quorum() {
			return write, stored, err
		} else if isEnd {
			source = io.MultiReader()
		}
		source = io.MultiReader(bytes.NewReader(stream.unsent), source)
		written, hadQuorum = stored, stream.writer.hadQuorum.Load()
		store.reencodeCount.Inc()
	}
}

// commit commits the segments, starting with write, and once more after a transient failure.
func (w *segmentedWrite) commit(ctx context.Context, write *quorum.Write) (err error) {
	defer func() { w.discardSuperseded(err == nil) }()
	for {
		if write, err = w.tryCommit(ctx, write); err == nil {
			return nil
		}
		if write, err = write.Retry(ctx, err); err != nil {
			return err
		}
	}
}

// discardSuperseded frees the links of superseded attempts, which no orphan clean-up does while a disk is absent.
// Unless isCommitted, it keeps the prepares whose own files a repeated commit would link.
func (w *segmentedWrite) discardSuperseded(isCommitted bool) {
	for id, discard := range w.superseded {
		if isCommitted || !slices.ContainsFunc(w.segments, func(stored storedSegment) bool { return stored.file.WriteID == id }) {
			discard()
			delete(w.superseded, id)
		}
	}
}

// tryCommit prepares the segments under write, re-encodes those with fewer than k + P shards, and commits.
// It returns its last attempt, also with an error.
func (w *segmentedWrite) tryCommit(ctx context.Context, write *quorum.Write) (*quorum.Write, error) {
	store := w.store
	// Each round lowers the k of a segment unless it is N - 2P already, so only failing disks reach the bound.
	for range store.layout.Parity() + 2 {
		if err := w.relocateSegments(ctx, write); err != nil {
			return write, err
		}
		preparedCount, holderCounts, err := w.prepare(ctx, write)
		if err != nil {
			return write, err
		}
		surplus := store.layout.Parity()
		for index, holderCount := range holderCounts {
			surplus = min(surplus, w.getSurplus(index, holderCount))
		}
		if surplus >= 0 {
			return write, store.commitPrepared(ctx, write, &w.summary, preparedCount-surplus)
		}
		if w.isLinkOnly {
			write.Discard()
			return write, errNeedsReencode
		}
		if w.superseded == nil {
			w.superseded = map[record.WriteID]func(){}
		}
		supersededID := write.ID
		write, w.superseded[supersededID] = write.Supersede()
		for index, holderCount := range holderCounts {
			if w.getSurplus(index, holderCount) < 0 {
				if err := w.reencode(ctx, write, index, holderCount); err != nil {
					return write, err
				}
			}
		}
	}
	return write, fmt.Errorf("%w: disks of set %d keep losing the shard files of %v", quorum.ErrNoQuorum, write.GetTarget().Set, write.GetTarget().Key)
}

// relocateSegments brings the segments into the set of write. That differs from theirs after a move, or if the
// bucket was deleted and created again since it was cached.
func (w *segmentedWrite) relocateSegments(ctx context.Context, write *quorum.Write) error {
	for index := range w.segments {
		stored, set := &w.segments[index], write.GetTarget().Set
		if stored.isCommitted {
			stored.set = set
		} else if stored.set != set {
			if err := w.reencode(ctx, write, index, w.store.layout.SetSize()); err != nil {
				return err
			}
		}
	}
	return nil
}

// getSurplus returns how many more shards a segment has than I1 requires.
func (w *segmentedWrite) getSurplus(index, holderCount int) int {
	return holderCount - w.segments[index].dataShards - w.store.layout.Parity()
}

// prepare returns the number of disks that prepared the payload, and for each segment how many of them hold it.
func (w *segmentedWrite) prepare(ctx context.Context, write *quorum.Write) (preparedCount int, holderCounts []int, err error) {
	w.header.segments = make([]segment, len(w.segments))
	maxDataShards := 0
	for index := range w.segments {
		if w.segments[index].size == 0 {
			w.segments[index].dataShards = w.store.getMinDataShards()
		}
		w.header.segments[index] = w.segments[index].segment
		maxDataShards = max(maxDataShards, w.segments[index].dataShards)
	}
	payload, files := diskapi.Payload{Header: w.header.encode(write.ID)}, w.store.listFiles(write.ID, w.segments)
	write.AnnounceModifiedTime(w.summary.ModifiedMillis)
	replies, err := write.Prepare(ctx, maxDataShards+w.store.layout.Parity(), func(layout.DiskIndex) (diskapi.Payload, []diskapi.Segment) {
		return payload, files
	})
	if err != nil {
		return 0, nil, err
	}
	w.unprepared = w.store.layout.AllDisks() &^ replies.Disks
	lacking := make([]layout.DiskMask, len(w.segments))
	for disk := range replies.Disks.All() {
		for _, index := range replies.ByDisk[disk].MissingSegments {
			if int(index) < len(lacking) {
				lacking[index] = lacking[index].With(disk)
			}
		}
	}
	holderCounts = make([]int, len(w.segments))
	for index, stored := range w.segments {
		holderCounts[index] = (replies.Disks &^ lacking[index] &^ stored.dropped).Count()
	}
	return replies.Disks.Count(), holderCounts, nil
}

// reencode reads a segment back and writes it under write, with a k that diskCount disks can satisfy.
func (w *segmentedWrite) reencode(ctx context.Context, write *quorum.Write, index, diskCount int) error {
	store, old, target := w.store, w.segments[index], write.GetTarget()
	store.reencodeCount.Inc()
	reader := store.newReencodeReader(ctx, old)
	defer reader.Close()
	stream := store.newShardStream(target, diskapi.SegmentID{WriteID: write.ID, Index: uint32(index)}, diskCount)
	stream.reencodedSize, stream.writer.excluded = old.size, w.unprepared
	if target.IsReproposal() {
		stream.writer.reproposalSize = stream.code.GetShardSize(old.size)
	}
	stored, _, err := stream.writeFrom(ctx, reader)
	if err != nil {
		return fmt.Errorf("re-encode segment %d of %v: %w", index, target.Key, err)
	}
	store.abandonSegment(old)
	w.segments[index] = stored
	return nil
}
