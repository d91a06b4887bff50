package record

import (
	"time"

	"shardwalk/internal/cluster/layout"
)

// A new Version.Counter holds, from the highest bit down, a number of ticks, conditionalBit, the index of the gateway that
// chose it, and one bit that is set only for a rewrite. Two ordinary writes therefore never share a counter,
// and no ordinary write lies between one and the odd counter above it. Release 0.1.0 used microseconds, which
// are lower than all of these.
const (
	// CounterTick is the resolution of the time in a counter.
	CounterTick = 512 * time.Microsecond
	tickShift   = 17
	// conditionalBit marks a conditional write. No node index reaches it (layout.MaxNodeCount).
	conditionalBit = (layout.MaxNodeCount + 1) << 1
	// maxClockTick keeps the counters of an absurd clock reading below those of a recovered set, which start at 1<<62.
	maxClockTick = 1 << 44
)

// NewCounter returns the counter of an ordinary write.
func NewCounter(tick uint64, gateway layout.NodeIndex) uint64 {
	return tick<<tickShift | uint64(gateway)<<1
}

// GetConditionalCounter returns the counter of a conditional write, given one from NewCounter.
func GetConditionalCounter(counter uint64) uint64 { return counter | conditionalBit }

// IsConditionalCounter reports whether a counter is that of a conditional write.
func IsConditionalCounter(counter uint64) bool { return counter&(conditionalBit|1) == conditionalBit }

// IsUnconditionalCounter reports whether a counter is that of an ordinary write, which does not depend on its predecessor.
func IsUnconditionalCounter(counter uint64) bool { return counter&(conditionalBit|1) == 0 }

// GetCounterTick returns the tick of a counter. It follows the fastest clock that the cluster has ever had, and may be ahead of all.
func GetCounterTick(counter uint64) uint64 { return counter >> tickShift }

// GetClockTick returns the tick of a reading of the wall clock.
func GetClockTick(now time.Time) uint64 {
	return min(uint64(max(now.UnixMicro(), 0)/CounterTick.Microseconds()), maxClockTick)
}

// GetCounterSpan returns the amount by which counters rise during duration.
func GetCounterSpan(duration time.Duration) uint64 { return uint64(duration/CounterTick) << tickShift }

// RoundUpCounter returns the lowest even counter that is at least counter.
func RoundUpCounter(counter uint64) uint64 { return counter + counter&1 }

// GetRewriteCounter returns the lowest odd counter that is at least counter.
func GetRewriteCounter(counter uint64) uint64 { return counter | 1 }

// IsRewriteCounter reports whether a counter is odd.
func IsRewriteCounter(counter uint64) bool { return counter&1 == 1 }

// GetReproposalCounter returns the lowest counter of a reproposal that is at least counter. It is the last one of its tick.
func GetReproposalCounter(counter uint64) uint64 { return counter | (1<<tickShift - 1) }

// IsReproposalCounter reports whether a counter is the last one of its tick.
func IsReproposalCounter(counter uint64) bool { return counter == GetReproposalCounter(counter) }
