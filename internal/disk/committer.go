package disk

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"shardwalk/internal/cluster/rpc"
)

const (
	maxQueuedMutations = 8192
	maxQueuedBytes     = 16 << 20
)

// mutation is a change that waits for the next batch. Both functions run on the committer and must not block.
type mutation struct {
	// size is the approximate number of bytes that the mutation retains.
	size int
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
	isFull := count >= maxQueuedMutations || size >= maxQueuedBytes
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
	q.mutations, q.size, q.isClosed = spare[:0], 0, isLast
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
	type result struct {
		synced *view
		err    error
	}
	results := make(chan result, 1)
	d.enqueue(mutation{size: size, apply: apply, finish: func(synced *view, err error) { results <- result{synced, err} }})
	select {
	case received := <-results:
		return received.synced, received.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// runCommitter turns the queue into synced batches until the disk is offline.
func (d *Disk) runCommitter(b *batch) {
	// A receive from one channel is cheaper than a select.
	context.AfterFunc(d.guard.ctx, d.queue.signal)
	var mutations []mutation
	for isLast := false; !isLast; {
		if d.guard.ctx.Err() == nil {
			<-d.queue.wakeUp
			d.waitForCommitTime()
		}
		isLast = d.guard.ctx.Err() != nil
		mutations = d.queue.takeAll(mutations, isLast)
		err := d.commitMutations(b, mutations)
		synced := d.view.Load()
		for index := range mutations {
			switch finished := &mutations[index]; {
			case err != nil:
				finished.finish(nil, err)
			case finished.refusal != nil:
				finished.finish(nil, finished.refusal)
			default:
				finished.finish(synced, nil)
			}
		}
		clear(mutations)
	}
}

// waitForCommitTime lets the queue grow. The disks of a node wake together, so their replies share socket writes.
func (d *Disk) waitForCommitTime() {
	if getInterval := d.host.options.GetCommitInterval; getInterval != nil {
		if interval := getInterval(); interval > 0 {
			time.Sleep(d.host.getTimeUntilTick(interval))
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
	for index := range mutations {
		refusal := mutations[index].apply(b)
		if refusal != nil && !isRefusal(refusal) {
			return d.containError(refusal)
		}
		mutations[index].refusal = refusal
	}
	if err := b.seal(previous); err != nil {
		return d.containError(err)
	}
	if b.writes.Empty() && !b.isIsolated {
		return nil
	}
	if b.isIsolated {
		d.isolateReaders()
	} else if len(b.changes) > 0 {
		inFlight := *previous
		inFlight.unsyncedChanges = b.changes
		d.view.Store(&inFlight)
	}
	start := time.Now()
	if err := d.containError(d.database.Apply(b.writes, pebble.Sync)); err != nil {
		return err
	}
	d.syncLatency.add(d.applySlowdown(start))
	d.metrics.batches.Inc()
	d.metrics.mutations.Add(float64(len(mutations)))
	if !b.isIsolated && b.sequence == previous.sequence {
		return nil
	}
	next := b.view
	return d.containError(d.publishView(&next))
}
