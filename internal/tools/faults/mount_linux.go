package faults

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func mountTmpfs(path string, sizeBytes int64, isReadOnly bool) error {
	var flags uintptr
	if isReadOnly {
		flags = unix.MS_RDONLY
	}
	if err := unix.Mount("tmpfs", path, "tmpfs", flags, fmt.Sprintf("size=%d", sizeBytes)); err != nil {
		return fmt.Errorf("%w: mount a tmpfs on %s: %w", ErrUnsupported, path, err)
	}
	return nil
}

func unmount(path string) error {
	return os.NewSyscallError("unmount "+path, unix.Unmount(path, unix.MNT_DETACH))
}
