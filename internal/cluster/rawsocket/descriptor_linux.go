package rawsocket

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pollPeerClosed = unix.POLLRDHUP

// Read reads from a non-blocking socket.
func Read(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, data, 0)
}

// Write writes to a non-blocking socket.
func Write(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func transferBytes(systemCall, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	size, _, errno := syscall.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// getTimeSinceData returns the time since the kernel last received data on a TCP socket, or zero if that is unknown.
func getTimeSinceData(descriptor uintptr) time.Duration {
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, _ = syscall.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0) // A failure leaves info zero.
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
