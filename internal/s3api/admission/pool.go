// Package admission bounds the requests that a gateway runs. Its pools are fair between access keys, and its Limiter
// lowers their limits while the nodes are overloaded (I19). docs/design/overload.md describes the design.
package admission

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	evictionInterval = 100 * time.Millisecond
	// Beyond its slots and its memory, a pool has a reserve of 1/reserveDivisor for the flows that hold little. A request
	// that makes progress is never evicted, so the long requests of one flow would otherwise exclude all others.
	reserveDivisor = 8
	// 1/smallReserveDivisor of the reserve of memory is only for requests of up to maxSmallBytes, such as a delete of 1,000 keys.
	smallReserveDivisor = 4
	maxSmallBytes       = 4 << 20
)

// ErrRefused means that a request got no slot.
var ErrRefused = errors.New("admission has refused the request")

// Flow identifies the requests that share one part of a pool. The keys of batch deletes are a flow of their own,
// so that they do not delay the other writes of their access key.
type Flow struct {
	AccessKeyID string
	IsBatch     bool
}

// PoolOptions configure a Pool.
type PoolOptions struct {
	// Name is the value of the metrics' label "class".
	Name                      string
	SlotCount, MaxQueueLength int
	CapacityBytes             int64
	// JoinsBatches makes the batches of an access key a part of its one flow.
	JoinsBatches bool
	// RefusesEarly refuses a request as soon as it is expected to time out in the queue. That needs short requests, which end at a steady rate.
	RefusesEarly bool
	// A request counts toward the limit for at most ActiveTime. By then it is waiting for a failed peer, and must not hold up the others.
	ActiveTime time.Duration
}

// Pool bounds the requests in progress, the memory that they declare, and the number that wait. It is fair between
// flows: a free slot goes to the waiting flow that holds the fewest, and a full queue refuses the flow with the most waiters.
type Pool struct {
	PoolOptions
	slots   []Slot
	metrics *Metrics

	mutex sync.Mutex // guards the fields below
	free  []*Slot
	// freeBytes is negative while the reserve is in use, or a request that exceeds the whole capacity runs alone.
	freeBytes int64
	// passedCount and passedBytes describe the slots that have passed a blocked request. They are not taken from freeBytes, so they never delay that request.
	passedCount int
	passedBytes int64
	// flows has those that hold a slot or wait. waitingFlows has the latter, the least recently served first.
	flows        map[Flow]*flowState
	waitingFlows []*flowState
	queueLength  int
	// limit bounds the length of active, which holds the slots that were activated within ActiveTime, oldest first.
	limit  int
	active list.List
	// isExpiryScheduled and isEvictionScheduled are set while the respective timer runs.
	isExpiryScheduled, isEvictionScheduled bool
	// refusalCredit is the number of refusals that may be answered at once.
	refusalCredit float64
	// isShared is set while the Limiter is in sharedMode.
	isShared bool
	// delayedCount counts the refusals that wait in DelayRefusal.
	delayedCount int
	demand       demandMeter
}

type flowState struct {
	flow Flow
	// activeCount omits the suspended slots of heldCount.
	heldCount, activeCount int
	heldBytes              int64
	queue                  flowQueue
}

// NewPool returns a pool whose limit is options.SlotCount.
func NewPool(options PoolOptions, metrics *Metrics) *Pool {
	a := &Pool{
		PoolOptions: options, slots: make([]Slot, options.SlotCount+(options.SlotCount+reserveDivisor-1)/reserveDivisor), metrics: metrics,
		refusalCredit: maxRefusalCredit, freeBytes: options.CapacityBytes, flows: map[Flow]*flowState{}, limit: options.SlotCount,
	}
	for index := range a.slots {
		a.slots[index].pool = a
		a.free = append(a.free, &a.slots[index])
	}
	return a
}

