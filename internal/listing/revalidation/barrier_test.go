package revalidation

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/record"
)

type testHeldBlock struct{ block *block.Block }

func (c *testHeldBlock) GetBlock() *block.Block { return c.block }

const namesPerCopy = 200

func getLongTimeout() time.Duration { return time.Hour }

func formatName(index int) string { return fmt.Sprintf("%02d/%d", index/10, index%10) }

// testCluster holds consecutive copies, and answers their queries from changes and unstable.
type testCluster struct {
	copies    []*testHeldBlock
	changes   []block.Change
	unstable  []string
	uncovered *testHeldBlock
	calls     [][]Query[*testHeldBlock]
}

func newTestCluster(copyCount int) *testCluster {
	cluster := new(testCluster)
	for first := 0; first < copyCount*namesPerCopy; first += namesPerCopy {
		var builder block.Builder
		for index := range namesPerCopy {
			builder.Add([]byte(formatName(first+index)), &record.Summary{})
		}
		cluster.copies = append(cluster.copies, &testHeldBlock{builder.Finish(formatName(first), formatName(first+namesPerCopy))})
	}
	return cluster
}

func (c *testCluster) findCopy(name string) *testHeldBlock {
	if index := slices.IndexFunc(c.copies, func(held *testHeldBlock) bool { return held.block.Contains(name) }); index >= 0 {
		return c.copies[index]
	}
	return nil
}

func (c *testCluster) exchangeChanges(queries []Query[*testHeldBlock]) ([]Result[*testHeldBlock], error) {
	c.calls = append(c.calls, queries)
	results := make([]Result[*testHeldBlock], len(queries))
	for index, query := range queries {
		if query.Held == c.uncovered {
			continue
		}
		var applied []block.Change
		for _, change := range c.changes {
			switch {
			case !query.Held.block.Contains(change.Name):
			case slices.Contains(c.unstable, change.Name) && !slices.Contains(query.Resolve, change.Name):
				results[index].Unstable = append(results[index].Unstable, change.Name)
			default:
				applied = append(applied, change)
			}
		}
		results[index].Refreshed = &testHeldBlock{block.Patch(query.Held.block, applied)}
	}
	return results, nil
}

func (c *testCluster) readWindow(t *testing.T, window Window) (*block.Block, error) {
	exact, _, err := NewBarrier(c.exchangeChanges, getLongTimeout).Read(t.Context(), c.findCopy(window.Start), window, c.findCopy)
	return exact, err
}

func hasName(source *block.Block, name string) bool {
	var iterator block.Iterator
	return iterator.Seek(source, name) && string(iterator.Name) == name
}

func TestWindowAcrossCopiesNeedsOneBarrier(t *testing.T) {
	for _, window := range []Window{
		{Start: formatName(150), End: block.EndOfBucket, EntryCount: 300},
		{Start: formatName(150), End: block.EndOfBucket, EntryCount: 26, Rollup: record.Rollup{Delimiter: []byte("/")}},
		{Start: formatName(150), End: formatName(410), EntryCount: 1000},
	} {
		cluster := newTestCluster(4)
		cluster.changes = []block.Change{{Name: formatName(160)}, {Name: formatName(400)}}
		exact, err := cluster.readWindow(t, window)
		if err != nil || len(cluster.calls) != 1 || len(cluster.calls[0]) != 3 {
			t.Fatalf("window=%+v: expected one call with 3 queries, actual %v, error %v", window, cluster.calls, err)
		}
		if hasName(exact, formatName(160)) || hasName(exact, formatName(400)) || !hasName(exact, formatName(409)) {
			t.Fatalf("window=%+v: the block [%q, %q) does not reflect the changes", window, exact.Start, exact.End)
		}
	}
}

func TestOnlyAWindowWithAnUnstableNameResolvesIt(t *testing.T) {
	deleted := formatName(150)
	for entryCount, expectedCallCount := range map[int]int{10: 1, 160: 2} {
		cluster := newTestCluster(1)
		cluster.changes, cluster.unstable = []block.Change{{Name: deleted}}, []string{deleted}
		exact, err := cluster.readWindow(t, Window{Start: formatName(0), End: block.EndOfBucket, EntryCount: entryCount})
		if err != nil || len(cluster.calls) != expectedCallCount || hasName(exact, deleted) {
			t.Fatalf("entryCount=%d: expected %d calls and no %q, actual calls %v, error %v", entryCount, expectedCallCount, deleted, cluster.calls, err)
		}
	}
}

func TestWindowEndsBeforeAnUncoveredCopy(t *testing.T) {
	cluster := newTestCluster(3)
	cluster.uncovered = cluster.copies[1]
	window := Window{Start: formatName(0), End: block.EndOfBucket, EntryCount: 1000}
	if exact, err := cluster.readWindow(t, window); err != nil || exact.End != formatName(namesPerCopy) {
		t.Fatalf("expected only the first copy, actual %+v, error %v", exact, err)
	}
	window.Start = formatName(namesPerCopy)
	if _, err := cluster.readWindow(t, window); !errors.Is(err, ErrNotCovered) {
		t.Fatalf("expected ErrNotCovered, actual %v", err)
	}
}

