package transfer

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/mirror/storage"
)

// The operation stands for one that is in progress when another one ends the run.
func TestOutageOfAnotherOperationIsNotRetried(t *testing.T) {
	ctx, abort := context.WithCancelCause(t.Context())
	outage := fmt.Errorf("%w: %w", ErrOutage, storage.ErrUnavailable)
	err := NewRetrier(1, 10*time.Second).Do(ctx, func() error {
		abort(outage)
		return storage.ErrUnavailable
	})
	if !errors.Is(err, storage.ErrUnavailable) || errors.Is(err, outage) {
		t.Errorf("expected the error of the only attempt, actual %v", err)
	}
}
