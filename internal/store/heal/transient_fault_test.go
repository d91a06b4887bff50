package heal

import (
	"bytes"
	"errors"
	"io/fs"
	"path"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

// Every file of one kind is absent or unreadable on all disks during one start, for longer than any timeout.
func TestTransientFaultOnAllDisksLosesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, file := range fileKinds {
		for _, fault := range []string{"absent", "unreadable"} {
			for _, state := range file.listStoppedStates() {
				t.Run(path.Join(file.name, fault, state), func(t *testing.T) {
					t.Parallel()
					runWithDamage(t, fillLevels[0], func(r *damageRun) { r.checkTransientFault(file, fault, state) })
				})
			}
		}
	}
}

func (r *damageRun) checkTransientFault(file fileKind, fault, state string) {
	hiddenPaths := make([][]string, len(r.Nodes))
	for _, node := range r.Nodes {
		r.enterState(node.Index, state)
		for _, listed := range listDiskFiles(r.drives[node.Index], "/disk0") {
			if file.matchesPath(listed) && fault == "absent" {
				hiddenPaths[node.Index] = append(hiddenPaths[node.Index], listed)
				r.check(r.drives[node.Index].Rename(listed, "/"+path.Base(listed)))
			} else if file.matchesPath(listed) {
				r.check(r.drives[node.Index].Apply(damagefs.Unreadable, listed, 0, 1<<30))
			}
		}
	}
	for _, node := range r.Nodes {
		r.StartNode(node.Index)
	}
	time.Sleep(time.Minute)
	for _, node := range r.Nodes {
		r.stopNode(node.Index)
		r.drives[node.Index] = damagefs.New(r.drives[node.Index].FS) // The new wrapper has no unreadable sector.
		for _, hidden := range hiddenPaths[node.Index] {
			r.check(r.drives[node.Index].Rename("/"+path.Base(hidden), hidden))
		}
	}
	for _, node := range r.Nodes {
		r.StartNode(node.Index)
	}
	r.waitUntilReady()
	r.expectContent()
}

// restartWithDamagedLastWrite kills all nodes just after an overwrite, and damages it in the journals of the first damagedCount.
func (r *damageRun) restartWithDamagedLastWrite(damage damagefs.Kind, damagedCount int) {
	r.writeValue("last", "older value")
	time.Sleep(2 * time.Second)
	r.writeValue("last", lastValue)
	synctest.Wait()
	for _, node := range r.Nodes {
		if r.enterState(node.Index, "killed"); int(node.Index) < damagedCount {
			r.damageFile(node.Index, fileKind{name: "journal", pattern: "shardwalk-index/journal-*"}, damage)
		}
	}
	for _, node := range r.Nodes {
		r.StartNode(node.Index)
	}
}

func TestRecoveryGivesUpOnlyAnUnreadableLastWrite(t *testing.T) {
	t.Parallel()
	runWithDamage(t, fillLevels[0], func(r *damageRun) {
		r.restartWithDamagedLastWrite(damagefs.Unreadable, 2)
		for _, isDryRun := range []bool{true, false} {
			report, err := r.services[3].RecoverSet(r.t.Context(), 0, RecoverOptions{DryRun: isDryRun})
			if r.check(err); len(report.Survivors) != 4 || len(report.Lost) != 0 || len(report.FaultedDisks) != 2 || !report.FaultedDisks[0].KeepsRecords {
				r.t.Fatalf("isDryRun=%t: expected 4 survivors, 2 of them faulted, actual report %+v", isDryRun, report)
			}
		}
		r.waitUntilReady()
		r.expectContent()
	})
}

func TestTransientReadErrorKeepsTheLastJournalBlock(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runWithDamage(t, fillLevels[0], func(r *damageRun) {
		r.restartWithDamagedLastWrite(damagefs.Unreadable, len(r.Nodes))
		time.Sleep(5 * time.Minute)
		for _, node := range r.Nodes {
			r.stopNode(node.Index)
			r.drives[node.Index] = damagefs.New(r.drives[node.Index].FS)
			r.StartNode(node.Index)
		}
		r.waitUntilReady()
		r.expectContent()
	})
}

