package rpctest

import (
	"container/heap"
	"sync"
	"time"
)

// step runs under the network's mutex. It returns nil, or a callback to run after the mutex is released.
type step func() (callback func())

type event struct {
	dueTime   time.Time
	sequence  uint64
	heapIndex int // -1 once the event has left the heap
	run       step
}

// eventQueue runs steps in order of due time, then of scheduling, on at most one goroutine.
type eventQueue struct {
	mutex        *sync.Mutex
	heap         eventHeap
	nextSequence uint64
	timer        *time.Timer
	isDraining   bool
}

func (q *eventQueue) scheduleLocked(delay time.Duration, run step) *event {
	scheduled := &event{dueTime: time.Now().Add(delay), sequence: q.nextSequence, run: run}
	q.nextSequence++
	heap.Push(&q.heap, scheduled)
	if scheduled.heapIndex == 0 && !q.isDraining {
		q.armTimerLocked(delay)
	}
	return scheduled
}

func (q *eventQueue) cancelLocked(scheduled *event) {
	if scheduled != nil && scheduled.heapIndex >= 0 {
		heap.Remove(&q.heap, scheduled.heapIndex)
	}
}

func (q *eventQueue) armTimerLocked(delay time.Duration) {
	if q.timer == nil {
		q.timer = time.AfterFunc(delay, q.runDueEvents)
		return
	}
	q.timer.Reset(delay)
}

func (q *eventQueue) runDueEvents() {
	q.mutex.Lock()
	if q.isDraining {
		q.mutex.Unlock()
		return
	}
	q.isDraining = true
	for len(q.heap) > 0 {
		if delay := time.Until(q.heap[0].dueTime); delay > 0 {
			q.armTimerLocked(delay)
			break
		}
		if callback := heap.Pop(&q.heap).(*event).run(); callback != nil {
			q.mutex.Unlock()
			callback()
			q.mutex.Lock()
		}
	}
	q.isDraining = false
	q.mutex.Unlock()
}

type eventHeap []*event

func (h eventHeap) Len() int { return len(h) }

func (h eventHeap) Less(i, j int) bool {
	if order := h[i].dueTime.Compare(h[j].dueTime); order != 0 {
		return order < 0
	}
	return h[i].sequence < h[j].sequence
}

func (h eventHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *eventHeap) Push(value any) {
	pushed := value.(*event)
	pushed.heapIndex = len(*h)
	*h = append(*h, pushed)
}

func (h *eventHeap) Pop() any {
	lastIndex := len(*h) - 1
	popped := (*h)[lastIndex]
	(*h)[lastIndex], popped.heapIndex = nil, -1
	*h = (*h)[:lastIndex]
	return popped
}
