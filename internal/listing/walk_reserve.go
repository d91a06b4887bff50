package listing

import (
	"context"
	"sync"
)

// While all walk slots are in use, reservedWalks more may run for the access keys that have at most reservedWalksPerKey
// running or waiting. The queue is first in, first out, so they would otherwise wait for all slow walks of another key.
const reservedWalks, reservedWalksPerKey = 8, 4

// walkReserve is safe for concurrent use. Its zero value is ready.
type walkReserve struct {
	mutex sync.Mutex // guards the fields below
	// walkCounts has the running and waiting walks of each access key, and no zero entries.
	walkCounts map[string]int
	usedCount  int
}

// addWalk counts a walk until removeWalk. If needsSlot is set, it tries to take a reserved slot.
func (w *walkReserve) addWalk(accessKeyID string, needsSlot bool) (isReserved bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.walkCounts == nil {
		w.walkCounts = map[string]int{}
	}
	w.walkCounts[accessKeyID]++
	if isReserved = needsSlot && w.walkCounts[accessKeyID] <= reservedWalksPerKey && w.usedCount < reservedWalks; isReserved {
		w.usedCount++
	}
	return isReserved
}

func (w *walkReserve) removeWalk(accessKeyID string, isReserved bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.walkCounts[accessKeyID]--; w.walkCounts[accessKeyID] == 0 {
		delete(w.walkCounts, accessKeyID)
	}
	if isReserved {
		w.usedCount--
	}
}

// getWalkWeight returns the number of slots that a walk takes. The limit of listings counts a page only for as long as
// a cached one computes, whereas a walk keeps the disks busy until it ends. So the slots enforce that limit for walks.
func (r *pageReader) getWalkWeight() int64 {
	if r.walkLimit == 0 {
		return 1
	}
	return int64(max(maxConcurrentWalks/r.walkLimit, 1))
}

// admitWalk takes a free slot, or else a reserved one, or else waits as acquireWalkSlot does.
func (r *pageReader) admitWalk(ctx context.Context) (release func(), err error) {
	s := r.service
	hasSlot := s.walkSlots.TryAcquire(r.getWalkWeight())
	isReserved := s.walkReserve.addWalk(r.accessKeyID, !hasSlot)
	if !hasSlot && !isReserved {
		if err := r.acquireWalkSlot(ctx); err != nil {
			s.walkReserve.removeWalk(r.accessKeyID, false)
			return nil, err
		}
	}
	return func() {
		if !isReserved {
			s.walkSlots.Release(r.getWalkWeight())
		}
		s.walkReserve.removeWalk(r.accessKeyID, isReserved)
	}, nil
}
