package rpc

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pollPeerClosed = unix.POLLRDHUP

// The descriptors are non-blocking, so these calls bypass the scheduler's system call hooks, which
// wake the runtime's monitor thread after every idle period. See journal/transport.md.

func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, data)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(systemCall, descriptor uintptr, data []byte) (int, error) {
	size, _, errno := syscall.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
