package shardfiles

import (
	"maps"
	"time"

	"shardwalk/internal/disk/diskapi"
)

// A transfer needs shard files that the index does not list: those of an upload before its prepare, and those of a download
// after an overwrite. Its lease keeps them. The durations matter only if its gateway fails or cannot reach the disk.
const (
	// Each block of an upload renews its lease too.
	uploadLeaseDuration   = time.Minute
	downloadLeaseDuration = 2 * time.Minute
	// After a gap of maxCollectionGap between two collections, the process was paused or the disk did not vote. It may
	// have missed renewals, and waits for renewalTimeout for the next ones.
	maxCollectionGap = 5 * time.Second
	renewalTimeout   = 10 * time.Second
)

// ChangeLease starts, renews or ends a lease.
func (s *Store) ChangeLease(request *diskapi.LeaseRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leased, now := s.addCandidateLocked(request.WriteID), time.Now()
	switch request.Action {
	case diskapi.RenewUpload:
		if !leased.isAbandoned && leased.deadline.Sub(now) < uploadLeaseDuration {
			leased.deadline = now.Add(uploadLeaseDuration)
		}
	case diskapi.AbandonUpload:
		leased.isAbandoned, leased.deadline = true, now.Add(GracePeriod)
	case diskapi.RenewDownload:
		if leased.downloadLeases == nil {
			leased.downloadLeases = map[uint64]time.Time{}
		}
		leased.downloadLeases[request.DownloadID] = now.Add(downloadLeaseDuration)
	case diskapi.EndDownload:
		delete(leased.downloadLeases, request.DownloadID)
	}
}

// isDownloaded reports whether a download has a lease at the time now, and forgets the expired ones. It needs Store.mutex.
func (c *candidate) isDownloaded(now time.Time) bool {
	maps.DeleteFunc(c.downloadLeases, func(_ uint64, expiry time.Time) bool { return expiry.Before(now) })
	return len(c.downloadLeases) > 0
}
