package liveness

import (
	"testing"
	"testing/synctest"
	"time"
)

type waitingClient struct{}

func (waitingClient) Observe() Status { return Status{} }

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

// The request is signed within the second of its date. A write is overtaken by another that began within ClientWaitTime - MinClientTimeout.
func TestDelayedRequestIsOvertakenOnlyByWritesAfterItsSigning(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct{ headerDelay, bodyDelay, nodeDelay, expectedWaitTime time.Duration }{
		{headerDelay: 1499 * millisecond, expectedWaitTime: 499 * millisecond},
		{headerDelay: 1500 * millisecond, expectedWaitTime: 500*millisecond + MinClientTimeout},
		{bodyDelay: 3 * time.Second, expectedWaitTime: 2*time.Second + MinClientTimeout},
		{headerDelay: 900 * millisecond, nodeDelay: 3 * time.Second, expectedWaitTime: 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			clocks, signingTime := NewClientClocks(), time.Now().Round(0)
			clocks.RecordRequest("client", signingTime, time.Now())
			time.Sleep(test.headerDelay)
			ctx := WithLatestSigningTime(NewContext(t.Context(), waitingClient{}), clocks.RecordRequest("client", signingTime, time.Now()))
			time.Sleep(test.bodyDelay + test.nodeDelay)
			if actual := IncludeForwardingDelay(ctx, Status{ClientWaitTime: test.nodeDelay}).ClientWaitTime; actual != test.expectedWaitTime {
				t.Errorf("%+v: actual client wait time %v", test, actual)
			}
		})
	}
}
