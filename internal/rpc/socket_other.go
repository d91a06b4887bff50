//go:build !linux

package rpc

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const pollPeerClosed = unix.POLLHUP

func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Read(int(descriptor), data)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
