package changefeed

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/testkit/slowtest"
)

var seedCount = flag.Uint64("seed-count", 20, "number of seeds of TestRandomHistoriesKeepBlocksFresh")

// cachedKey is a block of one key.
type cachedKey struct {
	version   uint64
	positions []Position
}

// Writes reach the disks one at a time, between gaps, late polls, unresponsive feed servers, walks and revalidations.
func TestRandomHistoriesKeepBlocksFresh(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithFeed(t, func(_ *testing.T, feed *testFeed) { feed.runRandomHistory(rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func (f *testFeed) runRandomHistory(random *rand.Rand) {
	key, reader := newObjectKey("key"), quorum.NewClient(f.cluster.Layout, f.cluster.Client, time.Now)
	var blocks [3]cachedKey
	var acknowledged, pending uint64
	var unwritten []int
	for step := range 200 {
		lateRank, cached := random.IntN(4), &blocks[random.IntN(len(blocks))]
		unreadRank, unresponsiveRank := random.IntN(4), random.IntN(4)
		f.setHolds(f.matchRequests(diskapi.Changes.ID, lateRank), f.matchRequests(diskapi.Read.ID, unreadRank),
			f.matchRequests(ChangesMethod.ID, unresponsiveRank), f.matchRequests(PositionMethod.ID, unresponsiveRank))
		switch action := random.IntN(10); {
		case action < 4:
			if len(unwritten) == 0 || random.IntN(10) == 0 {
				pending, unwritten = pending+1, random.Perm(4)[:3]
			}
			f.commit(key, pending, unwritten[0])
			if unwritten = unwritten[1:]; len(unwritten) == 0 {
				acknowledged = pending
			}
		case action == 4 && lateRank != 0:
			f.restartNode(lateRank)
		default:
			result, err := f.revalidate(cached.positions)
			if errors.Is(err, errNotCovered) {
				cached.positions = f.getPositions()
				var read *quorum.ReadResult
				if read, err = reader.Read(f.t.Context(), 0, key, diskapi.DetailRecord); err == nil {
					cached.version = read.Record.Version.Counter
				}
			} else if cached.positions = result.Positions; len(result.Changes) > 0 {
				cached.version = result.Changes[0].Record.Version.Counter
			}
			if err != nil || cached.version < acknowledged {
				f.t.Fatalf("step %d: version=%d, acknowledged=%d, error %v", step, cached.version, acknowledged, err)
			}
			// What one lister has seen, every later one must see (I2).
			acknowledged = cached.version
		}
	}
}
