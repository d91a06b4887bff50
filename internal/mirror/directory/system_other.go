//go:build !linux

package directory

import "golang.org/x/sys/unix"

func (kernel) SyncAll(int) error { return unix.Sync() }

func (kernel) IsLocal(int) bool { return false }

func (kernel) GetFileSystemType(int) uint32 { return 0 }

func isTrustedType(uint32) bool { return true }

func (k kernel) FlushWrites(descriptor int) bool {
	return ignoreUnsupportedSync(k.SyncFile(descriptor)) == nil
}

func (kernel) GetAttribute(int, string) (bool, error) { return false, unix.ENOTSUP }

func (kernel) SetAttribute(int, string, bool) error { return unix.ENOTSUP }

func (kernel) MayLackChangeTimes(int) bool { return false }
