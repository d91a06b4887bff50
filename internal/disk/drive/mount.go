package drive

import (
	"path/filepath"
	"syscall"
)

// FindMountPoint returns path without symbolic links, and the innermost mount point at or above it.
func (f *FS) FindMountPoint(path string) (resolvedPath, mountPoint string, err error) {
	defer f.beginOperation().end()
	if resolvedPath, err = filepath.Abs(path); err != nil {
		return "", "", err
	}
	if resolvedPath, err = filepath.EvalSymlinks(resolvedPath); err != nil {
		return "", "", err
	}
	for mountPoint = resolvedPath; mountPoint != "/"; mountPoint = filepath.Dir(mountPoint) {
		if isFound, err := isMountPoint(mountPoint); isFound || err != nil {
			return resolvedPath, mountPoint, err
		}
	}
	return resolvedPath, mountPoint, nil
}

// hasOwnDevice reports whether path and its parent are on different file systems.
func hasOwnDevice(path string) (bool, error) {
	var own, parent syscall.Stat_t
	if err := syscall.Stat(path, &own); err != nil {
		return false, err
	}
	err := syscall.Stat(filepath.Dir(path), &parent)
	return own.Dev != parent.Dev, err
}
