package disk

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/diskapi"
)

// relocateAllPayloads seals the active file, and moves the payloads out of every sealed one.
func (f *hostFixture) relocateAllPayloads(afterSeal func()) error {
	d := f.getDisk()
	files, _, err := d.measurePayloadFiles()
	f.requireSuccess(err)
	f.requireSuccess(d.sealPayloadFile(files[len(files)-1].number))
	victims := map[uint64]fileUsage{}
	for _, file := range files {
		victims[file.number] = file
	}
	afterSeal()
	return d.relocatePayloads(victims)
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
					f.getDisk().space.refreshUsage()
				})
				f.requireError(err, diskapi.ErrFull)
				f.requireSuccess(f.getDisk().guard.getFailure())
				requireEqual(t, "readable payloads", f.countReadablePayloads(writes), len(writes))
				f.requireSuccess(limited.SetCapacity(smallDriveBytes, smallDriveBytes))
				f.requireSuccess(f.relocateAllPayloads(func() {}))
				f.restart()
				requireEqual(t, "readable payloads after a restart", f.countReadablePayloads(writes), len(writes))
			})
		})
	}
}
