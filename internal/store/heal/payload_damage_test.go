package heal

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
)

// readFaults fails operations on chosen files of node 0, until such a file is removed, replaced or, for reads, written.
type readFaults struct {
	// errnos maps a path to EIO, which fails its reads, or to another errno, which fails its opens.
	errnos sync.Map
}

func (f *readFaults) newOptions() (options testOptions) {
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		return errorfs.Wrap(replacingFS{node.FS, f}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			errno, isFaulty := f.errnos.Load(operation.Path)
			switch kind := operation.Kind; {
			case !isFaulty || node.Index != 0:
			case kind == errorfs.OpRemove || kind == errorfs.OpFileWriteAt && strings.HasPrefix(operation.Path, shardDirectory):
				f.errnos.Delete(operation.Path)
			case errno == syscall.EIO && kind == errorfs.OpFileReadAt, errno != syscall.EIO && kind == errorfs.OpOpen:
				return &fs.PathError{Op: "read", Path: operation.Path, Err: errno.(syscall.Errno)}
			}
			return nil
		}))
	}
	return options
}

// replacingFS ends the fault of a file that a rename replaces. errorfs sees only the old path.
type replacingFS struct {
	vfs.FS
	faults *readFaults
}

func (r replacingFS) Rename(oldPath, newPath string) error {
	r.faults.errnos.Delete(newPath)
	return r.FS.Rename(oldPath, newPath)
}

// addFiles makes the files under directory fail whose names start with prefix.
func (f *readFaults) addFiles(c *testCluster, directory, prefix string, errno syscall.Errno) {
	names, err := c.Nodes[0].FS.List(directory)
	c.check(err)
	for _, name := range names {
		if path := directory + "/" + name; directory == shardDirectory {
			f.addFiles(c, path, prefix, errno)
		} else if strings.HasPrefix(name, prefix) {
			f.errnos.Store(path, errno)
		}
	}
}

// None of the callers reports anything, and each reads only one of the damaged payloads.
func TestFailedReadIsCountedAndRepaired(t *testing.T) {
	t.Parallel()
	readers := map[string]func(*testCluster, record.Key, record.WriteID){
		"quorum read": func(c *testCluster, key record.Key, _ record.WriteID) {
			_, _ = diskapi.Read.Call(c.t.Context(), c.Client, 0, &diskapi.ReadRequest{Key: key, Detail: diskapi.DetailPayloadHeader})
		},
		"rebuild": func(c *testCluster, _ record.Key, id record.WriteID) {
			_, _ = diskapi.ReadPayload.Call(c.t.Context(), c.Client, 0, &diskapi.ReadPayloadRequest{WriteID: id})
		},
		"batched rebuild": func(c *testCluster, _ record.Key, id record.WriteID) {
			_, _ = diskapi.ReadPayloadHeaders.Call(c.t.Context(), c.Client, 0, &diskapi.ReadPayloadHeadersRequest{WriteIDs: []record.WriteID{id}})
		},
		"export": func(c *testCluster, _ record.Key, id record.WriteID) {
			_, err := diskapi.ExportPayloads.Call(c.t.Context(), c.Client, 0, &diskapi.ExportPayloadsRequest{WriteIDs: []record.WriteID{id}})
			c.check(err)
		},
	}
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			var faults readFaults
			runCluster(t, faults.newOptions(), func(c *testCluster) {
				sizes := []int{0, 100, 60_000}
				c.putObjects(sizes...)
				time.Sleep(5 * time.Second)
				faults.addFiles(c, indexDirectory, "payloads-", syscall.EIO)
				key, held := c.readObjectRecord(100)
				read(c, key, held.Version.WriteID)
				c.expectRepairOfFirstDisk(sizes...)
			})
		})
	}
}

func TestUnreadableShardFileIsCountedAndRepaired(t *testing.T) {
	t.Parallel()
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EACCES} {
		t.Run(errno.Error(), func(t *testing.T) {
			var faults readFaults
			runCluster(t, faults.newOptions(), func(c *testCluster) {
				c.putObjects(largeSize, largeSize+1)
				time.Sleep(5 * time.Second)
				faults.addFiles(c, shardDirectory, "", errno)
				_, held := c.readObjectRecord(largeSize)
				_, _ = diskapi.ExportSegment.Call(c.t.Context(), c.Client, 0, &diskapi.ReadSegmentRequest{Segment: diskapi.SegmentID{WriteID: held.Version.WriteID}, Size: 1})
				c.expectRepairOfFirstDisk(largeSize, largeSize+1)
			})
		})
	}
}

