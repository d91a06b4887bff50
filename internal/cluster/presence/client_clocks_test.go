package presence

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDelayIsMeasuredAgainstTheSameClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := NewClientClocks()
		for index, step := range []struct {
			idleTime                    time.Duration
			clientName                  string
			signingAge, expectedMinimum time.Duration
		}{
			{0, "exact", 0, -time.Second},
			{0, "slow", time.Minute, -time.Second},
			{time.Minute, "slow", time.Minute, -time.Second},
			{0, "slow", time.Minute + 5*time.Second, 4 * time.Second},
			{0, "exact", time.Minute, 59 * time.Second},
			{0, "exact", 10 * time.Minute, -time.Second},
			// The clock was set back. Its earlier samples count in the next window, and not after that.
			{clockWindow, "exact", 10 * time.Second, 9 * time.Second},
			{clockWindow, "exact", 10 * time.Second, -time.Second},
		} {
			time.Sleep(step.idleTime)
			if actual := time.Since(clocks.RecordRequest(step.clientName, time.Now().Round(0).Add(-step.signingAge), time.Now())); actual != step.expectedMinimum {
				t.Errorf("step %d: expected the minimum age %v, actual %v", index, step.expectedMinimum, actual)
			}
		}
	})
}
