package disk

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

const (
	maxQueuedMutations = 8192
	maxQueuedBytes     = 16 << 20
	// operationOverhead is about what a mutation adds to a journal entry beyond its size.
	operationOverhead = 128
	// smallBatchSize ends a batch on a disk without its reserve. The entry then fits in a recycled segment, although a
	// tombstone has its key twice. An entry that fails to extend its file takes the disk offline.
	smallBatchSize = 6 << 10
)

// mutation is a change that waits for the next batch. Both functions run on the committer and must not block.
type mutation struct {
	// size is the approximate number of bytes that the mutation retains. It is zero for the disk's own upkeep,
	// which goes on when the index is full.
	size int
	// key, which may be empty, is that of a record that apply reads.
	key record.Key
	// runsAlone gives the mutation a batch of its own on a disk without its reserve, because it may fill one.
	runsAlone bool
	// isDeferrable is for a change of the protocol state that need not be synced before the next write. It needs no room in the journal.
	isDeferrable bool
	// awaitsNextWrite delays a successful finish until a later write to the journal. Before that, damage in the
	// mutation's entry would look like a torn write (I12).
	awaitsNextWrite bool
	// apply adds the change to the batch. It returns an *rpc.Error, before changing anything, to refuse
	// the mutation. Any other error takes the disk offline.
	apply func(*batch) error
	// finish runs after the sync, with the view that includes the batch, or with an error.
	finish func(*view, error)
	// refusal is the result of apply.
	refusal error
}

// mutationQueue is the committer's bounded input.
type mutationQueue struct {
	// wakeUp holds a token while mutations is not empty.
	wakeUp chan struct{}

	mutex     sync.Mutex // Guards the fields below.
	mutations []mutation
	size      int
	isClosed  bool
}

// enqueue schedules a mutation without blocking. finish runs exactly once.
func (d *Disk) enqueue(added mutation) {
	queue := &d.queue
	queue.mutex.Lock()
	isClosed, count, size := queue.isClosed, len(queue.mutations), queue.size
	isFull := count >= maxQueuedMutations || size >= maxQueuedBytes ||
		size+count*taskOverheadBytes >= maxStalledTaskBytes && d.directory.getStallDuration() >= stallThreshold
	if !isClosed && !isFull {
		queue.mutations, queue.size = append(queue.mutations, added), size+added.size
	}
	queue.mutex.Unlock()
	switch {
	case isClosed:
		added.finish(nil, d.getOfflineError())
	case isFull:
		added.finish(nil, fmt.Errorf("%w: %s has %d queued writes of %d bytes", rpc.ErrOverloaded, d.id, count, size))
	case count == 0:
		queue.signal()
	}
}

func (q *mutationQueue) signal() {
	select {
	case q.wakeUp <- struct{}{}:
	default:
	}
}

// takeAll empties the queue, whose storage becomes spare.
func (q *mutationQueue) takeAll(spare []mutation, isLast bool) []mutation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.mutations
	q.mutations, q.size, q.isClosed = spare[:0], 0, q.isClosed || isLast
	return taken
}

// mutate runs apply, under the rules of mutation.apply, in the next batch, and returns the view after its sync.
// Readers see none of the batch before that. If ctx ends first, the change may still be made.
func (d *Disk) mutate(ctx context.Context, apply func(*batch) error) (*view, error) {
	return d.waitForMutation(ctx, 0, func(b *batch) error {
		b.isIsolated = true
		return apply(b)
	})
}

func (d *Disk) waitForMutation(ctx context.Context, size int, apply func(*batch) error) (*view, error) {
	return d.runMutation(ctx, mutation{size: size, runsAlone: size == 0, apply: apply})
}

