package listcache

import (
	"context"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/replication/walk"
)

// maxSharedAttempts bounds the shared walks that a request waits for if they end before its start.
const maxSharedAttempts = 2

// sharedWalker runs the fresh walks that concurrent pages share, and keeps the results of repeated ones.
type sharedWalker struct {
	*blockStore
	queues *lru.Cache[walkRequest, *walkQueue]
	// directPolicy is for a cluster that is not wide, and merged for one that is.
	directPolicy *hedge.Policy
	merged       *grid.MergedCall[walkRequest, walkReply]
}

func newSharedWalker(store *blockStore, mux *rpc.Mux) *sharedWalker {
	w := &sharedWalker{blockStore: store, queues: newLRU[walkRequest, *walkQueue](maxWalkQueues), directPolicy: &hedge.Policy{Transport: store.client.Transport, MinDelay: directDelay}}
	method := WalkMethod
	method.Timeout = FetchMethod.Timeout // At each level, a request may wait for the walk in flight and then for its own.
	w.merged = grid.NewMergedCall(store.lifetime, store.router, grid.Procedure[walkRequest, walkReply]{
		Method: method, ForwardID: 84, Locate: func(request *walkRequest) grid.Target { return grid.Target{Hash: w.hashWalk(request)} },
	})
	w.merged.RegisterIntermediary(mux)
	WalkMethod.Handle(mux, w.serveWalk)
	return w
}

func (w *sharedWalker) hashWalk(request *walkRequest) uint64 {
	return w.client.Layout.HashName(uint64(request.Range.Bucket), request.getQueueKey().Range.Start+request.Range.End)
}

// requestWalk returns a reply that the caller must not modify.
func (w *sharedWalker) requestWalk(ctx context.Context, request *walkRequest) (*walkReply, error) {
	if w.client.Layout.IsWide() {
		return w.merged.CallIntermediary(ctx, request)
	}
	return hedge.Call(ctx, w.directPolicy, WalkMethod, w.router.SelectOwners(w.hashWalk(request)), request)
}

// walkQueue holds the requests that can share a walk. Evicting it costs only the sharing.
type walkQueue struct {
	coalescer coalesce.SerialCoalescer[walkReply]
	// isRepeated and hasManyTombstones describe the earlier executions of coalescer, and only its executions use them.
	isRepeated, hasManyTombstones bool

	mutex sync.Mutex // guards lowestStart
	// lowestStart is the lowest start of the requests that wait for the next walk, or block.EndOfBucket.
	lowestStart string
}

func (q *walkQueue) addStart(start string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lowestStart = min(q.lowestStart, start)
}

func (q *walkQueue) takeLowestStart() (start string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	start, q.lowestStart = q.lowestStart, block.EndOfBucket
	return start
}

// getQueueKey is equal for requests that one walk may answer: identical ones, and those that differ only in
// where they start in a directory. A start inside a common prefix is excepted, because a walk from an
// earlier start may skip the rest of that prefix.
func (r *walkRequest) getQueueKey() walkRequest {
	key := *r
	if r.Range.Delimiter != "" && !r.startsInCommonPrefix() {
		key.Range.Start = ""
	}
	return key
}

// WalkShared is WalkEntries, run by one node for the concurrent requests of all gateways. The result reflects
// a time after the call began. It has no Block if the other requests' walks end before the query's start
// (journal/decisions/listing/shared-walks.md).
func (c *Cache) WalkShared(ctx context.Context, query *Query) (walk.Objects, error) {
	startTime := time.Now()
	reply, err := c.sharedWalker.requestWalk(ctx, query.getWalkRequest())
	if err != nil {
		return walk.Objects{}, err
	}
	c.barrierPolicy.RecordLatency(time.Since(startTime))
	if reply.HasManyTombstones {
		c.tombstonePages.Add(query.getPageRange(), struct{}{})
	}
	query.recordCount = reply.NextRecordCount
	return reply.Objects, nil
}

func (w *sharedWalker) serveWalk(ctx context.Context, request *walkRequest) (*walkReply, error) {
	if !request.isValid() {
		return nil, fmt.Errorf("%w: range=%+v, entryCount=%d", rpc.ErrBadRequest, request.Range, request.EntryCount)
	}
	start := request.Range.Start
	queue := getOrAdd(w.queues, request.getQueueKey(), func() *walkQueue { return &walkQueue{lowestStart: block.EndOfBucket} })
	for range maxSharedAttempts {
		queue.addStart(start)
		reply, err := queue.coalescer.Do(ctx, func() (walkReply, error) { return w.runSharedWalk(queue, *request) })
		if err != nil {
			return nil, err
		}
		if reply.Objects.Block.Contains(start) {
			reply.Objects.Block = reply.Objects.Block.Slice(start, request.Range.End, request.EntryCount)
			return &reply, nil
		}
	}
	return &walkReply{}, nil
}

// runSharedWalk answers the requests of queue, of which request is one. Only a range that is requested again is kept.
func (w *sharedWalker) runSharedWalk(queue *walkQueue, request walkRequest) (reply walkReply, err error) {
	ctx, cancel := context.WithTimeout(w.lifetime, WalkMethod.Timeout)
	defer cancel()
	request.Range.Start = min(request.Range.Start, queue.takeLowestStart())
	if queue.isRepeated && !w.rewalks {
		timeout := positionTimeout
		if queue.hasManyTombstones {
			timeout = maxWalkTime
		}
		reply, err = w.readCachedWalk(ctx, request, timeout)
	} else {
		w.metrics.sharedWalks.Inc()
		reply, err = w.walkEntries(ctx, request)
	}
	reply.HasManyTombstones = reply.HasManyTombstones || queue.hasManyTombstones
	queue.isRepeated, queue.hasManyTombstones = true, reply.HasManyTombstones
	return reply, err
}
