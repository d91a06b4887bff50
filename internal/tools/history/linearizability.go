package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// isLinearizable reports whether the writes of r and the observations have a legal order in which each failed write
// has no effect, or precedes every write that began after its failure (I10).
//
// A negative verdict is exact. A positive one is too, except that a failed delete is only required to take effect
// before the first such write has ended, and to explain no observation that began later.
func (r *register) isLinearizable(observations *observationSet) bool {
	for _, window := range observations.absent {
		if !r.canHold(window, Value.IsAbsent) {
			return false
		}
	}
	steps, isValid := r.buildSteps(observations)
	return isValid && hasLinearization(steps)
}

// buildSteps joins each put with the observations of its value. It fails if one of them precedes the put.
func (r *register) buildSteps(observations *observationSet) (steps []step, isValid bool) {
	// lowerBounds[i] is a time before which none of writes[i:] takes effect.
	lowerBounds := make([]time.Duration, len(r.writes)+1)
	observedCount := 0
	for index := 1; index < len(r.writes); index++ {
		current := r.writes[index]
		lowerBounds[index] = max(lowerBounds[index], lowerBounds[index-1], current.start)
		window, extremes := interval{lowerBounds[index], current.end}, observations.present[current.value]
		switch {
		case current.value.IsAbsent():
			// A delete without an effect equals one just before the write that supersedes it, or one at the end.
			steps = append(steps, step{interval{window.start, min(window.end, current.supersededAt)}, deleteStep})
		case extremes != nil:
			observedCount++
			firstReturn, lastCall := min(window.end, extremes.firstToEnd.end), max(window.start, extremes.lastToStart.start)
			if firstReturn < window.start || extremes.lastToStart.start > current.visibleUntil {
				return nil, false
			}
			steps = append(steps, newPutStep(firstReturn, lastCall))
			// The writes that follow this one also follow all its reads.
			successor := r.countWritesStartedBy(current.orderedAt)
			lowerBounds[successor] = max(lowerBounds[successor], lastCall)
		case current.end != never: // A failed put that nobody observed had no effect.
			steps = append(steps, step{window, putStep})
		}
	}
	for _, window := range observations.absent {
		steps = append(steps, step{window, absentReadStep})
	}
	return steps, observedCount == len(observations.present)
}

func newPutStep(firstReturn, lastCall time.Duration) step {
	if lastCall <= firstReturn {
		return step{interval{lastCall, firstReturn}, putStep}
	}
	return step{interval{firstReturn, lastCall}, zoneStep}
}

// checkRegister checks that the writes, reads and listings of one key are
// linearizable. A failure is G1 if the reads alone cause it, otherwise G4.
func (c *checker) checkRegister(bucket string, r *register) {
	observations := mergeObservations(&r.reads, &r.listings)
	if r.isLinearizable(observations) {
		c.checkConditions(bucket, r, observations)
		return
	}
	guarantee, subject := G4, "listings"
	if reads := mergeObservations(&r.reads); !r.isLinearizable(reads) {
		guarantee, subject, observations = G1, "reads", reads
	}
	if c.report.ViolationCounts[guarantee] >= maxViolationDetails {
		c.report.ViolationCounts[guarantee]++
		return
	}
	first := r.findFirstIllegalObservation(observations)
	c.report.addViolation(guarantee, "%s of %s/%s are not linearizable: no order explains %v during [%v, %v]%s%s",
		subject, bucket, r.key, first.value, first.start, first.end, r.describeOperations(first.end), r.describeFailedWrite(first))
}

// findFirstIllegalObservation returns the observation that ends the shortest illegal prefix of an illegal history.
func (r *register) findFirstIllegalObservation(observations *observationSet) observation {
	sorted := slices.SortedFunc(observations.iterate, func(a, b observation) int { return cmp.Compare(a.end, b.end) })
	return sorted[sort.Search(len(sorted)-1, func(last int) bool {
		var prefix observationSet
		for _, next := range sorted[:last+1] {
			prefix.add(next)
		}
		return !r.isLinearizable(&prefix)
	})]
}
