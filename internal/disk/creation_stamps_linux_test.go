package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/restore"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/mounttest"
)

// stampFixture has a stopped disk with one write, on the operating system's file system.
type stampFixture struct {
	*hostFixture
	path, backupPath string
	written          testWrite
}

func newStampFixture(t *testing.T, paths ...string) *stampFixture {
	f := &stampFixture{hostFixture: newHostFixture(t, vfs.Default, paths...), path: paths[0], backupPath: filepath.Join(t.TempDir(), "backup")}
	f.openHost()
	f.startVoting()
	f.written = f.write("key", record.KindObject, 2)
	f.closeHost()
	// Creation times advance with the kernel's tick.
	time.Sleep(20 * time.Millisecond)
	return f
}

func skipWithoutCreationTimes(t *testing.T) {
	if creationTime, _ := drive.NewFS(t.Context(), vfs.Default).ReadCreationTime(t.TempDir()); creationTime.IsZero() {
		t.Skip("the temporary directory's file system records no creation times")
	}
}

func (f *stampFixture) runProgram(arguments ...string) {
	f.Helper()
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		f.Fatalf("%q: %v\n%s", arguments, err, output)
	}
}

// requireCopy opens the disk twice, because the first open must not erase the evidence, and leaves it open.
func (f *stampFixture) requireCopy(isExpected bool) {
	f.Helper()
	for range 2 {
		f.closeHost()
		f.openHost()
		requireEqual(f, "IsCopy", f.getDisk().inspectRecovery().IsCopy, isExpected)
	}
}

// removeStopFiles leaves the files of a killed disk.
func (f *stampFixture) removeStopFiles() {
	f.runProgram("sh", "-c", `rm -f "$0"/stopped-* "$0"/file-list`, filepath.Join(f.path, identity.IndexDirectory))
}

// rotateManifestMarker has the effect of Pebble's rotation of its MANIFEST on the marker, in a disk that is then killed.
func (f *stampFixture) rotateManifestMarker() {
	paths, err := filepath.Glob(filepath.Join(f.path, identity.IndexDirectory, indexfs.ManifestMarkerPrefix+"*"))
	f.requireSuccess(err)
	number := drive.ParseFileNumbers([]string{filepath.Base(paths[0])}, indexfs.ManifestMarkerPrefix)[0]
	time.Sleep(20 * time.Millisecond)
	f.requireSuccess(errors.Join(os.WriteFile(strings.Replace(paths[0], fmt.Sprintf("%06d", number), fmt.Sprintf("%06d", number+1), 1), nil, 0o600), os.Remove(paths[0])))
	f.removeStopFiles()
}

func TestCopiedDirectoryIsACopyUntilItIsAdopted(t *testing.T) {
	t.Parallel()
	skipWithoutCreationTimes(t)
	for name, restore := range map[string]func(f *hostFixture, backupPath, path string){
		"empty_directory": restoreIntoEmptyDirectory, "unchanged_identity": restoreWithoutIdentity, "in_place": restoreInPlace,
	} {
		t.Run(name, func(t *testing.T) {
			f := newStampFixture(t, filepath.Join(t.TempDir(), "disk"))
			f.requireSuccess(os.MkdirAll(filepath.Join(f.path, identity.ShardDirectory), drive.DirectoryMode))
			f.runProgram("cp", "-a", f.path, f.backupPath)
			restore(f.hostFixture, f.backupPath, f.path)
			f.requireCopy(true)
			f.requireSuccess(f.getDisk().AdoptCopy(t.Context(), 0))
			requireEqual(t, "IsCopy after the adoption", f.getDisk().IsCopy(), false)
			f.requireCopy(false)
			f.startVoting()
			f.requireStored(f.written)
		})
	}
}