// Acquire returns a slot that the caller must release, ErrRefused, or the error of ctx. Unless mayWait is set, it fails instead of waiting.
func (a *Pool) Acquire(ctx context.Context, flow Flow, batchTime time.Time, byteCount int64, mayWait bool) (*Slot, error) {
	flow.IsBatch = flow.IsBatch && !a.JoinsBatches
	a.mutex.Lock()
	now, state := time.Now(), a.flows[flow]
	if state == nil {
		state = &flowState{flow: flow}
		a.flows[flow] = state
	}
	a.demand.addRequest(flow.AccessKeyID, now, a.countRequestsLocked()+1, state.heldCount+state.queue.Len()+1)
	isAdmitted := a.queueLength == 0 && a.hasRoomLocked(state, byteCount) && a.isBelowLimitLocked(now)
	if !isAdmitted && mayWait {
		return a.unlockAndWait(ctx, flow, &waiter{byteCount: byteCount, batchTime: batchTime})
	}
	defer a.mutex.Unlock()
	if !isAdmitted {
		a.removeIfIdleLocked(state)
		return nil, ErrRefused
	}
	return a.assignLocked(state, byteCount, false, now), nil
}

// HasWaiters reports whether a request is queued.
func (a *Pool) HasWaiters() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.queueLength > 0
}

// IsBlockedByOthers reports whether a request for byteCount bytes might wait although flow neither holds nor awaits a slot.
func (a *Pool) IsBlockedByOthers(flow Flow, byteCount int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.flows[flow] == nil && (a.queueLength > 0 || !a.hasRoomLocked(new(flowState), byteCount))
}

// GetFreeBytes returns the part of CapacityBytes that no slot holds.
func (a *Pool) GetFreeBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.freeBytes - a.passedBytes
}

// GetLimit returns the argument of the last SetLimit.
func (a *Pool) GetLimit() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.limit
}

// SetLimit bounds the active slots. limit must be positive.
func (a *Pool) SetLimit(limit int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.limit = limit
	a.grantSlotsLocked()
}

func (a *Pool) setShared(isShared bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isShared = isShared
}

// CountWithoutSlot counts work that must not wait toward the limit, until release is called.
func (a *Pool) CountWithoutSlot() (release func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	element := a.active.PushBack(&Slot{activeTime: time.Now()})
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.active.Remove(element)
		a.grantSlotsLocked()
	}
}

func (a *Pool) countRunningLocked() int { return len(a.slots) - len(a.free) }

// countRequestsLocked counts the running and the waiting requests.
func (a *Pool) countRequestsLocked() int { return a.countRunningLocked() + a.queueLength }

func (a *Pool) removeIfIdleLocked(state *flowState) {
	if state.heldCount == 0 && state.queue.Len() == 0 {
		delete(a.flows, state.flow)
	}
}

// hasRoomLocked lets a flow use the reserve while it holds less than remains of it. So each flow leaves about half for the next.
func (a *Pool) hasRoomLocked(state *flowState, byteCount int64) bool {
	hasMemory := byteCount <= a.freeBytes || state.heldBytes+byteCount <= a.freeBytes+a.getReserveBytes(byteCount)-a.passedBytes
	return a.hasSlotLocked(state) && (hasMemory || a.countRunningLocked() == a.passedCount)
}

func (a *Pool) hasSlotLocked(state *flowState) bool {
	return a.countRunningLocked() < a.SlotCount || state.heldCount < len(a.free)
}

// mayPassLocked reports whether a request fits in what remains of the reserve alone. A request that exceeds
// the whole capacity leaves the small ones their part.
func (a *Pool) mayPassLocked(state *flowState, byteCount int64) bool {
	usedBytes := max(-a.freeBytes, 0)
	if usedBytes > a.getReserveBytes(0) {
		usedBytes = a.getReserveBytes(maxSmallBytes + 1)
	}
	return a.hasSlotLocked(state) && state.heldBytes+byteCount <= a.getReserveBytes(byteCount)-usedBytes-a.passedBytes
}

