package shardfiles

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/record"
)

const (
	// GracePeriod is how long the files of a dropped payload outlive it and their last read.
	GracePeriod = 20 * time.Second
	// UnpreparedTimeout is how long the unlisted files of a rebuild or a move, which hold no lease, outlive their last write.
	UnpreparedTimeout = 15 * time.Minute
)

// candidate is the files of one write that may have to be deleted.
type candidate struct {
	// files has, by segment index, the sorted and disjoint ranges that this boot has written.
	files    map[uint32][]byteRange
	deadline time.Time
	pinCount int
	// downloadLeases has the expiry of each download's lease. isAbandoned limits the deadline to GracePeriod.
	downloadLeases map[uint64]time.Time
	isAbandoned    bool
	// deletionDone is set while files are being deleted, and is closed afterwards.
	deletionDone chan struct{}
	writers      *shardWriters
}

type byteRange struct{ start, end int64 }

// Pin makes segments candidates, and postpones deletions for the write until Unpin.
// The result is nil, or is closed when the deletion in progress has ended.
func (s *Store) Pin(id record.WriteID, segments []diskapi.Segment) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pinned := s.addCandidateLocked(id)
	pinned.pinCount++
	for _, segment := range segments {
		if _, found := pinned.files[segment.Index]; !found {
			pinned.files[segment.Index] = nil
		}
	}
	return pinned.deletionDone
}

func (s *Store) addCandidateLocked(id record.WriteID) *candidate {
	if s.candidates[id] == nil {
		s.candidates[id] = &candidate{files: map[uint32][]byteRange{}, writers: newShardWriters(id)}
	}
	return s.candidates[id]
}

// PinAndWait is Pin, and waits for a deletion in progress.
func (s *Store) PinAndWait(id record.WriteID, segments []diskapi.Segment) {
	if deletionDone := s.Pin(id, segments); deletionDone != nil {
		<-deletionDone
	}
}

// Unpin ends a pin and sets the write's deadline to delay from now.
func (s *Store) Unpin(id record.WriteID, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pinned := s.candidates[id]
	if pinned.pinCount--; pinned.isAbandoned {
		delay = min(delay, GracePeriod)
	}
	pinned.deadline = time.Now().Add(delay)
}

func (s *Store) extendGracePeriod(id record.WriteID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if read := s.candidates[id]; read != nil && time.Until(read.deadline) < GracePeriod {
		read.deadline = time.Now().Add(GracePeriod)
	}
}

