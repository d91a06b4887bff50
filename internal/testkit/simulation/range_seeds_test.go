package simulation

import (
	"flag"
	"fmt"
	"testing"

	"shardwalk/internal/testkit/slowtest"
)

var rangeSeedCount = flag.Uint64("range-seeds", 8, "number of schedules of TestRangeSeeds, and four times that of TestRangeMoveSeeds")

// TestRangeSeeds runs the schedules of TestSeeds with ranged GETs. Every other one flips bits and wipes disks.
func TestRangeSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *rangeSeedCount, func(seed uint64) scenario {
		s := drawScenario(seed)
		if seed%2 == 1 {
			s.focusFaults("corrupt", "corrupt", "wipe", "pause", "partial-commits", "late-messages")
		}
		s.addRangedReads()
		return s
	})
}

// TestRangeMoveSeeds runs the same clients while nodes are added and removed.
func TestRangeMoveSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*rangeSeedCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := drawMoveScenario(seed)
			s.addRangedReads()
			t.Log("coverage:", runMoveSchedule(t, s))
		})
	}
}
