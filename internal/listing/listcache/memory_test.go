package listcache

import (
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
)

func newEmptyEntry(start, end string) *entry {
	return &entry{Bucket: 1, Block: new(block.Builder).Finish(start, end)}
}

func TestMemoryEvictsTheLeastRecentlyUsedEntry(t *testing.T) {
	first, second, third := newEmptyEntry("a", "b"), newEmptyEntry("b", "c"), newEmptyEntry("c", "d")
	memory := newMemoryTier(2 * first.getMemorySize())
	memory.put(first)
	memory.put(second)
	memory.find(1, "a")
	memory.put(third)
	for name, expected := range map[string]*entry{"": nil, "az": first, "b": nil, "c": third, "d": nil} {
		if actual := memory.find(1, name); actual != expected {
			t.Errorf("find(%q): expected %+v, actual %+v", name, expected, actual)
		}
	}
}

func TestCachedWalkIsFoundOnlyInItsScope(t *testing.T) {
	memory, cachedWalk := newMemoryTier(1<<20), newEmptyEntry("a", "z")
	cachedWalk.cachedWalk = cachedWalkKind{1, "/"}
	memory.put(cachedWalk)
	for _, searched := range []scope{{1, cachedWalk.cachedWalk}, {2, cachedWalk.cachedWalk}, {bucket: 1}, {bucket: 2}, {1, cachedWalkKind{2, "/"}}, {1, cachedWalkKind{1, "x"}}} {
		if isFound := memory.findInScope(searched, "b") != nil; isFound != (searched == cachedWalk.getKey().scope) {
			t.Errorf("scope=%+v: isFound=%t", searched, isFound)
		}
	}
}

// Barriers overlap, so their results arrive in any order.
func TestUpdateKeepsTheMoreRecentEntry(t *testing.T) {
	memory, older, newer := newMemoryTier(1<<20), newEmptyEntry("a", "z"), newEmptyEntry("a", "z")
	newer.refreshTime = older.refreshTime.Add(time.Second)
	if memory.update(older); memory.getSize() != 0 {
		t.Fatal("an update restored an evicted entry")
	}
	memory.put(older)
	memory.update(newer)
	if memory.update(older); memory.find(1, "a") != newer {
		t.Fatal("the older entry replaced the newer one")
	}
}

func TestRequestCounterForgetsAfterTwoPeriods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counter := newRequestCounter[string](time.Second)
		for index, step := range []struct {
			delay    time.Duration
			expected int
		}{{0, 1}, {0, 2}, {time.Second, 3}, {time.Second, 2}, {2 * time.Second, 1}} {
			time.Sleep(step.delay)
			if actual := counter.add("key"); actual != step.expected {
				t.Fatalf("step %d: expected count %d, actual %d", index, step.expected, actual)
			}
		}
	})
}
