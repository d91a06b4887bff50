package heal

import (
	"context"
	"errors"
	"time"

	"shardwalk/internal/disk/diskapi"
)

// Writes succeed while up to P drives are full, and their records then exhaust those drives. A session needs every member
// to store every record, so such a disk would stop the purges of its set, and keep each restarted peer unready.

const (
	// exhaustionTimeout exceeds the time in which a disk frees the space of deleted objects.
	exhaustionTimeout = 30 * time.Second
	// maxRefusalGap is the longest time between two refusals of one refusalPeriod.
	maxRefusalGap = time.Minute
)

var errExhausted = errors.New("the drive has no space for the records of its set; delete objects, free other space on it, or replace it with a larger one")

// isExhausted reports whether a disk cannot catch up for lack of space. It counts as absent, so that it can be retired.
func isExhausted(status *diskapi.Status) bool { return status.RefusesDeletes && !status.State.IsVoting }

// refusalPeriod is a series of sessions that have ended with diskapi.ErrFull.
type refusalPeriod struct{ firstTime, lastTime time.Time }

// excludeExhaustedMembers follows the end of the session with cause. It reopens the members that have had no space for
// exhaustionTimeout, if Q others remain. They vote again once they can catch up.
func (s *session) excludeExhaustedMembers(ctx context.Context, cause error) {
	if !errors.Is(cause, diskapi.ErrFull) {
		return
	}
	period, now := &s.coordinator.spaceRefusals, time.Now()
	if now.Sub(period.lastTime) > maxRefusalGap {
		period.firstTime = now
	}
	if period.lastTime = now; now.Sub(period.firstTime) < exhaustionTimeout {
		return
	}
	statuses, err := s.inspectMembers(ctx)
	if err != nil || s.client.refusesDeletes(statuses) {
		return
	}
	for index := range statuses.selectDisks(func(status *diskapi.Status) bool { return status.RefusesDeletes }).All() {
		s.service.options.Logger.Warn("a disk stops voting until it has space for the records of its set", "set", s.client.set, "disk", index)
		s.client.requestReopen(index, s.bootIDs[index])
	}
}