func TestOriginalDirectoryIsNoCopy(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(f *stampFixture){
		"kill": (*stampFixture).removeStopFiles, "rotated_manifest": (*stampFixture).rotateManifestMarker,
		"chown": func(f *stampFixture) { f.runProgram("chown", "-R", fmt.Sprint(os.Getuid(), ":", os.Getgid()), f.path) },
		"chmod": func(f *stampFixture) { f.runProgram("chmod", "-R", "g+r", f.path) },
		"touch": func(f *stampFixture) { f.runProgram("find", f.path, "-exec", "touch", "{}", "+") },
		"other_slot": func(f *stampFixture) {
			first, second := f.options.Paths[0], f.options.Paths[1]
			f.requireSuccess(errors.Join(os.Rename(first, first+".moved"), os.Rename(second, first), os.Rename(first+".moved", second)))
		},
		"lost_stamp": func(f *stampFixture) {
			f.runProgram("sh", "-c", `rm -f "$0"/created-*`, filepath.Join(f.path, identity.IndexDirectory))
		},
		"kill_during_the_renewal": func(f *stampFixture) {
			f.requireSuccess(os.WriteFile(filepath.Join(f.path, identity.IndexDirectory, restore.PendingStampName), nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStampFixture(t, filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second"))
			change(f)
			f.requireCopy(false)
			f.startVoting()
			f.requireStored(f.written)
		})
	}
}

// After a reboot or a remount, every time comes from the device, which has another number and mount point.
func TestRemountedDriveIsNoCopy(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		t.Run(fmt.Sprint("losesPower=", losesPower), func(t *testing.T) {
			mounttest.RunInNamespace(t, func(t *testing.T) {
				mountPoint := t.TempDir()
				volume := mounttest.MountExt4(t, mountPoint, testVolumeBytes, 8192)
				f := newStampFixture(t, filepath.Join(mountPoint, "disk"))
				f.restart()
				requireEqual(t, "stamp count", len(f.getDisk().openingStamps.Own), 1)
				if !losesPower {
					f.closeHost()
					f.runProgram("mount", "-o", "remount,ro", mountPoint)
				}
				f.options.Paths = []string{filepath.Join(cutPower(t, mountPoint, volume), "disk")}
				f.requireCopy(false)
				defer f.closeHost()
				f.startVoting()
				f.requireStored(f.written)
			})
		})
	}
}

func TestFileSystemWithoutCreationTimesHasNoCopies(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		mountPoint := t.TempDir()
		f := newStampFixture(t, filepath.Join(t.TempDir(), "disk"))
		mounttest.Mount(t, mountPoint, "-t", "ramfs", "ramfs")
		if creationTime, _ := drive.NewFS(t.Context(), vfs.Default).ReadCreationTime(mountPoint); !creationTime.IsZero() {
			t.Skip("ramfs records creation times")
		}
		f.runProgram("cp", "-a", f.path, mountPoint)
		f.options.Paths = []string{filepath.Join(mountPoint, "disk")}
		f.requireCopy(false)
		defer f.closeHost()
		f.closeHost()
		f.runProgram("chown", "-R", "0:1", mountPoint)
		f.requireCopy(false)
	})
}

// unreadableTimesFS fails the next failureCount reads of a creation time.
type unreadableTimesFS struct {
	vfs.FS
	failureCount atomic.Int64
}

func (u *unreadableTimesFS) ReadCreationTime(path string) (time.Time, error) {
	if u.failureCount.Add(-1) >= 0 {
		return time.Time{}, &fs.PathError{Op: "statx", Path: path, Err: syscall.EIO}
	}
	file, err := u.Open(path)
	if err != nil {
		return time.Time{}, err
	}
	defer file.Close()
	return drive.GetCreationTime(file)
}

func TestUnreadableCreationTimeIsRetriedAndNoMismatch(t *testing.T) {
	t.Parallel()
	skipWithoutCreationTimes(t)
	f, failing := newStampFixture(t, filepath.Join(t.TempDir(), "disk")), &unreadableTimesFS{FS: vfs.Default}
	f.options.FS = failing
	failing.failureCount.Store(1 << 30)
	f.requireCopy(false)
	f.closeHost()
	f.runProgram("cp", "-a", f.path, f.backupPath)
	f.options.Paths = []string{f.backupPath}
	failing.failureCount.Store(restore.StampReadAttemptCount - 1)
	f.requireCopy(true)
}

