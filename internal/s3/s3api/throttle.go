package s3api

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// adjustInterval is the time between two changes of a flow's limit.
	adjustInterval = 50 * time.Millisecond
	// raiseDelay is how long a node must be without overload before limits rise.
	raiseDelay = 500 * time.Millisecond
	// activityTimeout is how long after its last request an access key still counts as active.
	activityTimeout    = 2 * time.Second
	peerReportLifetime = time.Second
	// While a flow has waiters, a running request counts toward its limit for at most two generations. By then it
	// is waiting for a client or a peer, and must not hold up the flow's other requests.
	generationInterval = 12 * time.Millisecond
	// The lowest limits of a flow.
	minListingLimit, minOtherLimit = 1, 4
	// freeConcurrency is the number of requests that a flow may have in progress without ever being limited.
	freeConcurrency = 8
	// A flow may start guaranteedRate requests a second, whatever its limit, because concurrency alone does not
	// identify a flood. That of a writer with a fixed rate grows when another key overloads the node, and
	// listings without a token need theirs to share barriers.
	guaranteedRate, guaranteedBurst = 800, 200
)

// throttle keeps one access key from overloading the node while others use it. Admission slots cannot do that:
// a few busy requests saturate the cores, and all others then queue in the scheduler, which knows no keys.
//
// While the node is overloaded and several keys are active, each flow with more than freeConcurrency requests
// gets a limit on those that run, and the rest wait. The limit starts at its minimum, rises without overload and halves with it.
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
	// limit bounds the sum of runningCounts. Zero means no limit.
	limit int
	// guarantee admits requests beyond limit.
	guarantee *rate.Limiter
	// runningCounts counts the running requests that started in the current generation, and in the previous one.
	runningCounts [2]int
	generation    uint64
	// requestCount counts the running and the waiting requests, and peakCount is its maximum since the last adjustment.
	requestCount, peakCount int
	activeAt                time.Time
	// waiters holds a chan uint64 for each waiting request, which receives the generation in which it starts.
	waiters         list.List
	generationTimer *time.Timer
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
		f = &flow{guarantee: rate.NewLimiter(guaranteedRate, guaranteedBurst)}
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
	if f.waiters.Len() == 0 && f.admitRequest() {
		defer t.mutex.Unlock()
		return permit{f, f.startRequest()}, nil
	}
	started := make(chan uint64, 1)
	element := f.waiters.PushBack(started)
	if f.generationTimer == nil {
		f.generationTimer = time.AfterFunc(generationInterval, func() { t.advanceGeneration(f) })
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
	f := held.flow
	f.requestCount--
	if age := f.generation - held.generation; age < uint64(len(f.runningCounts)) {
		f.runningCounts[age]--
		f.startWaiters()
	}
}

// admitRequest reports whether one more request may start. Requests within the limit use up the guarantee too, so the two do not add up.
func (f *flow) admitRequest() bool {
	return f.guarantee.Allow() || f.limit == 0 || f.runningCounts[0]+f.runningCounts[1] < f.limit
}

func (f *flow) startRequest() (generation uint64) {
	f.runningCounts[0]++
	return f.generation
}

func (f *flow) startWaiters() {
	for f.waiters.Len() > 0 && f.admitRequest() {
		f.waiters.Remove(f.waiters.Front()).(chan uint64) <- f.startRequest()
	}
}

// advanceGeneration runs every generationInterval while f has waiters.
func (t *throttle) advanceGeneration(f *flow) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adjustLimitsLocked(time.Now())
	f.generation++
	f.runningCounts = [2]int{0, f.runningCounts[0]}
	if f.startWaiters(); f.waiters.Len() > 0 {
		f.generationTimer.Reset(generationInterval)
	} else {
		f.generationTimer = nil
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
			f.limit = max(f.limit/2, minListingLimit)
		case isOverloaded:
			f.limit = max(f.limit/2, minOtherLimit)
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
