package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"shardwalk/internal/cluster/rawsocket"
)

const (
	// Both sizes exceed the frame of a 128 KiB block, so that it takes one system call and one wake-up, not two.
	socketReadBytes = 132 << 10
	// socketWriteBytes is the amount of ciphertext that a blocking writer accumulates for one system call.
	socketWriteBytes = 129 << 10
)

// errInputExhausted tells crypto/tls that no more input is available now. It treats a timeout as temporary.
var errInputExhausted = os.ErrDeadlineExceeded

// socket is the net.Conn below crypto/tls. After the handshake, crypto/tls only reads and writes its
// memory buffers, and the connection decides when to make a system call and whether it may block.
type socket struct {
	net.Conn
	raw             syscall.RawConn
	isHandshakeDone bool
	// input is the received ciphertext that crypto/tls has not consumed. Only the reader goroutine uses it.
	input []byte

	// outputMutex guards output, since crypto/tls writes alerts from the reader goroutine.
	outputMutex sync.Mutex
	output      *buffer

	// The fields below belong to the goroutine that is flushing. tryWriteFunc is bound once, to avoid allocations.
	tryWriteFunc func(descriptor uintptr) bool
	unwritten    []byte
}

func newSocket(conn net.Conn) (*socket, error) {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil, errors.New("the connection is not a TCP connection")
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	result := &socket{Conn: conn, raw: raw}
	result.tryWriteFunc = func(descriptor uintptr) bool {
		// The blocking write that follows a failure reports the error.
		if size, err := rawsocket.Write(descriptor, result.unwritten); err == nil {
			result.unwritten = result.unwritten[size:]
		}
		return true
	}
	return result, nil
}

func (s *socket) Read(destination []byte) (int, error) {
	if !s.isHandshakeDone {
		return s.Conn.Read(destination)
	}
	if len(s.input) == 0 {
		return 0, errInputExhausted
	}
	size := copy(destination, s.input)
	s.input = s.input[size:]
	return size, nil
}

func (s *socket) Write(ciphertext []byte) (int, error) {
	if !s.isHandshakeDone {
		return s.Conn.Write(ciphertext)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = acquireBuffer(2 * socketWriteBytes)
	}
	s.output.data = append(s.output.data, ciphertext...)
	return len(ciphertext), nil
}

// takeOutput returns the ciphertext produced since the last call, or nil.
func (s *socket) takeOutput() *buffer {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	output := s.output
	s.output = nil
	return output
}

// tryWrite writes what the kernel accepts without blocking, and returns the remainder.
func (s *socket) tryWrite(ciphertext []byte) []byte {
	s.unwritten = ciphertext
	_ = s.raw.Write(s.tryWriteFunc) // As in tryWriteFunc.
	remainder := s.unwritten
	s.unwritten = nil
	return remainder
}

// receiveLoop sets input and calls consume for every read, until an error. It holds no buffer while it waits.
//
// The loop stays inside one RawConn.Read, which preserves readiness events between callbacks. It can
// therefore wait after a short read, where net.Conn.Read needs a second system call to get EAGAIN.
// A FIN that arrives together with data is then noticed only at the next write or TCP keep-alive probe.
func (s *socket) receiveLoop(consume func() error) error {
	var loopErr error
	err := s.raw.Read(func(descriptor uintptr) bool {
		scratch := acquireBuffer(socketReadBytes)
		defer scratch.release()
		for size := socketReadBytes; size == socketReadBytes && loopErr == nil; {
			size, loopErr = rawsocket.Read(descriptor, scratch.data[:socketReadBytes])
			switch {
			case errors.Is(loopErr, syscall.EAGAIN):
				loopErr = nil
				return false
			case errors.Is(loopErr, syscall.EINTR):
				size, loopErr = socketReadBytes, nil
			case loopErr == nil && size == 0:
				loopErr = io.EOF
			case loopErr == nil:
				s.input = scratch.data[:size]
				loopErr = consume()
				s.input = nil
			}
		}
		return loopErr != nil
	})
	return errors.Join(err, loopErr)
}

// isClosedByPeer reports whether the end of the stream has arrived, even behind unread data.
func (s *socket) isClosedByPeer() (isClosed bool) {
	_ = s.raw.Control(func(descriptor uintptr) { // The failure of a socket that is closed here has been handled.
		isClosed = rawsocket.IsClosedByPeer(descriptor)
	})
	return isClosed
}

// hasUnreadInput reports whether the kernel holds data that the reader goroutine has not yet read.
func (s *socket) hasUnreadInput() bool {
	size := 0
	_ = s.raw.Control(func(descriptor uintptr) { // A closed socket has no input.
		size, _, _ = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	})
	return size > 0
}
