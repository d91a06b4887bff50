//go:build !linux

package faults

import "fmt"

// SetPacketLoss returns ErrUnsupported.
func SetPacketLoss(pid, port int, _ PacketLoss) error {
	return fmt.Errorf("%w: dropping the packets for port %d of pid %d needs Linux", ErrUnsupported, port, pid)
}
