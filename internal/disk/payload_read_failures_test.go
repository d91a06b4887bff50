package disk

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// delayedAbsenceFS delays the result of the next Open of an absent shard file by a second, once isArmed is set.
type delayedAbsenceFS struct {
	vfs.FS
	isArmed atomic.Bool
}

func (d *delayedAbsenceFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil && strings.Contains(name, "shardwalk-shards") && d.isArmed.Swap(false) {
		time.Sleep(time.Second)
	}
	return file, err
}

func TestAbsenceCountsAsAReadErrorOnlyWhileTheFileIsExpected(t *testing.T) {
	t.Parallel()
	for _, writer := range []string{"rebuild", "upload"} {
		t.Run(writer, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := &delayedAbsenceFS{FS: vfs.NewMem()}
				f := newHostFixture(t, fileSystem, "/disk")
				f.openHost()
				f.startVoting()
				written, method := newWrite("a", record.KindObject, 1), diskapi.Prepare
				if writer == "rebuild" {
					f.writeBack(written, 1)
					method = diskapi.StorePayload
				}
				fileSystem.isArmed.Store(true)
				readResult := make(chan error)
				go func() {
					_, err := call(f, diskapi.ReadSegment, diskapi.ReadSegmentRequest{Segment: diskapi.SegmentID{WriteID: written.getID()}, Size: 4})
					readResult <- err
				}()
				f.waitUntil("the read has failed", func() bool { return !fileSystem.isArmed.Load() })
				f.requireSuccess(f.tryWriteSegment(written, 0, 0, "data"))
				mustCall(f, method, written.newPrepare(diskapi.Segment{Size: 4}))
				f.requireError(<-readResult, diskapi.ErrNoPayload)
				requireEqual(t, "read errors after the file was stored", f.host.GetStatus()[0].ReadErrors, 0)

				f.requireSuccess(fileSystem.Remove(f.getDisk().shards.FindPath(written.getID(), 0)))
				requireEqual(t, "segment", f.readSegment(written, 0), "missing")
				requireEqual(t, "read errors after the file was lost", f.host.GetStatus()[0].ReadErrors, 1)
			})
		})
	}
}
