package disk

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
)

// findUnreadableFile returns the path of the index file whose read caused failure, or "".
func findUnreadableFile(fileSystem vfs.FS, diskPath string, failure error) string {
	pathErr, isPathError := errors.AsType[*fs.PathError](failure)
	if !isPathError || pathErr.Op != "read" || fileSystem.PathDir(pathErr.Path) != fileSystem.PathJoin(diskPath, indexDirectory) {
		return ""
	}
	return pathErr.Path
}

// hasBadSector reports whether failure was a read error in an index file that persists, while the drive takes
// writes just before and after. Reopening cannot cure that, and healing can. A drive that fails as a whole keeps
// its index, because it may come back intact.
func hasBadSector(fileSystem vfs.FS, diskPath string, own identity, failure error) bool {
	path := findUnreadableFile(fileSystem, diskPath, failure)
	if path == "" {
		return false
	}
	const attemptCount = 2
	for range attemptCount {
		if writeIdentity(fileSystem, diskPath, own) != nil || !isUnreadable(fileSystem, path) {
			return false
		}
	}
	return writeIdentity(fileSystem, diskPath, own) == nil
}

// isUnreadable reports whether a file opens, and fails to read.
func isUnreadable(fileSystem vfs.FS, path string) bool {
	file, err := fileSystem.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	drive.EvictCachedPages(file)
	_, err = io.Copy(io.Discard, file)
	return err != nil
}
