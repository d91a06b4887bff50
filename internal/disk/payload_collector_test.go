package disk

import (
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// A batch has sealed a file of the payload log and waits for the journal, so the index has no location in that file yet.
func TestCollectorKeepsTheFileOfABatchInFlight(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var delaysNextAppend atomic.Bool
		f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "journal") && delaysNextAppend.Swap(false) {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})), "/disk")
		f.openHost()
		f.startVoting()
		written := newSizedWrite("a", 1, payloadlog.MinFileSize+100)
		delaysNextAppend.Store(true)
		var writes errgroup.Group
		writes.Go(func() error { return f.tryWrite(written) })
		synctest.Wait()
		requireEqual(t, "file count", len(f.getDisk().payloads.ListFiles()), 2)
		f.requireSuccess((&payloadCollector{disk: f.getDisk()}).runRound(0, minGarbageBytes))
		f.requireSuccess(writes.Wait())
		if size := f.measureFiles("payloads"); size < payloadlog.MinFileSize {
			t.Fatalf("the payload log has %d bytes, expected the acknowledged shard of %d", size, payloadlog.MinFileSize)
		}
		f.requireStored(written)
	})
}

// The numbers of a small log reach seven digits after a terabyte of overwrites.
func TestOpenRemovesUnlistedPayloadFiles(t *testing.T) {
	f, memory := startVotingFixture(t)
	path := f.getDisk().payloads.GetPath(1_000_000)
	f.writeFile(path, []byte("garbage"))
	f.restart()
	_, err := memory.Stat(path)
	f.requireError(err, fs.ErrNotExist)
}

// A reader opens a file between the collector's eviction and its deletion. An open file would keep its space.
func TestLateReadKeepsNoCollectedFileOpen(t *testing.T) {
	f, _ := startVotingFixture(t)
	f.requireSuccess(f.tryWrite(newSizedWrite("a", 1, payloadlog.MinFileSize+100)))
	payloads := f.getDisk().payloads
	payloads.UnlistFile(1)
	_, err := payloads.Read(payloadlog.Location{FileNumber: 1, HeaderSize: 1})
	f.requireError(err, fs.ErrNotExist)
	requireEqual(t, "open file count", payloads.GetReaders().CountFiles(), 0)
}

// simulateMillionRecords gives the disk the measurement interval of a large index.
func (f *hostFixture) simulateMillionRecords() {
	f.mutate(func(b *batch) { b.liveRecords += 1_000_000 })
}

// writeWithMetadata writes an object whose garbage estimate omits HeaderSize bytes.
func (f *hostFixture) writeWithMetadata(name string, counter uint64, headerSize int) {
	f.Helper()
	written := newWrite(name, record.KindObject, counter)
	prepare := written.newPrepare()
	prepare.Payload.Header = make([]byte, headerSize)
	mustCall(f, diskapi.Prepare, prepare)
	mustCall(f, diskapi.Commit, written.newCommit())
}

func (f *hostFixture) requirePayloadLogAtMost(maxSize int64) {
	f.Helper()
	if size := f.measureFiles("payloads"); size > maxSize {
		f.Fatalf("the payload log has %d bytes, expected at most %d", size, maxSize)
	}
}

func TestOverwrittenMetadataHasBoundedSpaceOnALargeDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const objectCount, headerSize = 500, 8 << 10
		f, _ := startVotingFixture(t)
		f.simulateMillionRecords()
		for counter := range uint64(8 * objectCount) {
			f.writeWithMetadata(fmt.Sprint(counter%objectCount), 1+counter, headerSize)
			time.Sleep(200 * time.Millisecond)
		}
		f.requirePayloadLogAtMost(4 * objectCount * headerSize)
	})
}

func TestDeletedMetadataIsFreedOnALargeDisk(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		availableBytes int64
		delay          time.Duration
	}{"idle": {smallDriveBytes / 2, 17 * time.Minute}, "full": {int64(space.ComputeReserve(smallDriveBytes)) - 16<<10, 5 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const objectCount = 200
				f, limited := startSmallDriveFixture(t)
				f.simulateMillionRecords()
				for index := range uint64(objectCount) {
					f.writeWithMetadata(fmt.Sprint(index), 1+index, 8<<10)
				}
				f.restart() // The log does not grow during this boot.
				f.requireSuccess(limited.SetCapacity(smallDriveBytes, scenario.availableBytes))
				for index := range objectCount {
					f.write(fmt.Sprint(index), record.KindTombstone, 2*objectCount)
				}
				time.Sleep(scenario.delay)
				f.requirePayloadLogAtMost(0)
			})
		})
	}
}

// A fifth of the log is deleted, which is below both garbage limits.
func TestEmptyFilesAreFreedWhenDeletesPause(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const objectCount, shardSize = 100, 100 << 10
		f, _ := startVotingFixture(t)
		f.simulateMillionRecords()
		f.writeObjects(objectCount, shardSize)
		f.restart() // The log does not grow during this boot.
		initialSize := f.measureFiles("payloads")
		for index := range objectCount / 5 {
			time.Sleep(time.Second)
			f.write(fmt.Sprint(index), record.KindTombstone, 2*objectCount)
		}
		requireEqual(t, "bytes of payload files during the deletes", f.measureFiles("payloads"), initialSize)
		time.Sleep(5 * time.Second)
		f.requirePayloadLogAtMost(initialSize - payloadlog.MinFileSize)
	})
}
