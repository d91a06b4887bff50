package blockclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/system/timing"
)

const (
	// watchInterval is far below the time for which a feed keeps a change: 10 s at 10,000 writes a second in its group.
	watchInterval = 500 * time.Millisecond
	// A reply without a signed position may only mean that a disk which the feed server needs was slow in that round. So the
	// call is repeated, after a delay that doubles, for about 3 s in all.
	maxUncoveredAttempts = 8
	minUncoveredDelay    = 25 * time.Millisecond
	// endTimeoutCount bounds the wait for the end of a watch, in attempt timeouts.
	endTimeoutCount = 4
	// A second read that names few keys counts as a first read, because the next may name none. With more names that is unlikely.
	// maxFinalReadDuration keeps the repetitions far below the timeout of the end.
	maxRepeatedNameCount = 16
	maxFinalReadCount    = 16
	maxFinalReadDuration = time.Second
)

var errNotCovered = errors.New("the change feed has a gap, as after the restart of several nodes, a move or a bulk import")

// ChangeSink receives what changed during a pass. Its methods are not called concurrently.
type ChangeSink interface {
	// AddChanges receives states from before the final instant. A later state of a name replaces an earlier one.
	AddChanges(changes []blockapi.Change) error
	// AddFinalChanges follows all calls of AddChanges. Each of its states may be from before or after the final instant.
	AddFinalChanges(changes []blockapi.Change) error
}

// Watch follows the writes under the prefix of a pass. docs/reference/block-api.md has the argument that it ends at one instant.
type Watch struct {
	pass   *Pass
	sink   ChangeSink
	cursor blockapi.WatchCursor
	// failoverCount counts the replies of standbys.
	failoverCount int

	cancel context.CancelFunc
	// Closing isEnding asks for the final instant. err is set before isDone is closed.
	isEnding, isDone chan struct{}
	err              error
}

// StartWatch must precede the first read of the pass, or of its repetition. It fails only if the pass does: any failure of the
// watch is the result of Finish (I20). The caller closes the watch.
func (p *Pass) StartWatch(ctx context.Context, sink ChangeSink) (*Watch, error) {
	watchCtx, cancel := context.WithCancel(ctx)
	watch := &Watch{pass: p, sink: sink, cancel: cancel, isEnding: make(chan struct{}), isDone: make(chan struct{})}
	openCtx, cancelOpen := context.WithTimeout(watchCtx, p.client.endpoints.AttemptTimeout)
	defer cancelOpen()
	if _, watch.err = watch.fetchReply(openCtx, false); watch.err != nil {
		close(watch.isDone)
		return watch, nil
	}
	// A block of the first epoch may be older than the watch.
	earlierGrant := p.grant
	err := p.takeEpoch(ctx)
	if err == nil && p.grant.Bucket != earlierGrant.Bucket {
		p.grant, err = earlierGrant, errors.New("the bucket was deleted and created again")
	}
	if err != nil {
		cancel()
		return nil, err
	}
	go func() {
		defer close(watch.isDone)
		watch.err = watch.followChanges(watchCtx)
	}()
	return watch, nil
}

// Finish must follow the last read of the pass. If it returns nil, the sink has every name that was written before the
// final instant, which lies within the call.
func (w *Watch) Finish() error {
	close(w.isEnding)
	timeout := endTimeoutCount * w.pass.client.endpoints.AttemptTimeout
	select {
	case <-w.isDone:
	case <-time.After(timeout):
		if w.Close(); w.err != nil {
			return fmt.Errorf("the change feed did not deliver the last changes within %s", timeout)
		}
	}
	return w.err
}

// GetFailure returns the error of a watch that has already failed, or nil.
func (w *Watch) GetFailure() error {
	select {
	case <-w.isDone:
		return w.err
	default:
		return nil
	}
}

// Close returns once the sink is no longer in use.
func (w *Watch) Close() {
	w.cancel()
	<-w.isDone
}

func (w *Watch) followChanges(ctx context.Context) error {
	for {
		select {
		case <-w.isEnding:
			return w.findFinalInstant(ctx)
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(watchInterval):
		}
		if err := w.readBacklog(ctx); err != nil {
			return err
		}
	}
}