// getReserveBytes returns the part of the reserve that a request of byteCount bytes may use.
func (a *Pool) getReserveBytes(byteCount int64) int64 {
	reserveBytes := a.CapacityBytes / reserveDivisor
	if byteCount > maxSmallBytes {
		return reserveBytes - reserveBytes/smallReserveDivisor
	}
	return reserveBytes
}

func (a *Pool) isBelowLimitLocked(now time.Time) bool {
	if a.limit >= a.SlotCount {
		return true // The slots bound the requests, and the reserve must stay usable.
	}
	for a.active.Len() >= a.limit && a.getExpiryDelayLocked(now) <= 0 {
		a.active.Remove(a.active.Front())
	}
	return a.active.Len() < a.limit
}

// getExpiryDelayLocked returns the time for which the oldest active slot still counts toward the limit.
func (a *Pool) getExpiryDelayLocked(now time.Time) time.Duration {
	return a.ActiveTime - now.Sub(a.active.Front().Value.(*Slot).activeTime)
}

func (a *Pool) assignLocked(state *flowState, byteCount int64, hasPassed bool, now time.Time) *Slot {
	assigned := a.free[len(a.free)-1]
	a.free = a.free[:len(a.free)-1]
	assigned.flow, assigned.byteCount, assigned.hasPassed = state.flow, byteCount, hasPassed
	a.countMemoryLocked(assigned, 1)
	state.heldCount, state.heldBytes = state.heldCount+1, state.heldBytes+byteCount
	assigned.activateLocked(now)
	a.refusalCredit = min(a.refusalCredit+refusalsPerGrant, maxRefusalCredit)
	return assigned
}

// countMemoryLocked takes the memory of slot if sign is 1, and returns it if sign is -1.
func (a *Pool) countMemoryLocked(slot *Slot, sign int) {
	if byteCount := int64(sign) * slot.byteCount; slot.hasPassed {
		a.passedCount, a.passedBytes = a.passedCount+sign, a.passedBytes+byteCount
	} else {
		a.freeBytes -= byteCount
	}
}

// unlockAndWait requires that flow is in a.flows.
func (a *Pool) unlockAndWait(ctx context.Context, flow Flow, added *waiter) (*Slot, error) {
	state := a.flows[flow]
	if state.queue.Len() == 0 {
		a.waitingFlows = append(a.waitingFlows, state)
	}
	added.granted = make(chan *Slot, 1)
	element := state.queue.insertWaiter(added)
	a.queueLength++
	a.grantSlotsLocked()
	a.refuseExcessLocked(state)
	a.scheduleEvictionLocked()
	a.mutex.Unlock()

	if len(added.granted) == 0 {
		a.metrics.queuedRequests.Inc()
		defer a.metrics.queuedRequests.Dec()
		select {
		case acquired := <-added.granted:
			added.granted <- acquired
		case <-ctx.Done():
			a.leaveQueue(state, element)
		case <-time.After(QueueTimeout):
			a.leaveQueue(state, element)
		}
	}
	if acquired := <-added.granted; acquired != nil {
		return acquired, nil
	}
	return nil, cmp.Or(ctx.Err(), ErrRefused)
}

// refuseExcessLocked follows an arrival at the queue of state.
func (a *Pool) refuseExcessLocked(state *flowState) {
	// The keys of a batch have their own timeout, and would only return.
	for a.RefusesEarly && !state.flow.IsBatch && state.queue.Len() > state.queue.estimateMaxLength(a.isShared) {
		state.queue.refusalCount++
		a.dequeueLocked(state, state.queue.Back(), nil)
	}
	if a.queueLength > a.MaxQueueLength {
		longest := state
		for _, candidate := range a.waitingFlows {
			if candidate.queue.Len() > longest.queue.Len() {
				longest = candidate
			}
		}
		a.dequeueLocked(longest, longest.queue.Back(), nil)
	}
}