// expectRepairOfFirstDisk checks that disk 0 shows its failed read and blocks another disk's replacement until it is repaired.
func (c *testCluster) expectRepairOfFirstDisk(sizes ...int) {
	c.t.Helper()
	c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.StorePayload.ID}, 0)
	for range 10 {
		if err := c.services[1].ReplaceDisk(c.t.Context(), getDiskID(1)); !errors.Is(err, ErrRefused) {
			c.t.Fatalf("replacement of disk 1: expected ErrRefused, actual %v", err)
		}
		time.Sleep(300 * time.Millisecond)
	}
	if c.Nodes[0].Host.GetStatus()[0].ReadErrors == 0 {
		c.t.Error("expected a read error in the status of disk 0")
	}
	c.Network.SetFilter(nil)
	c.waitUntilReady()
	c.expectIntactPayloads(sizes...)
}

func TestSealedPayloadFileCostsOnlyItsPayloads(t *testing.T) {
	t.Parallel()
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isDeleted=%t", isDeleted), func(t *testing.T) {
			var faults readFaults
			runCluster(t, faults.newOptions(), func(c *testCluster) {
				var sizes []int
				for index := range 20 {
					sizes = append(sizes, 250_000+index)
				}
				c.putObjects(sizes...)
				c.stopNode(0)
				c.stopNode(1)
				if faults.addFiles(c, indexDirectory, "payloads-000001", syscall.EACCES); isDeleted {
					c.check(c.Nodes[0].FS.Remove(indexDirectory + "/payloads-000001.dat"))
					faults.errnos.Clear()
				}
				c.StartNode(0)
				c.waitUntilVoting(0) // A blank disk could not catch up without disk 1.
				c.StartNode(1)
				c.waitUntilReady()
				c.expectIntactPayloads(sizes...)
			})
		})
	}
}

func TestRecoveryUsesThePayloadsOfALostIndex(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		const deletedSize = 100_001
		// Only the journals have the payloads after the last large one.
		sizes := []int{100_000, largeSize, 0, 10, 20_000}
		c.putObjects(deletedSize)
		c.check(c.objects.Delete(c.t.Context(), bucketName, fmt.Sprint(deletedSize)))
		c.putObjects(sizes...)
		time.Sleep(10 * time.Millisecond)
		c.wipeNode(0)
		for _, index := range []layout.NodeIndex{1, 2} {
			c.stopNode(index)
			c.damageFiles(index, indexDirectory)
		}
		for index := range layout.NodeIndex(3) {
			c.StartNode(index)
		}
		report, err := c.services[3].RecoverSet(c.t.Context(), 0, RecoverOptions{DeleteLost: true})
		if c.check(err); len(report.Survivors) != 1 || len(report.Lost) != 0 || report.IntactCount != len(sizes) {
			c.t.Fatalf("expected 1 survivor, %d intact objects and none lost, actual report %+v", len(sizes), report)
		}
		c.waitUntilReady()
		time.Sleep(2 * time.Minute)
		c.expectIntactPayloads(sizes...)
		if _, err := c.getObject(deletedSize); err == nil {
			c.t.Error("the deleted object has returned")
		}
	})
}

// No read has found the damage, so the replacement is accepted.
func TestReplacementBesideLatentDamageLosesNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(200_000)
		c.damageInlineShard(0, 200_000)
		c.check(c.services[1].ReplaceDisk(c.t.Context(), getDiskID(1)))
		c.waitUntilReady()
		c.expectObjects(200_000)
	})
}

func TestRecoveryKeepsAnObjectWhoseShardsOnlyFailToRead(t *testing.T) {
	t.Parallel()
	var faults readFaults
	runCluster(t, faults.newOptions(), func(c *testCluster) {
		sizes := []int{200_000, largeSize}
		c.putObjects(sizes...)
		time.Sleep(5 * time.Second)
		c.wipeNode(1)
		faults.addFiles(c, indexDirectory, "payloads-", syscall.EIO)
		faults.addFiles(c, shardDirectory, "", syscall.EACCES)
		c.StartNode(1)
		c.waitUntilReady()
		report, err := c.services[3].RecoverSet(c.t.Context(), 0, RecoverOptions{DeleteLost: true})
		if c.check(err); len(report.Lost) != 2 || !report.Lost[0].HasReadErrors || !report.Lost[1].HasReadErrors {
			c.t.Errorf("expected 2 objects with read errors, actual report %+v", report)
		}
		time.Sleep(2 * time.Minute)
		faults.errnos.Clear()
		c.expectObjects(sizes...)
	})
}

func TestShardBehindADamagedHeaderIsUsed(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(200_000)
		key, held := c.readObjectRecord(200_000)
		payload, err := diskapi.ReadPayload.Call(c.t.Context(), c.Client, 0, &diskapi.ReadPayloadRequest{WriteID: held.Version.WriteID})
		c.check(err)
		payload.Header[0] ^= 1
		c.stopNode(3)
		c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.ReadPayload.ID}, 0)
		_, err = c.objects.RebuildPayload(c.t.Context(), 0, key, &held, newMask(0), []*diskapi.Payload{payload}, nil)
		c.check(err)
	})
}
