//go:build !linux

package drive

import "github.com/cockroachdb/pebble/v2/vfs"

// PunchHole has an effect only on Linux.
func (*FS) PunchHole(vfs.File, int64, int64) error { return nil }
