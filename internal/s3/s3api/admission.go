package s3api

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"shardwalk/internal/system/timing"
)

const (
	// queueTimeout bounds the wait for a slot. It exceeds evictionStallTime, so that a
	// request that arrives behind stalled clients outlasts them.
	queueTimeout     = 5 * time.Second
	evictionInterval = 100 * time.Millisecond
)

// admission bounds the requests in progress, the memory that they declare, and the number that wait. It is fair between
// access keys: a free slot goes to the waiting key that holds the fewest, and a full queue refuses the key with the most waiters.
type admission struct {
	slots          []slot
	maxQueueLength int
	evictionLimit  *rate.Limiter
	metrics        *metrics

	mutex sync.Mutex // guards the fields below, and the accessKeyID and byteCount of each slot
	free  []*slot
	// freeBytes is negative only while a request that exceeds the whole capacity runs alone.
	freeBytes int64
	// heldCounts and queues are indexed by access key id, and have no empty entries. A queue holds waiter values, oldest first.
	heldCounts  map[string]int
	queues      map[string]*list.List
	queueLength int
	// queueOrder has the keys of queues, the least recently served first.
	queueOrder []string
}

type waiter struct {
	byteCount int64
	// granted receives nil if the waiter is refused.
	granted chan *slot
}

// slot is the right to run one request.
type slot struct {
	admission   *admission
	accessKeyID string
	byteCount   int64
	// mutex guards holder, so that a connection is never interrupted after its request has ended.
	mutex  sync.Mutex
	holder *clientStream
}

func newAdmission(slotCount, maxQueueLength int, capacityBytes int64, metrics *metrics) *admission {
	a := &admission{
		slots: make([]slot, slotCount), maxQueueLength: maxQueueLength, evictionLimit: rate.NewLimiter(rate.Every(evictionInterval), 1), metrics: metrics,
		freeBytes: capacityBytes, heldCounts: map[string]int{}, queues: map[string]*list.List{},
	}
	for index := range a.slots {
		a.slots[index].admission = a
		a.free = append(a.free, &a.slots[index])
	}
	return a
}

// acquire returns a slot that the caller must release, errSlowDown, or the error of ctx. Unless mayWait is set, it fails instead of waiting.
func (a *admission) acquire(ctx context.Context, accessKeyID string, byteCount int64, mayWait bool) (*slot, error) {
	a.mutex.Lock()
	isAdmitted := a.queueLength == 0 && a.hasRoomLocked(byteCount)
	if !isAdmitted && mayWait {
		return a.unlockAndWait(ctx, accessKeyID, byteCount)
	}
	defer a.mutex.Unlock()
	if !isAdmitted {
		return nil, errSlowDown
	}
	return a.assignLocked(accessKeyID, byteCount), nil
}

func (a *admission) hasRoomLocked(byteCount int64) bool {
	return len(a.free) == len(a.slots) || len(a.free) > 0 && byteCount <= a.freeBytes
}

func (a *admission) assignLocked(accessKeyID string, byteCount int64) *slot {
	assigned := a.free[len(a.free)-1]
	assigned.accessKeyID, assigned.byteCount = accessKeyID, byteCount
	a.free, a.freeBytes = a.free[:len(a.free)-1], a.freeBytes-byteCount
	a.heldCounts[accessKeyID]++
	return assigned
}

func (a *admission) unlockAndWait(ctx context.Context, accessKeyID string, byteCount int64) (*slot, error) {
	if a.queues[accessKeyID] == nil {
		a.queues[accessKeyID], a.queueOrder = list.New(), append(a.queueOrder, accessKeyID)
	}
	granted := make(chan *slot, 1)
	element := a.queues[accessKeyID].PushBack(waiter{byteCount, granted})
	if a.queueLength++; a.queueLength > a.maxQueueLength {
		refusedKeyID := accessKeyID
		for _, candidate := range a.queueOrder {
			if a.queues[candidate].Len() > a.queues[refusedKeyID].Len() {
				refusedKeyID = candidate
			}
		}
		a.dequeueLocked(refusedKeyID, a.queues[refusedKeyID].Back()) <- nil
	}
	a.grantSlotsLocked()
	a.mutex.Unlock()

	stopEviction := timing.RunPeriodically(evictionInterval, a.evictStalledClients)
	defer stopEviction()
	acquired, err := waitInQueue(ctx, granted, a.metrics, &a.mutex, func() {
		a.dequeueLocked(accessKeyID, element)
		a.grantSlotsLocked()
	})
	if err == nil && acquired == nil {
		a.metrics.rejections.Inc()
		return nil, errSlowDown
	}
	return acquired, err
}

func (a *admission) dequeueLocked(accessKeyID string, element *list.Element) chan *slot {
	queue := a.queues[accessKeyID]
	if a.queueLength--; queue.Len() == 1 {
		delete(a.queues, accessKeyID)
		a.queueOrder = slices.DeleteFunc(a.queueOrder, func(id string) bool { return id == accessKeyID })
	}
	return queue.Remove(element).(waiter).granted
}

// waitInQueue receives from granted, to which values are sent only under mutex. If ctx ends or queueTimeout
// passes first, it calls leaveQueue under mutex and returns an error.
func waitInQueue[Grant any](ctx context.Context, granted chan Grant, metrics *metrics, mutex *sync.Mutex, leaveQueue func()) (grant Grant, err error) {
	metrics.queuedRequests.Inc()
	defer metrics.queuedRequests.Dec()
	select {
	case grant = <-granted:
		return grant, nil
	case <-ctx.Done():
	case <-time.After(queueTimeout):
	}
	mutex.Lock()
	defer mutex.Unlock()
	if len(granted) > 0 {
		return <-granted, nil
	}
	leaveQueue()
	if ctx.Err() != nil {
		return grant, ctx.Err()
	}
	metrics.rejections.Inc()
	return grant, errSlowDown
}

// evictStalledClients interrupts at most one stalled client for each waiting request.
func (a *admission) evictStalledClients() {
	if !a.evictionLimit.Allow() {
		return
	}
	a.mutex.Lock()
	remainingCount := a.queueLength
	a.mutex.Unlock()
	for index := 0; index < len(a.slots) && remainingCount > 0; index++ {
		if a.slots[index].evictIfStalled() {
			a.metrics.evictions.Inc()
			remainingCount--
		}
	}
}

func (s *slot) evictIfStalled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil || !s.holder.interruptIfStalled() {
		return false
	}
	s.holder = nil
	return true
}

func (s *slot) setHolder(holder *clientStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holder = holder
}

func (s *slot) release() {
	s.setHolder(nil)
	a := s.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.heldCounts[s.accessKeyID]--; a.heldCounts[s.accessKeyID] == 0 {
		delete(a.heldCounts, s.accessKeyID)
	}
	a.free, a.freeBytes = append(a.free, s), a.freeBytes+s.byteCount
	a.grantSlotsLocked()
}

// grantSlotsLocked stops at the first waiter that does not fit, so that small requests cannot starve a large one.
func (a *admission) grantSlotsLocked() {
	for a.queueLength > 0 {
		nextKeyID := slices.MinFunc(a.queueOrder, func(left, right string) int { return a.heldCounts[left] - a.heldCounts[right] })
		next := a.queues[nextKeyID].Front()
		byteCount := next.Value.(waiter).byteCount
		if !a.hasRoomLocked(byteCount) {
			return
		}
		a.queueOrder = append(slices.DeleteFunc(a.queueOrder, func(id string) bool { return id == nextKeyID }), nextKeyID)
		a.dequeueLocked(nextKeyID, next) <- a.assignLocked(nextKeyID, byteCount)
	}
}
