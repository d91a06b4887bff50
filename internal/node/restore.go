package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/store/placement"
	"shardwalk/internal/system/timing"
)

// restartDelay lets the node answer the call that has asked for its restart.
const restartDelay = 500 * time.Millisecond

// errRestartRequested makes Run start the server again.
var errRestartRequested = errors.New("a restore has replaced the node's placement table")

// waitForRestartRequest returns errRestartRequested, or nil if ctx ends first.
func (s *server) waitForRestartRequest(ctx context.Context) error {
	select {
	case <-s.core.Restorer.RestartRequests():
		if timing.Sleep(ctx, restartDelay) {
			return errRestartRequested
		}
	case <-ctx.Done():
	}
	return nil
}

// explainOutage is that of s3api.Options.
func (c *Core) explainOutage() string {
	if c.Tables.AwaitsRestore() {
		return placement.RestoreNotice
	}
	return ""
}

// addOutageCause extends the result of a health check, which may be nil. The cause comes first, because clients cut long reasons.
func (c *Core) addOutageCause(err error) error {
	if err == nil {
		return nil
	} else if cause := c.explainOutage(); cause != "" {
		return fmt.Errorf("%s; %w", cause, err)
	}
	return err
}
