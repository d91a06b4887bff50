package admission

import (
	"slices"
	"time"
)

// A request that waits for its body costs the cluster nothing. Its slot is therefore suspended: it still
// covers the request's memory, but does not count toward the limit.

// resumption is a suspended slot whose body has arrived.
type resumption struct {
	slot    *Slot
	granted chan struct{}
}

// Suspend does nothing if the slot is suspended already. Only the slot's request may call it.
func (s *Slot) Suspend() {
	a := s.pool
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !s.isSuspended {
		s.isSuspended = true
		a.suspendedCounts[s.flow]++
		a.active.Remove(s.activeElement)
		a.grantSlotsLocked()
	}
}

// Resume follows suspend, and waits until the pool is below its limit. It never refuses the request, because a
// retry would send the body again: after QueueTimeout the request exceeds the limit.
func (s *Slot) Resume() {
	a, waiting := s.pool, resumption{s, make(chan struct{}, 1)}
	a.mutex.Lock()
	a.resumptions = append(a.resumptions, waiting)
	a.grantSlotsLocked()
	a.mutex.Unlock()
	if len(waiting.granted) > 0 {
		return
	}
	select {
	case <-waiting.granted:
	case <-time.After(QueueTimeout):
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if index := slices.Index(a.resumptions, waiting); index >= 0 {
			a.grantResumptionLocked(index, time.Now())
		}
	}
}

func (s *Slot) endSuspensionLocked() {
	if counts := s.pool.suspendedCounts; s.isSuspended {
		s.isSuspended = false
		if counts[s.flow]--; counts[s.flow] == 0 {
			delete(counts, s.flow)
		}
	}
}

func (a *Pool) grantResumptionLocked(index int, now time.Time) {
	next := a.resumptions[index]
	a.resumptions = slices.Delete(a.resumptions, index, index+1)
	next.slot.endSuspensionLocked()
	next.slot.assignTime, next.slot.activeElement = now, a.active.PushBack(next.slot)
	next.granted <- struct{}{}
}

func (a *Pool) countUnsuspendedLocked(flow Flow) int {
	return a.heldCounts[flow] - a.suspendedCounts[flow]
}

// grantResumptionsLocked serves the flow with the fewest unsuspended slots first. It returns true once
// no resumption precedes the next waiter for a slot.
func (a *Pool) grantResumptionsLocked() bool {
	for len(a.resumptions) > 0 {
		nextIndex, nextFlow := 0, a.resumptions[0].slot.flow
		for index, candidate := range a.resumptions {
			if flow := candidate.slot.flow; flow != nextFlow && a.countUnsuspendedLocked(flow) < a.countUnsuspendedLocked(nextFlow) {
				nextIndex, nextFlow = index, flow
			}
		}
		now := time.Now()
		if a.queueLength > 0 {
			flow := a.selectNextFlowLocked()
			if a.countUnsuspendedLocked(flow) < a.countUnsuspendedLocked(nextFlow) && a.hasRoomLocked(flow, a.queues[flow].Front().Value.(waiter).byteCount) {
				return true
			}
		}
		if !a.isBelowLimitLocked(now) {
			a.scheduleLocked(&a.isExpiryScheduled, a.getExpiryDelayLocked(now), a.grantSlotsLocked)
			return false
		}
		a.grantResumptionLocked(nextIndex, now)
	}
	return true
}
