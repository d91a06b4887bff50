package disk

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

// relocateAllPayloads seals the active file, and moves the payloads out of every sealed one.
func (f *hostFixture) relocateAllPayloads(afterSeal func()) error {
	d := f.getDisk()
	files, _, err := (&payloadCollector{disk: d}).measurePayloadFiles()
	f.requireSuccess(err)
	f.requireSuccess(d.sealPayloadFile(files[len(files)-1].Number))
	victims := map[uint64]payloadlog.FileUsage{}
	for _, file := range files {
		victims[file.Number] = file
	}
	afterSeal()
	return (&payloadCollector{disk: d}).relocatePayloads(victims)
}

// Each payload and their sum are below the sizes from which a client's batch syncs the payload log.
func TestRelocationCopiesNoPayloadToTheJournal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		writes := f.writeObjects(11, 10<<10)
		var before, after int64
		f.requireSuccess(f.relocateAllPayloads(func() { f.mutate(func(b *batch) { before = b.checkpoints.entryBytes }) }))
		f.mutate(func(b *batch) { after = b.checkpoints.entryBytes })
		if after <= before || after-before > smallBatchSize {
			t.Errorf("the journal's entries grew from %d to %d bytes, expected a growth of 1 to %d", before, after, smallBatchSize)
		}
		f.restart()
		requireEqual(t, "readable payloads", f.countReadablePayloads(writes), len(writes))
	})
}

// The negative free space stands for ext4 after the superuser has used its reserved blocks, so no file can grow.
func TestRelocationThatDoesNotFitLeavesTheDiskOnline(t *testing.T) {
	t.Parallel()
	for _, payloadCount := range []uint64{11, 50} {
		t.Run(fmt.Sprint(payloadCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, limited := startSmallDriveFixture(t)
				time.Sleep(time.Second)
				writes := f.writeObjects(payloadCount, 10<<10)
				err := f.relocateAllPayloads(func() {
					f.requireSuccess(limited.SetCapacity(smallDriveBytes, -smallDriveBytes))
					f.getDisk().space.RefreshUsage()
				})
				f.requireError(err, diskapi.ErrFull)
				f.requireSuccess(f.getDisk().guard.GetFailure())
				requireEqual(t, "readable payloads", f.countReadablePayloads(writes), len(writes))
				f.requireSuccess(limited.SetCapacity(smallDriveBytes, smallDriveBytes))
				f.requireSuccess(f.relocateAllPayloads(func() {}))
				f.restart()
				requireEqual(t, "readable payloads after a restart", f.countReadablePayloads(writes), len(writes))
			})
		})
	}
}

// quotaFS reports free space, although the wrapped file system refuses writes. So does statfs under a user's quota.
type quotaFS struct{ vfs.FS }

func (quotaFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}, nil
}

// The first sixteenth of the log is all garbage. The live payloads of the other victims exceed the ballast.
func TestRefusedRelocationDoesNotKeepEmptyPayloadFiles(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		const objectCount = 1200
		limited := damagefs.New(vfs.NewMem())
		f := newHostFixture(t, quotaFS{limited}, "/disk")
		f.openHost()
		f.startVoting()
		time.Sleep(time.Second)
		var kept []testWrite
		writes := f.writeObjects(objectCount, 100<<10)
		initialSize := f.getDisk().payloads.GetSize()
		f.requireSuccess(limited.SetCapacity(1<<30, 0))
		for index, written := range writes {
			if index >= objectCount/16 && index%3 == 0 {
				kept = append(kept, written)
			}
		}
		f.mutate(func(b *batch) {
			for index, written := range writes {
				if index < objectCount/16 || index%3 != 0 {
					f.requireSuccess(b.replaceRecord(written.key, record.Record{}))
				}
			}
		})
		time.Sleep(5 * time.Minute)
		f.requireSuccess(f.getDisk().guard.GetFailure())
		if size := f.getDisk().payloads.GetSize(); size > initialSize/2 {
			t.Errorf("the payload log has %d bytes, expected at most half of %d", size, initialSize)
		}
		requireEqual(t, "readable payloads", f.countReadablePayloads(kept), len(kept))
	})
}