func TestQueriesForOneCopyAreSentOnce(t *testing.T) {
	cluster := newTestCluster(2)
	queries := []Query[*testHeldBlock]{{Held: cluster.copies[1]}, {Held: cluster.copies[0]}, {Held: cluster.copies[1]}}
	results, err := Exchange[*testHeldBlock](cluster.exchangeChanges).callDistinct(queries)
	if err != nil || len(cluster.calls[0]) != 2 ||
		!slices.EqualFunc(queries, results, func(query Query[*testHeldBlock], result Result[*testHeldBlock]) bool {
			return query.Held.block == result.Refreshed.block
		}) {
		t.Fatalf("calls=%v, results=%v, error %v", cluster.calls, results, err)
	}
}

func TestSlowFeedDelaysOneRequestAndReceivesOneProbeAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowLatency = 10 * MinTimeout
		var callCount, latency atomic.Int64
		held := newTestCluster(1).copies[0]
		barrier := NewBarrier(func([]Query[*testHeldBlock]) ([]Result[*testHeldBlock], error) {
			callCount.Add(1)
			time.Sleep(time.Duration(latency.Load()))
			return []Result[*testHeldBlock]{{Refreshed: held}}, nil
		}, func() time.Duration { return MinTimeout })
		requireRefresh := func(expectedErr error, expectedDuration time.Duration) {
			t.Helper()
			startTime := time.Now()
			if _, err := barrier.Refresh(t.Context(), held); !errors.Is(err, expectedErr) || time.Since(startTime) != expectedDuration {
				t.Fatalf("expected error %v after %v, actual %v after %v", expectedErr, expectedDuration, err, time.Since(startTime))
			}
			time.Sleep(time.Millisecond)
		}
		latency.Store(int64(slowLatency))
		requireRefresh(ErrUnavailable, MinTimeout)
		for range 100 {
			requireRefresh(ErrUnavailable, 0)
		}
		if callCount.Load() != 2 {
			t.Fatalf("expected the first call and one probe, actual %d calls", callCount.Load())
		}
		time.Sleep(slowLatency)
		latency.Store(0)
		requireRefresh(ErrUnavailable, 0) // The first probe was slow too.
		requireRefresh(nil, 0)
	})
}

func TestFirstRequestLongAfterAnOutageUsesTheFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasRecovered atomic.Bool
		cluster := newTestCluster(1)
		barrier := NewBarrier(func(queries []Query[*testHeldBlock]) ([]Result[*testHeldBlock], error) {
			if !hasRecovered.Load() {
				return nil, errors.New("the feed is down")
			}
			return cluster.exchangeChanges(queries)
		}, getLongTimeout)
		if _, err := barrier.Refresh(t.Context(), cluster.copies[0]); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("expected ErrUnavailable during the outage, actual %v", err)
		}
		hasRecovered.Store(true)
		time.Sleep(time.Minute)
		if _, err := barrier.Refresh(t.Context(), cluster.copies[0]); err != nil {
			t.Errorf("a minute after the feed has recovered: %v", err)
		}
	})
}

func TestProbeWithAnUncoveredCopyEndsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		copies := newTestCluster(2).copies
		covered, uncovered := copies[0], copies[1]
		barrier := NewBarrier(func(queries []Query[*testHeldBlock]) ([]Result[*testHeldBlock], error) {
			if queries[0].Held == uncovered {
				return make([]Result[*testHeldBlock], 1), nil
			}
			time.Sleep(2 * MinTimeout)
			return nil, errors.New("the feed is down")
		}, func() time.Duration { return MinTimeout })
		startTime := time.Now()
		for _, held := range []*testHeldBlock{covered, uncovered, covered} {
			if _, err := barrier.Refresh(t.Context(), held); !errors.Is(err, ErrUnavailable) {
				t.Errorf("expected ErrUnavailable, actual %v", err)
			}
			synctest.Wait()
		}
		if elapsed := time.Since(startTime); elapsed != MinTimeout {
			t.Errorf("expected one wait of %v, actual %v", MinTimeout, elapsed)
		}
		time.Sleep(time.Minute) // The probe ends.
	})
}

func TestAnswerOfARestartedFeedEndsTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		barrier := NewBarrier(func([]Query[*testHeldBlock]) ([]Result[*testHeldBlock], error) {
			if callCount.Add(1) == 1 {
				return nil, errors.New("the feed is down")
			}
			return []Result[*testHeldBlock]{{IsUncovered: true}}, nil
		}, getLongTimeout)
		held := newTestCluster(1).copies[0]
		for index, expected := range []error{ErrUnavailable, ErrUnavailable, ErrNotCovered} {
			if _, err := barrier.Refresh(t.Context(), held); !errors.Is(err, expected) {
				t.Errorf("call %d: expected %v, actual %v", index, expected, err)
			}
			synctest.Wait()
		}
	})
}

func TestTimeoutThatRisesDuringABarrierAppliesToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, startTime := newTestCluster(1), time.Now()
		barrier := NewBarrier(func(queries []Query[*testHeldBlock]) ([]Result[*testHeldBlock], error) {
			time.Sleep(4 * MinTimeout)
			return cluster.exchangeChanges(queries)
		}, func() time.Duration { return min(MinTimeout+time.Since(startTime), 5*MinTimeout) })
		if _, err := barrier.Refresh(t.Context(), cluster.copies[0]); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute) // The exchange ends.
	})
}
