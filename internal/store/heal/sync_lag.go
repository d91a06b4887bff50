package heal

import (
	"sync/atomic"
	"time"

	"shardwalk/internal/disk/diskapi"
)

// maxSyncLag is about twice the time that a coordinator which keeps up needs to store cursors beyond a head.
const maxSyncLag = 3 * checkpointInterval

// syncLagTracker measures how long a disk's sync cursors take to reach a sample of its peers' heads.
type syncLagTracker struct {
	heads      []diskapi.Cursor
	sampleTime time.Time
	// isBehind is the only field that other goroutines than the caller of recordStatus may use.
	isBehind atomic.Bool
}

// recordStatus takes a new sample once the cursors into quorum logs have reached the last one. The other logs may be those of absent disks.
func (t *syncLagTracker) recordStatus(status *diskapi.Status, quorum int) {
	pendingCount := 0
	for index, head := range t.heads {
		// The head of another boot may be in the log of a replaced drive, whose sequence numbers no cursor would reach.
		if cursor := status.SyncCursors[index]; cursor.BootID == head.BootID && cursor.Sequence+maxStateEntries < head.Sequence {
			pendingCount++
		}
	}
	if !status.State.IsVoting || pendingCount <= len(status.PeerHeads)-quorum {
		t.heads, t.sampleTime = status.PeerHeads, time.Now()
	}
	t.isBehind.Store(time.Since(t.sampleTime) > maxSyncLag)
}

// IsBehind reports whether the coordinator of one of this node's disks does not keep up with the writes of its set.
// A set with a slow drive does not count, because fewer writes would not shorten its syncs.
func (s *Service) IsBehind() bool {
	for _, supervisor := range *s.supervisors.Load() {
		if supervisor.syncLag.isBehind.Load() && !supervisor.hasSlowMember.Load() {
			return true
		}
	}
	return false
}
