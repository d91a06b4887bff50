package drive

import (
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
)

// This file lets a new drive take the path of one whose calls never return.

var errDetached = errors.New("another drive is mounted in place of this one")

// detachedCount counts the calls of Detach. Like Pebble's table of locked names, it belongs to the process.
var detachedCount atomic.Int32

// mountPointUnescaper decodes the mount points of /etc/fstab and /proc/self/mountinfo.
var mountPointUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

// UnescapeMountPoint returns the path that a field of a mount table names.
func UnescapeMountPoint(field string) string {
	return filepath.Clean(mountPointUnescaper.Replace(field))
}

// Mount is a mounted file system. The zero value is an unknown one.
type Mount struct {
	point, device string
}

// Replaces reports whether m is another device than earlier. The parent file system of an unmounted drive is not.
func (m Mount) Replaces(earlier Mount) bool {
	return earlier != Mount{} && m.device != earlier.device && (m.point == earlier.point || !strings.HasPrefix(earlier.point, m.point))
}

// ResolveRoot follows the symbolic links in Root for FindRootMount, which must not access a drive.
func (f *FS) ResolveRoot() {
	path, err := filepath.Abs(f.Root)
	if err != nil || f.FS != vfs.Default {
		return
	}
	f.resolvedRoot.CompareAndSwap(nil, &path)
	defer f.beginOperation().end()
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		f.resolvedRoot.Store(&resolved)
	}
}

// FindRootMount returns the mount that holds Root, from the kernel's mount table.
func (f *FS) FindRootMount() (found Mount) {
	root := f.resolvedRoot.Load()
	if root == nil {
		return Mount{}
	}
	mounts, _ := procfs.GetMounts() // Without the table, the mount is unknown.
	for _, mount := range mounts {
		point := strings.TrimSuffix(UnescapeMountPoint(mount.MountPoint), "/") + "/"
		if strings.HasPrefix(*root+"/", point) && len(point) >= len(found.point) {
			found = Mount{point, mount.MajorMinorVer}
		}
	}
	return found
}

// Detach fails all further calls by path, which would reach the new drive at Root.
func (f *FS) Detach() {
	f.isDetached.Store(true)
	detachedCount.Add(1)
}

// IsDetached reports whether Detach was called.
func (f *FS) IsDetached() bool { return f.isDetached.Load() }
