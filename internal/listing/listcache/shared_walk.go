package listcache

import (
	"context"
	"fmt"
	"sync"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/listing/block"
	"shardwalk/internal/replication/walk"
)

// maxSharedAttempts bounds the shared walks that a request waits for if they end before its start.
const maxSharedAttempts = 2

// walkQueue holds the requests that can share a walk. Evicting it costs only the sharing.
type walkQueue struct {
	gate  coalesce.Gate[walk.Objects]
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
	rollup := record.Rollup{Offset: r.Range.PrefixSize, Delimiter: []byte(r.Range.Delimiter)}
	if r.Range.Delimiter != "" && rollup.FindCommonPrefix([]byte(r.Range.Start)) == nil {
		key.Range.Start = ""
	}
	return key
}

// WalkShared is walk.Walker.WalkObjects, run by one node for the concurrent requests of all gateways. The walk
// begins after the call does, and is not kept. It fails with ErrNotWorthwhile if the other requests' walks
// end before objectRange.Start (journal/shared-walks.md).
func (c *Cache) WalkShared(ctx context.Context, objectRange walk.Range, recordCount int) (walk.Objects, error) {
	request := &walkRequest{Range: objectRange, RecordCount: recordCount}
	owners := c.selectOwners(blockKey{objectRange.Bucket, request.getQueueKey().Range.Start + objectRange.End})
	reply, err := hedge.Call(ctx, c.walkPolicy, walkMethod, owners, request)
	if err != nil {
		return walk.Objects{}, err
	}
	if reply.Block == nil {
		return walk.Objects{}, ErrNotWorthwhile
	}
	return *reply, nil
}

func (c *Cache) serveWalk(ctx context.Context, request *walkRequest) (*walk.Objects, error) {
	start := request.Range.Start
	if start >= request.Range.End || request.Range.PrefixSize < 0 {
		return nil, fmt.Errorf("%w: range=%+v", rpc.ErrBadRequest, request.Range)
	}
	queue := getOrAdd(c.walkQueues, request.getQueueKey(), func() *walkQueue { return &walkQueue{lowestStart: block.EndOfBucket} })
	for range maxSharedAttempts {
		queue.addStart(start)
		objects, err := queue.gate.Do(ctx, func() (walk.Objects, error) {
			walkCtx, cancel := context.WithTimeout(c.lifetime, walkMethod.Timeout)
			defer cancel()
			sharedRange := request.Range
			sharedRange.Start = min(start, queue.takeLowestStart())
			c.metrics.sharedWalks.Inc()
			return c.walker.WalkObjects(walkCtx, sharedRange, request.RecordCount)
		})
		if err != nil {
			return nil, err
		}
		if objects.Block.Contains(start) {
			objects.Block = trimBlock(objects.Block, start)
			return &objects, nil
		}
	}
	return &walk.Objects{}, nil
}

// trimBlock returns the part of source from start on.
func trimBlock(source *block.Block, start string) *block.Block {
	if source.Start == start {
		return source
	}
	var builder block.Builder
	var iterator block.Iterator
	for hasEntry := iterator.Seek(source, start); hasEntry; hasEntry = iterator.Next() {
		builder.AddEntry(&iterator)
	}
	return builder.Finish(start, source.End)
}
