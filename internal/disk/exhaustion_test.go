package disk

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/testkit/slowtest"
)

// newIncompressibleName returns size bytes that depend on seed.
func newIncompressibleName(seed uint64, size int) string {
	name := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(name) // It never fails.
	return string(name)
}

func TestNearlyEmptyFileSystemKeepsRoomForACompaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39})
		time.Sleep(time.Second)
		monitor := f.getDisk().space
		initialCount := monitor.CountLargeFiles()
		f.write(newIncompressibleName(0, space.LargeBallastSize), record.KindValue, 1)
		f.countKeys(keyspace.Record)
		time.Sleep(time.Second)
		requireEqual(t, "the ballast has grown by twice the record", monitor.CountLargeFiles() >= initialCount+2, true)
	})
}

func TestDiskRefusesReservationsBeforeCommitsWhileAFlushWaitsForSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, limited := startSmallDriveFixture(t)
		time.Sleep(time.Second)
		f.requireSuccess(limited.SetCapacity(smallDriveBytes, 0))
		time.Sleep(time.Second)
		d, deleted := f.getDisk(), newWrite("a", record.KindTombstone, 1)
		mustCall(f, diskapi.Reserve, diskapi.ReserveRequest{Key: deleted.key, Proposal: diskapi.Proposal{Counter: 1}})
		d.guard.BeginWaitForSpace()
		f.mutate(func(b *batch) { b.checkpoints.memTableBytes = int64(d.getMemTableSize()) * 3 / 4 })
		_, err := call(f, diskapi.Reserve, diskapi.ReserveRequest{Key: newObjectKey("b"), Proposal: diskapi.Proposal{Counter: 2}})
		f.requireError(err, diskapi.ErrFull)
		f.requireSuccess(f.tryWrite(deleted))
		requireEqual(t, "the write-back is accepted", f.writeBack(newWrite("c", record.KindTombstone, 3), 0, 2), true)
	})
}

// restartExhaustedDisk runs startCount catch-ups with long keys until each is refused, and restarts the disk after each.
// It returns the error of the first start that fails.
func restartExhaustedDisk(t *testing.T, startCount int) (startErr error) {
	synctest.Test(t, func(t *testing.T) {
		f, limited := startSmallDriveFixture(t)
		f.closeHost()
		f.openHost()
		time.Sleep(time.Second)
		f.requireSuccess(limited.SetCapacity(smallDriveBytes, 0))
		time.Sleep(time.Second)
		for counter := uint64(0); startCount > 0 && startErr == nil; startCount-- {
			var err error
			for ; err == nil; synctest.Wait() {
				counter++
				written := newWrite(newIncompressibleName(counter, 1000), record.KindTombstone, counter)
				err = f.host.StoreCatchUpRecords(t.Context(), f.getDisk().id, f.newStep(nil).BootID, []diskapi.Change{{Key: written.key, Record: written.record}}, false)
			}
			f.requireError(err, diskapi.ErrFull)
			time.Sleep(time.Second)
			f.closeHost()
			f.openHost()
			startErr = f.host.GetStatus()[0].Err
		}
	})
	return startErr
}

func TestCatchUpThatDoesNotFitLeavesRoomForAStart(t *testing.T) {
	t.Parallel()
	if err := restartExhaustedDisk(t, 1); err != nil {
		t.Fatal(err)
	}
}

// Each start writes a new MANIFEST, which holds two keys of each table, and a journal entry.
func TestExhaustedDiskOpensAfterRepeatedStarts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	if err := restartExhaustedDisk(t, 30); err != nil {
		t.Fatal(err)
	}
}

// The negative free space stands for ext4 after the superuser has used its reserved blocks: a freed block helps nobody else.
func TestDeletesGoOnWithoutFreedBlocks(t *testing.T) {
	t.Parallel()
	var err error
	synctest.Test(t, func(t *testing.T) {
		f, limited := startSmallDriveFixture(t)
		time.Sleep(time.Second)
		f.requireSuccess(limited.SetCapacity(smallDriveBytes, -smallDriveBytes))
		for counter := uint64(1); counter <= 20_000 && err == nil; counter++ {
			err = f.tryWrite(newWrite(newIncompressibleName(counter, 400), record.KindTombstone, counter))
		}
	})
	knownbug.ReportOutcome(t, "suspects-9", err)
}

// fullCompactionFS has no space for the output of a compaction.
type fullCompactionFS struct{ vfs.FS }

func (f fullCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == indexfs.CompactionWriteCategory {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func TestCompactionWithoutSpaceIsRetriedRarely(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t, fullCompactionFS{vfs.NewMem()}, "/disk")
		f.openHost()
		f.startVoting()
		d := f.getDisk()
		for counter := uint64(1); d.database.Metrics().Compact.FailedCount == 0; counter++ {
			f.write("a", record.KindValue, counter)
			f.requireSuccess(d.database.Flush())
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		if failedCount := d.database.Metrics().Compact.FailedCount; failedCount < 2 || failedCount > 10 {
			t.Errorf("expected a few refused compactions in a minute, actual %d", failedCount)
		}
		f.requireSuccess(d.guard.GetFailure())
	})
}
