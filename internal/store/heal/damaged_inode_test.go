package heal

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/disktest"
)

// damagedInodeFS fails every lookup of one path, also as the target of a rename.
type damagedInodeFS struct {
	vfs.FS
	damagedPath *atomic.Value
}

func (f damagedInodeFS) checkLookup(path string) error {
	if f.damagedPath.Load() == path {
		return &fs.PathError{Op: "open", Path: path, Err: syscall.EBADMSG}
	}
	return nil
}

func (f damagedInodeFS) Rename(oldPath, newPath string) error {
	if err := f.checkLookup(newPath); err != nil {
		return err
	}
	return f.FS.Rename(oldPath, newPath)
}

func TestFileWithADamagedInodeIsBypassed(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"shard": "shardwalk-shards/*/*", "ballast": "shardwalk-ballast/*", "obsolete_manifest": "shardwalk-index/MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			var damagedPath atomic.Value
			var options testOptions
			options.WrapFS = func(node *disktest.Node) vfs.FS {
				if node.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}); node.Index != 0 {
					return node.FS
				}
				damaged := damagedInodeFS{node.FS, &damagedPath}
				return errorfs.Wrap(damaged, errorfs.InjectorFunc(func(operation errorfs.Op) error { return damaged.checkLookup(operation.Path) }))
			}
			runCluster(t, options, func(c *testCluster) {
				c.putObjects(largeSize)
				time.Sleep(time.Second)
				for _, listed := range listDiskFiles(c.Nodes[0].FS, "/disk0") {
					if (fileKind{pattern: pattern}).matchesPath(listed) {
						damagedPath.CompareAndSwap(nil, listed)
					}
				}
				if damagedPath.Load() == nil {
					c.t.Fatalf("no file matches %s", pattern)
				}
				c.GetDisk(getDiskID(0)).Reopen(errKilled)
				time.Sleep(20 * time.Second)
				c.waitUntilReady()
				c.expectIntactPayloads(largeSize)
			})
		})
	}
}
