package heal

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/testkit/slowtest"
)

const badSectorOffset = 10_000

// badSectorFS fails the reads of one byte of a file after a delay, and the sync after a write of it, until the file is replaced.
type badSectorFS struct {
	vfs.FS
	path      *atomic.Value
	readDelay time.Duration
	// failureCount counts the failed reads.
	failureCount *atomic.Int32
}

type badSectorFile struct {
	vfs.File
	owner     badSectorFS
	path      string
	isWritten bool
}

// newBadSectorOptions wraps the file system of node 0.
func newBadSectorOptions(readDelay time.Duration) (faulty *badSectorFS, options testOptions) {
	faulty = &badSectorFS{path: new(atomic.Value), readDelay: readDelay, failureCount: new(atomic.Int32)}
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		if node.Index != 0 {
			return node.FS
		}
		faulty.FS = node.FS
		return *faulty
	}
	return faulty, options
}

func (f badSectorFS) damageFirstFile(pattern string) {
	for _, listed := range listDiskFiles(f.FS, "/disk0") {
		if (fileKind{pattern: pattern}).matchesPath(listed) {
			f.path.CompareAndSwap(nil, listed)
		}
	}
}

func (f badSectorFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &badSectorFile{File: file, owner: f, path: path}, nil
}

func (f badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapFile(path, file, err)
}

func (f badSectorFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, file, err)
}

func (f badSectorFS) Rename(oldPath, newPath string) error {
	if !f.path.CompareAndSwap(newPath, "") {
		f.path.CompareAndSwap(oldPath, newPath)
	}
	return f.FS.Rename(oldPath, newPath)
}

func (f *badSectorFile) coversSector(data []byte, offset int64) bool {
	return f.owner.path.Load() == f.path && offset <= badSectorOffset && badSectorOffset < offset+int64(len(data))
}

func (f *badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.coversSector(data, offset) {
		f.owner.failureCount.Add(1)
		time.Sleep(f.owner.readDelay)
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func (f *badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	f.isWritten = f.isWritten || f.coversSector(data, offset)
	return f.File.WriteAt(data, offset)
}

func (f *badSectorFile) Sync() error {
	if f.isWritten {
		return syscall.EIO
	}
	return f.File.Sync()
}

// The delays are below the timeout of a call, above it, and above the time after which the drive counts as hung.
func TestBadSectorIsRepairedHoweverSlowlyItFails(t *testing.T) {
	t.Parallel()
	for pattern, size := range map[string]int{"shardwalk-shards/*/*": largeSize, "shardwalk-index/payloads-*": 50_000} {
		for _, readDelay := range []time.Duration{0, 12 * time.Second, 24 * time.Second} {
			t.Run(fmt.Sprint(size, "_", readDelay), func(t *testing.T) {
				faulty, options := newBadSectorOptions(readDelay)
				runCluster(t, options, func(c *testCluster) {
					c.putObjects(size)
					time.Sleep(time.Second)
					c.GetDisk(getDiskID(0)).Reopen(errKilled)
					time.Sleep(5 * time.Second)
					c.waitUntilReady()
					faulty.damageFirstFile(pattern)
					_, held := c.readObjectRecord(size)
					if c.objects.VerifyPayload(c.t.Context(), getDiskID(0), &held, nil) == nil {
						c.t.Fatalf("no read has reached the sector of %v", faulty.path.Load())
					}
					time.Sleep(2 * time.Minute)
					c.waitUntilReady()
					c.expectIntactPayloads(size)
				})
			})
		}
	}
}

func TestEveryReportOfDamageIsChecked(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		sizes := make([]int, 2*maxDamageReports)
		for index := range sizes {
			sizes[index] = 100 + index
		}
		c.putObjects(sizes...)
		var reports []func()
		for _, size := range sizes {
			c.damageInlineShard(0, size)
			key, held := c.readObjectRecord(size)
			reports = append(reports, func() { c.services[1].ReportDamage(getDiskID(0), key, held) })
		}
		for _, sendReport := range reports {
			sendReport()
		}
		time.Sleep(time.Second)
		c.waitUntilReady()
		c.expectIntactPayloads(sizes...)
	})
}

func TestRebuildResumesSoonAfterTheReadErrorsOfItsSource(t *testing.T) {
	t.Parallel()
	faulty, options := newBadSectorOptions(0)
	runCluster(t, options, func(c *testCluster) {
		c.putObjects(largeSize)
		faulty.damageFirstFile("shardwalk-shards/*/*")
		c.wipeNode(1)
		c.StartNode(1)
		time.Sleep(10 * time.Second)
		if status := c.services[1].GetStatus()[0]; status.UndecidedCount != 1 {
			c.t.Errorf("expected 1 undecided object, actual status %+v", status)
		}
		faulty.path.Store("")
		time.Sleep(15 * time.Second)
		c.expectIntactPayloads(largeSize)
	})
}

func TestRebuildWithoutASourceDoesNotKeepReadingASlowSector(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	faulty, options := newBadSectorOptions(12 * time.Second)
	runCluster(t, options, func(c *testCluster) {
		c.putObjects(largeSize)
		c.stopNode(1)
		faulty.damageFirstFile("shardwalk-shards/*/*")
		if _, err := c.getObject(largeSize); err == nil {
			c.t.Fatal("the GET did not need the sector")
		}
		time.Sleep(5 * time.Minute)
		if count := faulty.failureCount.Load(); count > 6 {
			c.t.Errorf("expected at most 6 reads of the sector, actual %d", count)
		}
		c.StartNode(1)
		time.Sleep(time.Minute)
		c.waitUntilReady()
		c.expectIntactPayloads(largeSize)
	})
}

func TestRestartDoesNotDropABacklogOfDamage(t *testing.T) {
	t.Parallel()
	var isSlow atomic.Bool
	var options testOptions
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		return errorfs.Wrap(node.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "payloads-") {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}))
	}
	runCluster(t, options, func(c *testCluster) {
		sizes := make([]int, 200)
		for index := range sizes {
			sizes[index] = 100 + index
		}
		c.putObjects(sizes...)
		var reports []func()
		for _, size := range sizes {
			c.damageInlineShard(0, size)
			key, held := c.readObjectRecord(size)
			reports = append(reports, func() { c.services[1].ReportDamage(getDiskID(0), key, held) })
		}
		isSlow.Store(true)
		for _, sendReport := range reports {
			sendReport()
		}
		time.Sleep(200 * time.Millisecond)
		isSlow.Store(false)
		c.stopNode(0)
		c.StartNode(0)
		time.Sleep(time.Minute)
		c.waitUntilReady()
		c.expectIntactPayloads(sizes...)
	})
}
