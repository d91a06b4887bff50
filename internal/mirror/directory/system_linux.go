package directory

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	zfsMagic    = 0x2fc12fc1
	lustreMagic = 0x0bd00bd0
	gpfsMagic   = 0x47504653
)

var localTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, zfsMagic}

// writebackTypes keep change times, and write-protect a mapped page when they write it back, so that the next store sets them.
// tmpfs has no writeback. The type of an overlay or of FUSE does not tell which file system has the pages.
var writebackTypes = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsMagic, unix.F2FS_SUPER_MAGIC,
	unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, lustreMagic, gpfsMagic,
}

func (kernel) SyncAll(descriptor int) error {
	return retryInterrupted(func() error { return unix.Syncfs(descriptor) })
}

// getFileSystemType returns zero after a failure.
func getFileSystemType(descriptor int) uint32 {
	var stat unix.Statfs_t
	_ = unix.Fstatfs(descriptor, &stat)
	return uint32(stat.Type)
}

func (kernel) GetFileSystemType(descriptor int) uint32 { return getFileSystemType(descriptor) }

func isTrustedType(fileSystemType uint32) bool {
	return slices.Contains(writebackTypes, fileSystemType)
}

func (kernel) IsLocal(descriptor int) bool {
	return slices.Contains(localTypes, getFileSystemType(descriptor))
}

func (k kernel) FlushWrites(descriptor int) bool {
	// A buffered write holds the inode's lock, which this seek takes on ext4 and Btrfs. On XFS every read takes it.
	_, _ = unix.Seek(descriptor, 0, unix.SEEK_DATA)
	// A store to a mapped page sets the times only if the page is write-protected, which its writeback causes.
	if k.IsLocal(descriptor) { // Unlike an fsync, this sends no cache flush to the drive.
		return retryInterrupted(func() error { return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) }) == nil
	}
	// A network file system may send its pages only for an fsync.
	return ignoreUnsupportedSync(k.SyncFile(descriptor)) == nil
}

func (kernel) GetAttribute(descriptor int, name string) (bool, error) {
	err := retryInterrupted(func() error {
		_, err := unix.Fgetxattr(descriptor, name, nil)
		return err
	})
	if errors.Is(err, unix.ENODATA) {
		return false, nil
	}
	return err == nil, err
}

func (kernel) SetAttribute(descriptor int, name string, isSet bool) error {
	return retryInterrupted(func() error {
		if isSet {
			return unix.Fsetxattr(descriptor, name, []byte("1"), 0)
		}
		return unix.Fremovexattr(descriptor, name)
	})
}

func (kernel) MayLackChangeTimes(descriptor int) bool {
	return slices.Contains([]uint32{unix.FUSE_SUPER_MAGIC, unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC}, getFileSystemType(descriptor))
}
