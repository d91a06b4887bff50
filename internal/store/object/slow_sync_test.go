package object

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/replication/quorum"
)

// slowSyncDrive accepts the writes of shard files at once, and delays the sync that follows them.
type slowSyncDrive struct {
	vfs.FS
	delay time.Duration
}

type slowSyncFile struct {
	vfs.File
	delay time.Duration
}

func (d slowSyncDrive) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.Contains(name, "shardwalk-shards") {
		return file, err
	}
	return slowSyncFile{file, d.delay}, nil
}

func (f slowSyncFile) Sync() error {
	time.Sleep(f.delay)
	return f.File.Sync()
}

func TestPutWaitsForASyncInProportionToItsSize(t *testing.T) {
	t.Parallel()
	shape := disktest.Options{SetSize: 4, Parity: 1, WrapFS: func(node *disktest.Node) vfs.FS { return slowSyncDrive{node.FS, 70 * time.Second} }}
	runFixture(t, shape, Options{}, func(f *fixture) {
		data := newData(36 << 20)
		f.put("key", data)
		f.expectContent("key", data)
	})
}

func TestPutStopsWaitingForTheSyncOfDisksThatGoOffline(t *testing.T) {
	t.Parallel()
	shape := disktest.Options{SetSize: 4, Parity: 1, WrapFS: func(node *disktest.Node) vfs.FS { return slowSyncDrive{node.FS, 100 * time.Second} }}
	runFixture(t, shape, Options{}, func(f *fixture) {
		defer time.Sleep(2 * time.Minute) // The syncs end.
		time.AfterFunc(10*time.Second, func() {
			for index := range f.Layout.AllDisks().All() {
				f.GetDisk(layout.DiskID{Index: index}).Reopen(errors.New("the drive does not respond"))
			}
		})
		start := time.Now()
		_, err := f.store.Put(f.Context(), testBucket, "key", nil, newBody(newData(36<<20)))
		if f.expectError(err, quorum.ErrNoQuorum); time.Since(start) > 15*time.Second {
			f.Errorf("the PUT failed only after %v", time.Since(start))
		}
	})
}
