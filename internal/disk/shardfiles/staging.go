package shardfiles

import (
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/record"
)

// A rebuild overwrites a shard file in place, which needs no space and changes no intact block. If it cannot, it writes
// a staged file, which replaces the old one only once it is whole and synced. The old file may be intact, and the
// rebuilds of this disk and of others may need it as a source.

// StagedIndexBit is set in the segment index of a staged file. No payload lists one, so it is collected like any leftover.
const StagedIndexBit = 1 << 31

// SelectRebuildIndex returns the index of the file that a rebuild of segment writes. A new file in a later
// generation would hide the old one, even if that is inaccessible just now.
func (s *Store) SelectRebuildIndex(segment diskapi.SegmentID) uint32 {
	id, index := segment.WriteID, segment.Index
	isStaged, isKnown := s.disk.BadSectors.GetUnwritable(segment)
	isStaged = isStaged || !isKnown && s.isStaged(id, index)
	if !isStaged && s.generation > 0 {
		_, err := s.fileSystem.Stat(s.GetPath(s.generation, id, index))
		isStaged = err != nil
	}
	if isStaged {
		return index | StagedIndexBit
	}
	return index
}

func (s *Store) isStaged(id record.WriteID, index uint32) (isStaged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.candidates[id]; found != nil {
		_, isStaged = found.files[index|StagedIndexBit]
	}
	return isStaged
}

// restartStaging makes the next rebuild of a pinned segment write a new staged file. writers must be locked.
// It returns the error of removing the previous one.
func (s *Store) restartStaging(writers *shardWriters, id record.WriteID, index uint32) error {
	index |= StagedIndexBit
	s.clearCoverage(diskapi.SegmentID{WriteID: id, Index: index})
	_ = s.closeWriter(writers, index) // Its content no longer counts.
	return drive.IgnoreNotExist(s.fileSystem.Remove(s.GetPath(s.generation, id, index)))
}

// abandonStaging removes a staged file that does not fit, so that the next rebuild tries the old file again. That is
// staged anew if it cannot be overwritten. writers must be locked.
func (s *Store) abandonStaging(writers *shardWriters, id record.WriteID, stagedIndex uint32) error {
	s.disk.BadSectors.SetUnwritable(diskapi.SegmentID{WriteID: id, Index: stagedIndex &^ StagedIndexBit}, false)
	return s.restartStaging(writers, id, stagedIndex)
}

// publishStagedFile replaces the file of a pinned segment with its staged file, if that is whole.
func (s *Store) publishStagedFile(id record.WriteID, segment diskapi.Segment) error {
	if !s.isStaged(id, segment.Index) {
		return nil
	}
	writers, staged := s.lockWriters(id), diskapi.Segment{Index: segment.Index | StagedIndexBit, Size: segment.Size}
	defer writers.unlock()
	if !s.isCovered(id, staged) {
		return nil
	}
	if isWhole, err := s.hasExactSize(id, staged); err != nil {
		return err
	} else if !isWhole {
		return s.restartStaging(writers, id, segment.Index)
	}
	if err := s.syncWriters(writers); err != nil {
		return err
	}
	path := s.GetPath(s.generation, id, segment.Index)
	if err := s.fileSystem.Rename(s.GetPath(s.generation, id, staged.Index), path); err != nil {
		if drive.HasDamagedInode(s.fileSystem, path) {
			s.createNextGeneration()
		}
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := s.candidates[id].files
	files[segment.Index] = files[staged.Index]
	delete(files, staged.Index)
	return nil
}

// removeEarlierCopies deletes a pinned segment from the earlier generations. This boot must have written and synced
// all of it, and its directory. A disk could otherwise need space for each shard twice.
func (s *Store) removeEarlierCopies(id record.WriteID, segment diskapi.Segment) {
	if s.generation == 0 || s.FindPath(id, segment.Index) != s.GetPath(s.generation, id, segment.Index) {
		return
	}
	for generation := range s.generation {
		_ = s.fileSystem.Remove(s.GetPath(generation, id, segment.Index)) // Most do not exist, and the others go with their object.
	}
}
