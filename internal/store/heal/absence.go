package heal

import (
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// absenceTracker is one node's own measurement of the disks that a coordinator reports as unreachable. A disk is
// retired only if a quorum of trackers agree, so that a coordinator with bad links retires nothing (I13).
// The zero value is ready, and it is safe for concurrent use.
type absenceTracker struct {
	mutex sync.Mutex // guards the fields below
	// absentFor is the time since a disk last answered this node or a coordinator. It grows only while reports
	// arrive, because without them this node may be the one that is cut off.
	absentFor  [layout.MaxSetSize]time.Duration
	lastReport time.Time
	lastAnswer [layout.MaxSetSize]time.Time
}

// addReport takes the view of a coordinator that has a quorum, and calls the disks that it cannot reach.
// It reports whether one of them has just answered this node.
func (t *absenceTracker) addReport(client setClient, unreachable layout.DiskMask) (reachesMore bool) {
	t.mutex.Lock()
	elapsed := min(time.Since(t.lastReport), heartbeatInterval)
	t.lastReport = time.Now()
	for index := range client.layout.AllDisks().All() {
		if !unreachable.Has(index) {
			t.absentFor[index] = 0
			continue
		}
		t.absentFor[index] += elapsed
		reachesMore = reachesMore || time.Since(t.lastAnswer[index]) < 2*heartbeatInterval
	}
	t.mutex.Unlock()
	for index := range unreachable.All() {
		diskapi.Inspect.Start(client.transport, client.getNode(index), &diskapi.DiskRequest{Disk: client.getDiskID(index)}, func(status *diskapi.Status, err error) {
			if status != nil && isExhausted(status) {
				return
			}
			if err == nil {
				t.mutex.Lock()
				defer t.mutex.Unlock()
				t.absentFor[index], t.lastAnswer[index] = 0, time.Now()
			}
		})
	}
	return reachesMore
}

// selectAbsent returns the disks that have been absent for at least duration, and for at least two calls of this node.
func (t *absenceTracker) selectAbsent(duration time.Duration) (absent layout.DiskMask) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, absentFor := range t.absentFor {
		if absentFor >= duration && absentFor > 2*heartbeatInterval {
			absent = absent.With(layout.DiskIndex(index))
		}
	}
	return absent
}
