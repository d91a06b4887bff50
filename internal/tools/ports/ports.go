// Package ports reserves TCP ports on the loopback address for local clusters, whose nodes stop and
// restart while other processes look for free ports.
package ports

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
)

// The range that Reserve searches. A third of it is below 16384, where the ephemeral ports of some machines begin:
// there, connections in TIME_WAIT can leave no consecutive ports free.
const (
	firstSearchedPort = 10_000
	lastSearchedPort  = 27_999
	searchCount       = 200
)

var loopbackAddress = [4]byte{127, 0, 0, 1}

// Reservation holds consecutive TCP ports until Close or the end of the process. Any process can listen on
// them, but no other Reserve returns them and the kernel does not assign them to outgoing connections.
type Reservation struct {
	FirstPort int
	sockets   []io.Closer
}

// Reserve returns portCount consecutive free ports.
func Reserve(portCount int) (*Reservation, error) {
	return reserveBetween(firstSearchedPort, lastSearchedPort, portCount)
}

func reserveBetween(firstPort, lastPort, portCount int) (_ *Reservation, err error) {
	choiceCount := lastPort - firstPort - portCount + 2
	if portCount < 1 || choiceCount < 1 {
		return nil, fmt.Errorf("port count %d is outside 1 to %d", portCount, lastPort-firstPort+1)
	}
	for range searchCount {
		reservation := &Reservation{FirstPort: firstPort + rand.IntN(choiceCount)}
		if err = reservation.acquirePorts(portCount); err == nil {
			return reservation, nil
		}
		err = errors.Join(err, reservation.Close())
	}
	return nil, fmt.Errorf("found no %d consecutive free ports between %d and %d: %w", portCount, firstPort, lastPort, err)
}

func (r *Reservation) acquirePorts(portCount int) error {
	for port := r.FirstPort; port < r.FirstPort+portCount; port++ {
		// The UDP port of the same number is the lock: it is exclusive among all users and needs no file.
		lock, err := net.ListenUDP("udp4", &net.UDPAddr{IP: loopbackAddress[:], Port: port})
		if err != nil {
			return err
		}
		r.sockets = append(r.sockets, lock)
		if err := CheckFree(port); err != nil {
			return err
		}
		// The wildcard address lets a listener bind the loopback address on BSD as well.
		socket, err := bindSocket([4]byte{}, port)
		if err != nil {
			return err
		}
		r.sockets = append(r.sockets, socket)
	}
	return nil
}

// Close releases the ports. It does nothing for a nil Reservation.
func (r *Reservation) Close() (err error) {
	if r == nil {
		return nil
	}
	for _, socket := range r.sockets {
		err = errors.Join(err, socket.Close())
	}
	r.sockets = nil
	return err
}

// CheckFree returns an error unless a process could listen on each of ports now.
func CheckFree(ports ...int) error {
	for _, port := range ports {
		socket, err := bindSocket(loopbackAddress, port)
		if err != nil {
			return err
		}
		if err := socket.Close(); err != nil {
			return err
		}
	}
	return nil
}

// bindSocket returns a TCP socket that is bound but does not listen, so it conflicts with an existing
// listener and not with a later one. A listener would: a child that is forked meanwhile keeps it open until exec.
func bindSocket(address [4]byte, port int) (io.Closer, error) {
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	socket := os.NewFile(uintptr(descriptor), fmt.Sprint("tcp port ", port))
	if err = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: address, Port: port})
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("bind tcp %s:%d: %w", net.IP(address[:]), port, err), socket.Close())
	}
	return socket, nil
}
