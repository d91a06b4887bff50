// Package walk reads key ranges by quorum. A walk reflects every write acknowledged before it began, and
// covers a key only if Q disks of its set do: a failed or short stream is never taken for the end of the keys.
package walk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/system/timing"
)

const (
	// maxScanLimit bounds the records that one disk returns for one call.
	maxScanLimit = 4096
	// maxMergeAttempts bounds the rescans after a refused write-back.
	maxMergeAttempts   = 4
	maxConcurrentScans = 32
)

// Options configure a Walker.
type Options struct {
	Client *quorum.Client
	// Self is the local node.
	Self layout.NodeIndex
	// ScansAllDisks asks all N disks and merges the first Q answers, where the default asks Q and hedges.
	// It removes the hedge delay when a disk first turns slow, and is off because it reads a third more
	// records. Turn it on if fresh walks are rare and their latency matters most (journal/decisions/listing/walk-hedging.md).
	ScansAllDisks bool
	Registerer    prometheus.Registerer
}

// Walker runs walks from one node. It is safe for concurrent use.
type Walker struct {
	client        *quorum.Client
	layout        *layout.Layout
	self          layout.NodeIndex
	scansAllDisks bool
	health        *quorum.Health
	// pagePolicy and blockPolicy are separate because the latencies of the two kinds of walk differ tenfold.
	pagePolicy, blockPolicy *hedge.Policy
	scanPolicy              *hedge.Policy
	setScanPolicy           *hedge.Policy
	router                  grid.Router
	sharedScans             *grid.MergedCall[setScanRequest, setScanReply]
	// startupEnd is nil unless Register has been called and no shared scan has succeeded since.
	startupEnd atomic.Pointer[time.Time]
	moveProbes coalesce.SingleFlight[string, Objects]
	progress   timing.Mark
	metrics    struct{ unmatchedDigests, writeBacks prometheus.Counter }
	// bypasses has the groups whose disks this node scans itself.
	bypasses    hedge.Bypasses
	digestLevel digestLevel
}

// NewWalker returns a walker.
func NewWalker(options Options) *Walker {
	client := options.Client
	walker := &Walker{
		client: client, layout: client.Layout, self: options.Self, scansAllDisks: options.ScansAllDisks,
		health:        quorum.NewHealth(client.Layout, client.Transport),
		scanPolicy:    &hedge.Policy{Transport: client.Transport, MinDelay: isolationDelay},
		router:        grid.Router{Layout: client.Layout, Transport: client.Transport, Self: options.Self},
		setScanPolicy: &hedge.Policy{Transport: client.Transport, MinDelay: grid.OwnerDelay, RetryError: diskapi.ErrMoving},
		pagePolicy:    &hedge.Policy{Transport: client.Transport, MinDelay: 250 * time.Millisecond, RetryError: diskapi.ErrMoving},
		blockPolicy:   &hedge.Policy{Transport: client.Transport, MinDelay: 400 * time.Millisecond, RetryError: diskapi.ErrMoving},
	}
	walker.sharedScans = newSharedScans(client, walker.router)
	factory := promauto.With(options.Registerer)
	walker.metrics.unmatchedDigests = factory.NewCounter(prometheus.CounterOpts{Name: "shardwalk_walk_unmatched_digests_total", Help: "Disks that a walk scanned again because their digest matched no other disk's records."})
	walker.metrics.writeBacks = factory.NewCounter(prometheus.CounterOpts{Name: "shardwalk_walk_write_backs_total", Help: "Records that a walk wrote back to a quorum."})
	return walker
}

// Entry is a live record.
type Entry struct {
	Key    record.Key
	Record record.Record
}

// Result holds the entries of a scan in ascending order.
type Result struct {
	Entries []Entry
	// BucketFence is the highest fenced generation that a disk reported for the bucket of the range's start.
	BucketFence uint64
}

