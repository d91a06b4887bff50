// Package revalidation brings held copies of blocks up to date, for gateways and proxies alike. Concurrent
// requests share one call, the barrier, which starts after each of them arrived and returns what changed in
// their blocks. A result therefore reflects every write that was acknowledged before the request (G4), and
// depends on no lease or clock. The package knows neither how the call travels nor what proves a copy's age.
package revalidation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/system/timing"
)

const (
	// MaxQueries bounds the queries of one barrier.
	MaxQueries = 256
	// barrierOverlap is the number of barriers in flight under load (journal/decisions/listing/barrier.md).
	barrierOverlap = 3
	// MinTimeout is the least wait for a barrier. It leaves time to bypass a paused intermediary and a paused feed server.
	MinTimeout = 500 * time.Millisecond
	// failureLifetime is how long requests skip the feed after a failure that no probe has confirmed or refuted.
	failureLifetime = 10 * time.Second
)

var (
	// ErrNotCovered means that the changes of a copy are not known. The caller replaces the copy.
	ErrNotCovered = errors.New("the change feed does not cover the block")
	// ErrUnavailable means that this barrier or a recent one failed or timed out. The caller does without the feed (I20).
	ErrUnavailable = errors.New("the change feed did not answer in time")
)

// HeldBlock is an immutable block with whatever an Exchange needs to learn its changes. The zero value is no copy.
type HeldBlock interface {
	comparable
	GetBlock() *block.Block
}

// Query asks what changed in a copy.
type Query[C HeldBlock] struct {
	Held C
	// Resolve are ascending names that the Result must not report as unstable. They may cost a quorum read each.
	Resolve []string
}

// Result answers a Query.
type Result[C HeldBlock] struct {
	// Refreshed is the held copy with the changes applied, or zero if those are not known. Its block has the
	// same Start, and may end earlier.
	Refreshed C
	// Unstable are the ascending names with a write in progress. For all other names, Refreshed is exact as of
	// a time after the Exchange began.
	Unstable []string
	// IsUncovered is set if Refreshed is zero although the feed has answered, as after its restart.
	IsUncovered bool
}

// Exchange makes one call to the cluster, under its own timeout, and returns one result for each query.
type Exchange[C HeldBlock] func(queries []Query[C]) ([]Result[C], error)

// Barrier shares exchanges among concurrent requests. It is safe for concurrent use.
type Barrier[C HeldBlock] struct {
	// Queries that resolve names have their own calls, so that no other query waits for a quorum read.
	barriers, resolutions *coalesce.Calls[Query[C], Result[C]]
	getTimeout            func() time.Duration
	// failureTime is that of the last failed barrier or probe, or nil once a probe has succeeded.
	failureTime atomic.Pointer[time.Time]
	isProbing   atomic.Bool
}

// NewBarrier returns a barrier that calls exchange only while requests arrive. getTimeout returns how long one waits,
// and is called only once it has waited for MinTimeout. It must grow with the time that replacing a copy takes, or else
// a busy cluster would walk more blocks than an idle one (I19).
func NewBarrier[C HeldBlock](exchange Exchange[C], getTimeout func() time.Duration) *Barrier[C] {
	return &Barrier[C]{
		getTimeout:  getTimeout,
		barriers:    coalesce.NewCalls(barrierOverlap, MaxQueries, exchange.callDistinct),
		resolutions: coalesce.NewCalls(barrierOverlap, MaxQueries, exchange),
	}
}

// IsUnavailable reports whether requests currently fail at once with ErrUnavailable. They then start one probe at a time.
func (b *Barrier[C]) IsUnavailable() bool {
	failureTime := b.failureTime.Load()
	return failureTime != nil && (b.isProbing.Load() || time.Since(*failureTime) < failureLifetime)
}

// callDistinct sends one query for all that hold the same copy. None of queries resolves a name.
func (e Exchange[C]) callDistinct(queries []Query[C]) ([]Result[C], error) {
	indexes, distinct := make(map[C]int), make([]Query[C], 0, len(queries))
	for _, query := range queries {
		if _, exists := indexes[query.Held]; !exists {
			indexes[query.Held], distinct = len(distinct), append(distinct, query)
		}
	}
	distinctResults, err := e(distinct)
	if err != nil {
		return nil, err
	}
	results := make([]Result[C], len(queries))
	for index, query := range queries {
		results[index] = distinctResults[indexes[query.Held]]
	}
	return results, nil
}

// Refresh returns a successor of held whose whole block is exact as of a time after the call began.
func (b *Barrier[C]) Refresh(ctx context.Context, held C) (refreshed C, err error) {
	copies, err := b.revalidate(ctx, []C{held}, held.GetBlock().Start, held.GetBlock().End)
	if err != nil {
		return refreshed, err
	}
	return copies[0], nil
}

