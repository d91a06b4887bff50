package walk

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

const (
	// hedgeSlack is added to the time after which the disks that were not selected are asked too.
	hedgeSlack = 5 * time.Millisecond
	// isolationDelay is the least time after which every unanswered disk is asked, in a call of its own,
	// in case it shares a call with a disk that hangs.
	isolationDelay = 400 * time.Millisecond
	// A disk is slow if its service time exceeds slowFactor times its set's median plus slowSlack.
	slowFactor = 4
	slowSlack  = 300 * time.Microsecond
)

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
	slowAfter       time.Duration
	// hedgeTimer is nil until slowAfter is set.
	hedgeTimer *time.Timer
	isFinished bool
	err        error
}

// scanSets returns a quorum of answers for each of sets, in order. request.Disks is ignored.
func (w *Walker) scanSets(ctx context.Context, sets []layout.SetIndex, request diskapi.ScanRequest) ([]*setScan, error) {
	request.ComparesDigests, request.DigestLevel = true, w.digestLevel.getLevel()
	round := &scanRound{walker: w, request: request, startTime: time.Now(), finished: make(chan struct{})}
	// One offset for all sets selects the same nodes in each, and so the fewest calls.
	offset := w.selectOffset(sets[0])
	batches, trials := callPlan{layout: w.layout}, callPlan{layout: w.layout}
	for _, set := range sets {
		selected, tried := w.health.SelectDisks(set, offset)
		if w.scansAllDisks {
			selected |= w.health.GetHealthy(set)
			tried = w.layout.AllDisks() &^ selected
		}
		scan := &setScan{set: set, source: selectSource(selected, offset)}
		round.scans = append(round.scans, scan)
		batches.addBatched(scan, selected, selected.Without(scan.source))
		trials.addSingly(scan, tried)
	}
	round.untilHedgeTimer = (len(batches.calls) + 1) / 2
	round.sendCalls(append(batches.calls, trials.calls...))
	if err := round.wait(ctx); err != nil {
		return nil, w.client.NewNoQuorumError("scan", sets[0], 0, err)
	}
	return round.scans, round.err
}

// wait returns when the round has finished, or the error of ctx. It isolates the disks once if the round is slow.
func (r *scanRound) wait(ctx context.Context) error {
	policy, sendTime := r.walker.scanPolicy, r.startTime
	ticker := time.NewTicker(hedge.CheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-r.finished:
			policy.RecordReply(sendTime)
			return nil
		case <-ticker.C:
			if policy.AdmitHedge(sendTime, 0, policy.Transport.GetRoundTrip()) {
				ticker.Stop()
				sendTime = time.Now()
				r.isolateDisks()
			}
		case <-ctx.Done():
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.finishLocked(ctx.Err())
			return ctx.Err()
		}
	}
}

// selectOffset returns the index of the local disk of set, whose run then needs no transfer, or else a random index.
func (w *Walker) selectOffset(set layout.SetIndex) int {
	offset := rand.IntN(w.layout.SetSize())
	for range w.layout.SetSize() {
		if w.layout.GetNode(layout.DiskID{Set: set, Index: layout.DiskIndex(offset)}) == w.self {
			break
		}
		offset = (offset + 1) % w.layout.SetSize()
	}
	return offset
}

// selectSource returns the first of selected from offset on, in cyclic order.
func selectSource(selected layout.DiskMask, offset int) layout.DiskIndex {
	for !selected.Has(layout.DiskIndex(offset)) {
		offset = (offset + 1) % layout.MaxSetSize
	}
	return layout.DiskIndex(offset)
}

func (r *scanRound) sendCalls(calls []scanCall) {
	for _, call := range calls {
		request, sendTime := r.request, time.Now()
		request.Disks, request.SendsDigest = call.disks, call.sendsDigest
		diskapi.Scan.Start(r.walker.client.Transport, call.node, &request, func(reply *diskapi.ScanReply, err error) {
			if err == nil && len(reply.Results) != len(call.disks) {
				err = diskapi.ErrOffline
			}
			r.sendCalls(r.receive(call.disks, reply, err, time.Since(sendTime)))
		})
	}
}

