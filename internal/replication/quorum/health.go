package quorum

import (
	"math"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

const (
	firstTrialInterval = 100 * time.Millisecond
	// maxPenalty caps the trial interval at firstTrialInterval << maxPenalty.
	maxPenalty = 5
	// toleratedPenalty has no effect: on a busy machine, any disk is slow now and then.
	toleratedPenalty = 1
	setsPerPage      = 64
)

// Health remembers which disks recently failed or were slow, from this node's own traffic.
// It affects only speed: an avoided disk is still asked when the others do not make a quorum.
type Health struct {
	layout    *layout.Layout
	transport rpc.Transport
	origin    time.Time
	// pages hold the disks of setsPerPage consecutive set ids each. They are allocated on first use, since moves add sets.
	pages [(math.MaxUint16 + 1) / setsPerPage]atomic.Pointer[[]diskHealth]
}

type diskHealth struct {
	// penalty rises with each slow or failed call and falls with each timely one. Zero is healthy.
	penalty atomic.Int32
	// nextTrial is the time since origin after which a penalized disk is tried again.
	nextTrial atomic.Int64
}

// NewHealth returns a tracker in which every disk is healthy.
func NewHealth(cluster *layout.Layout, transport rpc.Transport) *Health {
	return &Health{layout: cluster, transport: transport, origin: time.Now()}
}

func (h *Health) getDisk(disk layout.DiskID) *diskHealth {
	page := &h.pages[disk.Set/setsPerPage]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new(make([]diskHealth, setsPerPage*h.layout.SetSize())))
	}
	return &(*page.Load())[int(disk.Set%setsPerPage)*h.layout.SetSize()+int(disk.Index)]
}

// RecordSlow notes a call that failed, or took much longer than on the set's other disks.
func (h *Health) RecordSlow(disk layout.DiskID) {
	health := h.getDisk(disk)
	penalty := min(health.penalty.Load()+1, maxPenalty)
	health.penalty.Store(penalty)
	health.nextTrial.Store(int64(time.Since(h.origin) + firstTrialInterval<<penalty))
}

// RecordTimely notes a call that succeeded about as quickly as on the set's other disks.
func (h *Health) RecordTimely(disk layout.DiskID) {
	if health := h.getDisk(disk); health.penalty.Load() != 0 {
		health.penalty.Store(health.penalty.Load() / 2)
		health.nextTrial.Store(0)
	}
}

// GetPenalty returns zero for a healthy disk, and more the longer it has been slow or failing.
func (h *Health) GetPenalty(disk layout.DiskID) int {
	if h.transport.IsSuspect(h.layout.GetNode(disk)) {
		return maxPenalty + 1
	}
	if penalty := int(h.getDisk(disk).penalty.Load()); penalty > toleratedPenalty {
		return penalty
	}
	return 0
}

// GetHealthy returns the disks of set with no sign of lasting trouble.
func (h *Health) GetHealthy(set layout.SetIndex) layout.DiskMask {
	var healthy layout.DiskMask
	for index := range h.layout.AllDisks().All() {
		if h.GetPenalty(layout.DiskID{Set: set, Index: index}) == 0 {
			healthy = healthy.With(index)
		}
	}
	return healthy
}

// SelectDisks returns the Q least penalized disks, preferring those that follow index offset (modulo N),
// and the other penalized disks that are due for a trial call. A trial is sent but never waited for.
func (h *Health) SelectDisks(set layout.SetIndex, offset int) (selected, trials layout.DiskMask) {
	setSize := h.layout.SetSize()
	var penalties [layout.MaxSetSize]int
	for index := range setSize {
		penalties[index] = h.GetPenalty(layout.DiskID{Set: set, Index: layout.DiskIndex(index)})
	}
	for penalty := 0; selected.Count() < h.layout.Quorum(); penalty++ {
		for step := 0; step < setSize && selected.Count() < h.layout.Quorum(); step++ {
			if index := (offset + step) % setSize; penalties[index] == penalty {
				selected = selected.With(layout.DiskIndex(index))
			}
		}
	}
	for index := range (h.layout.AllDisks() &^ selected).All() {
		if penalty := penalties[index]; penalty != 0 && penalty <= maxPenalty {
			health, now := h.getDisk(layout.DiskID{Set: set, Index: index}), time.Since(h.origin)
			if due := health.nextTrial.Load(); due <= int64(now) && health.nextTrial.CompareAndSwap(due, int64(now+firstTrialInterval<<penalty)) {
				trials = trials.With(index)
			}
		}
	}
	return selected, trials
}
