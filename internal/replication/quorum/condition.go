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

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/system/timing"
)

// This file has the conditional write. No version between such a write and its source is ever confirmed, and a
// rejected one never takes effect (I25). docs/design/conditional-write-protocol.md has the protocol.

// ErrConditionConflict rejects a conditional write because of concurrent writes, although its condition may hold.
var ErrConditionConflict = errors.New("concurrent writes have preceded the conditional write")

const (
	// maxPromiseAttempts bounds the counters that one conditional write tries. The backoff between them doubles.
	maxPromiseAttempts = 8
	// keyLockTimeout outlasts the leases of two holders that have failed.
	keyLockTimeout = 5 * diskapi.KeyLockLease / 2
	// versionLockTimeout is longer, because every write of a versioned key is expected to succeed.
	versionLockTimeout = 20 * time.Second
	// unconditionalWaitTimeout outlasts the second probe, for which a write of a contended key may wait between its phases.
	unconditionalWaitTimeout = liveness.MinClientTimeout * 3 / 2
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
	_, err := c.readSource(ctx, target, diskapi.DetailRecord)
	return err
}

// readSource returns the confirmed record of the key if that meets the condition of target.
func (c *Client) readSource(ctx context.Context, target Target, detail diskapi.Detail) (*ReadResult, error) {
	source, err := c.Read(ctx, target.Set, target.Key, detail)
	if err != nil {
		return nil, err
	}
	if err := target.checkFence(source.BucketFence); err != nil {
		return nil, err
	}
	if err := target.evaluateCondition(&source.Record); err != nil {
		return nil, rejectionError{err}
	}
	return source, nil
}

func (t Target) evaluateCondition(source *record.Record) error {
	if t.Condition == nil {
		return nil
	}
	return t.Condition(source)
}

// SetSummaryUpdate makes a conditional write call update if its source is newer than GetPriorModifiedMillis has
// reported. That function then has the time of the source, and the write commits the result of update.
// A write with Target.BeforeCommit always calls it.
func (w *Write) SetSummaryUpdate(update func() record.Summary) { w.updateSummary = update }

// chooseConditionalCounter returns a counter that a quorum has promised over a source that meets the condition, with lock held.
//
// Each counter is first reserved and confirmed like that of an ordinary write, which orders the write among abandoned
// ones (I10). A key that is written continuously allows only one confirmation, so the write queues for the lock before
// it, and the lock goes by counter. No counter is promised twice.
func (w *Write) chooseConditionalCounter(ctx context.Context, lock *keyLock) (uint64, error) {
	for attempt := 1; ; attempt++ {
		counter, err := w.queueForKeyLock(ctx, lock)
		if err != nil {
			return 0, err
		}
		if err := w.waitForKeyLock(ctx, lock, counter); err != nil {
			return 0, err
		}
		source, err := w.waitForSource(ctx)
		if err != nil {
			return 0, err
		}
		succession := &Succession{Source: source, Counter: counter, NewestMillis: source.Record.ModifiedMillis, write: w, lock: lock}
		if isPromised, err := succession.run(ctx); err != nil {
			return 0, err
		} else if isPromised {
			w.adoptSource(succession)
			return counter, nil
		}
		lock.release()
		timing.Sleep(ctx, rand.N(time.Millisecond<<attempt))
		// The write that has preceded the promise has usually ended the condition too.
		if err := w.client.CheckCondition(ctx, w.target); err != nil {
			return 0, err
		} else if attempt == maxPromiseAttempts {
			return 0, newConflictError("the key changed during %d attempts", attempt)
		}
		proposal, err := w.newProposal(ctx, w.takeCounter())
		if err != nil {
			return 0, err
		}
		if w.reserved, err = w.client.reserve(ctx, nil, 0, w.target, proposal); err != nil {
			return 0, err
		}
	}
}

// queueForKeyLock returns a reserved and confirmed counter under which the write is queued.
func (w *Write) queueForKeyLock(ctx context.Context, lock *keyLock) (uint64, error) {
	reserved, err := w.resolveConflicts(ctx, w.reserved, w.reserved.hasConflict())
	if err != nil {
		return 0, err
	}
	// A write that has been passed keeps the front of the queue until it has a new counter, so that happens only once.
	if granted := lock.request(ctx, diskapi.LockJoin, reserved.counter); granted > reserved.counter {
		w.client.ObserveCounter(granted)
		if reserved, err = w.resolveConflicts(ctx, reserved, true); err != nil {
			return 0, err
		}
		lock.request(ctx, diskapi.LockJoin, reserved.counter)
	}
	start := time.Now()
	err = w.confirmClient(ctx, reserved)
	if time.Since(start) > keyLockRenewalInterval {
		lock.isHeld = false // Its lease may have ended.
	}
	return reserved.counter, err
}

// waitForKeyLock rejects the write as soon as the commit of another holder has ended its condition.
func (w *Write) waitForKeyLock(ctx context.Context, lock *keyLock, counter uint64) error {
	timeout := keyLockTimeout
	if w.target.BeforeCommit != nil {
		timeout = versionLockTimeout
	}
	for start := time.Now(); !lock.isHeld; {
		if lock.request(ctx, diskapi.LockWait, counter); lock.isHeld {
			break
		} else if time.Since(start) > timeout {
			return newConflictError("other writes have held the lock of the key for %v", timeout)
		}
		if err := w.client.CheckCondition(ctx, w.target); err != nil {
			return err
		}
	}
	return nil
}

