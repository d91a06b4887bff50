package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"shardwalk/internal/testkit/slowtest"
)

var conditionalSeedCount = flag.Uint64("conditional-seeds", 8, "number of schedules of TestConditionalSeeds, and four times that of TestConditionalMoveSeeds")

// drawConditionalScenario cycles through the faults of any schedule, interrupted commits, lost disks and retired disks.
func drawConditionalScenario(seed uint64) scenario {
	s, random := drawScenario(seed), rand.New(rand.NewPCG(seed, 5))
	switch seed / 2 % 4 {
	case 1:
		s.focusFaults("partial-commits", "partial-commits", "partial-commits", "partition", "pause", "kill", "late-messages", "clock-skew")
		s.duration, s.faultInterval, s.requestInterval = 12*time.Second, 400*time.Millisecond, 300*time.Millisecond
	case 2:
		focusOnDataLoss(&s)
	case 3:
		s.focusFaults("retire-command", "retire-command", "wipe", "restore", "pause", "partition", "partial-commits")
		s.duration, s.faultInterval, s.requestInterval = 15*time.Second, time.Second, 500*time.Millisecond
		s.settings.Maintenance.RetireAfter = time.Second
	}
	s.addConditionalWrites()
	s.clientCount = 4 + random.IntN(6)
	if random.IntN(3) == 0 {
		s.requests = append(s.requests, selectByName(listRequestKinds(), "multipart", "multipart-self-copy")...)
	}
	return s
}

// TestConditionalSeeds runs random schedules in which conditional writes race with each other and with ordinary writes.
func TestConditionalSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *conditionalSeedCount, drawConditionalScenario)
}

// TestConditionalMoveSeeds runs the same clients while nodes are added and removed.
func TestConditionalMoveSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*conditionalSeedCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := drawMoveScenario(seed)
			s.addConditionalWrites()
			t.Log("coverage:", runMoveSchedule(t, s))
		})
	}
}
