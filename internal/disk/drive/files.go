package drive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DirectoryMode is the mode of each directory that a node creates on a drive.
const DirectoryMode = 0o700

// SectorSize is the unit in which a drive loses data.
const SectorSize = 4 << 10

// CreateEmptyFile creates or truncates the file at path, and syncs nothing.
func CreateEmptyFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// CreateDirectory creates path and its missing parents, and syncs their entries.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, DirectoryMode); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// ParseFileNumbers returns the numbers that follow prefix in names, in ascending order.
func ParseFileNumbers(names []string, prefix string) (numbers []uint64) {
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, prefix+"%d", &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}
