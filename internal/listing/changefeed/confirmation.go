package changefeed

import (
	"context"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/coalesce"
)

// confirmationIntervalFactor is the time after a check until the next is due, in multiples of its duration. A check for
// every page would make a pass beside an import ten times as long (journal/bugs/listing/suspects-12.md).
const confirmationIntervalFactor = 20

// Confirmations shares the checks of quorum that must begin after their request arrived, and knows when every page
// needs one: after a request has failed for lack of a quorum, no earlier report counts (I3). The zero value is ready.
type Confirmations struct {
	coalescer coalesce.SerialCoalescer[struct{}]
	// refutedCount is the value of failureCount at the start of the last successful check.
	failureCount, refutedCount atomic.Uint64
	dueTime                    atomic.Pointer[time.Time]
}

// RecordFailure notes that a request has found no quorum.
func (c *Confirmations) RecordFailure() { c.failureCount.Add(1) }

// IsRequired reports whether no check has succeeded since the last failure.
func (c *Confirmations) IsRequired() bool { return c.refutedCount.Load() != c.failureCount.Load() }

// IsDue reports whether a page that could rely on a report should check the quorums anyway.
func (c *Confirmations) IsDue() bool {
	dueTime := c.dueTime.Load()
	return dueTime == nil || !time.Now().Before(*dueTime)
}

// ConfirmQuorum returns the result of a call of check, or of another caller's equivalent function, that starts after this one.
func (c *Confirmations) ConfirmQuorum(ctx context.Context, check func() error) error {
	_, err := c.coalescer.Do(ctx, func() (struct{}, error) {
		failureCount, startTime := c.failureCount.Load(), time.Now()
		err := check()
		if err == nil {
			c.refutedCount.Store(failureCount)
			c.dueTime.Store(new(time.Now().Add(confirmationIntervalFactor * time.Since(startTime))))
		} else {
			c.RecordFailure()
		}
		return struct{}{}, err
	})
	return err
}
