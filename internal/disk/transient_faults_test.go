package disk

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// Unless a test sets DiscardsNeedQuorum, only the disk's own evidence keeps its index.

// requireIntactAfterReopen checks that the disk comes back complete, with stored.
func (f *hostFixture) requireIntactAfterReopen(stored testWrite) {
	f.Helper()
	time.Sleep(10 * time.Second)
	requireEqual(f, "WasComplete", f.getDisk().GetState().WasComplete, true)
	f.startVoting()
	f.requireStored(stored)
}

func TestReadDuringAnUnmountKeepsTheIndex(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		// Each flush writes a table that Pebble has not opened yet.
		for counter := range uint64(3) {
			stored := f.write("a", record.KindObject, counter+1)
			f.countKeys(keyspace.Prepare)
			f.requireSuccess(memory.Rename("/disk", "/unmounted"))
			_, err := call(f, diskapi.Read, diskapi.ReadRequest{Key: stored.key})
			f.requireError(err, diskapi.ErrOffline)
			time.Sleep(3 * time.Second)
			f.requireSuccess(memory.Rename("/unmounted", "/disk"))
			f.requireIntactAfterReopen(stored)
		}
	})
}

func TestUnmountAtEachOperationOfAnOpenCreatesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for operationCount, isReached := int64(1), true; isReached && !t.Failed(); operationCount++ {
		synctest.Test(t, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			stored := f.write("a", record.KindObject, 1)
			f.closeHost()
			var remainingCount atomic.Int64
			remainingCount.Store(operationCount)
			f.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				// Only the operating system can check for the disk's directory and create another in one step.
				if operation.Kind != errorfs.OpMkdirAll && remainingCount.Add(-1) == 0 {
					return memory.Rename("/disk", "/unmounted")
				}
				return nil
			}))
			f.openHost()
			if isReached = remainingCount.Swap(-1) <= 0; !isReached {
				requireEqual(t, "an open has over 50 operations", operationCount > 50, true)
				return
			}
			time.Sleep(10 * time.Second)
			_, err := memory.Stat("/disk")
			f.requireError(err, fs.ErrNotExist)
			f.requireSuccess(memory.Rename("/unmounted", "/disk"))
			f.requireIntactAfterReopen(stored)
		})
	}
}

func TestIntermittentReadErrorsKeepTheIndex(t *testing.T) {
	t.Parallel()
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOMEM} {
		synctest.Test(t, func(t *testing.T) {
			var isFailing atomic.Bool
			var readCount atomic.Int64
			f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
				if isRead && strings.HasSuffix(operation.Path, indexfs.TableSuffix) && isFailing.Load() && readCount.Add(1)%2 == 1 {
					return &fs.PathError{Op: "read", Path: operation.Path, Err: errno}
				}
				return nil
			})), "/disk")
			f.openHost()
			f.startVoting()
			name := make([]byte, 100<<10)
			_, _ = rand.NewChaCha8([32]byte{}).Read(name) // It never fails.
			stored := f.write(string(name), record.KindValue, 1)
			f.countKeys(keyspace.Prepare)
			isFailing.Store(true)
			_, err := call(f, diskapi.Read, diskapi.ReadRequest{Key: stored.key})
			f.requireError(err, diskapi.ErrOffline)
			time.Sleep(time.Minute)
			isFailing.Store(false)
			f.requireIntactAfterReopen(stored)
		})
	}
}

func TestIdentityIsRestoredFromTheIndex(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		stored := f.write("a", record.KindObject, 1)
		f.closeHost()
		for _, name := range []string{identity.FileName, identity.BackupFileName} {
			f.requireSuccess(memory.Remove("/disk/" + name))
		}
		f.requireError(Format(memory, "/disk", testClusterID, layout.DiskID{}), fs.ErrExist)
		f.options.ClusterID = [16]byte{9}
		f.openHost()
		f.requireError(f.host.GetStatus()[0].Err, identity.ErrRefused)
		f.closeHost()
		f.options.ClusterID = testClusterID
		f.openHost()
		f.requireIntactAfterReopen(stored)
	})
}

