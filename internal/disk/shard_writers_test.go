package disk

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
)

// writebackFS fails the writeback of the data "lost", and reports that once, to the descriptor that wrote it.
type writebackFS struct {
	vfs.FS
	err       error
	openCount atomic.Int64
}

type writebackFile struct {
	vfs.File
	owner      *writebackFS
	pendingErr error
}

func (w *writebackFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.OpenReadWrite(path, category, options...)
	if err != nil || !strings.Contains(path, identity.ShardDirectory) {
		return file, err
	}
	w.openCount.Add(1)
	return &writebackFile{File: file, owner: w}, nil
}

func (f *writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	if string(data) == "lost" {
		f.pendingErr = f.owner.err
	}
	return f.File.WriteAt(data, offset)
}

func (f *writebackFile) Sync() (err error) {
	err, f.pendingErr = f.pendingErr, nil
	return err
}

func (f *writebackFile) Close() error {
	f.owner.openCount.Add(-1)
	return f.File.Close()
}

func TestFailedWritebackOfAShardFileIsNeverAcknowledged(t *testing.T) {
	t.Parallel()
	for _, writebackErr := range []error{syscall.EIO, syscall.ENOSPC} {
		for _, otherUploadCount := range []uint64{0, MinOpenFilesPerDisk} {
			for _, delay := range []time.Duration{0, time.Minute} {
				synctest.Test(t, func(t *testing.T) {
					fileSystem := &writebackFS{FS: vfs.NewMem(), err: writebackErr}
					f := newHostFixture(t, fileSystem, "/disk")
					f.options.OpenFilesPerDisk = MinOpenFilesPerDisk
					f.openHost()
					f.startVoting()
					for counter := range otherUploadCount {
						f.requireSuccess(f.tryWriteSegment(newWrite("other", record.KindObject, 2+counter), 0, 0, "data"))
					}
					requireEqual(t, "few files are open", fileSystem.openCount.Load() <= MinOpenFilesPerDisk/8, true)
					written := newWrite("a", record.KindObject, 1)
					_ = f.tryWriteSegment(written, 0, 0, "lost") // Its sender may ignore the error.
					for _, delay := range []time.Duration{delay, 2 * maxReopenDelay} {
						time.Sleep(delay)
						if d, err := f.host.GetDisk(f.host.ids[0]); err == nil {
							f.requireSuccess(d.VoteWithoutCatchUp(t.Context()))
						}
						requireEqual(t, fmt.Sprintf("%v, otherUploadCount=%d, delay=%v: is acknowledged", writebackErr, otherUploadCount, delay),
							f.tryWrite(written, diskapi.Segment{Size: 4}) == nil, false)
					}
					requireEqual(t, "openCount", fileSystem.openCount.Load(), 0)
				})
			}
		}
	}
}

func TestRebuildReplacesAnUnwritableShardFile(t *testing.T) {
	for _, failingKind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileWriteAt} {
		var isDamaged atomic.Bool
		f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !strings.Contains(operation.Path, identity.ShardDirectory) {
				return nil
			}
			if operation.Kind == errorfs.OpRename {
				isDamaged.Store(false)
			} else if operation.Kind == failingKind && strings.HasSuffix(operation.Path, "-0") && isDamaged.Load() {
				return syscall.EIO
			}
			return nil
		})), "/disk")
		f.openHost()
		f.startVoting()
		written := newWrite("a", record.KindObject, 1)
		f.requireSuccess(f.tryWriteLargeObject(written))
		isDamaged.Store(true)
		f.requireError(f.tryRebuild(written, "data"), diskapi.ErrNoPayload)
		f.requireSuccess(f.tryRebuild(written, "data"))
		requireEqual(t, "segment", f.readSegment(written, 0), "data")
	}
}
