package drive

import (
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func getSystemUsage(path string) (Usage, error) {
	var volume unix.Statfs_t
	err := unix.Statfs(path, &volume)
	return Usage{
		TotalBytes: volume.Blocks * uint64(volume.Frsize), AvailableBytes: volume.Bavail * uint64(volume.Frsize),
		TotalInodes: volume.Files, AvailableInodes: volume.Ffree, FreeBytes: volume.Bfree * uint64(volume.Frsize),
		HasOnlyReservedBlocks: volume.Bavail == 0 && volume.Bfree > 0 && unix.Geteuid() != 0,
	}, err
}

// isMountPoint recognizes bind mounts too, from Linux 5.8 on.
func isMountPoint(path string) (bool, error) {
	var info unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, 0, &info) == nil && info.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return true, nil
	}
	return hasOwnDevice(path)
}

// EnableDirectIO makes the reads and writes of file bypass the page cache, if its file system and device accept
// buffers, offsets and sizes that are multiples of alignment. Otherwise it does nothing.
func EnableDirectIO(file vfs.File, alignment uint32) {
	var info unix.Statx_t
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd || unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &info) != nil {
		return
	}
	if info.Mask&unix.STATX_DIOALIGN != 0 && info.Dio_offset_align != 0 && max(info.Dio_offset_align, info.Dio_mem_align) <= alignment {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT) // After a failure the file stays buffered.
	}
}

// EvictCachedPages drops the clean pages of file from the page cache, so that the next read reaches the device.
func EvictCachedPages(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // It fails only for invalid arguments.
	}
}

// GetCreationTime returns the zero time if the file system does not record one.
func GetCreationTime(file vfs.File) (time.Time, error) {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return time.Time{}, nil
	}
	var info unix.Statx_t
	err := unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &info)
	// An old kernel lacks the call, and an old seccomp profile forbids it.
	if err == unix.ENOSYS || err == unix.EPERM || err == nil && (info.Mask&unix.STATX_BTIME == 0 || info.Btime.Sec == 0) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, os.NewSyscallError("statx", err)
	}
	return time.Unix(info.Btime.Sec, int64(info.Btime.Nsec)), nil
}

func syncFileSystem(opened *os.File) error {
	return os.NewSyscallError("syncfs", unix.Syncfs(int(opened.Fd())))
}

// GetChangeTime returns a file's ctime, or its modification time on a file system without one.
func GetChangeTime(info fs.FileInfo) time.Time {
	if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return time.Unix(status.Ctim.Unix())
	}
	return info.ModTime()
}
