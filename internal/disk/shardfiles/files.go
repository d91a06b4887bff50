package shardfiles

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"shardwalk/internal/disk/badsector"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/record"
)

// HasFiles reports whether the end of each of a write's files is readable.
func (s *Store) HasFiles(id record.WriteID, segments []diskapi.Segment) bool {
	for _, segment := range segments {
		if err := s.ProbeFile(id, segment); err != nil {
			s.disk.NoteFailedRead(diskapi.SegmentID{WriteID: id, Index: segment.Index}, err)
			return false
		}
	}
	return true
}

// ProbeFile reads the last byte of a file. The error is that of the file system.
func (s *Store) ProbeFile(id record.WriteID, segment diskapi.Segment) error {
	target := badsector.Read{Segment: diskapi.SegmentID{WriteID: id, Index: segment.Index}}
	return s.disk.BadSectors.ProbeFile(s.fileSystem, target, s.FindPath(id, segment.Index), segment.Size)
}

func (s *Store) readFile(path string, request *diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error) {
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := diskapi.NewBlock(request.Size)
	if size, err := file.ReadAt(data, request.Offset); size < len(data) {
		return nil, err
	}
	if request.Slice != (diskapi.Slice{}) {
		data = request.Slice.Cut(data)
	}
	return &diskapi.ReadSegmentReply{Data: data}, nil
}

// SyncSegments links and syncs a pinned write's files, and returns those that the disk does not hold in full.
// With requiresCoverage a file counts only if this boot wrote each of its bytes: a file of the right size
// can have holes from a lost request or a crash. Without it, a file that this boot has not written counts too.
func (s *Store) SyncSegments(id record.WriteID, segments []diskapi.Segment, requiresCoverage bool) ([]uint32, error) {
	defer s.disk.ApplySlowdown(time.Now())
	if err := errors.Join(s.disk.VerifyDirectory(), s.createDirectory(id)); err != nil {
		return nil, s.containWriteError(id, err)
	}
	var missing []uint32
	linkable := linkableFiles{}
	for _, segment := range segments {
		var isHeld bool
		var err error
		if segment.LinkFrom != nil {
			isHeld, err = s.linkSegment(id, segment, linkable)
		} else if err = s.publishStagedFile(id, segment); err == nil && (s.isCovered(id, segment) || !requiresCoverage && s.getCoveredEnd(id, segment.Index) == 0) {
			if isHeld, err = s.hasExactSize(id, segment); !isHeld && s.MeasureFile(id, segment.Index) > segment.Size {
				s.disk.BadSectors.SetUnwritable(diskapi.SegmentID{WriteID: id, Index: segment.Index}, true) // vfs.FS cannot truncate.
			}
		}
		if err != nil {
			return nil, s.containWriteError(id, err)
		}
		if !isHeld {
			missing = append(missing, segment.Index)
		}
	}
	// The sync follows the checks, so it includes every write that they counted.
	if err := s.syncWrite(id); err != nil {
		return nil, err
	}
	if err := s.containWriteError(id, drive.SyncDirectory(s.fileSystem, s.getDirectory(s.generation, id))); err != nil {
		return missing, err
	}
	for _, segment := range segments {
		if !slices.Contains(missing, segment.Index) && s.isCovered(id, segment) {
			s.disk.BadSectors.ClearSegment(diskapi.SegmentID{WriteID: id, Index: segment.Index})
			s.removeEarlierCopies(id, segment)
		}
	}
	return missing, nil
}

func (s *Store) hasExactSize(id record.WriteID, segment diskapi.Segment) (bool, error) {
	path := s.FindPath(id, segment.Index)
	info, err := s.fileSystem.Stat(path)
	if err != nil && path != s.GetPath(s.generation, id, segment.Index) {
		return false, nil
	}
	return err == nil && info.Size() == segment.Size, drive.IgnoreNotExist(err)
}

// linkableFiles caches, for each source of one write, the segment indexes that may be linked.
type linkableFiles map[record.WriteID]map[uint32]bool

