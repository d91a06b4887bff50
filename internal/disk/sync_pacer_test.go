package disk

import (
	"testing"
	"time"
)

func TestOnlyCostlySyncsArePaced(t *testing.T) {
	const interval = 2 * time.Millisecond
	for cost, expected := range map[time.Duration]time.Duration{0: interval, 5 * time.Microsecond: interval, 8 * time.Millisecond / syncCostFactor: 8 * time.Millisecond, time.Second: maxPacedInterval} {
		var pacer syncPacer
		for range 200 {
			pacer.cost.add(cost)
		}
		requireEqual(t, "interval for a cost of "+cost.String(), pacer.stretchInterval(interval), expected)
	}
}
