package relay

import (
	"testing"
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
