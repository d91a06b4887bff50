package admission

import (
	"math"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
)

// LimitInterval is the time between two calls of Limiter.AdjustLimits.
const LimitInterval = 100 * time.Millisecond

// loadMode selects one of two limits for small reads and writes, so that a change of the mode takes effect at once.
type loadMode int

const (
	// In exclusiveMode, one access key has the cluster to itself and lists nothing.
	exclusiveMode loadMode = iota
	sharedMode
	loadModeCount
)

// The targets for the queue delay of a call between nodes. journal/decisions/overload/admission.md has the measurements behind them.
const (
	exclusiveTargetDelay = 100 * time.Millisecond
	sharedTargetDelay    = 15 * time.Millisecond
)

const (
	// In each interval, a limit is multiplied by (target / delay) ^ limitGain, within these bounds.
	limitGain, minLimitFactor, maxLimitFactor = 0.2, 0.7, 1.1
	// minNodeLimit is the lowest limit. On 48 nodes it admits 3,000 writes a second up to a latency of 380 ms.
	minNodeLimit = 24
	// While healing is behind, the lowest limit falls to minHealingLimit within about 2 s. It returns to minNodeLimit within 2 minutes.
	minHealingLimit                          = 3
	lowestLimitDecrease, lowestLimitIncrease = 0.9, 1.002
	// healingReportLifetime bridges the polls that reach no node of the affected set, or are answered late.
	healingReportLifetime = 2 * time.Second
	// If no poll is answered for maxUnansweredTime, the peers count as overloaded, and as being as busy as this gateway.
	maxUnansweredTime = time.Second
	// A low delay says nothing about a limit that is not reached, so such a limit returns to initialLimit.
	initialLimit = 64.0
	// floodListingCount is the number of listings that an access key may have in progress on a node without being limited.
	floodListingCount = 8
	// listingTargetWait is the target for the wait for a core while one access key floods a node with listings, and another lists too.
	listingTargetWait = 100 * time.Microsecond
)

// Limiter keeps the cluster's queues short (I19). Slots cannot do that: a few hundred requests saturate the nodes, and each step of a
// page or a heartbeat then waits in schedulers and sockets that know neither keys nor classes. So a busy gateway polls the
// storage nodes, and lowers the limits of its pools until the polls have the target delay. It is safe for concurrent use.
type Limiter struct {
	metrics  *Metrics
	listings *Pool
	others   []*Pool

	mutex sync.Mutex // guards the fields below
	// listingLimit applies to listings, and requestLimits[mode] to each of others.
	listingLimit  float64
	requestLimits [loadModeCount]float64
	mode          loadMode
	// lowestLimit is minNodeLimit, or less while healing has recently been behind.
	lowestLimit float64
	// requestCount is the demand of others in the last interval.
	requestCount int
	cluster      clusterLoad
	// unansweredTime adds up the consecutive intervals in which the gateway was busy and had no recent report.
	unansweredTime time.Duration
	// queueDelay is the result of GetQueueDelay, which was last called at queryTime.
	queueDelay time.Duration
	queryTime  time.Time
}

// NewLimiter returns a Limiter of the given pools.
func NewLimiter(metrics *Metrics, listings *Pool, others ...*Pool) *Limiter {
	return &Limiter{
		metrics: metrics, listings: listings, others: others, listingLimit: float64(listings.SlotCount),
		requestLimits: [...]float64{initialLimit, initialLimit},
		lowestLimit:   minNodeLimit,
		cluster:       clusterLoad{baselines: map[layout.NodeIndex]roundTripBaseline{}},
	}
}

// GetLoad returns the node's own load, without its CoreWait and IsHealingBehind.
func (l *Limiter) GetLoad() Load {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getLoadLocked()
}

func (l *Limiter) getLoadLocked() Load {
	load := Load{RequestCount: l.requestCount, ListingKeyIDs: l.listings.appendActiveKeys(nil)}
	if l.requestCount > minNodeLimit {
		load.RequestLimits[l.mode] = l.requestLimits[l.mode]
	}
	for _, pool := range l.others {
		load.OtherKeyIDs = pool.appendActiveKeys(load.OtherKeyIDs)
	}
	return load
}

// GetQueueDelay returns the time that a call to the busiest group currently spends in queues, which is near zero
// on an idle cluster. A call keeps the polls running for a second, so the first result after a pause may be zero.
func (l *Limiter) GetQueueDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queryTime = time.Now()
	return l.queueDelay
}

// HasExclusiveBacklog reports whether small reads or writes wait for admission, although they have the cluster to themselves.
func (l *Limiter) HasExclusiveBacklog() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mode == exclusiveMode && slices.ContainsFunc(l.others, (*Pool).HasWaiters)
}

// AddReport records the answer of a storage node, which may be this node.
func (l *Limiter) AddReport(report LoadReport) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cluster.addReport(report)
}

