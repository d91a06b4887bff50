package liveness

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
		if duration := time.Since(start); !isOpen || err != nil || duration >= MinClientTimeout {
			t.Errorf("isOpen=%t and error %v after %v of simulated time", isOpen, err, duration)
		}
	})
}

// reprobedClient had its first probe when its request arrived.
type reprobedClient struct{ arrivalTime, probeTime time.Time }

func (c *reprobedClient) Observe() Status {
	return Status{ClientWaitTime: time.Since(c.arrivalTime), UnconfirmedTime: time.Since(c.probeTime)}
}

func (c *reprobedClient) ProbeClient(context.Context) (sendTime time.Time, isOpen bool) {
	return c.probeTime, true
}

func (c *reprobedClient) RepeatProbe(context.Context, time.Time) (isOpen bool) {
	c.probeTime = time.Now()
	return true
}

// timedRelay is a proxy without a network. It implements only QueryClient.
type timedRelay struct {
	Relay
	client           *reprobedClient
	maxQueryDuration time.Duration
}

func (r *timedRelay) QueryClient(ctx context.Context, maxUnconfirmedTime time.Duration) (Status, error) {
	start := time.Now()
	status := ObserveAndProbe(NewContext(ctx, r.client), maxUnconfirmedTime)
	r.maxQueryDuration = max(r.maxQueryDuration, time.Since(start))
	return status, nil
}

// The other keys of a batch delete share each query.
func TestWaitForTheFinalProbeDelaysNoQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		relay := &timedRelay{client: &reprobedClient{start, start}}
		time.Sleep(10 * time.Millisecond)
		isOpen, err := ProbeClientAfter(NewContext(t.Context(), relay), time.Now())
		if probeWaitTime := relay.client.probeTime.Sub(start); !isOpen || err != nil || probeWaitTime <= MinClientTimeout || relay.maxQueryDuration > 0 {
			t.Errorf("isOpen=%t, error %v, a probe after %v and a query of %v of simulated time", isOpen, err, probeWaitTime, relay.maxQueryDuration)
		}
	})
}
