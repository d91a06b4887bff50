package listing_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomHistoriesMatchSortedMap")
	seedCount = flag.Uint64("seed-count", 10, "number of seeds of TestRandomHistoriesMatchSortedMap")
)

func generateName(random *rand.Rand, maxSegments int) (name string) {
	segments := []string{"a", "a", "b", "ab", "/", "/", "/", "0", "-", "é", " ", "<", "\x01", "%"}
	for range random.IntN(maxSegments + 1) {
		name += segments[random.IntN(len(segments))]
	}
	return name
}

func generateRequest(random *rand.Rand) s3client.ListRequest {
	request := s3client.ListRequest{
		Prefix: generateName(random, random.IntN(3)), Delimiter: []string{"", "", "/", "/", "a", "/a"}[random.IntN(6)],
		MaxKeys: []int{1, 2, 7, 30, 100, 1000}[random.IntN(6)], V1: random.IntN(2) == 0, EncodeURL: random.IntN(2) == 0, Gzip: random.IntN(2) == 0,
	}
	if random.IntN(3) == 0 {
		request.StartAfter = generateName(random, 4)
	}
	return request
}

// runSeededHistories calls runHistory for each seed, with the cache modes in turn. stream selects the random sequence.
func runSeededHistories(t *testing.T, stream uint64, runHistory func(*testing.T, *rand.Rand, cacheMode)) {
	modeNames := slices.Sorted(maps.Keys(cacheModes))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		modeName := modeNames[seed%uint64(len(modeNames))]
		t.Run(fmt.Sprintf("seed=%d,cache=%s", seed, modeName), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runHistory(t, rand.New(rand.NewPCG(seed, stream)), cacheModes[modeName]) })
		})
	}
}

// One disk of each set misses writes in turn, so that quorums mix current and stale answers.
func TestRandomHistoriesMatchSortedMap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeededHistories(t, 0, runRandomHistory)
}

func runRandomHistory(t *testing.T, random *rand.Rand, mode cacheMode) {
	cluster := newTestCluster(t, mode.configure)
	reference := cluster.newReference()
	for range 12 {
		cluster.network.Block(0, layout.NodeIndex(1+random.IntN(3)))
		cluster.network.Block(0, layout.NodeIndex(4+random.IntN(4)))
		for range random.IntN(80) {
			keys := slices.Sorted(maps.Keys(reference.objects))
			if first := random.IntN(len(keys) + 1); random.IntN(8) == 0 {
				for _, key := range keys[first:min(len(keys), first+random.IntN(8))] {
					reference.remove(key)
				}
			} else if key := generateName(random, 6); key != "" {
				reference.put(key)
			}
		}
		cluster.network.Heal()
		for range 8 {
			gateway, rotates := 1+random.IntN(2), random.IntN(3) == 0
			reference.requireExactPass(generateRequest(random), func() int {
				if mode.evicts && random.IntN(4) == 0 {
					cluster.dropCaches()
				}
				if rotates {
					gateway = 1 + random.IntN(nodeCount-1)
				}
				return gateway
			})
		}
		time.Sleep(time.Duration(1+random.IntN(3)) * time.Second)
	}
}
