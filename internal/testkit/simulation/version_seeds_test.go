package simulation

import (
	"flag"
	"fmt"
	"testing"

	"shardwalk/internal/testkit/slowtest"
)

var versionSeedCount = flag.Uint64("version-seeds", 8, "number of schedules of TestVersionSeeds, and four times that of TestVersionMoveSeeds")

// TestVersionSeeds runs the schedules of TestConditionalSeeds on versioned buckets, with removals and reads by id.
func TestVersionSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *versionSeedCount, func(seed uint64) scenario {
		s := drawConditionalScenario(seed)
		s.addVersions()
		return s
	})
}

// TestVersionMoveSeeds runs the same clients while nodes are added and removed.
func TestVersionMoveSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*versionSeedCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := drawMoveScenario(seed)
			s.addVersions()
			t.Log("coverage:", runMoveSchedule(t, s))
		})
	}
}
