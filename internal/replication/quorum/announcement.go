package quorum

import (
	"context"
	"errors"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// This file orders the changes of a versioned key's entries that are valid only for one state of that key: those of a
// marker, and expiries. A commit on a few disks can surface at any time, so such a change is first announced by a promise
// on its entry. Each disk reports the announcements whose commit it lacks, and whoever changes the key next decides them.
//
// A disk declines an announcement below the promise of the head. So the holder of a later promise on the head either
// finds the announcement on its quorum, or that has failed and no commit follows it.

// AnnounceChange returns nil once the entry key may be replaced under Counter. source is its confirmed record, or nil for a
// new id. It follows AcquirePromise, and Target.BeforeCommit must return any other result.
func (s *Succession) AnnounceChange(ctx context.Context, key record.Key, source *ReadResult) error {
	if source == nil {
		source = new(ReadResult)
	}
	for write := s.write.client.BeginWrite(s.NewTarget(key)); ; {
		isPromised, err := write.promiseSource(ctx, &Succession{Source: source, Counter: s.Counter})
		if err == nil && isPromised {
			return nil
		} else if err == nil {
			return errNotPromised
		}
		if write, err = write.Retry(ctx, err); err != nil {
			return err
		}
	}
}

// decideAnnouncements follows the promise of succession. It reports whether the write may go on under its counter.
func (w *Write) decideAnnouncements(ctx context.Context, succession *Succession, announced map[record.Key]uint64) (mayCommit bool, err error) {
	mayCommit = true
	for key, counter := range announced {
		_, id, _ := record.ParseEntryName(key.Name())
		// Only a client's removal can make another version cease to be due.
		if !id.IsMarker && (!w.target.IsRemoval || w.target.RequestID == 0) {
			continue
		} else if counter > succession.Counter {
			return false, nil
		}
		if key == w.target.RemovedEntry && !id.IsMarker {
			continue // A reproposal could need space, which a full cluster lacks.
		}
		// The read can confirm a marker that no disk of the promise had.
		succession.NewestMillis = max(succession.NewestMillis, id.Millis)
		current, err := w.client.settleCounter(ctx, w.target.Set, key, counter, sourceWaitTimeout)
		if errors.Is(err, ErrSourceChanged) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		// The write may have to delete the entry, which needs a counter above that of its reproposal.
		if !current.hasReached(counter) && record.GetReproposalCounter(counter) > succession.Counter {
			mayCommit = false
		}
	}
	return mayCommit, nil
}

// SettleAnnouncements returns a confirmed record of a head that no write with an earlier promise can still replace. No change
// of its entries that was announced before the call can take effect afterwards either. target must have IsRemoval.
func (c *Client) SettleAnnouncements(ctx context.Context, target Target) (*ReadResult, error) {
	inspected, err := c.inspectWithoutPromise(ctx, target)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	for key, counter := range inspected.announced {
		if _, err := c.settleCounter(ctx, target.Set, key, counter, pendingWriteTimeout-time.Since(start)); err != nil {
			return nil, err
		}
	}
	return c.settleCounter(ctx, target.Set, target.Key, inspected.highestPromise, pendingWriteTimeout-time.Since(start))
}

// settleCounter returns a confirmed record of key. Unless that reaches promisedCounter within timeout, it excludes that counter.
func (c *Client) settleCounter(ctx context.Context, set layout.SetIndex, key record.Key, promisedCounter uint64, timeout time.Duration) (*ReadResult, error) {
	for start := time.Now(); ; waitBeforePoll(ctx, start) {
		current, err := c.Read(ctx, set, key, diskapi.DetailRecord)
		if err != nil || current.hasReached(promisedCounter) {
			return current, err
		}
		if time.Since(start) >= timeout {
			return current, c.ExcludeCounter(ctx, set, key, &current.Record, promisedCounter)
		}
	}
}

// hasReached reports whether no write of promisedCounter can still replace the record.
func (r *ReadResult) hasReached(promisedCounter uint64) bool {
	return max(r.Record.Version.Counter, r.Floor) >= promisedCounter
}