func TestDiskOfAnEarlierReleaseIsStampedAtItsFirstOpen(t *testing.T) {
	t.Parallel()
	skipWithoutCreationTimes(t)
	f := newStampFixture(t, filepath.Join(t.TempDir(), "disk"))
	f.runProgram("sh", "-c", `rm "$0"/created-*`, filepath.Join(f.path, identity.IndexDirectory))
	f.runProgram("cp", "-a", f.path, f.backupPath)
	f.options.Paths = []string{f.backupPath}
	f.requireCopy(false)
	f.closeHost()
	time.Sleep(20 * time.Millisecond)
	f.runProgram("cp", "-a", f.backupPath, f.backupPath+"2")
	f.options.Paths = []string{f.backupPath + "2"}
	f.requireCopy(true)
}

func TestBackupOverADiskWithARotatedManifestIsRefused(t *testing.T) {
	t.Parallel()
	skipWithoutCreationTimes(t)
	for _, flags := range []string{"-a", "-au"} {
		t.Run(flags, func(t *testing.T) {
			f := newStampFixture(t, filepath.Join(t.TempDir(), "disk"))
			f.runProgram("cp", "-a", f.path, f.backupPath)
			f.restart()
			f.write("key", record.KindTombstone, 4)
			f.closeHost()
			f.rotateManifestMarker()
			f.runProgram("cp", flags, f.backupPath+"/.", f.path)
			f.openHost()
			f.requireError(f.host.GetStatus()[0].Err, identity.ErrRefused)
		})
	}
}

// Both copies have the identity of release 0.2.0, and none of the later files that tell copies apart. The copy keeps no modification times.
func TestBackupOfVersion2OverTheSameVersionIsACopy(t *testing.T) {
	t.Parallel()
	f := newBackupFixture(t)
	f.runBoots(1)
	f.copyTree(f.memory, f.backup)
	f.runBoots(1)
	old := identity.New(testClusterID, layout.DiskID{})
	old.FormatVersion = 2
	old.Checksum = old.ComputeChecksum()
	f.copyTree(f.backup, f.memory)
	f.requireSuccess(identity.Write(f.memory, f.path, old))
	f.removeIndexFiles(f.memory, "manifest-tail", "min-marker-", "opened-", "file-list", "stopped-")
	(&stampFixture{hostFixture: f.hostFixture}).requireCopy(true)
}

// fullSyncCounter is the output of a log.
type fullSyncCounter struct{ count atomic.Int64 }

func (c *fullSyncCounter) Write(line []byte) (int, error) {
	c.count.Add(int64(bytes.Count(line, []byte(fullSyncMessage))))
	return len(line), nil
}

// Above drive.MaxSyncedEntryCount files, restore.SyncAllFiles syncs the file system, and waits for the writes of every other program.
func TestOwnFilesNeedNoSyncOfTheFileSystem(t *testing.T) {
	t.Parallel()
	skipWithoutCreationTimes(t)
	for name, reopen := range map[string]func(*stampFixture){
		"restart": func(f *stampFixture) { f.restart() },
		"kill_after_a_rotation": func(f *stampFixture) {
			f.closeHost()
			f.rotateManifestMarker()
			f.restart()
		},
		"discarded_index": func(f *stampFixture) {
			previous := f.getDisk()
			previous.ReopenBlank(errors.New("replaced by the test"))
			f.waitUntil("the disk is reopened", func() bool {
				current, err := f.host.GetDisk(layout.DiskID{})
				return err == nil && current != previous
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, counter := newStampFixture(t, filepath.Join(t.TempDir(), "disk")), new(fullSyncCounter)
			f.options.Logger = slog.New(slog.NewTextHandler(counter, &slog.HandlerOptions{Level: slog.LevelDebug}))
			f.restart()
			f.requireSuccess(f.tryWriteLargeObject(newWrite("large", record.KindObject, 4)))
			reopen(f)
			requireEqual(t, "full syncs", counter.count.Load(), 0)
			f.closeHost()
			f.runProgram("cp", "-a", f.path, f.backupPath)
			f.options.Paths = []string{f.backupPath}
			f.openHost()
			requireEqual(t, "full syncs of a copy", counter.count.Load(), 1)
		})
	}
}
