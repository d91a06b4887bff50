package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/shardfiles"
	"shardwalk/internal/record"
)

// A disk that does not vote collects nothing, like one whose process is paused.
func TestDiskWaitsForRenewalsAfterAGapInItsCollections(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		deleted := newWrite("a", record.KindObject, 1)
		f.requireSuccess(f.tryWriteLargeObject(deleted))
		f.write("a", record.KindTombstone, 2)
		f.mutate(func(b *batch) { b.isVoting = false })
		time.Sleep(10 * time.Minute)
		f.mutate(func(b *batch) { b.isVoting = true })
		time.Sleep(6 * time.Second)
		requireEqual(t, "file before the next renewal is due", f.readSegment(deleted, 0), "data")
		time.Sleep(2 * shardfiles.GracePeriod)
		requireEqual(t, "file without a renewal", f.readSegment(deleted, 0), "missing")
	})
}