// addCoverage records a write to a pinned file.
func (s *Store) addCoverage(segment diskapi.SegmentID, written byteRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := s.candidates[segment.WriteID].files
	ranges := files[segment.Index]
	ranges = append(ranges, written)
	slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		if last := &merged[len(merged)-1]; next.start <= last.end {
			last.end = max(last.end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	files[segment.Index] = merged
}

func (s *Store) clearCoverage(segment diskapi.SegmentID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.candidates[segment.WriteID].files[segment.Index] = nil
}

// getCoveredEnd returns the offset after the last byte that this boot has written to a pinned file, or zero.
func (s *Store) getCoveredEnd(id record.WriteID, index uint32) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ranges := s.candidates[id].files[index]; len(ranges) > 0 {
		return ranges[len(ranges)-1].end
	}
	return 0
}

// isCovered reports whether this boot has written each byte of a pinned file.
func (s *Store) isCovered(id record.WriteID, segment diskapi.Segment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Equal(s.candidates[id].files[segment.Index], []byteRange{{0, segment.Size}})
}

// References is what the index says about the files of a write.
type References struct {
	Segments              []diskapi.Segment
	IsPrepared, IsMissing bool
}

// ListUnreferenced removes the listed segments from indexes, and returns the rest.
func (r *References) ListUnreferenced(indexes []uint32) []uint32 {
	listed := make(map[uint32]bool, len(r.Segments))
	for _, segment := range r.Segments {
		listed[segment.Index] = true
	}
	return slices.DeleteFunc(indexes, func(index uint32) bool { return listed[index] })
}

// CollectExpired closes idle files, and deletes the unreferenced files of the candidates whose deadline has passed.
func (s *Store) CollectExpired() error {
	var idle, expired []record.WriteID
	now := time.Now()
	defer func() { s.lastCollection = time.Now() }()
	if now.Sub(s.lastCollection) > maxCollectionGap {
		s.resumeTime = now.Add(renewalTimeout)
	}
	s.mutex.Lock()
	for id, listed := range s.candidates {
		isExpired := listed.pinCount == 0 && listed.deadline.Before(now) && !listed.isDownloaded(now) && now.After(s.resumeTime)
		if isExpired {
			expired = append(expired, id)
		}
		if lastWrite := listed.writers.lastWrite.Load(); lastWrite != nil && (now.Sub(*lastWrite) > IdleWriterTimeout || isExpired) {
			idle = append(idle, id)
		}
	}
	s.mutex.Unlock()
	for _, id := range idle {
		if err := s.syncWrite(id); err != nil {
			return err
		}
	}
	for _, id := range expired {
		found, err := s.disk.LookUpReferences(id)
		if err == nil {
			err = s.collectWrite(id, found, now)
		}
		if err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.After(s.resumeTime) {
		s.collectedUntil = now
	}
	return nil
}

// collectWrite deletes a write's files that found, which was read after expiredAt, does not list.
func (s *Store) collectWrite(id record.WriteID, found References, expiredAt time.Time) error {
	s.mutex.Lock()
	collected := s.candidates[id]
	// Each change of the references holds a pin until its sync, and then moves the deadline.
	if collected.pinCount > 0 || !collected.deadline.Before(expiredAt) || collected.isDownloaded(expiredAt) {
		s.mutex.Unlock()
		return nil
	}
	if found.IsPrepared || found.IsMissing {
		// A repeated prepare or the healer may still list the files.
		collected.deadline = time.Now().Add(GracePeriod)
		s.mutex.Unlock()
		return nil
	}
	var indexes []uint32
	for index := range collected.files {
		indexes, collected.files[index] = append(indexes, index), nil
	}
	collected.deletionDone = make(chan struct{})
	s.mutex.Unlock()

	err := s.RemoveFiles(id, found.ListUnreferenced(indexes))

	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(collected.deletionDone)
	if collected.deletionDone = nil; collected.pinCount == 0 && collected.deadline.Before(expiredAt) {
		delete(s.candidates, id)
	}
	return err
}

// RemoveFiles deletes the segments indexes of write id from all generations.
func (s *Store) RemoveFiles(id record.WriteID, indexes []uint32) error {
	err := s.disk.VerifyDirectory()
	for _, index := range indexes {
		for generation := 0; generation <= s.generation && err == nil; generation++ {
			s.disk.LogFailedRemoval(drive.IgnoreNotExist(s.fileSystem.Remove(s.GetPath(generation, id, index))))
		}
	}
	return err
}

// FindLeftovers makes candidates of the files that earlier boots left unreferenced. It is incomplete if it has skipped
// files of missing payloads: after the loss of an index those are all files, too many to keep in memory.
func (s *Store) FindLeftovers() (isComplete bool, err error) {
	isComplete = true
	err = s.VisitDirectories(func(_ string, names []string) error {
		for id, indexes := range groupShardFiles(names) {
			found, err := s.disk.LookUpReferences(id)
			if err != nil {
				return err
			}
			if unreferenced := found.ListUnreferenced(indexes); !found.IsMissing || found.IsPrepared {
				s.addLeftovers(id, unreferenced)
			} else if len(unreferenced) > 0 {
				isComplete = false
			}
		}
		return nil
	})
	return isComplete, err
}

func (s *Store) addLeftovers(id record.WriteID, indexes []uint32) {
	if len(indexes) == 0 {
		return
	}
	segments := make([]diskapi.Segment, len(indexes))
	for position, index := range indexes {
		segments[position].Index = index
	}
	s.Pin(id, segments)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leftover := s.candidates[id]
	// An upload of this boot keeps its own deadline.
	if leftover.pinCount--; leftover.deadline.IsZero() {
		leftover.deadline = time.Now().Add(GracePeriod)
		s.extendReclaimLocked(leftover)
	}
}

// groupShardFiles parses file names into segment indexes by write id, and skips other names.
func groupShardFiles(names []string) map[record.WriteID][]uint32 {
	groups := map[record.WriteID][]uint32{}
	for _, name := range names {
		idText, indexText, _ := strings.Cut(name, "-")
		id, idErr := hex.DecodeString(idText)
		index, indexErr := strconv.ParseUint(indexText, 10, 32)
		if idErr == nil && indexErr == nil && len(id) == len(record.WriteID{}) {
			groups[record.WriteID(id)] = append(groups[record.WriteID(id)], uint32(index))
		}
	}
	return groups
}

// ShortenDeadlines ends the grace period of the files of dropped by deadline, and makes IsReclaimed wait for their collection.
func (s *Store) ShortenDeadlines(dropped []diskapi.Change, deadline time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range dropped {
		if released := s.candidates[change.Record.Version.WriteID]; released != nil {
			// The files of an unfinished rebuild have a far later deadline.
			if released.deadline.After(deadline) {
				released.deadline = deadline
			}
			s.extendReclaimLocked(released)
		}
	}
}

// extendReclaimLocked makes IsReclaimed wait for a collection after the present deadline of unreferenced.
func (s *Store) extendReclaimLocked(unreferenced *candidate) {
	if unreferenced.deadline.After(s.reclaimDeadline) {
		s.reclaimDeadline = unreferenced.deadline
	}
}

// IsReclaimed reports whether the files of dropped out-of-range keys, also those of an earlier boot, have been collected.
// It does not wait for a file that a download has used since, because that could go on without a limit.
func (s *Store) IsReclaimed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasRunMaintenance.Load() && (s.reclaimDeadline.IsZero() || s.reclaimDeadline.Before(s.collectedUntil))
}

// NoteMaintenanceStep follows each CollectExpired and FindLeftovers of the disk's maintenance.
func (s *Store) NoteMaintenanceStep() { s.hasRunMaintenance.Store(true) }

// IsCandidate reports whether the write may have files that the index does not list.
func (s *Store) IsCandidate(id record.WriteID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.candidates[id] != nil
}

// CountCandidates returns the number of writes whose files may have to be deleted.
func (s *Store) CountCandidates() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.candidates)
}
