package liveness

import (
	"context"
	"time"

	"shardwalk/internal/system/timing"
)

const (
	// MaxCloseDelay is how long a close takes to follow a retransmitted request: a delayed acknowledgement, a round trip,
	// and the event loop of a load balancer that the end of a partition has saturated.
	MaxCloseDelay = time.Second
	// finalProbeMargin exceeds the error of a wait time, which the kernel counts in ticks.
	finalProbeMargin = 50 * time.Millisecond
)

// ProbeClientAfter reports whether the client's socket was open after minSendTime.
//
// The request's first probe may be older, if it served another key of a batch, the bucket or an earlier attempt. Only one
// more is certain to be possible, so it waits until it serves every later check too: no write commits over one that began
// over MinClientTimeout into the client wait time, and the close of a forwarded request needs no probe after MaxCloseDelay.
func ProbeClientAfter(ctx context.Context, minSendTime time.Time) (isOpen bool, err error) {
	if relay, isRelay := getRelay(ctx); isRelay {
		return probeThroughRelay(ctx, relay, minSendTime)
	}
	if sendTime, isOpen := ProbeClient(ctx); !isOpen || !sendTime.Before(minSendTime) {
		return isOpen, nil
	}
	return waitForFinalProbe(ctx, Observe(ctx)) && RepeatProbe(ctx, minSendTime), nil
}

// getFinalWaitTime returns the client wait time after which one probe serves every later check of the request.
func getFinalWaitTime(ctx context.Context) time.Duration {
	if GetSigningTime(ctx).IsZero() {
		return MinClientTimeout
	}
	return MaxCloseDelay
}

// waitForFinalProbe reports whether ctx is still active.
func waitForFinalProbe(ctx context.Context, status Status) bool {
	return timing.Sleep(ctx, getFinalWaitTime(ctx)+finalProbeMargin-status.ClientWaitTime)
}

// probeThroughRelay waits for the final probe itself. The keys of a batch share each query, so a wait at the proxy
// would delay all of them until other writes can overtake them.
func probeThroughRelay(ctx context.Context, relay Relay, minSendTime time.Time) (isOpen bool, err error) {
	for hasWaited := false; ; hasWaited = true {
		maxProbeAge := time.Since(minSendTime)
		status, err := relay.QueryClient(ctx, maxProbeAge)
		if err != nil || status.IsClosed {
			return false, err
		}
		isOpen = status.UnconfirmedTime <= maxProbeAge
		if isOpen || hasWaited || status.ClientWaitTime >= getFinalWaitTime(ctx) || !waitForFinalProbe(ctx, status) {
			return isOpen, nil
		}
	}
}

// ObserveAndProbe is the proxy's side of Relay.QueryClient. It returns the status of the client at the time of the call,
// and probes that client if its UnconfirmedTime would exceed maxUnconfirmedTime. Before the final wait time it repeats no probe.
func ObserveAndProbe(ctx context.Context, maxUnconfirmedTime time.Duration) Status {
	observeTime, status := time.Now(), Observe(ctx)
	if !status.IsClosed && status.UnconfirmedTime > maxUnconfirmedTime {
		minSendTime, isOpen := observeTime.Add(-maxUnconfirmedTime), false
		if status.ClientWaitTime >= getFinalWaitTime(ctx) {
			isOpen, _ = ProbeClientAfter(ctx, minSendTime) // Only a Relay fails, and isOpen is then false.
		} else if sendTime, isAcknowledged := ProbeClient(ctx); isAcknowledged {
			isOpen = !sendTime.Before(minSendTime)
		}
		probed := Observe(ctx)
		if status.IsClosed = probed.IsClosed; isOpen {
			status.UnconfirmedTime = min(probed.UnconfirmedTime, maxUnconfirmedTime)
		}
	}
	status.IsClosed = status.IsClosed || ctx.Err() != nil
	return status
}
