package disk

import (
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/shardfiles"
	"shardwalk/internal/record"
)

func TestUnwritableShardFileStaysUntilItsReplacementIsWhole(t *testing.T) {
	var isUnwritable atomic.Bool
	f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, "-0") && isUnwritable.Load() {
			return syscall.EIO
		}
		return nil
	})), "/disk")
	f.openHost()
	f.startVoting()
	written := newWrite("a", record.KindObject, 1)
	f.requireSuccess(f.tryWriteLargeObject(written))
	isUnwritable.Store(true)
	f.requireError(f.tryRebuild(written, "DATA"), diskapi.ErrNoPayload)
	mustCall(f, diskapi.WriteSegment, diskapi.WriteSegmentRequest{Key: written.key, Segment: diskapi.SegmentID{WriteID: written.getID()}, Data: []byte("DA"), IsRebuild: true})
	requireEqual(t, "segment during the rebuild", f.readSegment(written, 0), "data")
	f.requireSuccess(f.tryRebuild(written, "DATA"))
	requireEqual(t, "segment after the rebuild", f.readSegment(written, 0), "DATA")
}

func TestPartialRebuildDoesNotHideAnEarlierGeneration(t *testing.T) {
	f, memory := startVotingFixture(t)
	written := newWrite("a", record.KindObject, 1)
	f.requireSuccess(f.tryWriteLargeObject(written))
	f.requireSuccess(memory.MkdirAll(f.getDisk().shards.GetGenerationPath(1), drive.DirectoryMode))
	f.restart()
	mustCall(f, diskapi.WriteSegment, diskapi.WriteSegmentRequest{Key: written.key, Segment: diskapi.SegmentID{WriteID: written.getID()}, Offset: 2, Data: []byte("TA"), IsRebuild: true})
	requireEqual(t, "segment during the rebuild", f.readSegment(written, 0), "data")
	f.requireSuccess(f.tryRebuild(written, "DATA"))
	f.restartAfterPowerLoss(memory)
	requireEqual(t, "segment after the rebuild", f.readSegment(written, 0), "DATA")

	oldPath := f.getDisk().shards.GetPath(0, written.getID(), 0)
	_, err := memory.Stat(oldPath)
	f.requireError(err, fs.ErrNotExist)

	// Earlier releases left such partial files.
	f.writeFile(oldPath, []byte("data"))
	f.writeFile(f.getDisk().shards.GetPath(1, written.getID(), 0), []byte("DA"))
	requireEqual(t, "segment behind a partial file", f.readSegment(written, 0), "data")
}

func TestRebuildReplacesAShardFileThatIsTooLong(t *testing.T) {
	f, _ := startVotingFixture(t)
	written := newWrite("a", record.KindObject, 1)
	f.requireSuccess(f.tryWriteLargeObject(written))
	path := f.getDisk().shards.GetPath(0, written.getID(), 0)
	f.writeFile(path, []byte("garbage"))
	for range 2 {
		f.requireSuccess(f.tryRebuild(written, "data"))
	}
	requireEqual(t, "content of the file", string(f.readFile(path)), "data")
	requireEqual(t, "missing payloads", f.host.GetStatus()[0].MissingPayloads, 0)
}

func TestReplacementThatDoesNotFitGivesWayToAnOverwrite(t *testing.T) {
	stagedSuffix := fmt.Sprint("-", uint32(shardfiles.StagedIndexBit))
	f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, stagedSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})), "/disk")
	f.openHost()
	f.startVoting()
	written := newWrite("a", record.KindObject, 1)
	f.requireSuccess(f.tryWriteLargeObject(written))
	f.getDisk().directory.badSectors.SetUnwritable(diskapi.SegmentID{WriteID: written.getID()}, true)
	f.requireError(f.tryRebuild(written, "DATA"), diskapi.ErrFull)
	// Another block was in flight, and had chosen the staged file too.
	f.getDisk().shards.PinAndWait(written.getID(), []diskapi.Segment{{Index: shardfiles.StagedIndexBit}})
	f.getDisk().shards.Unpin(written.getID(), shardfiles.UnpreparedTimeout)
	f.requireSuccess(f.tryRebuild(written, "DATA"))
	requireEqual(t, "segment after the rebuild", f.readSegment(written, 0), "DATA")
}