// waitForSource is readSource after an earlier ordinary write has committed. Safety does not need that, but the promise
// would make that write fail. A conditional write without the lock is not about to commit.
func (w *Write) waitForSource(ctx context.Context) (*ReadResult, error) {
	detail := diskapi.DetailRecord
	if w.target.BeforeCommit != nil {
		// In a versioned bucket, an unconditional reservation is that of a fenced generation.
		detail, w.reserved.pendingUnconditional = diskapi.DetailShard, 0
	}
	for start := time.Now(); ; {
		source, err := w.client.readSource(ctx, w.target, detail)
		if err != nil || source.Record.Version.Counter >= w.reserved.pendingUnconditional || time.Since(start) >= unconditionalWaitTimeout || !waitBeforePoll(ctx, start) {
			return source, err
		}
	}
}

// promiseSource reports whether a quorum that has nothing above source has promised counter. The argument of
// acquirePromise then shows that no version between the two is ever confirmed.
func (w *Write) promiseSource(ctx context.Context, succession *Succession) (isPromised bool, err error) {
	source, counter := succession.Source, succession.Counter
	version, maxVersion := source.Record.Version, source.Record.Version
	if counter <= version.Counter {
		return false, nil
	}
	if source.Record.Kind == record.KindAbsent {
		// Some disks may still have the purged tombstone.
		maxVersion = record.Version{Counter: source.Floor, WriteID: record.WriteID(bytes.Repeat([]byte{math.MaxUint8}, len(version.WriteID)))}
	}
	inspected, err := w.inspectKey(ctx, record.Promise{Counter: counter, WriteID: version.WriteID}, maxVersion)
	succession.NewestMillis = max(succession.NewestMillis, inspected.newestVersionMillis)
	if isPromised = inspected.hasPromiseQuorum && inspected.winner == version && counter > inspected.commitCutoff; !isPromised || err != nil {
		return isPromised, err
	}
	return w.decideAnnouncements(ctx, succession, inspected.announced)
}

// adoptSource notes the record that the write replaces. It may have committed after the first phase, with a later time.
func (w *Write) adoptSource(succession *Succession) {
	source := &succession.Source.Record
	w.request.source, w.request.newestVersionMillis = source.Version, succession.NewestMillis
	if w.updateSummary != nil && (source.ModifiedMillis > w.request.priorModifiedMillis || w.target.BeforeCommit != nil) {
		w.request.priorModifiedMillis = max(w.request.priorModifiedMillis, source.ModifiedMillis)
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
		hasLost = w.hasReplacedSource(ctx, version, w.request.source)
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
	return rejectionError{cmp.Or(w.target.evaluateCondition(&current.Record), ErrConditionConflict)}
}

// hasReplacedSource reports whether successor, which is confirmed and has an even counter, was promised over source, which is that of this write.
func (w *Write) hasReplacedSource(ctx context.Context, successor, source record.Version) bool {
	inspected, err := w.inspectKey(ctx, record.Promise{}, record.Version{})
	if err != nil || !slices.Contains(inspected.promises, record.Promise{Counter: successor.Counter, WriteID: source.WriteID}) {
		return false
	} else if source.Counter != 0 {
		return true
	}
	// A key that was absent for both may have had this write in between, and a delete that has been purged. Every disk
	// raises its commit cutoff before any raises its floor.
	seen, err := w.client.reserve(ctx, nil, 0, w.target, diskapi.Proposal{})
	return err == nil && seen.commitCutoff < w.request.counter
}

// finishRejectedWrite returns the error of a conditional write that cause rejects or ends, and nil for any other cause.
func (w *Write) finishRejectedWrite(ctx context.Context, cause error) error {
	hasSentCommit := w.request.counter != 0
	if w.target.Condition != nil && !hasSentCommit && errors.Is(cause, ErrOvertaken) {
		cause = w.rejectOvertakenWrite(ctx, cause)
	}
	if !IsRejected(cause) && !isFinal(cause) {
		return nil
	}
	w.Discard() // An orphan would cost every disk a mark for a day.
	// A client that has set no condition does not expect a conflict, and would not retry it.
	if w.target.Condition == nil && errors.Is(cause, ErrConditionConflict) {
		return rejectionError{fmt.Errorf("%w: %v", ErrOvertaken, cause)}
	}
	return cause
}

// rejectOvertakenWrite prefers the error of the condition, which tells the client more. The write that has overtaken this one may have yet to commit.
func (w *Write) rejectOvertakenWrite(ctx context.Context, overtaken error) error {
	for start := time.Now(); ; {
		err := w.client.CheckCondition(ctx, w.target)
		if IsRejected(err) {
			return err
		} else if err != nil || time.Since(start) >= sourceWaitTimeout || !waitBeforePoll(ctx, start) {
			return newConflictError("%v", overtaken)
		}
	}
}
