package disk

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/shardfiles"
	"shardwalk/internal/record"
)

// maxSegmentReadSize bounds the memory of one ReadSegment.
const maxSegmentReadSize = 64 << 20

// maxSegmentOffset is far above the largest shard, and below any file system's limit.
const maxSegmentOffset = 1 << 40

func (d *Disk) lookUpReferences(id record.WriteID) (found shardfiles.References, err error) {
	err = d.readIndex(keyspace.NewLookupOptions(), func(index reader) error {
		prepared, prepareErr := keyspace.LookUp(index.Iterator, keyspace.Prepare.EncodeWriteID(id))
		lacksSegments := len(prepared) > 0 && prepared[0] != 0
		missing, missingErr := keyspace.LookUp(index.Iterator, keyspace.Missing.EncodeWriteID(id))
		value, segmentsErr := keyspace.LookUp(index.Iterator, keyspace.Segments.EncodeWriteID(id))
		segments, decodeErr := keyspace.DecodeSegments(value)
		found = shardfiles.References{Segments: segments, IsPrepared: prepared != nil, IsMissing: missing != nil || lacksSegments}
		return errors.Join(prepareErr, missingErr, segmentsErr, decodeErr)
	})
	return found, err
}

// RemoveShardFiles deletes the files that the index lists for a write, unless the start bootID has ended. It writes
// nothing, so it works on an exhausted drive. The caller must know that the write can no longer win (I4).
func (h *Host) RemoveShardFiles(id layout.DiskID, bootID uint64, writeID record.WriteID) error {
	d, err := h.GetDisk(id)
	if err != nil {
		return err
	}
	found, err := d.lookUpReferences(writeID)
	if err = cmp.Or(err, d.view.Load().checkBootID(bootID)); err != nil || len(found.Segments) == 0 {
		return err
	}
	indexes := make([]uint32, len(found.Segments))
	for position, segment := range found.Segments {
		indexes[position] = segment.Index
	}
	return d.containError(d.shards.RemoveFiles(writeID, indexes))
}

// leftoverSearch repeats FindLeftovers until it is complete.
type leftoverSearch struct {
	disk       *Disk
	isComplete bool
	// changeCount is view.missingPayloadChangeCount before the last search. nextTime is zero before the first.
	changeCount uint64
	nextTime    time.Time
}

// searchIfDue does not wait for missing payloads, whose rebuild may need the space that it frees.
func (s *leftoverSearch) searchIfDue() error {
	const pauseFactor = 32 // It keeps repeated searches from taking much of the drive's time.
	current, start := s.disk.view.Load(), time.Now()
	isDue := s.nextTime.IsZero() || current.missingPayloadChangeCount != s.changeCount && start.After(s.nextTime)
	// Until it has all records and prepares, a disk that has lost state does not know which shard files it needs (I4).
	if s.isComplete || !isDue || current.state.HasLostState {
		return nil
	}
	isComplete, err := s.disk.shards.FindLeftovers()
	if err == nil {
		s.isComplete, s.changeCount, s.nextTime = isComplete, current.missingPayloadChangeCount, start.Add(pauseFactor*time.Since(start))
	}
	return err
}

func (d *Disk) startSegmentWrite(request *diskapi.WriteSegmentRequest, respond func(*diskapi.EmptyReply, error)) {
	d.tasks.startShardWrite(len(request.Data), func(err error) {
		if err != nil {
			respond(nil, err)
			return
		}
		respond(d.writeSegment(request, false))
	})
}

func (d *Disk) writeSegment(request *diskapi.WriteSegmentRequest, usesReserve bool) (*diskapi.EmptyReply, error) {
	defer request.Data.Release()
	if request.Offset < 0 || request.Offset > maxSegmentOffset {
		return nil, fmt.Errorf("%w: segment offset %d is outside 0 to %d", rpc.ErrBadRequest, request.Offset, int64(maxSegmentOffset))
	}
	if request.IsRebuild {
		request.Segment.Index = d.shards.SelectRebuildIndex(request.Segment)
	}
	if err := d.reserveSegmentSpace(request); err != nil && !usesReserve {
		return nil, err
	}
	defer d.applySlowdown(time.Now())
	if err := d.shards.WriteSegment(request); err != nil {
		return nil, err
	}
	return &diskapi.EmptyReply{}, nil
}

func (d *Disk) readSegment(request *diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error) {
	if request.Offset < 0 || request.Size < 0 || request.Size > maxSegmentReadSize {
		return nil, fmt.Errorf("%w: segment read has offset=%d, size=%d; the maximum size is %d", rpc.ErrBadRequest, request.Offset, request.Size, maxSegmentReadSize)
	}
	if slice := request.Slice; slice != (diskapi.Slice{}) && (slice.Start < 0 || slice.Start >= slice.End || slice.End > request.Size-diskapi.ChecksumSize) {
		return nil, fmt.Errorf("%w: segment read has a slice with start=%d, end=%d in a stored block of size=%d", rpc.ErrBadRequest, slice.Start, slice.End, request.Size)
	}
	defer d.applySlowdown(time.Now())
	reply, err := d.shards.ReadSegment(request)
	if err == nil {
		return reply, nil
	}
	// One bad sector does not take the disk offline.
	d.readChecker.noteFailedSegmentRead(request.Segment, err)
	return nil, fmt.Errorf("read %d bytes at %d of write %s segment %d: %w", request.Size, request.Offset, request.Segment.WriteID, request.Segment.Index, d.classifyReadError(err))
}

func (d *Disk) changeLease(request *diskapi.LeaseRequest, respond func(*diskapi.EmptyReply, error)) {
	d.shards.ChangeLease(request)
	respond(&diskapi.EmptyReply{}, nil)
}
