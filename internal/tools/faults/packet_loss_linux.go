package faults

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// SetPacketLoss makes the kernel drop the segments that loss selects for the sockets that process pid has on a local
// TCP port. Their peers retransmit, also after a close, so requests arrive late, as they do after a partition.
// The error is ErrUnsupported without the right to trace the process.
func SetPacketLoss(pid, port int, loss PacketLoss) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("%w: pidfd_open of pid %d: %w", ErrUnsupported, pid, err)
	}
	defer func() { _ = unix.Close(process) }()
	// A connection inherits the filter of its listener, so the second pass finds those that were accepted during the first.
	for range 2 {
		entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			number, _ := strconv.Atoi(entry.Name()) // Every name is a number.
			descriptor, err := unix.PidfdGetfd(process, number, 0)
			if errors.Is(err, unix.EBADF) {
				continue // The process has closed it.
			} else if err != nil {
				return fmt.Errorf("%w: pidfd_getfd of pid %d: %w", ErrUnsupported, pid, err)
			}
			if err := errors.Join(setSocketFilter(descriptor, port, loss), unix.Close(descriptor)); err != nil {
				return err
			}
		}
	}
	return nil
}

// setSocketFilter does nothing unless descriptor is a socket on port.
func setSocketFilter(descriptor, port int, loss PacketLoss) error {
	address, _ := unix.Getsockname(descriptor) // It fails for a descriptor that is not a socket.
	if local, isIPv4 := address.(*unix.SockaddrInet4); !isIPv4 || local.Port != port {
		return nil
	}
	const flagsOffset = 13
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: uint32(loss), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32}, // K is the number of bytes to keep.
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
