package verify

import (
	"slices"
	"time"

	"shardwalk/internal/tools/history"
)

const (
	// A round writes and deletes these keys: inline objects, and objects in shard files.
	smallChurnCount, smallChurnSize = 1500, 4000
	largeChurnCount, largeChurnSize = 100, 600_000
	bytesPerChurnRound              = smallChurnCount*smallChurnSize + largeChurnCount*largeChurnSize
	// maxGrowthPerRound is a tenth of the bytes that a round writes.
	maxGrowthPerRound = bytesPerChurnRound / 10
	// reclaimTime exceeds the 20 s for which deleted shard files are kept, plus two maintenance passes of a disk.
	reclaimTime = 35 * time.Second
)

// churnKeys runs roundCount rounds under load, and returns the disk use after each.
func (r *scenarioRun) churnKeys(roundCount int) (usedBytes []int64) {
	r.beginPhase("write and delete new keys", history.Available)
	for range roundCount {
		r.Abort(r.load.ChurnKeys(r.ctx, smallChurnCount, smallChurnSize))
		r.Abort(r.load.ChurnKeys(r.ctx, largeChurnCount, largeChurnSize))
		r.sleep(2 * maintenanceInterval)
		usedBytes = append(usedBytes, r.MeasureDiskUsage(r.allNodes))
	}
	r.addMeasurement("disk use after each of %d rounds of %d MiB, in bytes: %v", roundCount, bytesPerChurnRound>>20, usedBytes)
	r.waitForPurges()
	return usedBytes
}

// measureSettledUsage returns the disk use with a constant live set, the stable keys, and without the rest of what
// varies under load: deleted shard files that readers may still need, and index tables that await a compaction.
func (r *scenarioRun) measureSettledUsage() int64 {
	r.beginPhase("stop writing until space is reclaimed", "")
	defer r.load.SuspendWrites()()
	keyCount, totalBytes, err := r.load.DeleteTransientKeys(r.ctx)
	r.Abort(err)
	r.sleep(reclaimTime)
	r.addMeasurement("after deleting the load's %d keys of %d bytes, disk use by file extension: %v", keyCount, totalBytes, r.MeasureDiskUsageByExtension(r.allNodes))
	return r.MeasureDiskUsage(r.allNodes)
}

func (r *scenarioRun) requireFlatUsage(earlyBytes, lateBytes, maxGrowthBytes int64) {
	r.addMeasurement("disk use went from %d to %d bytes (%+d; the limit is %d)", earlyBytes, lateBytes, lateBytes-earlyBytes, maxGrowthBytes)
	r.addMeasurement("%s: %.0f", purgedTombstonesMetric, r.SumMetric(r.allNodes, purgedTombstonesMetric))
	r.require(lateBytes-earlyBytes <= maxGrowthBytes, "disk use grew from %d to %d bytes, expected at most %d more", earlyBytes, lateBytes, maxGrowthBytes)
}

// runChurn finds small leaks. Under load, disk use varies by several times the limit.
func runChurn(r *scenarioRun) {
	const roundCount = 6
	r.churnKeys(roundCount)
	earlyBytes := r.measureSettledUsage()
	r.churnKeys(roundCount)
	r.requireFlatUsage(earlyBytes, r.measureSettledUsage(), 4*maxGrowthPerRound)
}

// runLongChurn finds space that only an idle disk reclaims. It compares the lowest disk use of the middle and
// the last third, because compactions make it oscillate.
func runLongChurn(r *scenarioRun) {
	const roundsPerThird = 40
	usedBytes := r.churnKeys(3 * roundsPerThird)
	r.requireFlatUsage(slices.Min(usedBytes[roundsPerThird:2*roundsPerThird]), slices.Min(usedBytes[2*roundsPerThird:]), roundsPerThird*maxGrowthPerRound)
}
