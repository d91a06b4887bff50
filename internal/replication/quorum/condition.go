package quorum

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/system/timing"
)

// This file has the conditional write. No version between such a write and its source is ever confirmed, and a
// rejected one never takes effect (I25). docs/conditional-writes.md has the protocol.

// ErrConditionConflict rejects a conditional write because of concurrent writes, although its condition may hold.
var ErrConditionConflict = errors.New("concurrent writes have preceded the conditional write")

const (
	// maxPromiseAttempts bounds the counters that one conditional write takes while it has its key's lock.
	maxPromiseAttempts = 6
	// keyLockTimeout outlasts the leases of two holders that have failed.
	keyLockTimeout = 5 * diskapi.KeyLockLease / 2
)

// Condition returns nil if a write may replace source, the confirmed record of its key, which may be absent or a
// tombstone. Any other result rejects the write. It may be called several times, and must depend only on source.
type Condition func(source *record.Record) error

// rejectionError wraps the error of a Condition, or ErrConditionConflict.
type rejectionError struct{ error }

func (e rejectionError) Unwrap() error { return e.error }

// IsRejected reports whether err is that of a conditional write that has not taken effect and never will.
func IsRejected(err error) bool {
	_, isRejected := errors.AsType[rejectionError](err)
	return isRejected
}

func newConflictError(format string, args ...any) error {
	return rejectionError{fmt.Errorf("%w: %s", ErrConditionConflict, fmt.Sprintf(format, args...))}
}

// CheckCondition rejects a write whose condition fails already, before it costs a prepare. The write checks it again.
func (c *Client) CheckCondition(ctx context.Context, target Target) error {
	if target.Condition == nil {
		return nil
	}
	_, err := c.readSource(ctx, target)
	return err
}

// readSource returns the confirmed record of the key if that meets the condition of target.
func (c *Client) readSource(ctx context.Context, target Target) (*ReadResult, error) {
	source, err := c.Read(ctx, target.Set, target.Key, diskapi.DetailRecord)
	if err != nil {
		return nil, err
	}
	if err := target.checkFence(source.BucketFence); err != nil {
		return nil, err
	}
	if err := target.Condition(&source.Record); err != nil {
		return nil, rejectionError{err}
	}
	return source, nil
}

// SetSummaryUpdate makes a conditional write call update if its source is newer than GetPriorModifiedMillis has
// reported. That function then has the time of the source, and the write commits the result of update.
func (w *Write) SetSummaryUpdate(update func() record.Summary) { w.updateSummary = update }

// takeConditionalCounter returns a counter that no other write has, and that marks its version as conditional.
func (w *Write) takeConditionalCounter() uint64 {
	return record.GetConditionalCounter(w.takeCounter())
}

// chooseConditionalCounter returns a counter that a quorum has promised over a source that meets the condition. It
// exceeds every reservation that the first phase has seen, so the write stays above those abandoned before it (I10).
func (w *Write) chooseConditionalCounter(ctx context.Context, lock *keyLock) (uint64, error) {
	// This check may wait for a proxy or for a probe, which must precede the deciding read and delay no other write.
	if err := w.confirmClient(ctx, w.reserved); err != nil {
		return 0, err
	}
	for start := time.Now(); !lock.tryAcquire(ctx); {
		if time.Since(start) >= keyLockTimeout {
			return 0, newConflictError("the lock of the key was held for %v", keyLockTimeout)
		}
		waitBeforePoll(ctx, start)
		if err := w.client.CheckCondition(ctx, w.target); err != nil {
			return 0, err
		}
	}
	for attempt := range maxPromiseAttempts {
		start := time.Now()
		source, err := w.waitForSource(ctx)
		if err != nil {
			return 0, err
		}
		if w.conditionalCounter > max(source.Record.Version.Counter, w.reserved.keyHighest, w.reserved.commitCutoff) {
			if isPromised, err := w.promiseSource(ctx, source); err != nil {
				return 0, err
			} else if isPromised {
				w.adoptSource(&source.Record)
				return w.conditionalCounter, w.confirmClient(ctx, w.reserved)
			}
			timing.Sleep(ctx, rand.N(min(time.Since(start)+time.Millisecond, reproposalBackoff)<<attempt))
		}
		if err := w.replaceConditionalCounter(ctx, source.Record.Version); err != nil {
			return 0, err
		}
	}
	return 0, newConflictError("the key changed during %d attempts", maxPromiseAttempts)
}

// waitForSource is readSource after a pending ordinary write has committed. Safety does not need that, but the promise would make that write fail.
func (w *Write) waitForSource(ctx context.Context) (*ReadResult, error) {
	for start := time.Now(); ; {
		source, err := w.client.readSource(ctx, w.target)
		if err != nil || !w.reserved.hasPendingWrite || source.Record.Version.Counter >= w.reserved.keyHighest ||
			time.Since(start) >= sourceWaitTimeout || !waitBeforePoll(ctx, start) {
			return source, err
		}
	}
}