func (s *Store) linkSegment(id record.WriteID, segment diskapi.Segment, linkable linkableFiles) (isHeld bool, err error) {
	if sourceID := segment.LinkFrom.WriteID; linkable[sourceID] == nil {
		source, err := s.disk.LookUpReferences(sourceID)
		if err != nil {
			return false, err
		}
		// Only a file that a whole payload lists is known to be synced and to have no holes.
		linkable[sourceID] = map[uint32]bool{}
		for _, listed := range source.Segments {
			linkable[sourceID][listed.Index] = !source.IsMissing
		}
	}
	if !linkable[segment.LinkFrom.WriteID][segment.LinkFrom.Index] {
		return false, nil
	}
	path := s.GetPath(s.generation, id, segment.Index)
	err = s.fileSystem.Link(s.FindPath(segment.LinkFrom.WriteID, segment.LinkFrom.Index), path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EMLINK) {
		return false, nil
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		if !s.HasFiles(segment.LinkFrom.WriteID, []diskapi.Segment{{Index: segment.LinkFrom.Index, Size: segment.Size}}) {
			return false, nil
		}
		return false, err
	}
	return s.hasExactSize(id, segment)
}

// MeasureFile returns the size of a shard file, or zero if that is unknown.
func (s *Store) MeasureFile(id record.WriteID, index uint32) int64 {
	info, err := s.fileSystem.Stat(s.FindPath(id, index))
	if err != nil {
		return 0
	}
	return info.Size()
}

// WriteSegment writes a part of a file, and renews the lease of an upload. SyncSegments makes it durable.
func (s *Store) WriteSegment(request *diskapi.WriteSegmentRequest) error {
	id, index := request.Segment.WriteID, request.Segment.Index
	s.PinAndWait(id, []diskapi.Segment{{Index: index}})
	timeout := uploadLeaseDuration
	if request.IsRebuild || request.Key == "" { // The copy of a move names no key.
		timeout = UnpreparedTimeout
	}
	defer s.Unpin(id, timeout)
	return s.containWriteError(id, s.writeFile(request))
}

// ReadSegment reads a part of a file, and extends its grace period. The error is that of the file system.
func (s *Store) ReadSegment(request *diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error) {
	s.extendGracePeriod(request.Segment.WriteID)
	id, index := request.Segment.WriteID, request.Segment.Index
	var reply *diskapi.ReadSegmentReply
	path := s.FindPath(id, index)
	target := badsector.Read{Segment: request.Segment, Start: request.Offset, End: request.Offset + int64(request.Size)}
	err := s.disk.BadSectors.RunRead(target, func() (err error) {
		reply, err = s.readFile(path, request)
		return err
	})
	// A damaged or partial file must not hide an intact one.
	for generation := s.generation - 1; reply == nil && generation >= 0; generation-- {
		if earlierPath := s.GetPath(generation, id, index); earlierPath != path {
			reply, _ = s.readFile(earlierPath, request) // The first error is reported.
		}
	}
	if reply != nil {
		return reply, nil
	}
	return nil, err
}

// LinkFromStore makes a file a hard link to that of source, and reports whether that worked. SyncSegments makes it durable.
func (s *Store) LinkFromStore(source *Store, segment diskapi.SegmentID) bool {
	return s.LinkFromWrite(source, segment.WriteID, segment)
}

// LinkFromWrite is LinkFromStore for the file that source has with the same index under sourceID.
func (s *Store) LinkFromWrite(source *Store, sourceID record.WriteID, segment diskapi.SegmentID) bool {
	id := segment.WriteID
	s.PinAndWait(id, []diskapi.Segment{{Index: segment.Index}})
	defer s.Unpin(id, UnpreparedTimeout)
	path := s.GetPath(s.generation, id, segment.Index)
	return errors.Join(s.disk.VerifyDirectory(), s.createDirectory(id)) == nil && drive.IgnoreNotExist(s.fileSystem.Remove(path)) == nil &&
		s.fileSystem.Link(source.FindPath(sourceID, segment.Index), path) == nil
}
