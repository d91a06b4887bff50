package presence

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// slowlyObservedClient acknowledges its probes at once. Its system calls in Observe take time.
type slowlyObservedClient struct{ probeTime time.Time }

func (c *slowlyObservedClient) Observe() Status {
	time.Sleep(time.Microsecond)
	return Status{UnconfirmedTime: time.Since(c.probeTime)}
}

func (c *slowlyObservedClient) ProbeClient(context.Context) (sendTime time.Time, isOpen bool) {
	c.probeTime = time.Now()
	return c.probeTime, true
}

func TestFirstProbeServesTheCallThatSendsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		isOpen, err := ProbeClientAfter(NewContext(t.Context(), new(slowlyObservedClient)), start)
		if duration := time.Since(start); !isOpen || err != nil || duration >= SilenceLimit {
			t.Errorf("isOpen=%t and error %v after %v of simulated time", isOpen, err, duration)
		}
	})
}
