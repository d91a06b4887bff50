package directory

import (
	"slices"

	"golang.org/x/sys/unix"
)

func (kernel) SyncAll(descriptor int) error {
	return retryInterrupted(func() error { return unix.Syncfs(descriptor) })
}

func (kernel) IsLocal(descriptor int) bool {
	const zfsMagic = 0x2fc12fc1
	var stat unix.Statfs_t
	localTypes := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, zfsMagic}
	return unix.Fstatfs(descriptor, &stat) == nil && slices.Contains(localTypes, uint32(stat.Type))
}
