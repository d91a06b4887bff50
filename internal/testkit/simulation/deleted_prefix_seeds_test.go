package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/testkit/slowtest"
)

var deletedPrefixSeedCount = flag.Uint64("deleted-prefix-seeds", 2, "number of schedules of each kind in TestDeletedPrefixSeeds")

// TestDeletedPrefixSeeds runs random schedules whose clients delete consecutive keys, and list behind them. In the
// scaled build, their walks skip deleted spans, and their disks have digests of different levels.
func TestDeletedPrefixSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *deletedPrefixSeedCount, func(seed uint64) scenario {
		s := drawScenario(seed + 1) // Seed 0 has 16 nodes, and takes five times as long.
		s.focusFaults("partial-commits", "partial-commits", "late-scans", "wipe", "restore")
		return focusOnDeletedPrefixes(s)
	})
	for seed := *firstSeed; seed < *firstSeed+*deletedPrefixSeedCount; seed++ {
		t.Run(fmt.Sprint("move-", seed), func(t *testing.T) { runMoveSchedule(t, focusOnDeletedPrefixes(drawMoveScenario(seed+1))) })
	}
}

func focusOnDeletedPrefixes(s scenario) scenario {
	random := rand.New(rand.NewPCG(s.seed, 4))
	s.keyCount, s.hotKeyCount = 2*smallKeyCount, 8
	s.settings.Maintenance.PurgeInterval = pick(random, time.Second, 3*time.Second, 10*time.Second)
	s.settings.Storage.DiskCacheBytes = pick(random, 1, 1500, config.MiB)
	listsAroundWrite := requestKind{"list-around-write", (*client).listAroundWrite}
	s.requests = []requestKind{{"delete-consecutive", (*client).deleteConsecutiveKeys}, listsAroundWrite, listsAroundWrite}
	return s
}

func (c *client) deleteConsecutiveKeys() {
	keys := slices.Sorted(slices.Values(c.keys))
	c.deleteObjects(keys[c.random.IntN(len(keys)/2):][:len(keys)/2]...)
	c.listObjects(c.drawListing())
}

// listAroundWrite reads a key after a walk has passed it, which shows a delete that the walk has not made stable.
func (c *client) listAroundWrite() {
	key, request := c.drawKey(), c.drawListing()
	request.ForceWalk = c.random.IntN(2) == 0
	pick(c.random, c.putObject, c.deleteObject)(key)
	c.listObjects(request)
	c.getObject(key)
}
