package walk

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/diskapi"
	"shardwalk/internal/layout"
	"shardwalk/internal/quorum"
)

const (
	// hedgeSlack is added to the time after which the disks that were not selected are asked too.
	hedgeSlack = 5 * time.Millisecond
	// hedgeFactor times the latency of the median call is the latency at which a call is late.
	hedgeFactor = 3
	// isolationDelay is the least time after which every unanswered disk is asked, in a call of its own,
	// in case it shares a call with a disk that hangs.
	isolationDelay = 400 * time.Millisecond
	// A disk is late if its service time exceeds slowFactor times its set's median plus slowSlack.
	slowFactor = 4
	slowSlack  = 300 * time.Microsecond
)

// setScan holds the answers of one set's disks for the same key range.
type setScan struct {
	set     layout.SetIndex
	results [layout.MaxSetSize]*diskapi.ScanResult
	boots   quorum.BootTally
	// asked includes failed. batched are the disks that were asked in one call with other disks.
	asked, failed, batched layout.DiskMask
	// medianElapsed is set, and results are frozen, once hasQuorum is.
	hasQuorum     bool
	medianElapsed time.Duration
}

// scanRound scans the same key range on a quorum of each of several sets, with one call for each node.
type scanRound struct {
	walker    *Walker
	request   diskapi.ScanRequest
	startTime time.Time
	finished  chan struct{}

	mutex sync.Mutex // guards the fields below and the elements of scans
	scans []*setScan
	// untilHedgeTimer counts the replies after which half of the first calls are answered.
	untilHedgeTimer int
	lateAfter       time.Duration
	timers          []*time.Timer
	isFinished      bool
	err             error
}

// scanSets returns a quorum of answers for each of sets, in order. request.Disks is ignored.
func (w *Walker) scanSets(ctx context.Context, sets []layout.SetIndex, request diskapi.ScanRequest) ([]*setScan, error) {
	round := &scanRound{walker: w, request: request, startTime: time.Now(), finished: make(chan struct{})}
	// One offset for all sets selects the same nodes in each, and so the fewest calls.
	offset := rand.IntN(w.layout.SetSize())
	var batches callPlan
	var probes [][]layout.DiskID
	for _, set := range sets {
		scan := &setScan{set: set}
		round.scans = append(round.scans, scan)
		selected, probed := w.health.SelectDisks(set, offset)
		if w.scansAllDisks {
			selected |= w.health.GetHealthy(set)
			probed = w.layout.AllDisks() &^ selected
		}
		batches.add(w.layout, scan, selected)
		probes = appendSingleCalls(probes, scan, probed)
	}
	round.untilHedgeTimer = (len(batches.calls) + 1) / 2
	round.mutex.Lock()
	round.timers = append(round.timers, time.AfterFunc(w.scanPolicy.GetDelay(), round.isolateDisks))
	round.mutex.Unlock()
	round.sendCalls(append(batches.calls, probes...))
	select {
	case <-round.finished:
		w.scanPolicy.RecordLatency(time.Since(round.startTime))
		return round.scans, round.err
	case <-ctx.Done():
		round.mutex.Lock()
		defer round.mutex.Unlock()
		round.finishLocked(ctx.Err())
		return nil, w.client.NewNoQuorumError("scan", sets[0], 0, ctx.Err())
	}
}

// callPlan groups disks by node.
type callPlan struct {
	nodes []layout.NodeIndex
	calls [][]layout.DiskID
}

func (p *callPlan) add(cluster *layout.Layout, scan *setScan, disks layout.DiskMask) {
	scan.asked, scan.batched = scan.asked|disks, scan.batched|disks
	for index := range disks.All() {
		disk := layout.DiskID{Set: scan.set, Index: index}
		callIndex := slices.Index(p.nodes, cluster.GetNode(disk))
		if callIndex < 0 {
			callIndex, p.nodes, p.calls = len(p.nodes), append(p.nodes, cluster.GetNode(disk)), append(p.calls, nil)
		}
		p.calls[callIndex] = append(p.calls[callIndex], disk)
	}
}

func appendSingleCalls(calls [][]layout.DiskID, scan *setScan, disks layout.DiskMask) [][]layout.DiskID {
	scan.asked, scan.batched = scan.asked|disks, scan.batched&^disks
	for index := range disks.All() {
		calls = append(calls, []layout.DiskID{{Set: scan.set, Index: index}})
	}
	return calls
}

func (r *scanRound) sendCalls(calls [][]layout.DiskID) {
	for _, disks := range calls {
		request, sendTime := r.request, time.Now()
		request.Disks = disks
		diskapi.Scan.Start(r.walker.client.Transport, r.walker.layout.GetNode(disks[0]), &request, func(reply *diskapi.ScanReply, err error) {
			if err == nil && len(reply.Results) != len(disks) {
				err = diskapi.ErrOffline
			}
			r.sendCalls(r.receive(disks, reply, err, time.Since(sendTime)))
		})
	}
}

