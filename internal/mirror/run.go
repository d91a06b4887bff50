package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/mirror/transfer"
)

const (
	// A source that keeps changing is listed minListingCount times, and up to maxListingCount times within relistingBudget.
	// Each listing is another chance to find an object that is renamed again and again.
	minListingCount = 3
	maxListingCount = 10
	relistingBudget = 10 * time.Second
	// maxNoSpaceCount failures end a run. Fewer may mean that only the largest objects do not fit.
	maxNoSpaceCount = 100
)

// run is one sync.
type run struct {
	*pair
	equality equality
	retrier  *transfer.Retrier
	copier   *transfer.Copier
	// abort ends the run with an error.
	abort        context.CancelCauseFunc
	listingCount int
	// initialDestinationCount is that of the first plan, so that the run's own copies do not raise the limit on deletes.
	initialDestinationCount int64
	// isDestinationEmpty is the result of the current listing, whatever the patterns select.
	isDestinationEmpty bool
	replacements       *replacementGuard
	// recoveryErr is set if the source has been restored or recovered, and the destination must not follow it.
	recoveryErr error

	// mutex guards the fields below and the state, while tasks run, and orders the events.
	mutex        sync.Mutex
	summary      Summary
	noSpaceCount int
	// unknownLookUpCount counts the written keys with unknownObject, and lookUpCount the others.
	lookUpCount, unknownLookUpCount int
	// extras are the objects that the current listing of the source lacks.
	extras   *sorted.Table
	vanished contentSet
	// hasSkippedChangingObject means that any extra may be the only copy of an object that the current listing has.
	hasSkippedChangingObject bool
	// unconfirmed has the unconfirmedCount copies for confirmCopies.
	unconfirmed      sorted.Table
	unconfirmedCount int64
	// owedNames has the hash of each name that the first listing has found different, or that has waited for a later one.
	owedNames numberSet
	blocked   blockedCopies
	// differences holds the events of a run that only compares, to report them in order.
	differences sorted.Table
}

func newRun(opened *pair) *run {
	options, hasDirectory := opened.options, opened.source.IsDirectory() || opened.destination.IsDirectory()
	retrier := transfer.NewRetrier(options.Concurrency, options.RetryTimeout)
	retrier.ProbeStores = opened.probeSides
	return &run{
		pair: opened, retrier: retrier, extras: new(sorted.Table), replacements: new(replacementGuard),
		equality: equality{hasDirectory, options.ComparesHeaders && !hasDirectory, options.IgnoresExisting, opened.state.GetCreationTime()},
		copier: transfer.NewCopier(transfer.Config{
			Source: opened.source, Destination: opened.destination, ServerCopier: opened.serverCopier, Retrier: retrier,
			BytesPerSecond: options.BytesPerSecond, ByteCount: &options.Progress.ByteCount,
		}),
	}
}

func (r *run) execute(ctx context.Context) error {
	ctx, r.abort = context.WithCancelCause(ctx)
	defer func() {
		r.abort(nil)
		r.copier.Close()
		r.extras.Close()
		r.blocked.reset()
		r.unconfirmed.Close()
		r.replacements.waiting.Close()
		r.replacements.postponed.Close()
		r.differences.Close()
	}()
	err := r.copyAndDelete(ctx)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case r.recoveryErr != nil:
		return errors.Join(err, r.recoveryErr)
	case err != nil || r.summary.FailedCount == 0:
		return err
	}
	err = fmt.Errorf("%d of the keys failed", r.summary.FailedCount)
	if r.options.Deletes && r.summary.DeletedCount == 0 && r.summary.KeptCount > 0 {
		return fmt.Errorf("%w, so nothing is deleted", err)
	}
	return err
}

func (r *run) copyAndDelete(ctx context.Context) error {
	last, err := r.copyUntilSafe(ctx)
	if err == nil {
		err = r.finishReplacements(ctx)
	}
	if err == nil && r.options.Mode != Write {
		err = r.reportDifferences()
	}
	if err == nil && r.options.Deletes && r.recoveryErr == nil && (r.summary.FailedCount == 0 || r.options.Mode == Check) {
		err = r.deleteExtras(ctx, last)
	}
	if ctx.Err() == nil {
		err = errors.Join(err, r.failBlockedCopies(ctx), r.applyPostponed(ctx))
	}
	return err
}

// copyUntilSafe lists and copies, and leaves in extras what every listing lacks. It lists again while a replacement or
// a delete waits for an object that may have been renamed: a listing that is not exact can miss that under both names.
func (r *run) copyUntilSafe(ctx context.Context) (*plan, error) {
	var deadline time.Time
	var earlierNameHash uint64
	for {
		earlierExtras, earlierSkippedCount := r.extras, r.summary.SkippedCount
		r.extras = new(sorted.Table)
		current, err := r.listAndCopy(ctx)
		if err == nil && r.listingCount > 1 {
			err = r.intersectExtras(earlierExtras)
		}
		if earlierExtras.Close(); err != nil {
			return nil, err
		}
		// A store with the block API has just reported that it cannot account for its writes.
		isQuiet := r.listingCount > 1 && current.nameHash == earlierNameHash && !r.source.HasBlockAPI()
		// A file that has vanished may have grown since its copy, so its size does not identify that.
		current.isConclusive = (current.isExact || isQuiet) && (!r.source.IsDirectory() || r.summary.SkippedCount == earlierSkippedCount)
		needsEvidence := r.options.Deletes && r.summary.KeptCount > 0 && !current.isConclusive && !r.hasSkippedChangingObject
		canProceed := r.options.Mode == Write && r.recoveryErr == nil && r.summary.FailedCount == 0
		isLast := r.listingCount == maxListingCount || r.listingCount >= minListingCount && time.Now().After(deadline)
		if !canProceed || isLast || !needsEvidence && r.replacements.waitingCount == 0 {
			return current, nil
		}
		if earlierNameHash = current.nameHash; r.listingCount == 1 {
			deadline, r.equality.comparesHeaders = time.Now().Add(relistingBudget), false
		}
	}
}

