package lister

import "time"

// Passes that start together drift apart, because the scheduler favors some by a few percent. Once they span more XML
// than the proxy keeps, each group renders it again. So the passes at the front are delayed, but only while
// the others keep the cores busy (journal/decisions/listing/proxy-pacing.md).
const (
	// A pass's neighbors are the other passes of its view that are within maxNeighborGap entries, and have requested a page within neighborTimeout.
	maxNeighborGap  = 200_000
	neighborTimeout = 50 * time.Millisecond
	// A pass is delayed if it leads a neighbor by over maxUnpacedGap entries, and there are minPassesPerCore passes for each core.
	maxUnpacedGap    = 20_000
	minPassesPerCore = 2
	// Together they must list minRatePerCore entries a second. Below that, they pause or the proxy's CPU time does not matter.
	minRatePerCore = 1_000_000
	// The delay at each block is 1/pacingShare of the pass's time for a block, and at most maxPacingDelay,
	// which is about the time that another rendering of the block would take.
	pacingShare    = 8
	maxPacingDelay = 3 * time.Millisecond
)

// getPacingDelay returns the time for which a pass that has entered a block waits. It affects only speed.
func (t *passTable) getPacingDelay(entered *passState, coreCount int) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	passCount, totalRate, isLeading := 0, 0.0, false
	for _, other := range t.passes {
		gap := entered.listedCount - other.listedCount
		if other.key == entered.key && other.end == entered.end && max(gap, -gap) <= maxNeighborGap && entered.time.Sub(other.time) < neighborTimeout {
			passCount, isLeading = passCount+1, isLeading || gap > maxUnpacedGap && other.position < entered.position
			if other.blockSeconds > 0 {
				totalRate += other.blockEntries / other.blockSeconds
			}
		}
	}
	if !isLeading || passCount < minPassesPerCore*coreCount || totalRate < minRatePerCore*float64(coreCount) {
		return 0
	}
	return min(time.Duration(entered.blockSeconds*float64(time.Second))/pacingShare, maxPacingDelay)
}
