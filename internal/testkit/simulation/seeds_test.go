package simulation

import (
	"flag"
	"fmt"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 0, "first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of consecutive seeds that TestSeeds runs")
)

func TestSeeds(t *testing.T) { runSeeds(t, *seedCount, drawScenario) }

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
