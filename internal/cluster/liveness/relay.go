package liveness

import (
	"context"
	"time"
)

// Relay is the Observer of a client behind a proxy. Only the proxy sees that client, so each observation takes a round trip.
type Relay interface {
	Observer
	// QueryClient returns the result of a call of ObserveAndProbe that the proxy made after this call began. Its Age is not set.
	QueryClient(ctx context.Context, maxUnconfirmedTime time.Duration) (Status, error)
	// ExtrapolateStatus returns the bounds that follow from the last result of QueryClient and the time since.
	ExtrapolateStatus() Status
	// SwapDeferredCheck stores check, which may be nil, and returns the previous one.
	SwapDeferredCheck(check func(context.Context) error) (previous func(context.Context) error)
}

func getRelay(ctx context.Context) (relay Relay, isRelay bool) {
	relay, isRelay = ctx.Value(observerKey{}).(Relay)
	return relay, isRelay
}

// QueryClient calls the Relay of ctx. Without one it is Observe.
func QueryClient(ctx context.Context, maxUnconfirmedTime time.Duration) (Status, error) {
	if relay, isRelay := getRelay(ctx); isRelay {
		return relay.QueryClient(ctx, maxUnconfirmedTime)
	}
	return Observe(ctx), nil
}

// ExtrapolateStatus calls the Relay of ctx. Without one it is Observe.
func ExtrapolateStatus(ctx context.Context) Status {
	if relay, isRelay := getRelay(ctx); isRelay {
		return relay.ExtrapolateStatus()
	}
	return Observe(ctx)
}

// DeferCheck runs check, unless ctx has a Relay. RunDeferredCheck then runs it, so that it needs no round trip of its own.
// A later call replaces it.
func DeferCheck(ctx context.Context, check func(context.Context) error) error {
	relay, isRelay := getRelay(ctx)
	if !isRelay {
		return check(ctx)
	}
	relay.SwapDeferredCheck(check)
	return nil
}

// RunDeferredCheck runs the check of DeferCheck, unless that has passed already.
func RunDeferredCheck(ctx context.Context) (err error) {
	if relay, isRelay := getRelay(ctx); isRelay {
		if check := relay.SwapDeferredCheck(nil); check != nil {
			if err = check(ctx); err != nil {
				relay.SwapDeferredCheck(check)
			}
		}
	}
	return err
}
