package simulation

import (
	"flag"
	"testing"

	"shardwalk/internal/testkit/slowtest"
)

var wideSeedCount = flag.Uint64("wide-seeds", 3, "number of schedules of TestWideSeeds")

// TestWideSeeds runs random schedules on 9 groups, whose requests follow the grid.
func TestWideSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *wideSeedCount, func(seed uint64) scenario {
		s := drawScenario(seed)
		s.topology = newWideScenario().topology
		return s
	})
}
