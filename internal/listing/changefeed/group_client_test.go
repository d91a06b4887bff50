package changefeed

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"shardwalk/internal/testkit/slowtest"
)

// queryNode sends a raced query about the only group to the node with the given rank.
func (f *testFeed) queryNode(rank int, query Query) ([]Result, error) {
	return NewClient(f.t.Context(), f.cluster.Layout, f.cluster.Client, f.ranked[rank]).RevalidateGroup(f.t.Context(), GroupCall{Count: 1, IsRaced: true}, []Query{query})
}

func TestBlockMovesToTheFeedThatIsAsked(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		for version := range uint64(6) {
			rank := int(version % 2)
			feed.revalidateQuery = func(query Query) ([]Result, error) { return feed.queryNode(rank, query) }
			feed.commit(newObjectKey("key"), version+1, 0, 1, 2, 3)
			if positions = feed.requireChanges(positions, map[string]uint64{"key": version + 1}).Positions; positions[0].Node != feed.ranked[rank] {
				t.Fatalf("node %d answered, expected %d", positions[0].Node, feed.ranked[rank])
			}
		}
	})
}

func TestBusyRangeStaysWithItsFeedServer(t *testing.T) {
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		positions, expected := feed.getPositions(), map[string]uint64{}
		for index := range maxDuplicateChanges + 1 {
			name := fmt.Sprint("key", index)
			feed.commit(newObjectKey(name), 1, 0, 1, 2, 3)
			expected[name] = 1
		}
		feed.revalidateQuery = func(query Query) ([]Result, error) { return feed.queryNode(1, query) }
		feed.requireNotCovered(positions)
		feed.revalidateQuery = func(query Query) ([]Result, error) { return feed.queryNode(0, query) }
		feed.requireChanges(positions, expected)
	})
}

// The query goes to a random node, as a raced one does that another endpoint has taken over.
func TestRandomHistoriesKeepRacedBlocksFresh(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithFeed(t, func(_ *testing.T, feed *testFeed) {
				random := rand.New(rand.NewPCG(seed, 1))
				feed.revalidateQuery = func(query Query) ([]Result, error) {
					if results, err := feed.queryNode(random.IntN(4), query); err == nil {
						return results, nil
					}
					return feed.client.Revalidate(feed.t.Context(), []Query{query})
				}
				feed.runRandomHistory(random)
			})
		})
	}
}
