package s3api

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// adjustInterval is the time between two changes of a flow's limit.
	adjustInterval = 50 * time.Millisecond
	// raiseDelay is how long a node must be without overload before limits rise.
	raiseDelay = 500 * time.Millisecond
	// activityTimeout is how long after its last request an access key still counts as active.
	activityTimeout    = 2 * time.Second
	peerReportLifetime = time.Second
	// stallInterval is the time without progress after which a flow's running requests stop counting toward its
	// limit. They are then waiting for a client or a peer, and must not hold up the flow's other requests.
	stallInterval = 25 * time.Millisecond
	// freeConcurrency is the number of requests that a flow may have in progress without ever being limited.
	freeConcurrency = 8
)

// throttle keeps one access key from overloading the node while others use it. Admission slots cannot do that:
// a few busy requests saturate the cores, and all others then queue in the scheduler, which knows no keys.
//
// While the node is overloaded and several keys are active, each flow with more than freeConcurrency requests
// gets a limit on those that run, and the rest wait. The limit halves under overload and rises without it.
// Nothing waits while only one key is active on the node and its peers (journal/fair-admission.md).
type throttle struct {
	isOverloaded   func() bool
	maxQueueLength int
	metrics        *metrics

	mutex                    sync.Mutex // guards the fields below, and every flow
	flows                    map[flowID]*flow
	adjustedAt, overloadedAt time.Time
	// load is the node's own, as of adjustedAt.
	load Load
	// peerActiveAt is when a peer last reported another access key. isPeerOverloaded lasts for one adjustment.
	peerActiveAt     time.Time
	isPeerOverloaded bool
}

// flowID separates a key's listings, which mostly compute, from its other requests, which mostly wait for disks.
type flowID struct {
	accessKeyID string
	isListing   bool
}

type flow struct {
	// limit bounds runningCount. Zero means no limit.
	limit int
	// runningCount counts the running requests that started in the current generation.
	runningCount int
	generation   uint64
	// requestCount counts the running and the waiting requests, and peakCount is its maximum since the last adjustment.
	requestCount, peakCount int
	activeAt, startedAt     time.Time
	// waiters holds a chan uint64 for each waiting request, which receives the generation in which it starts.
	waiters    list.List
	stallTimer *time.Timer
}

// permit is a request's right to run.
type permit struct {
	flow       *flow
	generation uint64
}

// acquire returns a permit that the caller must release, errSlowDown, or the error of ctx.
func (t *throttle) acquire(ctx context.Context, id flowID) (permit, error) {
	now := time.Now()
	t.mutex.Lock()
	f := t.flows[id]
	if f == nil {
		f = new(flow)
		t.flows[id] = f
	}
	f.activeAt, f.peakCount = now, max(f.peakCount, f.requestCount+1)
	t.adjustLimitsLocked(now)
	if f.waiters.Len() >= t.maxQueueLength {
		t.mutex.Unlock()
		t.metrics.rejections.Inc()
		return permit{}, errSlowDown
	}
	f.requestCount++
	if f.waiters.Len() == 0 && f.hasCapacity() {
		defer t.mutex.Unlock()
		return permit{f, f.startRequest(now)}, nil
	}
	started := make(chan uint64, 1)
	element := f.waiters.PushBack(started)
	if f.stallTimer == nil {
		f.stallTimer = time.AfterFunc(stallInterval, func() { t.resolveStall(f) })
	}
	t.mutex.Unlock()

	t.metrics.throttledRequests.Inc()
	generation, err := waitInQueue(ctx, started, t.metrics, &t.mutex, func() {
		f.waiters.Remove(element)
		f.requestCount--
	})
	if err != nil {
		return permit{}, err
	}
	return permit{f, generation}, nil
}

func (t *throttle) release(held permit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if held.flow.requestCount--; held.generation == held.flow.generation {
		held.flow.runningCount--
		held.flow.startWaiters()
	}
}

func (f *flow) hasCapacity() bool { return f.limit == 0 || f.runningCount < f.limit }

func (f *flow) startRequest(now time.Time) (generation uint64) {
	f.runningCount++
	f.startedAt = now
	return f.generation
}

func (f *flow) startWaiters() {
	for f.waiters.Len() > 0 && f.hasCapacity() {
		f.waiters.Remove(f.waiters.Front()).(chan uint64) <- f.startRequest(time.Now())
	}
}

// resolveStall runs every stallInterval while f has waiters.
func (t *throttle) resolveStall(f *flow) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adjustLimitsLocked(time.Now())
	if time.Since(f.startedAt) >= stallInterval {
		f.generation++
		f.runningCount = 0
		f.startWaiters()
	}
	if f.waiters.Len() > 0 {
		f.stallTimer.Reset(stallInterval)
	} else {
		f.stallTimer = nil
	}
}

func (t *throttle) adjustLimitsLocked(now time.Time) {
	if now.Sub(t.adjustedAt) < adjustInterval {
		return
	}
	t.adjustedAt = now
	t.load = Load{ActiveKeyIDs: t.removeIdleFlowsLocked(now), IsOverloaded: t.isOverloaded != nil && t.isOverloaded()}
	isShared := len(t.load.ActiveKeyIDs) > 1 || now.Sub(t.peerActiveAt) < peerReportLifetime
	isOverloaded := t.load.IsOverloaded || t.isPeerOverloaded
	if t.isPeerOverloaded = false; isOverloaded {
		t.overloadedAt = now
	}
	for id, f := range t.flows {
		switch {
		case !isShared || f.peakCount <= freeConcurrency:
			f.limit = 0
		case isOverloaded && id.isListing:
			f.limit = max(f.limit/2, 1)
		case isOverloaded:
			f.limit = max(f.limit/2, freeConcurrency)
		case f.limit > 0 && f.limit < f.peakCount && now.Sub(t.overloadedAt) >= raiseDelay:
			f.limit += 1 + f.limit/8
		}
		f.peakCount = f.requestCount
		f.startWaiters()
	}
}

// removeIdleFlowsLocked returns up to two access keys of the remaining flows.
func (t *throttle) removeIdleFlowsLocked(now time.Time) (activeKeyIDs []string) {
	for id, f := range t.flows {
		if f.requestCount == 0 && now.Sub(f.activeAt) > activityTimeout {
			delete(t.flows, id)
		} else if len(activeKeyIDs) < 2 && !slices.Contains(activeKeyIDs, id.accessKeyID) {
			activeKeyIDs = append(activeKeyIDs, id.accessKeyID)
		}
	}
	return activeKeyIDs
}
