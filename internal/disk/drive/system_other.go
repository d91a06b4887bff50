//go:build !linux

package drive

import (
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func getSystemUsage(path string) (Usage, error) {
	usage, err := vfs.Default.GetDiskUsage(path)
	return Usage{TotalBytes: usage.TotalBytes, AvailableBytes: usage.AvailBytes}, err
}

func isMountPoint(path string) (bool, error) { return hasOwnDevice(path) }

// EnableDirectIO has an effect only on Linux.
func EnableDirectIO(vfs.File, uint32) {}

// EvictCachedPages has an effect only on Linux.
func EvictCachedPages(vfs.File) {}

// GetCreationTime returns the zero time, except on Linux.
func GetCreationTime(vfs.File) (time.Time, error) { return time.Time{}, nil }

func syncFileSystem(*os.File) error {
	syscall.Sync() //nolint:errcheck // Its signature differs between systems.
	return nil
}

// GetChangeTime returns a file's modification time.
func GetChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }
