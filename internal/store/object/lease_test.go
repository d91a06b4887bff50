package object

import (
	"bytes"
	"crypto/md5"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/testkit/slowtest"
)

// freeTimeout is the time after which a disk has deleted the files that nothing needs.
const freeTimeout = 25 * time.Second

func runSmallFixture(t *testing.T, test func(*fixture)) {
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, test)
}

func countFiles(fileSystem vfs.FS, path string) (count int) {
	if info, err := fileSystem.Stat(path); err == nil && !info.IsDir() {
		return 1
	}
	names, _ := fileSystem.List(path) // A missing directory has no files.
	for _, name := range names {
		count += countFiles(fileSystem, fileSystem.PathJoin(path, name))
	}
	return count
}

func (f *fixture) expectShardFileCount(expected int) {
	f.Helper()
	for _, node := range f.Nodes {
		if actual := countFiles(node.FS, node.Paths[0]+"/shardwalk-shards"); actual != expected {
			f.Errorf("disk %d: expected %d shard files, actual %d", node.Index, expected, actual)
		}
	}
}

func TestUploadMayTakeAnHourForOneStripe(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSmallFixture(t, func(f *fixture) {
		data := newData(4 << 20)
		_, err := f.store.Put(f.Context(), testBucket, "key", nil, newHookedBody(data, func() error { time.Sleep(time.Hour); return nil }))
		f.check(err)
		f.expectContent("key", data)
	})
}

// No block is in flight during a restart, so the upload does not notice it.
func TestRestartedDisksKeepTheFilesOfAnOpenUpload(t *testing.T) {
	t.Parallel()
	runSmallFixture(t, func(f *fixture) {
		data := newData(4 << 20)
		_, err := f.store.Put(f.Context(), testBucket, "key", nil, newHookedBody(data, func() error {
			for _, node := range f.Nodes {
				time.Sleep(time.Minute)
				unsynced := node.FS
				f.StopNode(node.Index)
				node.FS = unsynced
				f.StartNode(node.Index)
			}
			return nil
		}))
		f.check(err)
		f.expectContent("key", data)
	})
}

func TestFailedUploadFreesItsSpace(t *testing.T) {
	t.Parallel()
	errBody, data := errors.New("body failed"), newData(4<<20)
	wrongDigest := newBody(data)
	wrongDigest.Finish = func([md5.Size]byte) (Checksum, error) { return Checksum{}, errBody }
	for _, body := range []Body{newHookedBody(data, func() error { time.Sleep(time.Minute); return errBody }), wrongDigest} {
		runSmallFixture(t, func(f *fixture) {
			_, err := f.store.Put(f.Context(), testBucket, "key", nil, body)
			f.expectError(err, errBody)
			f.expectShardFileCount(1)
			time.Sleep(freeTimeout)
			f.expectShardFileCount(0)
		})
	}
}

func TestDownloadOfADeletedObjectOutlastsSuccessivePartitions(t *testing.T) {
	t.Parallel()
	runSmallFixture(t, func(f *fixture) {
		data := newData(20 << 20)
		f.put("key", data)
		var readers [2]*Reader
		for index := range readers {
			var err error
			readers[index], err = f.store.Get(f.Context(), testBucket, "key", nil)
			f.check(err)
			defer readers[index].Close()
		}
		f.check(f.store.Delete(f.Context(), testBucket, "key"))
		time.Sleep(time.Second)
		readers[0].Close()
		for index := range layout.NodeIndex(2) {
			f.Network.Partition([]layout.NodeIndex{index}, []layout.NodeIndex{4})
			time.Sleep(time.Minute)
			f.Network.Heal()
		}
		var actual bytes.Buffer
		if err := copyToWriter(readers[1], &actual); err != nil || !bytes.Equal(actual.Bytes(), data) {
			f.Errorf("read %d bytes that differ, error=%v", actual.Len(), err)
		}
		time.Sleep(10 * time.Second)
		readers[1].Close()
		time.Sleep(freeTimeout)
		f.expectShardFileCount(0)
	})
}
