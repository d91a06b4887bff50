// Package background paces the work that no client waits for (I27). That work runs at full speed while it delays no
// client. Otherwise each class of it keeps a share of the node's time, which never reaches zero.
package background

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shardwalk/internal/system/timing"
)

// Class is a kind of background work. The classes have separate shares, so that none starves another.
type Class uint8

// The classes.
const (
	// ClassRepair restores redundancy: catch-ups and rebuilds.
	ClassRepair Class = iota
	// ClassMove copies, verifies and deletes the data of a move.
	ClassMove
	// ClassReclaim frees space: purges and expiry.
	ClassReclaim
	// ClassScan only reads: scrubs and scans of the index.
	ClassScan
	// ClassCatchUp is the part of a catch-up that costs other nodes little. Its share grows with the node's cores.
	ClassCatchUp
	classCount
)

// classes has the label of each class in metrics, and the factor between the scheduler's level and the share of the class.
var classes = [classCount]struct {
	name   string
	weight float64
}{ClassRepair: {"repair", 6}, ClassMove: {"move", 4}, ClassReclaim: {"reclaim", 1}, ClassScan: {"scan", 0.5}, ClassCatchUp: {"catch_up", 6}}

// journal/decisions/overload/background-scheduler.md has the measurements behind these.
const (
	// adjustInterval is the time between two samples of the load.
	adjustInterval = 100 * time.Millisecond
	// targetDelay is below every target of the clients' limiter, so background work yields before any client is limited.
	targetDelay = 2 * time.Millisecond
	// In each interval the level is multiplied by one of these factors. It stays within minLevel and maxLevel.
	decreaseFactor, increaseFactor = 0.5, 1.2
	minLevel, maxLevel             = 0.05, 256.0
	// maxUrgency multiplies the share of a repair in a set that can lose no further disk. Each lost disk contributes an equal factor.
	maxUrgency = 16
	// maxStepTime bounds what a step is charged. A longer one waits for a hung drive or an absent node, and costs clients nothing.
	maxStepTime = 500 * time.Millisecond
	// maxDebt bounds a pause. Hundreds of steps may have begun at a high level, and have waited for the same peer.
	maxDebt = 2 * maxStepTime
)

// Load describes what clients currently experience.
type Load struct {
	// HasClients is false if the node has not worked for a client recently. Nothing yields then.
	HasClients bool
	// HasRequests is set after any recent request. Too few for HasClients delay no step, but keep each one short.
	HasRequests bool
	// QueueDelay is the time that a call currently waits for cores, sockets and drives.
	QueueDelay time.Duration
	// CoreCount is the number of cores that the node may use. Zero counts as one.
	CoreCount int
}

// Work describes the steps of one task.
type Work struct {
	Class Class
	// LostRedundancy is the fraction of its parity that the task's set lacks, from 0 to 1.
	LostRedundancy float64
}

// Scheduler paces the background work of one node. It is safe for concurrent use. A nil Scheduler delays nothing.
//
// A share is the mean number of steps in progress: at 0.1, a step of 10 ms is followed by a pause of 90 ms.
type Scheduler struct {
	getLoad                  func() Load
	stepSeconds, waitSeconds *prometheus.CounterVec

	mutex sync.Mutex // guards the fields below, and those of queues
	// level is the share of a class with weight 1 while hasClients is set.
	level       float64
	hasClients  bool
	hasRequests bool
	coreCount   int
	// hasWaited is set if level has delayed a step since adjustTime.
	hasWaited  bool
	adjustTime time.Time
	queues     [classCount]queue
}

// queue has the state of one class.
type queue struct {
	// turn holds a token while a step waits for the debt. The other steps wait for the token, in order.
	turn chan struct{}
	// debt is the charged time, in seconds, that the share had not covered at updateTime. A step starts unless it is positive.
	debt       float64
	updateTime time.Time
	// meanStepTime is charged when a step starts, so that concurrent steps cannot all start before the first has finished.
	meanStepTime time.Duration
}

// NewScheduler returns a scheduler that calls getLoad once in each adjustInterval in which a step starts or waits.
// getLoad must not block. registerer may be nil.
func NewScheduler(getLoad func() Load, registerer prometheus.Registerer) *Scheduler {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: "shardwalk_background_" + name, Help: help}, []string{"class"})
	}
	s := &Scheduler{
		getLoad: getLoad, level: minLevel,
		stepSeconds: newCounter("step_seconds_total", "Time that steps of background work have run."),
		waitSeconds: newCounter("wait_seconds_total", "Time for which background work has yielded to clients."),
	}
	for class := range s.queues {
		s.queues[class] = queue{turn: make(chan struct{}, 1), meanStepTime: targetDelay}
	}
	return s
}

