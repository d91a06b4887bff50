package heal

import (
	"math"
	"time"
)

const (
	// objectOverheadBytes is the size whose rebuild takes about as long as the fixed work for each object.
	objectOverheadBytes = 128 << 10
	// rateWindow is the time constant of a rebuild's rate. An estimate needs minRateTime of it.
	rateWindow, minRateTime = time.Minute, 2 * time.Second
)

// rebuildRate estimates how long a rebuild still takes. Its unit of cost is a byte of an object.
type rebuildRate struct {
	// recentCost and recentTime are sums up to updateTime that decay with rateWindow. updateTime is zero between rebuilds.
	recentCost, recentTime float64
	updateTime             time.Time
	// partialBytes is what has been rebuilt of the objects that are still missing.
	partialBytes int64
}

// addProgress records that byteCount more bytes of unfinished objects are rebuilt, and that objectCount objects have finished.
func (r *rebuildRate) addProgress(byteCount, objectCount int64) {
	if !r.updateTime.IsZero() {
		decay := math.Exp(-time.Since(r.updateTime).Seconds() / rateWindow.Seconds())
		r.recentCost, r.recentTime = r.recentCost*decay, r.recentTime*decay+rateWindow.Seconds()*(1-decay)
	}
	r.recentCost, r.updateTime = r.recentCost+float64(byteCount+objectCount*objectOverheadBytes), time.Now()
	r.partialBytes += byteCount
}

// estimateTimeLeft returns the time for objectCount objects of byteCount bytes in all, or zero if that is unknown.
func (r rebuildRate) estimateTimeLeft(byteCount, objectCount int64) time.Duration {
	const maxEstimate = 10 * 365 * 24 * time.Hour
	if r.addProgress(0, 0); objectCount <= 0 || r.recentCost < 1 || r.recentTime < minRateTime.Seconds() {
		return 0
	}
	seconds := float64(max(byteCount-r.partialBytes, 0)+objectCount*objectOverheadBytes) * r.recentTime / r.recentCost
	return time.Duration(math.Ceil(min(seconds, maxEstimate.Seconds()))) * time.Second
}
