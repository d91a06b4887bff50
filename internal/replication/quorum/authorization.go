package quorum

import (
	"context"
	"errors"
	"fmt"

	"shardwalk/internal/record"
)

// ErrUnauthorized wraps the error of the function of WithAuthorization.
var ErrUnauthorized = errors.New("the request may no longer commit")

type authorizationKey struct{}

// WithAuthorization makes every write under ctx call authorize last before it sends a commit, in each attempt. So no wait, retry or
// pause before that extends a request's permission. An error fails the write, and must match none of this package or of diskapi.
// The refused write leaves what a crash of its gateway would.
func WithAuthorization(ctx context.Context, authorize func(context.Context) error) context.Context {
	return context.WithValue(ctx, authorizationKey{}, authorize)
}

// authorizeCommit exempts the writes that change nothing for a client, and that other requests wait for.
func (w *Write) authorizeCommit(ctx context.Context) error {
	authorize, isSet := ctx.Value(authorizationKey{}).(func(context.Context) error)
	if !isSet || w.target.IsReproposal() || w.target.Key.Space() == record.SpaceMarker {
		return nil
	}
	if err := authorize(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	return nil
}
