package timing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		for _, step := range []struct {
			duration, expectedTime time.Duration
			expectedActive         bool
		}{{-time.Second, 0, true}, {2 * time.Second, 2 * time.Second, true}, {time.Hour, time.Second, false}, {0, 0, false}} {
			startTime := time.Now()
			if isActive := Sleep(ctx, step.duration); isActive != step.expectedActive || time.Since(startTime) != step.expectedTime {
				t.Errorf("step %+v returned %t after %v", step, isActive, time.Since(startTime))
			}
		}
	})
}

func TestStopWaitsForThePeriodicCallInProgress(t *testing.T) {
	// Calls run from 2 to 4 s, from 6 to 8 s, and so on.
	for stopTime, expectedCount := range map[time.Duration]int{time.Second: 0, 5 * time.Second: 1, 7 * time.Second: 2} {
		synctest.Test(t, func(t *testing.T) {
			callCount := 0
			stop := RunPeriodically(2*time.Second, func() {
				time.Sleep(2 * time.Second)
				callCount++
			})
			time.Sleep(stopTime)
			stop()
			countAtStop := callCount
			if time.Sleep(time.Minute); countAtStop != expectedCount || callCount != expectedCount {
				t.Errorf("stopTime=%v: expected %d calls, actual %d at the stop and %d later", stopTime, expectedCount, countAtStop, callCount)
			}
		})
	}
}
