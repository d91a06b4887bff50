package heal

import (
	"bytes"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/store/object"
)

// directoryFaults fails the operations in chosen directories with errno.
type directoryFaults struct {
	errno      syscall.Errno
	isReadable bool
	// directories is a set of nodeDirectory.
	directories sync.Map
}

type nodeDirectory struct {
	node *disktest.Node
	path string
}

func (f *directoryFaults) newOptions() (options testOptions) {
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		return errorfs.Wrap(&openCheckingFS{node.FS, f, node}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if kind := operation.Kind; kind == errorfs.OpMkdirAll || f.isReadable && !slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpRemove}, kind) {
				return nil
			}
			return f.checkAccess(node, operation.Path)
		}))
	}
	return options
}

// openCheckingFS fails OpenReadWrite, which errorfs does not distinguish from Open.
type openCheckingFS struct {
	vfs.FS
	faults *directoryFaults
	node   *disktest.Node
}

func (o *openCheckingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := o.faults.checkAccess(o.node, name); err != nil {
		return nil, err
	}
	return o.FS.OpenReadWrite(name, category, options...)
}

func (f *directoryFaults) checkAccess(node *disktest.Node, name string) error {
	for _, directory := range []string{name, path.Dir(name)} {
		if _, isFaulty := f.directories.Load(nodeDirectory{node, directory}); isFaulty {
			return &fs.PathError{Op: "open", Path: name, Err: f.errno}
		}
	}
	return nil
}

// addSubdirectories makes the existing subdirectories of the shard files of nodes fail.
func (f *directoryFaults) addSubdirectories(c *testCluster, nodes ...*disktest.Node) {
	for _, node := range nodes {
		names, err := node.FS.List(shardDirectory)
		c.check(err)
		for _, name := range names {
			f.directories.Store(nodeDirectory{node, path.Join(shardDirectory, name)}, true)
		}
	}
}

func TestInaccessibleShardDirectoryCostsOnlyItsShards(t *testing.T) {
	t.Parallel()
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.EIO} {
		t.Run(errno.Error(), func(t *testing.T) {
			faults := directoryFaults{errno: errno}
			runCluster(t, faults.newOptions(), func(c *testCluster) {
				sizes := []int{largeSize, largeSize + 1}
				c.putObjects(sizes...)
				time.Sleep(time.Minute)
				faults.addSubdirectories(c, c.Nodes[0])
				time.Sleep(time.Minute)
				c.waitUntilReady()
				healed := c.GetDisk(getDiskID(0))
				c.expectIntactPayloads(sizes...)
				c.putObjects(largeSize) // The superseded file cannot be removed.
				time.Sleep(time.Minute)
				if c.GetDisk(getDiskID(0)) != healed {
					c.t.Error("the disk was reopened after it had healed")
				}
				c.stopNode(0)
				c.StartNode(0)
				c.waitUntilReady()
				c.stopNode(1)
				c.expectObjects(sizes...)
			})
		})
	}
}

// A wrong owner often affects all disks, so no peer could replace a file that a disk discarded.
func TestShardDirectoriesWithWrongOwnerKeepTheirFiles(t *testing.T) {
	t.Parallel()
	for name, isReadable := range map[string]bool{"read-only": true, "inaccessible": false} {
		t.Run(name, func(t *testing.T) {
			faults := directoryFaults{errno: syscall.EACCES, isReadable: isReadable}
			runCluster(t, faults.newOptions(), func(c *testCluster) {
				c.putObjects(largeSize)
				time.Sleep(time.Minute)
				for _, node := range c.Nodes {
					for index := range 256 {
						c.check(node.FS.MkdirAll(fmt.Sprintf("%s/%02x", shardDirectory, index), 0o700))
					}
				}
				faults.addSubdirectories(c, c.Nodes...)
				// This write fails, and each disk that it reaches reopens.
				_, _ = c.objects.Put(c.t.Context(), bucketName, "first", nil, object.Body{Reader: bytes.NewReader(generateBody(largeSize)), Size: largeSize})
				time.Sleep(time.Minute)
				if c.putObjects(largeSize + 1); !isReadable {
					_, err := c.services[3].RecoverSet(c.t.Context(), 0, RecoverOptions{DeleteLost: true})
					c.check(err)
					faults.directories.Clear()
					time.Sleep(time.Minute)
				}
				c.expectObjects(largeSize, largeSize+1)
				c.waitUntilReady()
			})
		})
	}
}
