package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/state"
	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/mirror/transfer"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
)

const (
	// maxVersionCount versions of an object are tried before it counts as changing during the run.
	maxVersionCount = 3
	// settleTime is the resolution of an object's time, and a tolerance for the clocks.
	settleTime = time.Second + 250*time.Millisecond
)

// applyTasks carries out a plan, except that it only collects the deletes.
func (r *run) applyTasks(ctx context.Context, tasks sorted.Iterator) error {
	publisher := r.startPublisher()
	defer publisher.finish()
	return r.forEachTask(ctx, tasks, func(next task) {
		if r.failTask(ctx, next.object.Name, r.applyTask(ctx, next, publisher)); next.action != actionDelete {
			r.options.Progress.FinishedCount.Add(1)
		}
	})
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
		result, copyErr := r.copyUnderOwnName(ctx, next.object)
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
		r.noteVanished(next.object)
		current, err := transfer.Fetch(ctx, r.retrier, func() (storage.Object, error) { return r.source.FindListed(ctx, listed.Name) })
		isGone := errors.Is(err, storage.ErrNotFound) || err == nil && current.Size < 0
		hasChanged = hasChanged || current.Size != listed.Size || current.ETag != listed.ETag || current.ModifiedMillis/1000 != listed.ModifiedMillis/1000
		switch {
		case err != nil && !isGone:
			return err
		case isGone || versionCount == maxVersionCount && hasChanged:
			r.skipObject(current, isGone)
			return nil
		case versionCount == maxVersionCount:
			return fmt.Errorf("the source lists the object, but does not return it: %w", copyErr)
		}
		if next.object = current; r.destination.CheckName(current.Name, current.Size) != nil {
			r.skipObject(current, false)
			return nil
		}
	}
}

// copyUnderOwnName fails if the destination takes the name for another one. It does so before the copy if that name has an object.
func (r *run) copyUnderOwnName(ctx context.Context, object storage.Object) (transfer.Result, error) {
	if !r.destination.MayRewriteName(object.Name) {
		return r.copier.Copy(ctx, object)
	}
	checkName := func() error {
		_, err := transfer.Fetch(ctx, r.retrier, func() (storage.Info, error) { return r.destination.Stat(ctx, object.Name) })
		if errors.Is(err, storage.ErrRewrittenKey) {
			return errors.New(`the destination stores the key as another one, because it has an empty, "." or ".." segment`)
		} else if errors.Is(err, storage.ErrNotFound) || s3client.GetStatusCode(err) == http.StatusBadRequest { // The copy's error has the reason.
			return nil
		}
		return err
	}
	if err := checkName(); err != nil {
		return transfer.Result{}, err
	}
	result, err := r.copier.Copy(ctx, object)
	if err == nil {
		err = checkName()
	}
	return result, err
}

func (r *run) skipObject(current storage.Object, isGone bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.summary.SkippedCount++; !isGone {
		r.noteVanished(current)
		r.reportLocked(Event{Kind: Warned, Name: current.Name, Err: errors.New("skipped, because it keeps changing")})
	}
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