// runMutation supplies the finish function of added, and waits for it.
func (d *Disk) runMutation(ctx context.Context, added mutation) (*view, error) {
	type result struct {
		synced *view
		err    error
	}
	results := make(chan result, 1)
	added.finish = func(synced *view, err error) { results <- result{synced, err} }
	d.enqueue(added)
	select {
	case received := <-results:
		return received.synced, received.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// runCommitter turns the queue into synced batches until the disk is offline.
func (d *Disk) runCommitter(b *batch) {
	defer b.journal.Close()
	context.AfterFunc(d.guard.Context(), func() {
		// The committer may be blocked on a hung drive.
		for _, refused := range d.queue.takeAll(nil, true) {
			refused.finish(nil, d.getOfflineError())
		}
		d.queue.signal() // A receive from one channel is cheaper than a select.
	})
	var mutations []mutation
	for isLast := false; !isLast; {
		var tick *commitTick
		if d.guard.Context().Err() == nil {
			<-d.queue.wakeUp
			tick = d.host.waitForCommitTick(&b.pacer)
		}
		isLast = d.guard.Context().Err() != nil
		mutations = d.queue.takeAll(mutations, isLast)
		for rest, isFirst := mutations, true; isFirst || len(rest) > 0; isFirst = false {
			count := d.countBatchedMutations(rest)
			d.runBatch(b, rest[:count])
			rest = rest[count:]
		}
		clear(mutations)
		d.host.finishCommit(tick)
	}
	// Without these marks, a stop is like a kill. The second is not worth any ballast.
	if errors.Is(d.guard.GetFailure(), errClosed) && b.journal.MarkEnd() == nil && !d.space.IsExhausted(1) {
		_ = b.journal.MarkStop()
	}
}

// countBatchedMutations returns how many of mutations the next batch takes.
func (d *Disk) countBatchedMutations(mutations []mutation) (count int) {
	if !d.space.HasLostReserve() {
		return len(mutations)
	}
	for size := 0; count < len(mutations); count++ {
		if size += mutations[count].size + operationOverhead; mutations[count].runsAlone {
			size += smallBatchSize
		}
		if size > smallBatchSize && count > 0 {
			break
		}
	}
	return count
}

func (d *Disk) runBatch(b *batch, mutations []mutation) {
	err := d.commitMutations(b, mutations)
	if err == nil && b.bulk.isActive {
		err = d.containError(b.updateBulkLoad())
	}
	synced := d.view.Load()
	for _, finish := range b.delayedFinishes {
		finish(synced, err)
	}
	clear(b.delayedFinishes)
	b.delayedFinishes = b.delayedFinishes[:0]
	for index := range mutations {
		switch finished := &mutations[index]; {
		case err != nil:
			finished.finish(nil, err)
		case finished.refusal != nil:
			finished.finish(nil, finished.refusal)
		case finished.awaitsNextWrite:
			b.delayedFinishes = append(b.delayedFinishes, finished.finish)
			d.queue.signal()
		default:
			finished.finish(synced, nil)
		}
	}
}

// commitMutations applies mutations as one batch, syncs it and publishes its view. After an error the disk is offline.
func (d *Disk) commitMutations(b *batch, mutations []mutation) error {
	if err := d.containError(nil); err != nil {
		return err
	}
	previous := d.view.Load()
	b.begin(previous)
	defer b.end()
	if err := b.applyMutations(mutations); err != nil {
		return d.containError(err)
	}
	start := time.Now()
	hasWrites, err := b.seal(previous)
	switch {
	case err != nil:
	case hasWrites:
		var size int
		b.pacer.runSync(func() { size, err = b.journal.Append(b.finishEntry()) })
		b.checkpoints.journalBytes += int64(size)
		b.checkpoints.entryBytes += int64(len(b.entry))
	case len(b.delayedFinishes) > 0:
		b.pacer.runSync(func() { err = b.journal.MarkEnd() })
	case b.isHeartbeat:
		err = b.journal.MarkEnd()
	}
	if err != nil {
		return d.containError(err)
	}
	if b.isIsolated {
		d.isolateReaders()
	} else if len(b.changes) > 0 {
		inFlight := *previous
		inFlight.unsyncedChanges = b.changes
		d.view.Store(&inFlight)
	}
	if err := d.containError(b.applyToIndex()); err != nil {
		return err
	}
	if hasWrites {
		// No client waits for a bulk load, whose large batches would otherwise make it yield to itself.
		if latency := d.applySlowdown(start); !b.bulk.isActive {
			d.syncLatency.add(latency)
		}
		d.batchCount.Add(1)
		d.metrics.batches.Inc()
		d.metrics.mutations.Add(float64(len(mutations)))
	}
	if !b.isIsolated && b.sequence == previous.sequence && b.getTrimmedSequence() == previous.getTrimmedSequence() {
		return d.containError(d.publishBatch(nil))
	}
	next := b.view
	defer d.syncMarks.signalSyncMark()
	return d.containError(d.publishBatch(&next))
}

// applyMutations adds mutations to the batch, or sets their refusals.
func (b *batch) applyMutations(mutations []mutation) error {
	if len(mutations) == 0 && len(b.delayedFinishes) > 0 { // An end mark needs no room.
		return nil
	}
	entrySize := 0
	for index := range mutations {
		entrySize += min(mutations[index].size, minSyncedPayloadSize) + operationOverhead
	}
	roomErr := b.makeRoom(entrySize)
	if roomErr != nil && !diskapi.IsRefusal(roomErr) {
		return roomErr
	}
	b.disk.refusesRecords.Store(roomErr != nil || b.isIndexFull)
	if roomErr == nil && b.hasDeferredState {
		b.editState()
		b.isIsolated, b.hasDeferredState = true, false
	}
	if err := b.prefetchRecords(mutations); err != nil {
		return err
	}
	for index := range mutations {
		applied := &mutations[index]
		switch {
		case applied.isDeferrable:
			b.applyMutation(applied)
			b.isStateEdited, b.hasDeferredState = roomErr == nil, roomErr != nil
		case roomErr != nil:
			applied.refusal = roomErr
		case b.isIndexFull && applied.size > 0:
			applied.refusal = space.ConvertError(syscall.ENOSPC)
		default:
			b.applyMutation(applied)
		}
		if applied.refusal != nil && !diskapi.IsRefusal(applied.refusal) {
			return applied.refusal
		}
	}
	return nil
}

func (b *batch) applyMutation(applied *mutation) {
	wasVoting := b.isVoting || b.resumesVoting
	if applied.refusal = applied.apply(b); b.isVoting && !wasVoting {
		b.resetReservations()
	}
}
