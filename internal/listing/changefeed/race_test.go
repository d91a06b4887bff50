package changefeed

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"shardwalk/internal/testkit/slowtest"
)

// Time passes in the bubble only while a hedge or a timeout is awaited.
func TestRaceWaitsForNeitherFeed(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.isRacing = true
		for version := range uint64(6) {
			heldRank := int(version % 2)
			feed.setHolds(feed.matchRequests(ChangesMethod.ID, heldRank))
			feed.commit(newObjectKey("key"), version+1, 0, 1, 2, 3)
			startTime := time.Now()
			positions = feed.requireChanges(positions, map[string]uint64{"key": version + 1}).Positions
			if positions[0].Node != feed.ranked[1-heldRank] || time.Since(startTime) > 0 {
				t.Fatalf("with rank %d held, node %d answered after %v", heldRank, positions[0].Node, time.Since(startTime))
			}
		}
	})
}

func TestBusyRangeStaysWithItsFeedServer(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		positions, expected := feed.getPositions(), map[string]uint64{}
		for index := range maxDuplicateChanges + 1 {
			name := fmt.Sprint("key", index)
			feed.commit(newObjectKey(name), 1, 0, 1, 2, 3)
			expected[name] = 1
		}
		feed.isRacing = true
		feed.setHolds(feed.matchRequests(ChangesMethod.ID, 0))
		time.AfterFunc(minFeedServerDelay/2, func() { feed.setHolds() })
		if actual := feed.requireChanges(positions, expected).Positions[0].Node; actual != feed.ranked[0] {
			t.Fatalf("node %d answered, expected the feed server %d", actual, feed.ranked[0])
		}
	})
}

func TestRaceReportsAGapWithoutTheStandby(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		positions[0].FeedID++
		feed.isRacing = true
		feed.setHolds(feed.matchRequests(ChangesMethod.ID, 1))
		startTime := time.Now()
		if feed.requireNotCovered(positions); time.Since(startTime) > 0 {
			t.Fatalf("the call waited for %v", time.Since(startTime))
		}
	})
}

func TestRandomHistoriesKeepRacedBlocksFresh(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithFeed(t, func(_ *testing.T, feed *testFeed) {
				feed.isRacing = true
				feed.runRandomHistory(rand.New(rand.NewPCG(seed, 1)))
			})
		})
	}
}
