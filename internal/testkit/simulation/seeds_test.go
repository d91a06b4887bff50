package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/testkit/slowtest"
)

var (
	firstSeed = flag.Uint64("seed", 0, "first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of consecutive seeds that TestSeeds runs")

	retirementSeedCount = flag.Uint64("retirement-seeds", 6, "number of schedules of TestRetirementSeeds")
)

func TestSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *seedCount, drawScenario)
}

// A sync mark can reveal a loss of data that another rule has missed, so the schedules that have both also run without marks.
func TestSeedsWithoutSyncMarks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if s := drawScenario(seed); s.hasSyncMarksInCache && slices.ContainsFunc([]string{"wipe", "restore", "corrupt"}, s.hasFault) {
			s.hasSyncMarksInCache = false
			t.Run(fmt.Sprint(seed), func(t *testing.T) { runSchedule(t, s) })
		}
	}
}

// TestRetirementSeeds runs random schedules in which disks are retired while others lose data or have undetected flipped bits.
func TestRetirementSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *retirementSeedCount, func(seed uint64) scenario {
		s := drawScenario(seed)
		s.focusFaults("corrupt", "corrupt", "corrupt", "wipe", "restore", "crash", "pause", "partition", "partial-commits", "retire-command")
		s.duration, s.faultInterval, s.requestInterval = 25*time.Second, 2*time.Second, time.Second
		s.settings.Maintenance.RetireAfter = time.Second
		return s
	})
}

func runSeeds(t *testing.T, seedCount uint64, newScenario func(seed uint64) scenario) {
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for name, count := range runSchedule(t, newScenario(seed)) {
				totals[name] += count
			}
		})
	}
	t.Log("coverage:", totals)
}
