package disk

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyCostlySyncsOnABusyNodeArePaced(t *testing.T) {
	const interval = 2 * time.Millisecond
	for _, scenario := range []struct{ cost, lateness, expected time.Duration }{
		{5 * time.Microsecond, time.Second, interval},
		{time.Second, timerResolution, interval},
		{8 * time.Millisecond / syncCostFactor, time.Second, 8 * time.Millisecond},
		{time.Second, time.Second, maxPacedInterval},
	} {
		var pacer syncPacer
		for range 200 {
			pacer.cost.add(scenario.cost)
			pacer.lateness.add(scenario.lateness)
		}
		requireEqual(t, fmt.Sprint(scenario), pacer.stretchInterval(interval), scenario.expected)
	}
}
