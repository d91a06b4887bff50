package directory

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// System is the system calls of a Directory, so that a test can fail each. Names are relative to a directory's descriptor.
type System interface {
	// Open follows no symbolic link.
	Open(directory int, name string, flags int, mode uint32) (descriptor int, err error)
	Close(descriptor int) error
	// Stat follows no symbolic link.
	Stat(directory int, name string, stat *unix.Stat_t) error
	StatOpen(descriptor int, stat *unix.Stat_t) error
	ReadEntries(directory *os.File, maxCount int) ([]os.DirEntry, error)
	ReadAt(descriptor int, buffer []byte, offset int64) (int, error)
	WriteAt(descriptor int, data []byte, offset int64) (int, error)
	SetTime(directory int, name string, modified unix.Timespec) error
	SetMode(directory int, name string, mode uint32) error
	MakeDirectory(directory int, name string, mode uint32) error
	Rename(oldDirectory int, oldName string, newDirectory int, newName string) error
	Unlink(directory int, name string, flags int) error
	// GetAttribute reports whether a directory has an extended attribute, and SetAttribute adds or removes it.
	GetAttribute(descriptor int, name string) (isSet bool, err error)
	SetAttribute(descriptor int, name string, isSet bool) error
	// IsLocal reports whether the file system of descriptor is known to stamp every change of a directory with this machine's clock.
	IsLocal(descriptor int) bool
	// MayLackChangeTimes reports whether the file system of descriptor may give the modification time as the change time.
	MayLackChangeTimes(descriptor int) bool
	// SyncAll makes the whole file system of descriptor durable.
	// It may do nothing unless IsLocal: the kernel does not pass it to a FUSE daemon.
	SyncAll(descriptor int) error
	// SyncFile makes one file or directory durable.
	SyncFile(descriptor int) error
	// GetFileSystemType returns the magic number of statfs, or zero if it is unknown.
	GetFileSystemType(descriptor int) uint32
	// FlushWrites waits for the write calls in progress on a file, and write-protects its memory mappings. It reports
	// its success. Every later write then sets the change time, if the file system satisfies isTrustedType.
	FlushWrites(descriptor int) bool
}

// Kernel is the real System.
var Kernel System = kernel{}

type kernel struct{}

// retryInterrupted repeats a call that a signal has interrupted, which happens on FUSE and network file systems.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); err != unix.EINTR { //nolint:errorlint // A system call wraps no error.
			return err
		}
	}
}

func (kernel) Open(directory int, name string, flags int, mode uint32) (descriptor int, err error) {
	err = retryInterrupted(func() (err error) {
		descriptor, err = unix.Openat(directory, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, mode)
		return err
	})
	return descriptor, err
}

func (kernel) Close(descriptor int) error { return unix.Close(descriptor) }

func (kernel) Stat(directory int, name string, stat *unix.Stat_t) error {
	return retryInterrupted(func() error { return unix.Fstatat(directory, name, stat, unix.AT_SYMLINK_NOFOLLOW) })
}

func (kernel) StatOpen(descriptor int, stat *unix.Stat_t) error {
	return retryInterrupted(func() error { return unix.Fstat(descriptor, stat) })
}

func (kernel) ReadEntries(directory *os.File, maxCount int) ([]os.DirEntry, error) {
	return directory.ReadDir(maxCount)
}

func (kernel) ReadAt(descriptor int, buffer []byte, offset int64) (byteCount int, err error) {
	err = retryInterrupted(func() (err error) {
		byteCount, err = unix.Pread(descriptor, buffer, offset)
		return err
	})
	return max(byteCount, 0), err
}

func (kernel) WriteAt(descriptor int, data []byte, offset int64) (byteCount int, err error) {
	err = retryInterrupted(func() (err error) {
		byteCount, err = unix.Pwrite(descriptor, data, offset)
		return err
	})
	return max(byteCount, 0), err
}

func (kernel) SetTime(directory int, name string, modified unix.Timespec) error {
	return retryInterrupted(func() error {
		return unix.UtimesNanoAt(directory, name, []unix.Timespec{modified, modified}, unix.AT_SYMLINK_NOFOLLOW)
	})
}

func (kernel) SetMode(directory int, name string, mode uint32) error {
	return retryInterrupted(func() error { return unix.Fchmodat(directory, name, mode, 0) })
}

func (kernel) MakeDirectory(directory int, name string, mode uint32) error {
	return retryInterrupted(func() error { return unix.Mkdirat(directory, name, mode) })
}

func (kernel) Rename(oldDirectory int, oldName string, newDirectory int, newName string) error {
	return retryInterrupted(func() error { return unix.Renameat(oldDirectory, oldName, newDirectory, newName) })
}

func (kernel) Unlink(directory int, name string, flags int) error {
	return retryInterrupted(func() error { return unix.Unlinkat(directory, name, flags) })
}

func (kernel) SyncFile(descriptor int) error {
	return retryInterrupted(func() error { return unix.Fsync(descriptor) })
}

// ignoreUnsupportedSync drops the error of a file system that has no sync for a descriptor, as one that is never written.
func ignoreUnsupportedSync(err error) error {
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
