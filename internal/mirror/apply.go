package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/state"
	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/mirror/transfer"
	"shardwalk/internal/system/timing"
)

const (
	// maxVersionCount versions of an object are tried before it counts as changing during the run.
	maxVersionCount = 3
	// settleTime is the resolution of an object's time, and a tolerance for the clocks.
	settleTime = time.Second + 250*time.Millisecond
)

// applyTasks carries out one round of a plan, except that it only collects the deletes.
func (r *run) applyTasks(ctx context.Context, tasks sorted.Iterator) error {
	publisher := r.startPublisher()
	err := r.forEachTask(ctx, tasks, func(next task) {
		if r.failCopy(ctx, next.object, r.applyTask(ctx, next, publisher)); next.action != actionDelete {
			r.options.Progress.FinishedCount.Add(1)
		}
	})
	publisher.finish()
	return cmp.Or(err, context.Cause(ctx))
}

func (r *run) applyTask(ctx context.Context, next task, publisher *publisher) (err error) {
	if next.action == actionLookUp || next.action == actionLookUpDeleted {
		if next, err = r.lookUpDestination(ctx, next); err != nil {
			return err
		}
	}
	switch next.action {
	case actionNone:
		return nil
	case actionRefuse:
		return errors.New("the key cannot be a file name: other keys need it as a directory")
	case actionDelete:
		r.update(func() error {
			r.summary.KeptCount++
			return r.extras.Put([]byte(next.object.Name), next.encode())
		})
		return nil
	case actionCompare:
		if isEqual, err := r.compareObjects(ctx, next); isEqual || err != nil {
			return err
		}
		next.action = actionReplace
	}
	if err := r.destination.CheckName(next.object.Name, next.object.Size); err != nil {
		return err
	} else if next.action == actionReplace && r.recoveryErr != nil {
		return errSourceRecovered
	} else if r.options.Mode != Write {
		r.update(func() error { return r.differences.Put([]byte(next.object.Name), next.encode()) })
		return nil
	}
	if next.action == actionReplace {
		if isAdmitted, err := r.admitReplacement(ctx, next); !isAdmitted {
			return err
		}
	}
	if err := r.checkNameIsFree(ctx, next); err != nil {
		return err
	}
	return r.copyCurrentVersion(ctx, next, publisher)
}

// waitUntilSettled delays the read of an object that has just been written. A change of its headers within the same
// second would show in no listing, so the next run would have to ask for them again.
func (r *run) waitUntilSettled(ctx context.Context, object storage.Object) {
	if delay := time.Until(time.Unix(object.ModifiedMillis/1000, 0).Add(settleTime)); !r.equality.hasDirectory && r.options.Mode == Write && delay < 2*settleTime {
		timing.Sleep(ctx, delay)
	}
}

// recordLocked gives an object that is not settled a record that matches nothing, so the next run compares it.
func (r *run) recordLocked(source, destination storage.Object, timeSpread time.Duration, isSettled bool) {
	var record state.Record
	if isSettled {
		record = state.NewRecord(toEntry(source), toEntry(destination), timeSpread)
	}
	r.state.Put([]byte(source.Name), record)
	r.state.FlushIfDue()
}

func (r *run) compareObjects(ctx context.Context, next task) (bool, error) {
	r.waitUntilSettled(ctx, next.object)
	result, err := r.copier.Compare(ctx, next.object, next.other)
	if err != nil || !result.IsEqual {
		return false, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordLocked(next.object, next.other, 0, result.IsSettled)
	r.countUnchangedLocked()
	return true, nil
}

func (r *run) countUnchangedLocked() {
	if r.listingCount == 1 {
		r.summary.UnchangedCount++
	}
}

// copyCurrentVersion copies the listed version of an object, or else a later one.
func (r *run) copyCurrentVersion(ctx context.Context, next task, publisher *publisher) error {
	r.waitUntilSettled(ctx, next.object)
	listed := next.object
	for versionCount, hasChanged := 1, false; ; versionCount++ {
		result, copyErr := r.copier.Copy(ctx, next.object)
		if copyErr == nil {
			// Only a copy between buckets depends on headers.
			result.IsSettled = result.IsSettled || r.destination.IsDirectory() && !r.source.IsDirectory()
			result.Replaces = next.action == actionReplace
			publisher.add(next, result)
		}
		if errors.Is(copyErr, storage.ErrExists) {
			r.mutex.Lock()
			r.countUnchangedLocked()
			r.mutex.Unlock()
			return nil
		} else if !storage.IsSuperseded(copyErr) {
			return copyErr
		}
		current, err := transfer.Fetch(ctx, r.retrier, func() (storage.Object, error) { return r.source.FindListed(ctx, listed.Name) })
		isGone := errors.Is(err, storage.ErrNotFound) || err == nil && current.Size < 0
		mayHaveMoved := isGone || err != nil || !r.source.IsDirectory() || !directory.IsWrittenInPlace(next.object, current)
		if r.vanished.add(next.object, r.source); mayHaveMoved {
			r.noteUncopied(next.object, isGone)
		}
		hasChanged = hasChanged || r.isOtherVersion(listed, current)
		switch {
		case err != nil && !isGone:
			return err
		case isGone || versionCount == maxVersionCount && hasChanged:
			r.noteUncopied(listed, isGone)
			r.skipObject(next, current, isGone)
			return nil
		case versionCount == maxVersionCount && r.source.IsDirectory():
			return errors.New("its change time keeps changing, as by a repeated chmod, chown or ln, so no read is known to be consistent")
		case versionCount == maxVersionCount:
			return fmt.Errorf("the source lists the object, but does not return it: %w", copyErr)
		}
		if next.object = current; r.destination.CheckName(current.Name, current.Size) != nil {
			r.skipObject(next, current, false)
			return nil
		} else if !mayHaveMoved || next.action != actionReplace {
			continue
		}
		if isAdmitted, err := r.admitReplacement(ctx, next); !isAdmitted {
			return err
		}
	}
}

// isOtherVersion is false for a file of which only the change time differs, as after a chmod.
func (r *run) isOtherVersion(listed, current storage.Object) bool {
	if current.Size != listed.Size || r.source.IsDirectory() {
		return current.Size != listed.Size || current.ModifiedMillis != listed.ModifiedMillis
	}
	return current.ETag != listed.ETag || current.ModifiedMillis/1000 != listed.ModifiedMillis/1000
}

// skipObject takes the task of current, which is the source's latest version unless isGone.
func (r *run) skipObject(next task, current storage.Object, isGone bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.summary.SkippedCount++; isGone {
		return
	}
	// No size or digest identifies an earlier state of it under a former name. An overwrite in a bucket keeps nothing of that.
	r.hasSkippedChangingObject = r.hasSkippedChangingObject || r.source.IsDirectory() || next.action == actionAdd
	r.vanished.add(current, r.source)
	r.noteUncopied(current, false)
	r.reportLocked(Event{Kind: Warned, Name: current.Name, Err: errors.New("skipped, because it keeps changing")})
}

func (t task) toEvent() Event {
	event := Event{Kind: Replaced, Name: t.object.Name, Size: max(t.object.Size, 0)}
	switch t.action {
	case actionAdd:
		event.Kind = Added
	case actionDelete:
		event.Kind = Deleted
	}
	return event
}

func (r *run) reportDifferences() error { return r.reportTasks(r.differences.Iterate()) }

func (r *run) reportTasks(tasks sorted.Iterator) error {
	return sorted.Visit(tasks, func(name, encoded []byte) error {
		r.report(decodeTask(name, encoded).toEvent())
		return nil
	})
}