// receive records one call's outcome and returns the calls that replace its failed disks and unmatched digests.
func (r *scanRound) receive(disks []layout.DiskID, reply *diskapi.ScanReply, callErr error, latency time.Duration) []scanCall {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The node itself is slow if the latency is long even without the time of its slowest disk.
	nodeLatency := latency
	if callErr == nil {
		for index := range reply.Results {
			nodeLatency = min(nodeLatency, latency-reply.Results[index].Elapsed)
		}
	}
	isNodeSlow := r.slowAfter != 0 && nodeLatency > r.slowAfter
	replacements := callPlan{layout: r.walker.layout}
	for resultIndex, disk := range disks {
		scan := r.scans[slices.IndexFunc(r.scans, func(scan *setScan) bool { return scan.set == disk.Set })]
		err := callErr
		if err == nil {
			err = reply.Results[resultIndex].Failure.Err()
			r.walker.digestLevel.recordLevel(reply.Results[resultIndex].DigestLevel)
		}
		switch {
		case err != nil:
			r.walker.health.RecordSlow(disk)
			scan.failed = scan.failed.With(disk.Index)
			if errors.Is(err, diskapi.ErrMoving) {
				scan.moving, scan.cause = scan.moving.With(disk.Index), err
			} else if scan.moving == 0 {
				scan.cause = err
			}
		case isNodeSlow && scan.hasQuorum:
			r.walker.health.RecordSlow(disk)
		case scan.isRated:
			r.rateDiskLocked(scan, disk.Index, &reply.Results[resultIndex])
		case !r.isFinished && !scan.hasQuorum:
			r.addResultLocked(scan, disk.Index, &reply.Results[resultIndex])
		}
		if !r.isFinished && !scan.hasQuorum {
			unmatched := scan.takeUnmatched()
			r.walker.metrics.unmatchedDigests.Add(float64(unmatched.Count()))
			replacements.addBatched(scan, unmatched, 0)
			r.replaceFailedLocked(scan, &replacements)
			r.watchHandoffLocked(scan)
		}
	}
	if !r.isFinished && !slices.ContainsFunc(r.scans, func(scan *setScan) bool { return !scan.hasQuorum }) {
		r.rateSourcesLocked()
		r.finishLocked(nil)
	}
	if callErr == nil {
		if r.untilHedgeTimer--; r.untilHedgeTimer == 0 {
			elapsed := time.Since(r.startTime)
			if r.slowAfter = hedge.ComputeSlowThreshold(elapsed, hedgeSlack); !r.isFinished {
				r.hedgeTimer = time.AfterFunc(r.slowAfter-elapsed, r.sendHedges)
			}
		}
	}
	return replacements.calls
}

func (r *scanRound) addResultLocked(scan *setScan, index layout.DiskIndex, result *diskapi.ScanResult) {
	scan.addResult(index, result)
	current := scan.boots.GetCurrent()
	if current.Count() < r.walker.layout.Quorum() {
		return
	}
	scan.hasQuorum = true
	if durations := scan.appendElapsed(make([]time.Duration, 0, layout.MaxSetSize)); len(durations) == current.Count() {
		r.rateSetLocked(scan, durations)
	}
}

// rateSourcesLocked rates the sets in which some disks answered from memory. Their sources are compared with each other.
func (r *scanRound) rateSourcesLocked() {
	var durations []time.Duration
	for _, scan := range r.scans {
		durations = scan.appendElapsed(durations)
	}
	for _, scan := range r.scans {
		if !scan.isRated && len(durations) > 0 {
			r.rateSetLocked(scan, durations)
		}
	}
}

// rateSetLocked compares the service time of each disk of scan with the median of durations.
func (r *scanRound) rateSetLocked(scan *setScan, durations []time.Duration) {
	slices.Sort(durations)
	scan.medianElapsed, scan.isRated = durations[len(durations)/2], true
	for disk := range scan.boots.GetCurrent().All() {
		r.rateDiskLocked(scan, disk, scan.results[disk])
	}
}

func (r *scanRound) rateDiskLocked(scan *setScan, index layout.DiskIndex, result *diskapi.ScanResult) {
	if disk := (layout.DiskID{Set: scan.set, Index: index}); result.Elapsed > slowFactor*scan.medianElapsed+slowSlack {
		r.walker.health.RecordSlow(disk)
	} else {
		r.walker.health.RecordTimely(disk)
	}
}

// replaceFailedLocked asks the remaining disks of a set whose calls in flight cannot make a quorum.
func (r *scanRound) replaceFailedLocked(scan *setScan, replacements *callPlan) {
	cluster := r.walker.layout
	current := scan.boots.GetCurrent()
	if (current | scan.getPending()).Count() >= cluster.Quorum() {
		return
	}
	replacements.addBatched(scan, cluster.AllDisks()&^scan.asked, 0)
	if (current | scan.getPending()).Count() < cluster.Quorum() {
		r.failLocked(scan)
	}
}

