package presence

import (
	"context"
	"time"

	"shardwalk/internal/system/timing"
)

const (
	// MaxCloseDelay is how long a close takes to follow a retransmitted request: a delayed acknowledgement, a round trip,
	// and the event loop of a load balancer that the end of a partition has saturated.
	MaxCloseDelay = time.Second
	// finalProbeMargin exceeds the error of a silence, which the kernel counts in ticks.
	finalProbeMargin = 50 * time.Millisecond
)

// ProbeClientAfter reports whether the client's socket was open after minSendTime.
//
// The request's first probe may be older, if it served another key of a batch, the bucket or an earlier attempt. Only one
// more is certain to be possible, so it waits until it serves every later check too: no write commits over one that began
// over SilenceLimit into the silence, and the close of a forwarded request needs no probe after MaxCloseDelay.
func ProbeClientAfter(ctx context.Context, minSendTime time.Time) (isOpen bool, err error) {
	if relay, isRelay := getRelay(ctx); isRelay {
		maxProbeAge := time.Since(minSendTime)
		status, err := relay.QueryClient(ctx, maxProbeAge)
		return err == nil && !status.IsClosed && status.UnconfirmedTime <= maxProbeAge, err
	}
	if sendTime, isOpen := ProbeClient(ctx); !isOpen || !sendTime.Before(minSendTime) {
		return isOpen, nil
	}
	finalSilence := SilenceLimit
	if !GetSigningTime(ctx).IsZero() {
		finalSilence = MaxCloseDelay
	}
	return timing.Sleep(ctx, finalSilence+finalProbeMargin-Observe(ctx).Silence) && RepeatProbe(ctx, minSendTime), nil
}

// ObserveAndProbe is the proxy's side of Relay.QueryClient. It returns the status of the client at the time of the call,
// and probes that client if its UnconfirmedTime would exceed maxUnconfirmedTime.
func ObserveAndProbe(ctx context.Context, maxUnconfirmedTime time.Duration) Status {
	observeTime, status := time.Now(), Observe(ctx)
	if !status.IsClosed && status.UnconfirmedTime > maxUnconfirmedTime {
		isOpen, _ := ProbeClientAfter(ctx, observeTime.Add(-maxUnconfirmedTime)) // Only a Relay fails, and isOpen is then false.
		probed := Observe(ctx)
		if status.IsClosed = probed.IsClosed; isOpen {
			status.UnconfirmedTime = min(probed.UnconfirmedTime, maxUnconfirmedTime)
		}
	}
	status.IsClosed = status.IsClosed || ctx.Err() != nil
	return status
}
