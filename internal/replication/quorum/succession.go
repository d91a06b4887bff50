package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// This file has what a versioned bucket needs of the register: writes of other keys under the promise of a conditional
// write, and the operations of a removal. docs/design/versioning-protocol.md has the protocol.

const (
	// reencodeLockSuffix follows a key in the name of the lock of its re-encoding. It is not valid UTF-8.
	reencodeLockSuffix = "\xfe"
	// linkTimeout is how long a write renews its key's lock for each part of its source, whose shard files it links.
	linkTimeout = time.Millisecond
	// Requests wait for another's re-encoding for diskapi.KeyLockLease, and for reencodeTimeoutPerMebibyte of the object.
	reencodeTimeoutPerMebibyte = 100 * time.Millisecond
)

// errNotPromised ends the writes of a Succession whose promise has failed.
var errNotPromised = fmt.Errorf("%w before the promise", ErrSourceChanged)

// finalError is an error of Target.BeforeCommit. Its writes have had their own retries, and some may have taken effect.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

func isFinal(err error) bool {
	_, isFinal := errors.AsType[finalError](err)
	return isFinal
}

// Succession is one attempt of a conditional write to replace its source. It is valid during Target.BeforeCommit.
type Succession struct {
	// Source is the confirmed record of the key, with the payloads of diskapi.DetailShard.
	Source *ReadResult
	// Counter is that of the write.
	Counter uint64
	// NewestMillis is at least the time of the source. After AcquirePromise it is also at least that of every version id
	// that the key has had. Target.BeforeCommit may raise it.
	NewestMillis int64

	write *Write
	lock  *keyLock
	// promiseErr is the error of the promise's round, once hasAsked is set.
	hasAsked, isPromised bool
	promiseErr           error
}

// AcquirePromise returns nil once a quorum has promised Counter over Source, and the earlier announcements of the key are decided.
// Target.BeforeCommit must return any other result.
func (s *Succession) AcquirePromise(ctx context.Context) error {
	if !s.hasAsked {
		s.hasAsked = true
		s.isPromised, s.promiseErr = s.write.promiseSource(ctx, s)
	}
	if !s.isPromised || s.promiseErr != nil {
		return errNotPromised
	}
	return nil
}

// ReleaseLock lets other writes of the key go on. Target.BeforeCommit must then fail.
func (s *Succession) ReleaseLock() { s.lock.release() }

// GetSetClockMillis is Write.GetSetClockMillis of the conditional write.
func (s *Succession) GetSetClockMillis() int64 { return s.write.GetSetClockMillis() }

// NewTarget returns the target of a write of key that commits under Counter, and only after the promise. key must be in the set of the source.
func (s *Succession) NewTarget(key record.Key) Target {
	return Target{Set: s.Source.Set, Key: key, BucketGeneration: s.write.target.BucketGeneration, FindGeneration: s.write.target.FindGeneration, succession: s}
}

// run reports whether the write may commit. If not, and without an error, it may try another counter.
func (s *Succession) run(ctx context.Context) (isPromised bool, err error) {
	if beforeCommit := s.write.target.BeforeCommit; beforeCommit != nil && s.Counter > s.Source.Record.Version.Counter {
		defer s.write.WatchKey(ctx)()
		// An unlimited renewal would let a write that waits for one lost reply block the others (I7).
		renewalContext, cancel := context.WithTimeout(ctx, time.Duration(s.Source.Record.PartCount)*linkTimeout)
		defer cancel()
		defer s.lock.startRenewal(renewalContext)()
		if err := beforeCommit(ctx, s); errors.Is(err, ErrSourceChanged) {
			return false, s.promiseErr
		} else if err != nil {
			return false, finalError{err}
		}
	}
	return s.AcquirePromise(ctx) == nil, s.promiseErr
}

// GetNewestVersionMillis returns Succession.NewestMillis to the function of SetSummaryUpdate.
func (w *Write) GetNewestVersionMillis() int64 { return w.request.newestVersionMillis }

// ObserveCounter makes the counters of this client's later writes exceed counter.
func (c *Client) ObserveCounter(counter uint64) { c.clock.observeCounter(counter) }

// inspectWithoutPromise asks a quorum about the key of target, and leaves no trace.
func (c *Client) inspectWithoutPromise(ctx context.Context, target Target) (inspection, error) {
	write := c.BeginWrite(target)
	for write.request.id = 0; ; {
		inspected, err := write.inspectKey(ctx, record.Promise{}, record.Version{})
		if err == nil {
			return inspected, nil
		}
		if write, err = write.Retry(ctx, err); err != nil {
			return inspection{}, err
		}
	}
}

// ReadNewestVersionMillis returns at least the time of every version that the key of target has had, except its current one.
// target must have IsRemoval.
func (c *Client) ReadNewestVersionMillis(ctx context.Context, target Target) (int64, error) {
	inspected, err := c.inspectWithoutPromise(ctx, target)
	return inspected.newestVersionMillis, err
}

// SettleKey returns a confirmed record of the key of target that no write with an earlier promise can still replace. If there is
// such a write, it releases the lock, waits for that write or excludes it, and fails with ErrSourceChanged.
func (s *Succession) SettleKey(ctx context.Context, target Target) (*ReadResult, error) {
	client := s.write.client
	inspected, err := client.inspectWithoutPromise(ctx, target)
	if err != nil {
		return nil, err
	}
	current, err := client.Read(ctx, target.Set, target.Key, diskapi.DetailRecord)
	if err != nil || current.hasReached(inspected.highestPromise) {
		return current, err
	}
	s.ReleaseLock() // The next write of the key decides that one sooner.
	_, err = client.settleCounter(ctx, target.Set, target.Key, inspected.highestPromise, pendingWriteTimeout)
	return nil, cmp.Or(err, ErrSourceChanged)
}

// ReencodeObject reproposes source, which gives it the shards that I1 requires of the disks that are available now. It returns
// nil also if the key has another version. The work outlasts ctx, and the callers on all nodes share it. If it takes so long that it
// may be waiting for a lost reply, it goes on alone, and the result is nil too, so that a caller starts another (I7).
func (c *Client) ReencodeObject(ctx context.Context, target Target, source *record.Record) error {
	target = Target{Set: target.Set, Key: target.Key, Rewrite: &Rewrite{Source: source.Version, isReproposal: true, takesNewCounter: true}}
	source = new(*source)
	_, err := c.reproposals.Do(ctx, fmt.Sprintf("reencode/%v/%s", source.Version, string(target.Key)), func() (uint64, error) {
		ctx, lock := c.Lifetime, c.newKeyLock(target.Set, target.Key+reencodeLockSuffix)
		defer lock.release()
		for !lock.isHeld {
			lock.request(ctx, diskapi.LockWait, 0)
		}
		defer lock.startRenewal(ctx)()
		result := make(chan error, 1)
		go func() {
			current, err := c.Read(ctx, target.Set, target.Key, diskapi.DetailRecord)
			if err == nil && current.Record.Version == source.Version {
				err = c.writeReproposal(ctx, target, source)
			}
			result <- err
		}()
		select {
		case err := <-result:
			return 0, err
		case <-time.After(diskapi.KeyLockLease + time.Duration(source.Size>>20)*reencodeTimeoutPerMebibyte):
			return 0, nil
		}
	})
	if errors.Is(err, ErrSourceChanged) {
		return nil
	}
	return err
}