// readBacklog passes on all changes but those of the cursor's unstable names.
func (w *Watch) readBacklog(ctx context.Context) error {
	for {
		reply, err := w.fetchReply(ctx, false)
		if err != nil {
			return err
		}
		if err := w.sink.AddChanges(reply.Changes); err != nil || !reply.IsPartial {
			return err
		}
	}
}

// findFinalInstant reads the state of every name twice. The final instant lies between the two reads.
func (w *Watch) findFinalInstant(ctx context.Context) error {
	for startTime, readCount := time.Now(), 1; ; readCount++ {
		hadUnstable := len(w.cursor.Unstable) > 0
		if err := w.readBacklog(ctx); err != nil {
			return err
		}
		if failoverCount := w.failoverCount; hadUnstable || len(w.cursor.Unstable) > 0 {
			if err := w.settleUnstable(func() error { return w.readBacklog(ctx) }); err != nil {
				return err
			}
			// The feed reports a name again after its quorum read. As a final change it would come with its removed
			// object, although that may have been deleted before the pass.
			if err := w.readBacklog(ctx); err != nil {
				return err
			}
			if w.failoverCount != failoverCount {
				continue // The standby has its own unstable names.
			}
		}
		if isFinal, err := w.readFinalChanges(ctx, readCount < maxFinalReadCount && time.Since(startTime) < maxFinalReadDuration); isFinal || err != nil {
			return err
		}
	}
}

// readFinalChanges returns false if its replies have more than the changes since the previous one or, with mayRepeat, if
// they leave a few keys undecided.
func (w *Watch) readFinalChanges(ctx context.Context, mayRepeat bool) (isFinal bool, err error) {
	var replies []*blockapi.WatchReply
	errNotFinal := errors.New("the reply is partial or repeated")
	readReply := func() error {
		reply, err := w.fetchReply(ctx, true)
		if replies = append(replies, reply); err == nil && (reply.IsPartial || reply.IsRepeated) {
			return errNotFinal
		}
		return err
	}
	if err = readReply(); err == nil {
		err = w.settleUnstable(readReply)
	}
	if isFinal = err == nil; !isFinal && !errors.Is(err, errNotFinal) {
		return false, err
	}
	nameCount := 0
	for _, reply := range replies {
		nameCount += len(reply.Changes)
	}
	if mayRepeat && 0 < nameCount && nameCount <= maxRepeatedNameCount {
		isFinal = false
	}
	for _, reply := range replies {
		if isFinal {
			err = w.sink.AddFinalChanges(slices.Concat(reply.Removed, reply.Changes))
		} else {
			err = w.sink.AddChanges(reply.Changes)
		}
		if err != nil {
			return false, err
		}
	}
	return isFinal, nil
}

// settleUnstable calls readReply until each name that is unstable now has been absent from the unstable ones once.
func (w *Watch) settleUnstable(readReply func() error) error {
	for pending := slices.Clone(w.cursor.Unstable); len(pending) > 0; {
		if err := readReply(); err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(name string) bool {
			_, isUnstable := slices.BinarySearch(w.cursor.Unstable, name)
			return !isUnstable
		})
	}
	return nil
}

// fetchReply advances the cursor.
func (w *Watch) fetchReply(ctx context.Context, reportsRemoved bool) (reply *blockapi.WatchReply, err error) {
	client := w.pass.client
	for attemptIndex := range maxUncoveredAttempts {
		if attemptIndex > 0 {
			timing.Sleep(ctx, minUncoveredDelay<<(attemptIndex-1))
		}
		if err := client.endpoints.Repeat(ctx, func(ctx context.Context) (err error) {
			reply, err = client.FetchWatch(ctx, w.pass.scope, &blockapi.WatchRequest{Bucket: uint64(w.pass.grant.Bucket), Cursor: w.cursor, ReportsRemoved: reportsRemoved})
			return err
		}); err != nil {
			return nil, fmt.Errorf("read the change feed: %w", err)
		}
		if len(reply.Cursor.SignedPosition) > 0 {
			if w.cursor = reply.Cursor; reply.IsRepeated {
				w.failoverCount++
			}
			return reply, nil
		}
	}
	return nil, errNotCovered
}