// leaveQueue refuses the waiter, unless it has received its result meanwhile.
func (a *Pool) leaveQueue(state *flowState, element *list.Element) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(getWaiter(element).granted) == 0 {
		a.dequeueLocked(state, element, nil)
		a.grantSlotsLocked()
	}
}

// dequeueLocked ends the wait of element with granted, which is nil for a refusal.
func (a *Pool) dequeueLocked(state *flowState, element *list.Element, granted *Slot) {
	state.queue.Remove(element)
	if a.queueLength--; state.queue.Len() == 0 {
		a.waitingFlows = slices.DeleteFunc(a.waitingFlows, func(other *flowState) bool { return other == state })
		a.removeIfIdleLocked(state)
	}
	getWaiter(element).granted <- granted
}

// scheduleEvictionLocked looks for stalled clients in every evictionInterval while requests wait.
func (a *Pool) scheduleEvictionLocked() {
	if a.queueLength > 0 {
		a.scheduleLocked(&a.isEvictionScheduled, evictionInterval, func() {
			a.evictStalledClientsLocked()
			a.scheduleEvictionLocked()
		})
	}
}

// evictStalledClientsLocked interrupts at most one stalled client for each waiting request.
func (a *Pool) evictStalledClientsLocked() {
	if a.active.Len() >= a.limit && a.countRunningLocked() < a.SlotCount {
		return // The requests wait for the limit, toward which a stalled client does not count.
	}
	for index, remainingCount := 0, a.queueLength; index < len(a.slots) && remainingCount > 0; index++ {
		if a.slots[index].evictIfStalled() {
			a.metrics.evictions.Inc()
			remainingCount--
		}
	}
}

// selectNextFlowLocked returns the flow whose first waiter runs next, or nil. Once that of the preferred flow does
// not fit, only suspended requests and those that fit in the reserve pass it, so that small requests cannot starve a large one.
func (a *Pool) selectNextFlowLocked() (_ *flowState, hasPassed bool) {
	if a.queueLength == 0 {
		return nil, false
	}
	next := slices.MinFunc(a.waitingFlows, func(left, right *flowState) int {
		if a.countRunningLocked() < a.SlotCount { // While slots are free, flows compete only for the limit.
			return left.activeCount - right.activeCount
		}
		return left.heldCount - right.heldCount
	})
	if first := getWaiter(next.queue.Front()); first.suspended != nil || a.hasRoomLocked(next, first.byteCount) {
		return next, false
	}
	for _, state := range a.waitingFlows {
		if first := getWaiter(state.queue.Front()); first.suspended != nil || a.CapacityBytes > 0 && a.mayPassLocked(state, first.byteCount) {
			return state, true
		}
	}
	return nil, false
}

func (a *Pool) grantSlotsLocked() {
	for state, hasPassed := a.selectNextFlowLocked(); state != nil; state, hasPassed = a.selectNextFlowLocked() {
		now, next := time.Now(), getWaiter(state.queue.Front())
		if !a.isBelowLimitLocked(now) {
			a.scheduleLocked(&a.isExpiryScheduled, a.getExpiryDelayLocked(now), a.grantSlotsLocked)
			return
		}
		granted := next.suspended
		if granted == nil {
			granted = a.assignLocked(state, next.byteCount, hasPassed, now)
		} else {
			granted.activateLocked(now)
		}
		a.waitingFlows = append(slices.DeleteFunc(a.waitingFlows, func(other *flowState) bool { return other == state }), state)
		a.dequeueLocked(state, state.queue.Front(), granted)
	}
}

// scheduleLocked calls run under the mutex after delay, unless isScheduled shows that a call is pending.
func (a *Pool) scheduleLocked(isScheduled *bool, delay time.Duration, run func()) {
	if *isScheduled {
		return
	}
	*isScheduled = true
	time.AfterFunc(delay, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		*isScheduled = false
		run()
	})
}
