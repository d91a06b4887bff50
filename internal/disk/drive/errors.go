package drive

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const readAttemptCount = 3

// IgnoreNotExist returns nil if err is fs.ErrNotExist, and otherwise err.
func IgnoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// HasDamagedInode reports whether the lookup of path fails, so that only fsck can remove or replace the file (I18).
func HasDamagedInode(fileSystem vfs.FS, path string) bool {
	_, err := fileSystem.Stat(path)
	return IgnoreNotExist(err) != nil
}

// IsAbsence reports whether a read failed because its bytes do not exist.
func IsAbsence(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) }

// FindFailedRead returns the error of the operation on an existing file that caused failure, or nil.
func FindFailedRead(failure error) *fs.PathError {
	pathErr, isPathError := errors.AsType[*fs.PathError](failure)
	if !isPathError || !slices.Contains([]string{"read", "readdirent", "open", "stat"}, pathErr.Op) || errors.Is(pathErr, fs.ErrNotExist) || IsOutOfSpace(pathErr) {
		return nil
	}
	return pathErr
}

// IsDeviceError is false for a wrong owner or mode, which often affects all disks at once and which an operator can correct, and for a lack of memory.
func IsDeviceError(err error) bool {
	return !IsAbsence(err) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ENOMEM)
}

// IsUnlistable reports whether the drive repeatedly fails to list a directory.
func IsUnlistable(fileSystem vfs.FS, path string) bool {
	for range readAttemptCount {
		if _, err := fileSystem.List(path); err == nil || !IsDeviceError(err) {
			return false
		}
	}
	return true
}

// RemoveFile returns the error of the file's lookup if that fails too, so that a damaged inode counts as a failed read.
func RemoveFile(fileSystem vfs.FS, path string) error {
	err := fileSystem.Remove(path)
	if IgnoreNotExist(err) == nil {
		return err
	}
	_, lookupErr := fileSystem.Stat(path)
	return cmp.Or(IgnoreNotExist(lookupErr), err)
}

// IsUnreadable reports whether the drive fails to open a file, or repeatedly to read it at one offset.
func IsUnreadable(fileSystem vfs.FS, path string) bool {
	const readSize = 1 << 20
	file, err := fileSystem.Open(path)
	if err != nil {
		return IsDeviceError(err)
	}
	defer file.Close()
	EvictCachedPages(file)
	buffer := make([]byte, readSize)
	for offset, failureCount := int64(0), 0; failureCount < readAttemptCount; {
		if size, err := file.ReadAt(buffer, offset); err == nil {
			offset, failureCount = offset+int64(size), 0
		} else if failureCount++; !IsDeviceError(err) {
			return false
		}
	}
	return true
}

// IsOutOfSpace reports whether err is a lack of blocks, inodes or quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
