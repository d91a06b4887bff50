package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
)

// findFailedRead returns the error of the operation on an existing file that caused failure, or nil.
func findFailedRead(failure error) *fs.PathError {
	pathErr, isPathError := errors.AsType[*fs.PathError](failure)
	if !isPathError || !slices.Contains([]string{"read", "open", "stat"}, pathErr.Op) || errors.Is(pathErr, fs.ErrNotExist) || isOutOfSpace(pathErr) {
		return nil
	}
	return pathErr
}

// hasBadSector reports whether failure was a read error in an index file that persists, while the drive takes
// writes just before and after. Reopening cannot cure that, and healing can. A drive that fails as a whole keeps
// its index, because it may come back intact.
func hasBadSector(fileSystem *drive.FS, diskPath string, own identity, failure error) bool {
	failed := findFailedRead(failure)
	if failed == nil || fileSystem.PathDir(failed.Path) != fileSystem.PathJoin(diskPath, indexDirectory) ||
		strings.HasPrefix(fileSystem.PathBase(failed.Path), payloadFilePrefix) || !isUnreadable(fileSystem, failed.Path) {
		return false
	}
	const attemptCount = 2
	for range attemptCount {
		if replaceIdentity(fileSystem, diskPath, nil, own) != nil || !isUnreadable(fileSystem, failed.Path) {
			return false
		}
	}
	return replaceIdentity(fileSystem, diskPath, nil, own) == nil
}

// isUnreadable reports whether the drive fails to read a file. A wrong owner or mode is no damage: it often affects
// all disks at once, and an operator can correct it.
func isUnreadable(fileSystem vfs.FS, path string) bool {
	file, err := fileSystem.Open(path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission)
	}
	defer file.Close()
	drive.EvictCachedPages(file)
	_, err = io.Copy(io.Discard, file)
	return err != nil
}
