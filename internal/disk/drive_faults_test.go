package disk

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

func skipThrottle(context.Context, int) error { return nil }

func TestFileDeletedUnderARunningDiskCountsAsLost(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"journal", "MANIFEST", indexfs.TableSuffix} {
		synctest.Test(t, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			damaged := f.getDisk()
			f.write("a", record.KindObject, 1)
			for _, path := range f.listIndexFiles(name) {
				f.requireSuccess(memory.Remove(path))
			}
			f.waitForNextBoot(damaged)
			requireEqual(t, name+": WasComplete", f.getDisk().GetState().WasComplete, false)
		})
	}
}

// hangingDrive blocks the operations under /a while isHung is set.
type hangingDrive struct {
	isHung       atomic.Bool
	blockedCount atomic.Int32
}

func newHangingFixture(t *testing.T) (*hostFixture, *hangingDrive) {
	drive := new(hangingDrive)
	f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if drive.isHung.Load() && strings.HasPrefix(operation.Path, "/a") {
			for drive.blockedCount.Add(1); drive.isHung.Load(); {
				time.Sleep(100 * time.Millisecond)
			}
		}
		return nil
	})), "/a", "/b")
	t.Cleanup(func() {
		drive.isHung.Store(false)
		time.Sleep(time.Minute)
	})
	return f, drive
}

func TestHungDriveGoesOfflineAloneAndHoldsLittle(t *testing.T) {
	t.Parallel()
	for _, requestsPerSecond := range []int{0, 1000} {
		synctest.Test(t, func(t *testing.T) {
			f, drive := newHangingFixture(t)
			f.openHost()
			f.startVoting()
			d, stored := f.getDisk(), f.write("a", record.KindObject, 1)
			time.Sleep(time.Minute)
			drive.isHung.Store(true)
			var heldBytes atomic.Int64
			const requestSize = 8 << 10
			for second := range 29 {
				for range requestsPerSecond {
					heldBytes.Add(2 * requestSize)
					d.prepare(new(newSizedWrite("b", 2, requestSize).newPrepare()), func(*diskapi.PrepareReply, error) { heldBytes.Add(-requestSize) })
					d.startSegmentWrite(&diskapi.WriteSegmentRequest{Data: make([]byte, requestSize)}, func(*diskapi.EmptyReply, error) { heldBytes.Add(-requestSize) })
				}
				if time.Sleep(time.Second); heldBytes.Load() > 40<<20 {
					t.Fatalf("after %d s, unanswered requests hold %d bytes", second, heldBytes.Load())
				}
			}
			f.host.VerifyDirectories()
			f.requireError(f.host.GetStatus()[0].Err, errHung)
			f.requireSuccess(f.host.GetStatus()[1].Err)
			if blockedCount := drive.blockedCount.Load(); blockedCount > 80 || heldBytes.Load() > 10<<20 {
				t.Fatalf("the offline disk blocks %d threads and holds %d bytes", blockedCount, heldBytes.Load())
			}
			drive.isHung.Store(false)
			f.waitForNextBoot(d)
			f.startVoting()
			f.requireStored(stored)
		})
	}
}

func TestHostStartsHealsAndStopsWithAHungDrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, hanging := newHangingFixture(t)
		f.requireSuccess(errors.Join(f.options.FS.RemoveAll("/b"), f.options.FS.MkdirAll("/b", drive.DirectoryMode)))
		hanging.isHung.Store(true)
		start := time.Now()
		host, err := OpenHost(f.options)
		f.requireSuccess(err)
		requireEqual(t, "the start took under 10 s", time.Since(start) < 10*time.Second, true)
		f.requireSuccess(host.GetStatus()[1].Err)
		time.Sleep(hangThreshold)
		f.requireError(host.GetStatus()[0].Err, errHung)
		host.Close()
	})
}

func TestLackOfFileDescriptorsIsNoDiskFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t, vfs.NewMem(), "/disk")
		var openCount atomic.Int64
		f.options.FS = errorfs.Wrap(f.options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			switch operation.Kind {
			case errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList, errorfs.OpLock:
				if openCount.Add(1)%2 == 0 {
					return syscall.EMFILE
				}
			}
			return nil
		}))
		f.openHost()
		acknowledged, err := f.runWorkload()
		f.requireSuccess(err)
		for _, written := range acknowledged {
			f.requireStored(written)
			requireEqual(t, "segment", f.readSegment(written, 0), "data")
		}
	})
}

func TestOnlyAPersistentReadErrorDiscardsTheIndex(t *testing.T) {
	t.Parallel()
	for _, failureCount := range []int64{1, 1 << 30} {
		synctest.Test(t, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			f.write("a", record.KindObject, 1)
			f.countKeys(keyspace.Record)
			f.closeHost()
			var remainingCount atomic.Int64
			remainingCount.Store(failureCount)
			f.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				_, quarantineErr := memory.Stat("/disk/" + identity.QuarantineDirectory)
				isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
				if isRead && quarantineErr != nil && strings.HasSuffix(operation.Path, indexfs.TableSuffix) && remainingCount.Add(-1) >= 0 {
					return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
				}
				return nil
			}))
			f.openHost()
			time.Sleep(time.Minute)
			_, result := f.scanNames(diskapi.ScanRequest{End: newObjectKey("z"), AllowsNonVoting: true})
			requireEqual(t, "WasComplete", result.State.WasComplete, failureCount == 1)
		})
	}
}

// The damage is in the key of a prepare from before the last checkpoint, whose commit comes after it.
func TestDamageInAnOldJournalEntryOnlyTrimsTheChangeLog(t *testing.T) {
	f, _ := startVotingFixture(t)
	start, written := f.readChanges(diskapi.Cursor{}, 0).Next, newWrite("damaged key", record.KindObject, 2)
	f.write("a", record.KindTombstone, 1)
	mustCall(f, diskapi.Prepare, written.newPrepare())
	f.countKeys(keyspace.Prepare)
	mustCall(f, diskapi.Commit, written.newCommit())
	f.closeHost()
	for _, path := range f.listIndexFiles("journal") {
		f.writeFile(path, []byte(strings.Replace(string(f.readFile(path)), "damaged key", "damaged KEY", 1)))
	}
	f.restart()
	f.requireStored(written)
	for _, limit := range []int{100, 1} {
		f.requireError(f.readChanges(start, limit).Failure.Err(), diskapi.ErrCursorInvalid)
	}
}
