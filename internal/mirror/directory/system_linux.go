package directory

import "golang.org/x/sys/unix"

func (kernel) SyncAll(descriptor int) error {
	return retryInterrupted(func() error { return unix.Syncfs(descriptor) })
}
