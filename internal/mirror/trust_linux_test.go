package mirror

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/directory"
)

var untrustedTypes = map[string]uint32{
	"FAT": unix.MSDOS_SUPER_MAGIC, "exFAT": unix.EXFAT_SUPER_MAGIC, "FUSE": unix.FUSE_SUPER_MAGIC, "tmpfs": unix.TMPFS_MAGIC,
	"ramfs": unix.RAMFS_MAGIC, "overlay": unix.OVERLAYFS_SUPER_MAGIC, "unknown": 0,
}

// typedSystem reports fileSystemType, and counts the reads of files. Its flushes succeed.
type typedSystem struct {
	directory.System
	fileSystemType uint32
	readCount      atomic.Int64
}

func (s *typedSystem) GetFileSystemType(int) uint32 { return s.fileSystemType }

func (s *typedSystem) ReadAt(descriptor int, buffer []byte, offset int64) (int, error) {
	s.readCount.Add(1)
	return s.System.ReadAt(descriptor, buffer, offset)
}

func (f *fixture) freezeOldTimes() directory.System {
	return frozenTimes{f.options.System, unix.NsecToTimespec(time.Now().Add(-time.Hour).UnixNano())}
}

// A run that takes the file system for ext4 saves and uses records as an earlier release did.
func TestOverwriteThatKeepsTheTimeIsCopiedWithoutChangeTimes(t *testing.T) {
	for name, untrusted := range untrustedTypes {
		t.Run(name, func(t *testing.T) {
			for _, typesByRun := range [][2]uint32{{untrusted, untrusted}, {unix.EXT4_SUPER_MAGIC, untrusted}, {untrusted, unix.EXT4_SUPER_MAGIC}} {
				runInDirection(t, up, func(f *fixture) {
					system := &typedSystem{System: f.freezeOldTimes()}
					f.options.System = system
					for index, content := range []string{"1111", "2222"} {
						system.fileSystemType = typesByRun[index]
						f.source.write(contents{"a": content, "b/c/d": content})
						f.sync()
						f.destination.expect(contents{"a": content, "b/c/d": content})
					}
				})
			}
		})
	}
}

// failingFlushSystem cannot protect a file's memory mappings.
type failingFlushSystem struct{ directory.System }

func (failingFlushSystem) FlushWrites(int) bool { return false }

func TestOverwriteThatKeepsTheTimeIsCopiedAfterAFailedFlush(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		f.options.System = failingFlushSystem{&typedSystem{System: f.freezeOldTimes(), fileSystemType: unix.EXT4_SUPER_MAGIC}}
		for _, content := range []string{"1111", "2222"} {
			f.source.write(contents{"a": content})
			f.sync()
			f.destination.expect(contents{"a": content})
		}
	})
}

func TestRecordsAreIgnoredOnlyForFilesOnAnUntrustedMount(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		mount := func(source, target, fileSystemType string, flags uintptr) {
			if err := unix.Mount(source, target, fileSystemType, flags, ""); err != nil {
				f.Skipf("mount %s: %v", target, err)
			}
			f.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) })
		}
		f.requireSuccess(os.Mkdir(f.source.path+"/mounted", 0o700))
		mount("ramfs", f.source.path+"/mounted", "ramfs", 0)
		f.source.write(contents{"bound": "1111", "mounted/a/b": "1111", "trusted": "1111"})
		mount(f.source.path+"/mounted/a/b", f.source.path+"/bound", "", unix.MS_BIND)
		f.options.System = f.freezeOldTimes()
		f.sync()
		// No time changes, so the run misses the write of each file whose record it uses.
		f.source.write(contents{"mounted/a/b": "2222", "trusted": "2222"})
		f.options.System = ramfsSystem{f.options.System}
		f.sync()
		f.destination.expect(contents{"bound": "2222", "mounted/a/b": "2222", "trusted": "1111"})
	})
}

// ramfsSystem reports the real type only for ramfs.
type ramfsSystem struct{ directory.System }

func (s ramfsSystem) GetFileSystemType(descriptor int) uint32 {
	if directory.Kernel.GetFileSystemType(descriptor) == unix.RAMFS_MAGIC {
		return unix.RAMFS_MAGIC
	}
	return s.System.GetFileSystemType(descriptor)
}

func TestSeededDestinationIsHashedOnceOnAnyFileSystem(t *testing.T) {
	for name, untrusted := range untrustedTypes {
		t.Run(name, func(t *testing.T) {
			runInDirection(t, down, func(f *fixture) {
				system := &typedSystem{System: f.options.System, fileSystemType: untrusted}
				f.options.System = system
				f.source.write(contents{"a": "1111"})
				f.destination.write(contents{"a": "1111"})
				for runIndex := range 2 {
					f.sync()
					if readCount := system.readCount.Swap(0); (readCount > 0) != (runIndex == 0) {
						f.Errorf("expected reads only in run 0, actual %d in run %d", readCount, runIndex)
					}
				}
			})
		})
	}
}
