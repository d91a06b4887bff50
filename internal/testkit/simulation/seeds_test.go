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

func TestSeeds(t *testing.T) {
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for name, count := range runSeed(t, seed) {
				totals[name] += count
			}
		})
	}
	t.Log("coverage:", totals)
}