// Disk 1 cannot become healthy without the shard of disk 0, so the discard must not wait for Q healthy disks.
func TestDamagedIndexBesideAMissingShardHeals(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(largeSize)
		_, held := c.readObjectRecord(largeSize)
		c.stopNode(0)
		c.damageFiles(0, indexDirectory)
		c.check(c.Nodes[1].FS.Remove(listDiskFiles(c.Nodes[1].FS, shardDirectory)[0]))
		_, _ = diskapi.ReadSegment.Call(c.t.Context(), c.Client, 1, &diskapi.ReadSegmentRequest{Disk: getDiskID(1), Segment: diskapi.SegmentID{WriteID: held.Version.WriteID}, Size: 1})
		time.Sleep(5 * time.Second)
		c.StartNode(0)
		c.waitUntilReady()
		time.Sleep(2 * unrecoverableRetryInterval)
		c.expectIntactPayloads(largeSize)
	})
}

// The dry run reads the salvaged shards of faulted disks, and neither it nor a refused recovery discards anything.
func TestOnlyAConfirmedRecoveryDiscardsFaultedIndexes(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		sizes := []int{100, 220_000, largeSize}
		c.putObjects(sizes...)
		time.Sleep(time.Second)
		for _, node := range c.Nodes[:3] {
			c.stopNode(node.Index)
			for _, listed := range listDiskFiles(node.FS, indexDirectory) {
				if strings.HasPrefix(path.Base(listed), "MANIFEST-") {
					c.check(node.FS.Remove(listed))
				}
			}
		}
		for _, node := range c.Nodes[:3] {
			c.StartNode(node.Index)
		}
		for _, options := range []RecoverOptions{{DryRun: true}, {Refusal: ErrRefused}, {}} {
			time.Sleep(time.Minute)
			if _, err := c.Nodes[0].FS.Stat(indexDirectory + "-corrupt"); err == nil {
				c.t.Fatalf("the index was discarded before the recovery with options %+v", options)
			}
			report, err := c.services[3].RecoverSet(c.t.Context(), 0, options)
			if !errors.Is(err, options.Refusal) || report.IntactCount != len(sizes) || len(report.FaultedDisks) != 3 || len(report.BlankDisks) != 3 {
				c.t.Fatalf("options %+v: expected %d intact objects and 3 faulted disks, actual report %+v, error %v", options, len(sizes), report, err)
			}
		}
		c.waitUntilReady()
		c.expectObjects(sizes...)
	})
}

func TestScrubKeepsAnIndexThatIsBrieflyUnreadable(t *testing.T) {
	t.Parallel()
	var isUnreadable atomic.Bool
	options := testOptions{}
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		return errorfs.Wrap(node.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if node.Index == damagedNode && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") &&
				bytes.Contains(debug.Stack(), []byte("VerifyIndex")) && isUnreadable.Load() {
				return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
			}
			return nil
		}))
	}
	runCluster(t, options, func(c *testCluster) {
		c.writeValues("key", 10)
		bootID := c.inspectDisk(damagedNode).Head.BootID
		isUnreadable.Store(true)
		c.check(c.services[damagedNode].StartScrub(c.t.Context(), getDiskID(damagedNode)))
		time.Sleep(10 * time.Second)
		isUnreadable.Store(false)
		time.Sleep(time.Minute)
		status := c.Nodes[damagedNode].Host.GetStatus()[0]
		if actual := c.inspectDisk(damagedNode).Head.BootID; actual != bootID || status.ReadErrors == 0 {
			c.t.Fatalf("expected read errors in boot %x, actual boot %x, status %+v", bootID, actual, status)
		}
	})
}
