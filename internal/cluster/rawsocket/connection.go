// Package rawsocket has what needs a socket's descriptor. Its connections report whether their client has closed
// or been silent (I10). Its Read and Write, for calls between nodes, skip the scheduler's system call hooks, which
// wake the runtime's monitor thread (journal/transport.md).
package rawsocket

import (
	"errors"
	"net"
	"syscall"
)

// Listener returns each TCP connection as a *Connection.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	tcpConnection, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return accepted, err
	}
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, accepted.Close())
	}
	return &Connection{TCPConn: tcpConnection, raw: raw}, nil
}

// Connection is a TCP connection with one writer at a time. It repeats a failed read on TCPConn, which
// reports the error in the form that callers know.
type Connection struct {
	*net.TCPConn
	raw     syscall.RawConn
	silence silenceTracker
	gather  gatherState
}

func (c *Connection) Read(buffer []byte) (int, error) {
	var size int
	var readErr error
	waitErr := c.raw.Read(func(descriptor uintptr) bool {
		size, readErr = c.silence.readSocket(descriptor, buffer)
		return !errors.Is(readErr, syscall.EAGAIN) || len(buffer) == 0
	})
	switch {
	case waitErr == nil && readErr == nil && size > 0:
		return size, nil
	case waitErr == nil && readErr != nil && !errors.Is(readErr, syscall.EINTR) && len(buffer) > 0:
		// The kernel reports a reset only once, so a repeated read would take it for the end of the stream.
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: readErr}
	}
	return c.TCPConn.Read(buffer)
}

func (c *Connection) Write(data []byte) (int, error) {
	if c.gather.stable != nil {
		c.gather.add(data)
		return len(data), nil
	}
	return c.TCPConn.Write(data)
}
