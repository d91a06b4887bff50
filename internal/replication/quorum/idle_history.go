package quorum

import (
	"sync"
	"time"
)

// maxPollGap is how long an idleHistory outlasts polls that do not continue it, before it starts again from the disks' idle times.
const maxPollGap = 3 * time.Second

// idleHistory carries a key's idle time across restarts and moves, for one long request that polls its key. A disk
// knows nothing of the time before its start, so after a rolling restart the disks alone would refuse that request.
//
// A poll continues the history if more than P of its disks have known the key since before the previous poll. Another
// write has its first phase on a quorum, so the first poll after that phase includes such a disk, which reports it (I10).
// The zero value has no history. It is safe for concurrent use.
type idleHistory struct {
	mutex sync.Mutex // guards the fields below
	// No other write that had finished its first phase at pollTime began after idleStart.
	pollTime, idleStart time.Time
}

// getIdleTime returns the idle time of the key for a reservation of the request, which is at least that of the disks.
func (h *idleHistory) getIdleTime(seen *reservation, parity int) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	idleTime := seen.getIdleTime(parity)
	if idleStart, isContinued := h.continueLocked(seen, parity); isContinued {
		idleTime = max(idleTime, time.Since(idleStart))
	}
	return idleTime
}

// continueLocked returns idleStart after the other writes that any disk of seen reports, and whether seen continues the history.
func (h *idleHistory) continueLocked(seen *reservation, parity int) (idleStart time.Time, isContinued bool) {
	now, idleStart := time.Now(), h.idleStart
	for index := range (seen.disks &^ seen.uncontendedDisks).All() {
		// The disk may bound the beginning of that write only by its own start, so the write itself may have arrived at any time since.
		if begin := now.Add(-time.Duration(seen.idleMillis[index]) * time.Millisecond); begin.After(idleStart) {
			idleStart = begin
		}
	}
	return idleStart, !h.pollTime.IsZero() && seen.getIdleTime(parity) >= now.Sub(h.pollTime)
}

// addPoll records the replies to a poll that was sent at pollTime.
func (h *idleHistory) addPoll(pollTime time.Time, seen *reservation, parity int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	idleStart, isContinued := h.continueLocked(seen, parity)
	reportedStart := time.Now().Add(-seen.getIdleTime(parity))
	switch {
	case isContinued && idleStart.Before(reportedStart):
		h.pollTime, h.idleStart = pollTime, idleStart
	case isContinued || h.pollTime.IsZero() || pollTime.Sub(h.pollTime) > maxPollGap:
		h.pollTime, h.idleStart = pollTime, reportedStart
	default:
		h.idleStart = idleStart // The next poll may have the replies of older disks.
	}
}