// receive records one call's outcome and returns the calls that replace its failed disks.
func (r *scanRound) receive(disks []layout.DiskID, reply *diskapi.ScanReply, callErr error, latency time.Duration) [][]layout.DiskID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The node itself is late if the latency is long even without the time of its slowest disk.
	nodeLatency := latency
	if callErr == nil {
		for index := range reply.Results {
			nodeLatency = min(nodeLatency, latency-reply.Results[index].Elapsed)
		}
	}
	isNodeLate := r.lateAfter != 0 && nodeLatency > r.lateAfter
	var replacements callPlan
	for resultIndex, disk := range disks {
		scan := r.scans[slices.IndexFunc(r.scans, func(scan *setScan) bool { return scan.set == disk.Set })]
		err := callErr
		if err == nil {
			err = reply.Results[resultIndex].Failure.Err()
		}
		switch {
		case err != nil:
			r.walker.health.RecordLate(disk)
			scan.failed = scan.failed.With(disk.Index)
		case isNodeLate && scan.hasQuorum:
			r.walker.health.RecordLate(disk)
		case scan.hasQuorum:
			r.rateDiskLocked(scan, disk.Index, reply.Results[resultIndex].Elapsed)
		case !r.isFinished:
			r.addResultLocked(scan, disk.Index, &reply.Results[resultIndex])
		}
		if !r.isFinished && !scan.hasQuorum {
			r.replaceFailedLocked(scan, &replacements, err)
		}
	}
	if !slices.ContainsFunc(r.scans, func(scan *setScan) bool { return !scan.hasQuorum }) {
		r.finishLocked(nil)
	}
	if callErr == nil {
		if r.untilHedgeTimer--; r.untilHedgeTimer == 0 {
			elapsed := time.Since(r.startTime)
			if r.lateAfter = hedgeFactor*elapsed + hedgeSlack; !r.isFinished {
				r.timers = append(r.timers, time.AfterFunc(r.lateAfter-elapsed, r.hedge))
			}
		}
	}
	return replacements.calls
}

func (r *scanRound) addResultLocked(scan *setScan, index layout.DiskIndex, result *diskapi.ScanResult) {
	scan.results[index], scan.failed = result, scan.failed.Without(index)
	scan.boots.Add(index, &result.State)
	current := scan.boots.GetCurrent()
	if current.Count() < r.walker.layout.Quorum() {
		return
	}
	serviceTimes := make([]time.Duration, 0, layout.MaxSetSize)
	for disk := range current.All() {
		serviceTimes = append(serviceTimes, scan.results[disk].Elapsed)
	}
	slices.Sort(serviceTimes)
	scan.hasQuorum, scan.medianElapsed = true, serviceTimes[len(serviceTimes)/2]
	for disk := range current.All() {
		r.rateDiskLocked(scan, disk, scan.results[disk].Elapsed)
	}
}

func (r *scanRound) rateDiskLocked(scan *setScan, index layout.DiskIndex, elapsed time.Duration) {
	if disk := (layout.DiskID{Set: scan.set, Index: index}); elapsed > slowFactor*scan.medianElapsed+slowSlack {
		r.walker.health.RecordLate(disk)
	} else {
		r.walker.health.RecordTimely(disk)
	}
}

// replaceFailedLocked asks the remaining disks of a set whose calls in flight cannot make a quorum.
func (r *scanRound) replaceFailedLocked(scan *setScan, replacements *callPlan, cause error) {
	cluster := r.walker.layout
	current := scan.boots.GetCurrent()
	if (current | scan.getPending()).Count() >= cluster.Quorum() {
		return
	}
	replacements.add(cluster, scan, cluster.AllDisks()&^scan.asked)
	if (current | scan.getPending()).Count() < cluster.Quorum() {
		r.finishLocked(r.walker.client.NewNoQuorumError("scan", scan.set, current.Count(), cause))
	}
}

func (s *setScan) getPending() layout.DiskMask {
	pending := s.asked &^ s.failed
	for index := range pending.All() {
		if s.results[index] != nil {
			pending = pending.Without(index)
		}
	}
	return pending
}

// hedge asks one more disk for each that a set still lacks. Asking all the others would add a third to
// the load just when a saturated machine makes every call late (journal/walk-hedging.md).
func (r *scanRound) hedge() {
	var hedges callPlan
	r.mutex.Lock()
	for _, scan := range r.scans {
		if !r.isFinished && !scan.hasQuorum {
			for index := range scan.getPending().All() {
				r.walker.health.RecordLate(layout.DiskID{Set: scan.set, Index: index})
			}
			hedges.add(r.walker.layout, scan, r.selectSpares(scan))
			r.walker.metrics.hedgedSets.Inc()
		}
	}
	r.mutex.Unlock()
	r.sendCalls(hedges.calls)
}

// selectSpares returns as many of the disks not yet asked as the set lacks answers, healthy ones first.
func (r *scanRound) selectSpares(scan *setScan) (spares layout.DiskMask) {
	cluster := r.walker.layout
	missingCount, unasked := cluster.Quorum()-scan.boots.GetCurrent().Count(), cluster.AllDisks()&^scan.asked
	for _, candidates := range [...]layout.DiskMask{unasked & r.walker.health.GetHealthy(scan.set), unasked} {
		for index := range candidates.All() {
			if spares.Count() < missingCount {
				spares = spares.With(index)
			}
		}
	}
	return spares
}

func (r *scanRound) isolateDisks() {
	var calls [][]layout.DiskID
	r.mutex.Lock()
	for _, scan := range r.scans {
		if !r.isFinished && !scan.hasQuorum {
			calls = appendSingleCalls(calls, scan, scan.getPending()&scan.batched|r.walker.layout.AllDisks()&^scan.asked)
		}
	}
	r.mutex.Unlock()
	r.sendCalls(calls)
}

func (r *scanRound) finishLocked(err error) {
	if r.isFinished {
		return
	}
	r.isFinished, r.err = true, err
	for _, timer := range r.timers {
		timer.Stop()
	}
	close(r.finished)
}