// Read returns a block that is exact from window.Start to its End, as of a time after the call began. first
// contains window.Start. If the window extends beyond it, the same barrier covers the copies that findNext
// returns: each contains the given name, or is zero. Read also returns the successors of the copies that it used.
func (b *Barrier[C]) Read(ctx context.Context, first C, window Window, findNext func(name string) C) (*block.Block, []C, error) {
	held, end := selectCopies(first, window, findNext)
	refreshed, err := b.revalidate(ctx, held, window.Start, end)
	if err != nil {
		return nil, nil, err
	}
	if !refreshed[0].GetBlock().Contains(window.Start) {
		return nil, nil, ErrNotCovered
	}
	parts := make([]*block.Block, len(refreshed))
	for index, current := range refreshed {
		whole := current.GetBlock()
		parts[index] = whole.Slice(window.Start, end, whole.Count())
	}
	return block.Join(parts).Truncate(end), refreshed, nil
}

// revalidate returns successors, exact for the names in [start, end), of as many of the consecutive copies in
// held as remain consecutive, and at least of the first.
func (b *Barrier[C]) revalidate(ctx context.Context, held []C, start, end string) ([]C, error) {
	queries := make([]Query[C], len(held))
	for index := range held {
		queries[index].Held = held[index]
	}
	results, err := b.exchangeInTime(ctx, queries, start, end)
	if err != nil {
		return nil, err
	}
	var none C
	refreshed := make([]C, 0, len(held))
	for index, result := range results {
		if result.Refreshed == none || index > 0 && refreshed[index-1].GetBlock().End != result.Refreshed.GetBlock().Start {
			break
		}
		refreshed = append(refreshed, result.Refreshed)
	}
	if len(refreshed) == 0 {
		return nil, ErrNotCovered
	}
	return refreshed, nil
}

// exchangeInTime returns results without unstable names in [start, end). It fails with ErrUnavailable unless ctx has ended.
func (b *Barrier[C]) exchangeInTime(ctx context.Context, queries []Query[C], start, end string) ([]Result[C], error) {
	if b.IsUnavailable() {
		if b.isProbing.CompareAndSwap(false, true) {
			go b.probeFeed(queries)
		}
		return nil, ErrUnavailable
	}
	exchangeCtx, cancel := b.withTimeout(ctx)
	defer cancel()
	results, err := b.barriers.Do(exchangeCtx, queries)
	if err == nil {
		// A slow quorum read concerns only the pages that contain its key.
		err = b.resolveUnstable(exchangeCtx, results, start, end)
	} else if ctx.Err() == nil {
		b.failureTime.Store(new(time.Now()))
	}
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return results, err
}

func (b *Barrier[C]) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return timing.WithExtensibleTimeout(ctx, time.Now(), MinTimeout, b.getTimeout)
}

// probeFeed tests whether the feed has recovered. Not every result shows that: a copy that was made during
// the outage is reported as not covered without a call to the feed.
func (b *Barrier[C]) probeFeed(queries []Query[C]) {
	defer b.isProbing.Store(false)
	var none C
	timeoutCtx, cancel := b.withTimeout(context.Background())
	defer cancel()
	// The exchange has its own timeout, before which no other probe starts.
	if results, err := b.barriers.Do(context.Background(), queries); err != nil || timeoutCtx.Err() != nil {
		b.failureTime.Store(new(time.Now()))
	} else if slices.ContainsFunc(results, func(result Result[C]) bool { return result.Refreshed != none || result.IsUncovered }) {
		b.failureTime.Store(nil)
	}
}

// resolveUnstable replaces the results that have unstable names in [start, end). Such a write may have been
// acknowledged although only some of its disks have reported it, so the page cannot ignore it. A name that
// only the second exchange reports as unstable needs nothing: the first, which also began after the request, has settled it.
func (b *Barrier[C]) resolveUnstable(ctx context.Context, results []Result[C], start, end string) error {
	var none C
	var queries []Query[C]
	var resultIndexes []int
	for index, result := range results {
		first, _ := slices.BinarySearch(result.Unstable, start)
		last, _ := slices.BinarySearch(result.Unstable, end)
		if first < last && result.Refreshed != none {
			queries, resultIndexes = append(queries, Query[C]{result.Refreshed, result.Unstable[first:last]}), append(resultIndexes, index)
		}
	}
	if len(queries) == 0 {
		return nil
	}
	resolved, err := b.resolutions.Do(ctx, queries)
	for index, result := range resolved {
		results[resultIndexes[index]] = result
	}
	return err
}