// ScanSet returns the first limit live records of one set in [start, end). Fewer mean that the range has no more.
// If moves have replaced set, the records come from its descendants.
func (w *Walker) ScanSet(ctx context.Context, set layout.SetIndex, start, end record.Key, limit int) (Result, error) {
	return w.ScanSetDelimited(ctx, set, start, end, record.Rollup{}, limit)
}

// ScanSetDelimited is ScanDelimited for one set.
func (w *Walker) ScanSetDelimited(ctx context.Context, set layout.SetIndex, start, end record.Key, rollup record.Rollup, limit int) (Result, error) {
	return quorum.FollowMoves(ctx, w.layout, w.client.Transport, func(placement *layout.Placement) (Result, error) {
		return scanEachSet(ctx, placement.GetDescendants(set), rollup, limit, func(ctx context.Context, set layout.SetIndex) (Result, error) {
			return w.scanOneSet(ctx, set, start, end, rollup, limit)
		})
	})
}

func (w *Walker) scanOneSet(ctx context.Context, set layout.SetIndex, start, end record.Key, rollup record.Rollup, limit int) (Result, error) {
	var result Result
	request := diskapi.ScanRequest{Start: start, End: end, Limit: min(limit, maxScanLimit-8) + 8, DelimiterOffset: rollup.Offset, Delimiter: rollup.Delimiter}
	for attempt := 1; request.Start < end && len(result.Entries) < limit; {
		scans, err := w.scanSets(ctx, []layout.SetIndex{set}, request)
		if err != nil {
			return Result{}, err
		}
		entries := result.Entries
		covered, err := w.mergeSet(ctx, scans[0], &request, func(key []byte, winner *record.Record) {
			entries = append(entries, Entry{record.Key(key), *winner})
		})
		if errors.Is(err, quorum.ErrWriteBackRefused) && attempt < maxMergeAttempts {
			attempt++
			continue
		}
		if err != nil {
			return Result{}, err
		}
		result = Result{entries, max(result.BucketFence, covered.bucketFence)}
		request.Start, request.Limit = covered.next, min(4*request.Limit, maxScanLimit)
	}
	result.Entries = result.Entries[:min(len(result.Entries), limit)]
	return result, nil
}

// ScanAllSets is ScanSet over every set. It makes calls for each set, so it suits rare requests only.
func (w *Walker) ScanAllSets(ctx context.Context, start, end record.Key, limit int) (Result, error) {
	return w.ScanDelimited(ctx, start, end, record.Rollup{}, limit)
}

// ScanDelimited is ScanAllSets, but returns only the first record under each common prefix. Disks seek past the others.
func (w *Walker) ScanDelimited(ctx context.Context, start, end record.Key, rollup record.Rollup, limit int) (Result, error) {
	return quorum.FollowMoves(ctx, w.layout, w.client.Transport, func(placement *layout.Placement) (Result, error) {
		return scanEachSet(ctx, placement.Sets, rollup, limit, func(ctx context.Context, set layout.SetIndex) (Result, error) {
			return w.scanThroughColumn(ctx, placement, set, start, end, rollup, limit)
		})
	})
}

func scanEachSet(ctx context.Context, sets []layout.Set, rollup record.Rollup, limit int, scan func(context.Context, layout.SetIndex) (Result, error)) (Result, error) {
	if len(sets) == 1 {
		return scan(ctx, sets[0].ID)
	}
	var mutex sync.Mutex
	var merged Result
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentScans)
	for _, set := range sets {
		tasks.Go(func() error {
			result, err := scan(ctx, set.ID)
			mutex.Lock()
			defer mutex.Unlock()
			merged = Result{append(merged.Entries, result.Entries...), max(merged.BucketFence, result.BucketFence)}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return Result{}, err
	}
	slices.SortFunc(merged.Entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	merged.Entries = slices.CompactFunc(merged.Entries, func(a, b Entry) bool {
		commonPrefix := rollup.FindCommonPrefix([]byte(a.Key))
		return commonPrefix != nil && bytes.HasPrefix([]byte(b.Key), commonPrefix)
	})
	merged.Entries = merged.Entries[:min(len(merged.Entries), limit)]
	return merged, nil
}
