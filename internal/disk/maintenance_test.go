package disk

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
)

func TestTrimmedLogReleasesItsTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, logBytes = 500, 8 << 10
		f, memory := startVotingFixture(t)
		for counter := range uint64(entryCount) {
			f.write("a", record.KindObject, 1+counter)
		}
		f.requireSuccess(f.getDisk().database.Flush())
		f.options.ChangeLogBytes = logBytes
		f.restartAfterPowerLoss(memory)
		f.write("a", record.KindObject, 1+entryCount)
		time.Sleep(time.Minute)
		if usedBytes := f.measureTables(keyspaceLog); usedBytes > 2*logBytes {
			t.Errorf("the log's tables use %d bytes, expected at most %d", usedBytes, 2*logBytes)
		}
	})
}

func (f *hostFixture) measureTables(space keyspace) uint64 {
	bounds := space.getBounds()
	usedBytes, err := f.getDisk().database.EstimateDiskUsage(bounds.LowerBound, bounds.UpperBound)
	f.requireSuccess(err)
	return usedBytes
}

func (f *hostFixture) raiseFloor(floor uint64) {
	f.mutate(func(b *batch) { f.requireSuccess(b.applyStep(&diskapi.AdvanceRequest{Floor: floor})) })
	time.Sleep(time.Minute)
}

func TestLogIsTrimmedToThePreviousPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		const entryCount = 600
		name, counter := strings.Repeat("a", 8<<10), uint64(0)
		writeEntries := func() {
			for range entryCount {
				counter++
				f.write(name, record.KindTombstone, counter)
			}
		}
		start := f.readChanges(diskapi.Cursor{}, 0).Next
		writeEntries()
		atFirstPurge := f.readChanges(diskapi.Cursor{}, 0).Next
		f.raiseFloor(1)
		f.requireSuccess(f.readChanges(start, 1).Failure.Err())

		writeEntries()
		f.raiseFloor(2)
		f.restartAfterPowerLoss(memory)
		f.requireError(f.readChanges(start, 1).Failure.Err(), diskapi.ErrCursorInvalid)
		f.requireSuccess(f.readChanges(atFirstPurge, 1).Failure.Err())

		f.raiseFloor(3)
		f.raiseFloor(4)
		if usedBytes := f.measureTables(keyspaceLog); usedBytes < retainedLogBytes/2 || usedBytes > 2*retainedLogBytes {
			t.Errorf("the log's tables use %d bytes, expected about %d", usedBytes, retainedLogBytes)
		}
	})
}

func TestIdleDiskReleasesDeletedPayloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectCount = 1100
		f, _ := startVotingFixture(t)
		for index := range uint64(objectCount) {
			f.write(fmt.Sprint(index), record.KindObject, 1)
		}
		f.requireSuccess(f.getDisk().database.Flush())
		for index := range uint64(objectCount) {
			f.write(fmt.Sprint(index), record.KindTombstone, 2)
		}
		time.Sleep(time.Minute)
		requireEqual(t, "bytes of payload tables", f.measureTables(keyspacePayload), 0)
	})
}
