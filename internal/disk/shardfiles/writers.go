package shardfiles

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/record"
)

// Invariant: a shard file is synced through the descriptor that wrote it, before that is closed. Linux may forget
// a failed writeback while a file is closed, and does not report it to a descriptor opened after its first report.

// IdleWriterTimeout ends the claim of a stalled or abandoned upload on its descriptors.
const IdleWriterTimeout = 5 * time.Second

// shardWriters is the open shard files of one write.
type shardWriters struct {
	id record.WriteID
	// lock holds a token during each write and sync, and guards files.
	lock  chan struct{}
	files map[uint32]vfs.File
	// lastWrite is nil while files is empty.
	lastWrite atomic.Pointer[time.Time]
}

func newShardWriters(id record.WriteID) *shardWriters {
	return &shardWriters{id: id, lock: make(chan struct{}, 1), files: map[uint32]vfs.File{}}
}

// lockWriters returns the writers of a candidate, which the caller must unlock.
func (s *Store) lockWriters(id record.WriteID) *shardWriters {
	s.mutex.Lock()
	writers := s.candidates[id].writers
	s.mutex.Unlock()
	writers.lock <- struct{}{}
	return writers
}

func (w *shardWriters) unlock() { <-w.lock }

// writeFile writes to a file of a pinned write. While the disk has no descriptor to spare, it also syncs the file.
func (s *Store) writeFile(request *diskapi.WriteSegmentRequest) (err error) {
	id, index := request.Segment.WriteID, request.Segment.Index
	if err := errors.Join(s.disk.VerifyDirectory(), s.createDirectory(id)); err != nil {
		return err
	}
	writers := s.lockWriters(id)
	defer writers.unlock()
	file, isOverLimit := writers.files[index], false
	if file == nil {
		if file, err = s.fileSystem.OpenReadWrite(s.GetPath(s.generation, id, index), drive.BulkWriteCategory); err == nil {
			writers.files[index], isOverLimit = file, s.writerCount.Add(1) > int64(s.disk.MaxWriterCount)
		}
	}
	if writers.lastWrite.Store(new(time.Now())); err == nil {
		s.verifyCoverage(request.Segment, file)
		if request.IsRebuild { // It shares the ballast with compactions.
			file = s.disk.ShareBallast(file)
		}
		_, err = file.WriteAt(request.Data, request.Offset)
	}
	switch {
	case err == nil:
		s.addCoverage(request.Segment, byteRange{request.Offset, request.Offset + int64(len(request.Data))})
	case drive.IsOutOfSpace(err) && index&StagedIndexBit != 0:
		s.disk.LogFailedRemoval(s.abandonStaging(writers, id, index))
	case request.IsRebuild && !drive.IsOutOfSpace(err):
		// The damage that made the file unreadable can also make it unwritable. The next attempt creates another.
		s.clearCoverage(request.Segment)
		if index&StagedIndexBit == 0 {
			s.disk.BadSectors.SetUnwritable(request.Segment, true) // A slow failure has ended this boot.
		}
		_ = s.closeWriter(writers, index)
		s.disk.LogFailedRemoval(s.restartStaging(writers, id, index))
		if index&StagedIndexBit == 0 {
			return fmt.Errorf("%w: the file of write %s segment %d is unwritable, and will be replaced: %v", diskapi.ErrNoPayload, id, index, err)
		}
	}
	if isOverLimit {
		return errors.Join(err, s.syncWriters(writers))
	}
	return err
}

// verifyCoverage clears the coverage of a file that was deleted or truncated since its last write. The next write
// extends it over a hole, which no check of its size finds. The file's writers must be locked.
func (s *Store) verifyCoverage(segment diskapi.SegmentID, file vfs.File) {
	if coveredEnd := s.getCoveredEnd(segment.WriteID, segment.Index); coveredEnd > 0 {
		if info, err := file.Stat(); err != nil || info.Size() < coveredEnd {
			s.clearCoverage(segment)
		}
	}
}

// syncWrite makes all that was written to the files of a candidate durable.
func (s *Store) syncWrite(id record.WriteID) error {
	writers := s.lockWriters(id)
	defer writers.unlock()
	return s.syncWriters(writers)
}

// syncWriters syncs and closes locked writers. A failed sync cannot be repeated, because Linux drops the pages that
// it failed to write. So even a lack of space ends the boot, and with it the coverage of the files.
func (s *Store) syncWriters(writers *shardWriters) error {
	for index, file := range writers.files {
		if err := errors.Join(file.Sync(), s.closeWriter(writers, index)); err != nil {
			if !drive.IsOutOfSpace(err) && index&StagedIndexBit == 0 {
				s.disk.BadSectors.SetUnwritable(diskapi.SegmentID{WriteID: writers.id, Index: index}, true)
			}
			_ = s.disk.ContainError(fmt.Errorf("sync a shard file: %w", err)) // The result below reports it.
		}
	}
	writers.lastWrite.Store(nil)
	return s.disk.ContainError(nil)
}

func (s *Store) closeWriter(writers *shardWriters, index uint32) error {
	file := writers.files[index]
	if file == nil {
		return nil
	}
	delete(writers.files, index)
	s.writerCount.Add(-1)
	return file.Close()
}

// Close closes the files that no prepare has synced. No other method may be running.
func (s *Store) Close() {
	for _, open := range s.candidates {
		for index := range open.writers.files {
			_ = s.closeWriter(open.writers, index) // The next boot does not trust the file.
		}
	}
}