// AdjustLimits reports whether the gateway is busy, in which case the caller polls some nodes before the next call.
// nodeCount is the number of storage nodes.
func (l *Limiter) AdjustLimits(nodeCount int) (isBusy bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	listingDemand := l.listings.takeDemand()
	l.requestCount = 0
	for _, pool := range l.others {
		l.requestCount += pool.takeDemand().poolCount
	}
	l.cluster.addKeys(l.getLoadLocked(), time.Now())
	peers, isKnown := l.cluster.summarize()
	l.metrics.queueDelay.Set(peers.queueDelay.Seconds())
	isBusy = l.requestCount > minNodeLimit || listingDemand.flowCount > floodListingCount
	// Late answers are no sign of idle nodes.
	if isKnown || !isBusy {
		l.unansweredTime = 0
		l.adjustRequestLimitLocked(peers, nodeCount)
		l.adjustListingLimitLocked(peers, listingDemand)
	} else if l.unansweredTime += LimitInterval; l.unansweredTime > maxUnansweredTime {
		l.adjustRequestLimitLocked(loadSummary{queueDelay: l.unansweredTime, meanRequestCount: float64(l.requestCount)}, nodeCount)
	}
	if isKnown || time.Since(l.queryTime) > maxUnansweredTime {
		l.queueDelay = peers.queueDelay
	}
	return isBusy || time.Since(l.queryTime) < maxUnansweredTime
}

// adjustRequestLimitLocked adjusts the limit of the current mode.
func (l *Limiter) adjustRequestLimitLocked(peers loadSummary, nodeCount int) {
	targetDelay := exclusiveTargetDelay
	l.mode = exclusiveMode
	if l.cluster.listingKeys.countActive() > 0 || l.cluster.otherKeys.countActive() > 1 {
		l.mode, targetDelay = sharedMode, sharedTargetDelay
	}
	for _, pool := range l.others {
		pool.setShared(l.mode == sharedMode)
	}
	// Writes wait for a quorum, and the limit follows the median delay. Only healing waits for every disk, so only its lag
	// shows that a minority of the nodes is saturated, or that its round trips are too long for the rate of writes (I27).
	// A slow drive causes lag too, so the lowest limit falls only while the delay exceeds even the usual target.
	isHealingBehind := time.Since(l.cluster.healingBehindTime) < healingReportLifetime
	if isHealingBehind && peers.queueDelay > targetDelay {
		l.lowestLimit = max(l.lowestLimit*lowestLimitDecrease, minHealingLimit)
	} else {
		l.lowestLimit = min(l.lowestLimit*lowestLimitIncrease, minNodeLimit)
	}
	if isHealingBehind {
		targetDelay = sharedTargetDelay
	}
	limit := l.requestLimits[l.mode]
	// The limit first moves halfway to that of the peers. Otherwise the limits would drift apart, and a slow
	// gateway, which measures a high delay to every peer, would hold up each client that uses the nodes in turn.
	if peerLimit := peers.requestLimits[l.mode]; peerLimit > 0 {
		limit = math.Sqrt(limit * peerLimit)
	}
	limit = scaleLimit(limit, peers.queueDelay, targetDelay)
	ownCount := float64(max(l.requestCount, 1))
	limit = min(limit, max(2*ownCount, initialLimit))
	// The lowest limits of all nodes are divided by demand, so that a single busy gateway may use all of them.
	clusterShare := l.lowestLimit * float64(nodeCount) * ownCount / (ownCount + peers.meanRequestCount*float64(nodeCount-1))
	l.requestLimits[l.mode] = l.applyLimit(max(limit, min(clusterShare, 2*ownCount), l.lowestLimit), l.others...)
}

func (l *Limiter) adjustListingLimitLocked(peers loadSummary, listingDemand demand) {
	// Beside many other requests, listings are not the cause of the wait, and could not reach their target.
	if listingDemand.flowCount <= floodListingCount || l.cluster.listingKeys.countActive() < 2 || max(float64(l.requestCount), peers.meanRequestCount) > minNodeLimit {
		peers.coreWait = 0
	} else if peers.coreWait > listingTargetWait {
		l.listingLimit = min(l.listingLimit, float64(listingDemand.poolCount))
	}
	l.listingLimit = l.applyLimit(max(scaleLimit(l.listingLimit, peers.coreWait, listingTargetWait), 1), l.listings)
}

// applyLimit returns limit, or the number of slots if that is lower.
func (l *Limiter) applyLimit(limit float64, pools ...*Pool) float64 {
	for _, pool := range pools {
		poolLimit := min(int(limit), pool.SlotCount)
		pool.SetLimit(poolLimit)
		l.metrics.limits.WithLabelValues(pool.Name).Set(float64(poolLimit))
	}
	return min(limit, float64(l.listings.SlotCount))
}

// scaleLimit moves limit toward the value at which delay equals target.
func scaleLimit(limit float64, delay, target time.Duration) float64 {
	return limit * min(max(math.Pow(float64(target)/float64(max(delay, 1)), limitGain), minLimitFactor), maxLimitFactor)
}
