package drive

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// PunchHole frees size bytes of file from offset on, which then read as zeros. It does nothing if the file system cannot.
func (f *FS) PunchHole(file vfs.File, offset, size int64) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	defer f.beginOperation().end()
	if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}