func TestInterruptedFormatCanBeRepeated(t *testing.T) {
	f := newHostFixture(t, vfs.NewMem(), "/disk")
	for _, name := range []string{identity.FileName, identity.BackupFileName} {
		f.requireSuccess(f.options.FS.Remove("/disk/" + name))
	}
	f.requireSuccess(Format(f.options.FS, "/disk", testClusterID, layout.DiskID{}))
}

// Pebble removes the logs that it has flushed before it creates the next one.
func TestMigrationSurvivesAFailedCreationOfPebblesLog(t *testing.T) {
	options, memory := loadVersion1Disk(t)
	f := &hostFixture{TB: t, options: options}
	isPebbleLog := func(name string) bool { return strings.TrimLeft(name, "0123456789") == ".log" }
	var hasFailed atomic.Bool
	f.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate || !isPebbleLog(memory.PathBase(operation.Path)) || hasFailed.Swap(true) {
			return nil
		}
		for hasLog := true; hasLog && t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			names, _ := memory.List("/disk/" + identity.IndexDirectory) // An error ends the wait.
			hasLog = slices.ContainsFunc(names, isPebbleLog)
		}
		return syscall.EIO
	}))
	f.openHost()
	defer f.closeHost()
	f.waitUntil("the disk is online", func() bool { return f.host.GetStatus()[0].Err == nil })
	if content := f.describeContent(); !hasFailed.Load() || !strings.HasPrefix(content, "true") || !strings.Contains(content, "a/medium") {
		t.Fatalf("hasFailed=%t; the migrated disk has: %.2000s", hasFailed.Load(), content)
	}
}

func TestSalvageWaitsForATransientReadError(t *testing.T) {
	t.Parallel()
	for _, failingKind := range []errorfs.OpKind{errorfs.OpFileReadAt, errorfs.OpStat} {
		synctest.Test(t, func(t *testing.T) {
			faultEnd := time.Now().Add(8 * time.Second)
			f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == failingKind && strings.Contains(operation.Path, identity.QuarantineDirectory+"/") && time.Now().Before(faultEnd) {
					return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
				}
				return nil
			})), "/disk")
			f.options.DiscardsNeedQuorum = true
			f.openHost()
			f.startVoting()
			stored := newSizedWrite("a", 1, 20_000)
			f.requireSuccess(f.tryWrite(stored))
			f.getDisk().ReopenBlank(fs.ErrInvalid)
			time.Sleep(20 * time.Second)
			payload := mustCall(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: stored.getID()})
			requireEqual(t, "salvaged shard", string(payload.Shard), stored.getShard())
		})
	}
}

// From each file operation of a migration on, one or several fail.
func TestMigrationSurvivesATransientFaultAtEveryOperation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for index, release := range []string{"0.1.0", "0.2.0"} {
		for _, failureCount := range []int64{1, 20} {
			t.Run(fmt.Sprint(release, "/", failureCount), func(t *testing.T) {
				t.Parallel()
				options, original := loadReleaseDisk(t, release, index+1)
				migrate := func(firstFailure int64) (content string, operationCount int64) {
					synctest.Test(t, func(t *testing.T) {
						var count atomic.Int64
						f := &hostFixture{TB: t, options: options}
						f.options.DiscardsNeedQuorum = true
						f.options.FS = errorfs.Wrap(original.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
							if position := count.Add(1) - firstFailure; position >= 0 && position < failureCount && operation.Kind != errorfs.OpFileClose {
								return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
							}
							return nil
						}))
						f.openHost()
						defer f.closeHost()
						operationCount = count.Load()
						time.Sleep(time.Duration(failureCount+2) * maxReopenDelay)
						content = f.describeContent()
					})
					return content, operationCount
				}
				expected, operationCount := migrate(-failureCount)
				requireEqual(t, "a migration has over 100 operations", operationCount > 100, true)
				for firstFailure := range operationCount {
					if actual, _ := migrate(firstFailure); actual != expected {
						t.Fatalf("firstFailure=%d: expected %.2000s, actual %.2000s", firstFailure, expected, actual)
					}
				}
			})
		}
	}
}
