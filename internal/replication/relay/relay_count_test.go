package relay

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRelayCountFollowsTheRateAndTheClusterSize(t *testing.T) {
	var meter rateMeter
	now := time.Now()
	for _, step := range []struct{ writesPerSecond, groupCount, expected int }{{62, 3, 1}, {190, 3, 4}, {1000, 3, 16}, {62, 3, 1}, {3, 62, 16}} {
		var rate float64
		for range 2 * step.writesPerSecond {
			now = now.Add(time.Second / time.Duration(step.writesPerSecond))
			rate = meter.addEvent(now)
		}
		if actual := computeRelayCount(rate, 16, step.groupCount); actual != step.expected {
			t.Errorf("%+v: actual %d relays at the rate %v", step, actual, rate)
		}
	}
}

// I19. A saturated relay lowers the rate of writes, which must not keep their number of relays low.
func TestBacklogSpreadsTheWritesOverAllRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(nil, 0, nil)
		client.RecordBacklog()
		for _, expected := range []int{16, 1} {
			if actual := client.demand.countRelays(time.Now(), 16, 1); actual != expected {
				t.Errorf("expected %d relays, actual %d", expected, actual)
			}
			time.Sleep(backlogLifetime)
		}
	})
}
