package lister

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/blockclient"
)

const testBlockBytes = 100 << 10

func loadTestBlock(target *slot, blockRange blockclient.Range, _ *heldBlock) (*heldBlock, error) {
	bounds := &block.Block{Start: blockRange.Start, End: blockRange.End}
	return &heldBlock{slot: target, content: &content{block: bounds, isCompact: true, compact: make([]byte, testBlockBytes)}}, nil
}

func TestOverlappingRangesFillOnlyTheGaps(t *testing.T) {
	cache := newBlockCache(1 << 20)
	cache.addSlots(viewKey{bucket: 2}, []blockclient.Range{{Start: "b", End: "y"}}, "b")
	cache.addSlots(viewKey{}, []blockclient.Range{{Start: "c", End: "e"}}, "c")
	cache.addSlots(viewKey{}, []blockclient.Range{{Start: "g", End: "k"}}, "g")
	cache.addSlots(viewKey{}, []blockclient.Range{{Start: "a", End: "h"}, {Start: "h", End: "z"}}, "a")
	var actual []string
	cache.visitSlotsLocked(viewKey{}, "a", block.EndOfBucket, func(next *slot) bool {
		actual = append(actual, next.Start+next.End)
		return true
	})
	if expected := []string{"ac", "ce", "eg", "gk", "kz"}; !slices.Equal(actual, expected) {
		t.Fatalf("expected the slots %q, actual %q", expected, actual)
	}
}

func TestEvictionKeepsTheBlocksThatAreNeededSoonest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newBlockCache(3*testBlockBytes + testBlockBytes/2)
		var slots []*slot
		// The least recently used block is needed first, and the one with the delay zero never.
		for index, delay := range []time.Duration{10 * time.Second, 0, time.Minute, 20 * time.Second, 30 * time.Second} {
			name := fmt.Sprint(index)
			target := cache.addSlots(viewKey{}, []blockclient.Range{{Start: name, End: fmt.Sprint(index + 1)}}, name)
			cache.getOrLoad(target, 0, loadTestBlock)
			if slots = append(slots, target); delay > 0 {
				cache.setNextUseTime(target, time.Now().Add(delay))
			}
			time.Sleep(time.Second)
		}
		for index, expected := range []bool{true, false, false, true, true} {
			if actual := cache.findHeld(viewKey{}, slots[index].Start) != nil; actual != expected {
				t.Errorf("block %d: expected isHeld=%t", index, expected)
			}
		}
	})
}

func TestSelectRoute(t *testing.T) {
	for name, test := range map[string]struct {
		inputs   routeInputs
		expected Reason
	}{
		"first page":                  {routeInputs{pageSize: 1000, bucketRequests: 1}, ReasonSinglePage},
		"token":                       {routeInputs{pageSize: 1, hasToken: true, isBelowFetchThreshold: true, blockCount: 50}, ReasonNone},
		"small second page":           {routeInputs{pageSize: 1, hasToken: true, isSecondPage: true, bucketRequests: 2}, ReasonSinglePage},
		"listing known to be sparse":  {routeInputs{pageSize: 1000, hasDelimiter: true, hasToken: true, wasSparse: true}, ReasonSparse},
		"forced walk":                 {routeInputs{pageSize: 1000, hasToken: true, forcesWalk: true}, ReasonForced},
		"empty page":                  {routeInputs{hasToken: true}, ReasonSinglePage},
		"lone marker":                 {routeInputs{pageSize: 1000, hasMarker: true, bucketRequests: 1}, ReasonSinglePage},
		"second page with a marker":   {routeInputs{pageSize: 1000, hasMarker: true, bucketRequests: 2}, ReasonNone},
		"directory of a busy bucket":  {routeInputs{pageSize: 1000, hasDelimiter: true, bucketRequests: 50, blockCount: 2}, ReasonNone},
		"directory in a rare block":   {routeInputs{pageSize: 1000, hasDelimiter: true, bucketRequests: 50, isBelowFetchThreshold: true}, ReasonSinglePage},
		"directory over many blocks":  {routeInputs{pageSize: 1000, hasDelimiter: true, hasToken: true, blockCount: 5}, ReasonSparse},
		"overdue page of a pass":      {routeInputs{pageSize: 1000, isContinued: true, blockCount: 50, isOverdue: true}, ReasonSparse},
		"poll behind many tombstones": {routeInputs{pageSize: 10, bucketRequests: 50, blockCount: 5}, ReasonSparse},
	} {
		if actual := selectRoute(&test.inputs); actual != test.expected {
			t.Errorf("%s: expected %q, actual %q", name, test.expected, actual)
		}
	}
}

// Each view has enough slots for a B-tree of several levels.
func TestViewsThatDifferInOneFieldShareNoSlot(t *testing.T) {
	const slotCount = 300
	var ranges []blockclient.Range
	for index := range slotCount {
		ranges = append(ranges, blockclient.Range{Start: fmt.Sprintf("%03d", index), End: fmt.Sprintf("%03d", index+1)})
	}
	cache, keys := newBlockCache(1<<30), []viewKey{{}, {bucket: 1}, {prefix: "0"}, {lineageID: 1}}
	for _, key := range keys {
		cache.addSlots(key, ranges, ranges[0].Start)
	}
	for _, key := range keys {
		for _, expected := range ranges {
			if found := cache.findSlot(key, expected.Start); found == nil || found.key != key || found.Start != expected.Start {
				t.Fatalf("view %+v: expected the slot that starts at %q, actual %+v", key, expected.Start, found)
			}
		}
	}
}