// watchHandoffLocked starts quorum.WatchHandoff for a set that would have a quorum with its moving disks.
func (r *scanRound) watchHandoffLocked(scan *setScan) {
	if scan.moving == 0 || scan.isWatchingHandoff || (scan.boots.GetCurrent()|scan.digested|scan.moving).Count() < r.walker.layout.Quorum() {
		return
	}
	scan.isWatchingHandoff = true
	getMoving := func() layout.DiskMask {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.isFinished || scan.hasQuorum {
			return 0
		}
		return scan.moving
	}
	quorum.WatchHandoff(r.walker.layout, r.walker.client.Transport, scan.set, getMoving, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !scan.hasQuorum {
			r.failLocked(scan)
		}
	})
}

func (r *scanRound) failLocked(scan *setScan) {
	r.finishLocked(r.walker.client.NewNoQuorumError("scan", scan.set, scan.boots.GetCurrent().Count(), scan.cause))
}

// sendHedges asks one more disk for each that a set still lacks. Asking all the others would add a third to
// the load just when a saturated machine makes every call slow (journal/decisions/listing/walk-hedging.md). For the same reason
// the hedge targets send digests, except for one that replaces a slow source, or where digests have differed already.
// A hedge target may be slow too, so this is repeated whenever the round's age has doubled.
func (r *scanRound) sendHedges() {
	hedges := callPlan{layout: r.walker.layout}
	r.mutex.Lock()
	for _, scan := range r.scans {
		if !r.isFinished && !scan.hasQuorum {
			for index := range (scan.getPending() &^ scan.digested).All() {
				r.walker.health.RecordSlow(layout.DiskID{Set: scan.set, Index: index})
			}
			hedgeTargets, digestDisks := r.selectHedgeTargets(scan), layout.DiskMask(0)
			switch {
			case hedgeTargets == 0:
				scan.isSourceSlow = true
				hedgeTargets = scan.takeUnmatched()
			case len(scan.runs) == 0:
				digestDisks = hedgeTargets.Without(selectSource(hedgeTargets, 0))
			case !scan.hasUnmatched:
				digestDisks = hedgeTargets
			}
			hedges.addBatched(scan, hedgeTargets, digestDisks)
		}
	}
	if len(hedges.calls) > 0 {
		r.walker.client.Transport.CountRepeat(diskapi.Scan.ID, rpc.CauseSlow)
		r.hedgeTimer.Reset(time.Since(r.startTime))
	}
	r.mutex.Unlock()
	r.sendCalls(hedges.calls)
}

// selectHedgeTargets returns as many of the disks not yet asked as the set lacks answers, healthy ones first.
func (r *scanRound) selectHedgeTargets(scan *setScan) (hedgeTargets layout.DiskMask) {
	cluster := r.walker.layout
	missingCount, unasked := max(1, cluster.Quorum()-(scan.boots.GetCurrent()|scan.digested).Count()), cluster.AllDisks()&^scan.asked
	for _, candidates := range [...]layout.DiskMask{unasked & r.walker.health.GetHealthy(scan.set), unasked} {
		for index := range candidates.All() {
			if hedgeTargets.Count() < missingCount {
				hedgeTargets = hedgeTargets.With(index)
			}
		}
	}
	return hedgeTargets
}

func (r *scanRound) isolateDisks() {
	r.walker.client.Transport.CountRepeat(diskapi.Scan.ID, rpc.CauseIsolation)
	isolated := callPlan{layout: r.walker.layout}
	r.mutex.Lock()
	for _, scan := range r.scans {
		if !r.isFinished && !scan.hasQuorum {
			disks := scan.getPending()&^scan.digested&scan.batched | r.walker.layout.AllDisks()&^scan.asked
			// Any P disks may hang, so more than P must be asked for a run (I7).
			for index := range scan.digested.All() {
				if (scan.digested &^ disks).Count() >= r.walker.layout.Quorum() {
					disks = disks.With(index)
				}
			}
			isolated.addSingly(scan, disks)
		}
	}
	r.mutex.Unlock()
	r.sendCalls(isolated.calls)
}

func (r *scanRound) finishLocked(err error) {
	if r.isFinished {
		return
	}
	r.isFinished, r.err = true, err
	if r.hedgeTimer != nil {
		r.hedgeTimer.Stop()
	}
	close(r.finished)
}