// replaceConditionalCounter takes a counter above source, and only then asks for the pending writes. Those that begin
// later are usually above the counter, so the promise does not exclude them. A counter is never promised twice.
func (w *Write) replaceConditionalCounter(ctx context.Context, source record.Version) (err error) {
	w.client.clock.observeCounter(max(source.Counter, w.reserved.commitCutoff))
	w.conditionalCounter = w.takeConditionalCounter()
	w.reserved, err = w.client.reserve(ctx, nil, 0, w.target, diskapi.Proposal{})
	return err
}

// promiseSource reports whether a quorum that has nothing above source has promised the write's counter. The argument
// of acquirePromise then shows that no version between the two is ever confirmed.
func (w *Write) promiseSource(ctx context.Context, source *ReadResult) (isPromised bool, err error) {
	version, maxVersion := source.Record.Version, source.Record.Version
	if source.Record.Kind == record.KindAbsent {
		// Some disks may still have the purged tombstone.
		maxVersion = record.Version{Counter: source.Floor, WriteID: record.WriteID(bytes.Repeat([]byte{math.MaxUint8}, len(version.WriteID)))}
	}
	inspected, err := w.inspectKey(ctx, record.Promise{Counter: w.conditionalCounter, WriteID: version.WriteID}, maxVersion)
	if err != nil {
		return false, err
	}
	// The promise is the reservation of the counter, so confirmClient needs the idle times of this round.
	w.reserved = inspected.reservation
	return inspected.hasPromiseQuorum && inspected.winner == version && w.conditionalCounter > inspected.commitCutoff, nil
}

// adoptSource notes the record that the write replaces. It may have committed after the first phase, with a later time.
func (w *Write) adoptSource(source *record.Record) {
	w.request.source = source.Version
	if w.updateSummary != nil && source.ModifiedMillis > w.request.priorModifiedMillis {
		w.request.priorModifiedMillis = source.ModifiedMillis
		w.summary = w.updateSummary()
	}
}

// resolveRefusedCommit returns nil if the write has been confirmed after all, a rejection if it never can be, and
// refusal if that is unknown. The condition decides nothing here, because the write itself may have made it false.
func (w *Write) resolveRefusedCommit(ctx context.Context, refusal error) error {
	current, err := w.client.Read(ctx, w.target.Set, w.target.Key, diskapi.DetailRecord)
	if err != nil || w.target.checkFence(current.BucketFence) != nil {
		return refusal
	}
	version, counter, hasLost := current.Record.Version, w.request.counter, false
	switch {
	case version.Counter == counter && current.Record.Kind == record.KindTombstone:
		return nil // An object would also need a commit or a reproposal that has counted its shards (I1).
	case version.Counter <= counter:
	case !record.IsRewriteCounter(version.Counter):
		hasLost = w.hasReplacedSource(ctx, version)
	case current.Record.Kind == record.KindObject:
		// No version with other content is ever confirmed between a rewrite and the write that stored its content.
		contentCounter, err := w.client.ReadContentCounter(ctx, w.target.Key, current)
		if err == nil && contentCounter == counter {
			return nil
		}
		hasLost = err == nil && contentCounter < counter
	default:
		hasLost = getReproposedCounterBound(version) < counter
	}
	if !hasLost {
		return refusal
	}
	return rejectionError{cmp.Or(w.target.Condition(&current.Record), ErrConditionConflict)}
}

// hasReplacedSource reports whether successor, which is confirmed and has an even counter, was promised over the source of this write.
func (w *Write) hasReplacedSource(ctx context.Context, successor record.Version) bool {
	inspected, err := w.inspectKey(ctx, record.Promise{}, record.Version{})
	if err != nil || !slices.Contains(inspected.promises, record.Promise{Counter: successor.Counter, WriteID: w.request.source.WriteID}) {
		return false
	} else if w.request.source.Counter != 0 {
		return true
	}
	// A key that was absent for both may have had this write in between, and a delete that has been purged. Every disk
	// raises its commit cutoff before any raises its floor.
	seen, err := w.client.reserve(ctx, nil, 0, w.target, diskapi.Proposal{})
	return err == nil && seen.commitCutoff < w.request.counter
}

// finishRejectedWrite returns the error of a conditional write that cause rejects, and nil for any other cause.
func (w *Write) finishRejectedWrite(cause error) error {
	hasSentCommit := w.request.counter != 0
	if w.target.Condition != nil && !hasSentCommit && errors.Is(cause, ErrOvertaken) {
		cause = newConflictError("%v", cause)
	}
	if !IsRejected(cause) {
		return nil
	}
	// An orphan would cost every disk a mark for a day. After a commit, only the orphan clean-up may drop a shard (I4).
	if !hasSentCommit && w.buildPrepare != nil {
		w.discardPrepares()
	}
	return cause
}
