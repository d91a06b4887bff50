package rawsocket

import (
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorCount bounds the buffers of one system call.
const maxVectorCount = 16

// writeBuffers writes some of buffers, none of which is empty, to a non-blocking socket. After a failure it returns zero.
func (c *Connection) writeBuffers(descriptor uintptr, buffers [][]byte) (size int) {
	if slices.ContainsFunc(buffers, canSplice) {
		if size, isSpliced := c.trySplice(descriptor, buffers); isSpliced {
			return size
		}
	}
	var vectors [maxVectorCount]unix.Iovec
	buffers = buffers[:min(len(buffers), len(vectors))]
	for index, buffer := range buffers {
		vectors[index].Base = &buffer[0]
		vectors[index].SetLen(len(buffer))
	}
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(len(buffers))
	writtenSize, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	if errno != 0 {
		return 0
	}
	return int(writtenSize)
}