// Step is a unit of work in progress. The zero Step is valid.
type Step struct {
	// MayBeLong is set if no client is there to wait behind the step. Its work may then exceed a few milliseconds.
	MayBeLong bool

	scheduler *Scheduler
	work      Work
	startTime time.Time
	// chargedTime was charged at startTime.
	chargedTime time.Duration
}

// StartStep waits until work may take a step, or ctx ends. The caller must hold no lock, and must call Finish.
// A step should take a few milliseconds, because nothing interrupts it.
func (s *Scheduler) StartStep(ctx context.Context, work Work) (Step, error) {
	if s == nil || ctx.Err() != nil {
		return Step{MayBeLong: true}, ctx.Err()
	}
	turn, arrivalTime := s.queues[work.Class].turn, time.Now()
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return Step{}, ctx.Err()
	}
	for {
		s.adjustLevel()
		step, delay := s.tryStart(work, arrivalTime)
		if delay == 0 {
			return step, nil
		}
		delay = min(delay, adjustInterval)
		if !timing.Sleep(ctx, delay) {
			return Step{}, ctx.Err()
		}
		s.waitSeconds.WithLabelValues(classes[work.Class].name).Add(delay.Seconds())
	}
}

// adjustLevel samples the load if that is due.
func (s *Scheduler) adjustLevel() {
	s.mutex.Lock()
	isDue := time.Since(s.adjustTime) >= adjustInterval
	if isDue {
		s.adjustTime = time.Now()
	}
	s.mutex.Unlock()
	if !isDue {
		return
	}
	load := s.getLoad()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.hasClients, s.hasRequests, s.coreCount = load.HasClients, load.HasRequests, load.CoreCount; {
	case !load.HasClients:
		s.level = minLevel // The first clients find the node idle.
	case load.QueueDelay > targetDelay:
		s.level = max(s.level*decreaseFactor, minLevel)
	case s.hasWaited: // A low delay says nothing about a level that is not reached.
		s.level = min(s.level*increaseFactor, maxLevel)
	}
	s.hasWaited = false
}

// tryStart returns a step, or the positive time after which the debt of its class is paid.
func (s *Scheduler) tryStart(work Work, arrivalTime time.Time) (Step, time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q, now, share := &s.queues[work.Class], time.Now(), s.level*classes[work.Class].weight
	if work.Class == ClassCatchUp {
		share *= float64(max(s.coreCount, 1))
	}
	q.payDebt(share, arrivalTime, now)
	if !s.hasClients {
		q.debt = 0
	}
	// A timer is too coarse for a shorter pause, so the next step inherits it.
	if delay := time.Duration(q.debt / share * float64(time.Second)); delay >= time.Millisecond {
		s.hasWaited = true
		return Step{}, delay
	}
	q.debt += work.computeCharge(q.meanStepTime)
	return Step{MayBeLong: !s.hasClients && !s.hasRequests, scheduler: s, work: work, startTime: now, chargedTime: q.meanStepTime}, 0
}

// payDebt advances updateTime to now, for a step that has waited since arrivalTime. Only such a wait makes the debt negative:
// on a saturated node, a pause of milliseconds ends tens of milliseconds late, which would otherwise cost most of the share.
func (q *queue) payDebt(share float64, arrivalTime, now time.Time) {
	idleTime := max(arrivalTime.Sub(q.updateTime), 0)
	q.debt = max(q.debt-share*idleTime.Seconds(), min(q.debt, 0))
	q.debt = max(q.debt-share*(now.Sub(q.updateTime)-idleTime).Seconds(), -share*maxStepTime.Seconds())
	q.updateTime = now
}

func (w Work) computeCharge(stepTime time.Duration) float64 {
	return stepTime.Seconds() / math.Pow(maxUrgency, min(max(w.LostRedundancy, 0), 1))
}

// Finish charges the time of the step to its class.
func (step Step) Finish() {
	s := step.scheduler
	if s == nil {
		return
	}
	stepTime := min(time.Since(step.startTime), maxStepTime)
	s.stepSeconds.WithLabelValues(classes[step.work.Class].name).Add(stepTime.Seconds())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := &s.queues[step.work.Class]
	q.debt = min(q.debt+step.work.computeCharge(stepTime-step.chargedTime), maxDebt.Seconds())
	q.meanStepTime += (stepTime - q.meanStepTime) / 4
}
