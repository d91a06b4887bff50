package coalesce

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestFlightIsSharedByKeyAndOutlivesItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var singleFlight SingleFlight[string, int]
		newRun := func(result int) func() (int, error) {
			return func() (int, error) {
				time.Sleep(time.Second)
				return result, nil
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := singleFlight.Do(ctx, "a", newRun(1)); !errors.Is(err, context.Canceled) {
			t.Fatalf("expected context.Canceled, actual %v", err)
		}
		singleFlight.Start("b", newRun(3))
		for _, expected := range []int{1, 2} {
			if actual, err := singleFlight.Do(t.Context(), "a", newRun(2)); err != nil || actual != expected {
				t.Fatalf("expected result %d, actual %d, error %v", expected, actual, err)
			}
		}
	})
}