func (r *run) listAndCopy(ctx context.Context) (*plan, error) {
	r.listingCount++
	if err := r.discardBlockedCopies(); err != nil {
		return nil, err
	}
	r.options.Progress.PlannedCount.Add(-r.replacements.waitingCount) // They are planned again.
	r.replacements.waiting.Close()
	r.replacements.postponed.Close()
	r.replacements, r.hasSkippedChangingObject = &replacementGuard{blocked: new(contentSet)}, false
	current, startTime := new(plan), time.Now()
	defer current.tasks.Close()
	defer current.changeTasks.Close()
	failedCount, plannedCount := r.summary.FailedCount, r.options.Progress.PlannedCount.Load()
	err := r.listInAnyOrder(func() error {
		current.tasks.Close()
		*current, r.summary.FailedCount = plan{}, failedCount
		r.options.Progress.PlannedCount.Store(plannedCount)
		return r.buildPlan(ctx, current)
	})
	if err != nil {
		return nil, err
	}
	if err := r.checkSourceRecovery(ctx); err != nil {
		return nil, err
	}
	r.summary.IsExact, r.summary.InexactReason, r.isDestinationEmpty = current.isExact, current.inexactReason, !current.hasDestinationEntry
	if !current.isExact {
		r.replacements.inexactSince = startTime
	}
	if r.summary.KeptCount = current.extraCount; r.listingCount == 1 {
		r.summary.UnchangedCount, r.initialDestinationCount = current.unchangedCount, current.destinationCount
		if r.warnIfNothingIsSelected(current); r.options.IgnoresExisting && current.unchangedCount > 0 {
			r.report(Event{Kind: Warned, Err: fmt.Errorf("--ignore-existing leaves %d objects as they are, although they may differ from the source's", current.unchangedCount)})
		}
	}
	return current, r.applyInRounds(ctx, func() sorted.Iterator { return sorted.Overlay(current.tasks.Iterate(), current.changeTasks.Iterate()) })
}

func (r *run) warnIfNothingIsSelected(first *plan) {
	switch {
	case r.filter.keys != nil:
		r.checkListedKeys()
	case r.options.Progress.PlannedCount.Load()+first.unchangedCount+r.summary.FailedCount > 0:
	case first.sourceCount > 0:
		r.report(Event{Kind: Warned, Err: fmt.Errorf("--include and --exclude select no object of the source %s", r.source)})
	case !r.source.IsDirectory():
		r.report(Event{Kind: Warned, Err: fmt.Errorf("the source %s has no objects; a prefix names a directory, not an object or a pattern", r.source)})
	}
}

func (r *run) intersectExtras(earlier *sorted.Table) error {
	current, earlierCursor := r.extras, sorted.NewCursor(earlier.Iterate())
	defer current.Close()
	r.extras = new(sorted.Table)
	common := sorted.Filter(current.Iterate(), func(name, _ []byte) bool { return earlierCursor.Seek(name) })
	return errors.Join(sorted.Visit(common, r.extras.Put), earlierCursor.Err())
}

// forEachTask calls work for each task, in as many goroutines as the concurrency allows.
func (r *run) forEachTask(ctx context.Context, tasks sorted.Iterator, work func(task)) error {
	var mutex sync.Mutex // guards tasks
	takeTask := func() (task, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		name, encoded, hasTask := tasks.Next()
		if !hasTask || ctx.Err() != nil {
			return task{}, false
		}
		return decodeTask(name, encoded), true
	}
	var workers sync.WaitGroup
	for range r.options.Concurrency {
		workers.Go(func() {
			for next, hasTask := takeTask(); hasTask; next, hasTask = takeTask() {
				work(next)
			}
		})
	}
	workers.Wait()
	return errors.Join(context.Cause(ctx), tasks.Err())
}

// update calls change under the mutex. Its error, which is of a spool, ends the run.
func (r *run) update(change func() error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := change(); err != nil {
		r.abort(err)
	}
}

func (r *run) report(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reportLocked(event)
}

func (r *run) reportLocked(event Event) {
	switch event.Kind {
	case Added, Replaced:
		r.summary.CopiedCount++
		r.summary.CopiedBytes += event.Size
	case Deleted:
		r.summary.DeletedCount++
		r.summary.KeptCount--
	case Failed:
		r.summary.FailedCount++
		if errors.Is(event.Err, storage.ErrNoSpace) {
			r.noSpaceCount++
		}
		if errors.Is(event.Err, transfer.ErrOutage) || errors.Is(event.Err, storage.ErrFatal) || r.noSpaceCount == maxNoSpaceCount {
			r.abort(event.Err)
		}
	}
	r.options.OnEvent(event)
}

func (r *run) fail(name string, err error) { r.report(Event{Kind: Failed, Name: name, Err: err}) }

// failTask does not name the tasks that the end of the run has interrupted.
func (r *run) failTask(ctx context.Context, name string, err error) {
	if err != nil && ctx.Err() == nil {
		r.fail(name, err)
	}
}
