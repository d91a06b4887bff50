package s3api

import (
	"context"
	"net"
)

// minJoinedBytes exceeds net/http's write buffer, so that a body of this size always takes a second write.
const minJoinedBytes = 16 << 10

// WrapListener lets a Handler send a listing page over plain TCP with one system call. net/http would use
// two, for its 4 KiB buffer and for the rest, and each wakes the client (journal/page-rendering.md).
func WrapListener(listener net.Listener) net.Listener { return joiningListener{listener} }

type joiningListener struct{ net.Listener }

func (l joiningListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if connection, isTCP := accepted.(*net.TCPConn); isTCP {
		return &joiningConnection{TCPConn: connection}, err
	}
	return accepted, err
}

// joiningConnection can join two writes. Only the goroutine that serves its HTTP/1 request writes.
type joiningConnection struct {
	*net.TCPConn
	holdsNextWrite bool
	held           []byte
}

type connectionKey struct{}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// joinNextWrites must be followed by a write of at least minJoinedBytes to the response.
func joinNextWrites(ctx context.Context) {
	if connection, isJoining := ctx.Value(connectionKey{}).(*joiningConnection); isJoining {
		connection.holdsNextWrite = true
	}
}

func (c *joiningConnection) Write(data []byte) (int, error) {
	holds := c.holdsNextWrite && len(data) < minJoinedBytes/2
	if c.holdsNextWrite = false; holds {
		c.held = append(c.held, data...)
		return len(data), nil
	}
	if len(c.held) == 0 {
		return c.TCPConn.Write(data)
	}
	buffers, heldSize := net.Buffers{c.held, data}, len(c.held)
	size, err := buffers.WriteTo(c.TCPConn)
	c.held = c.held[:0]
	return max(int(size)-heldSize, 0), err
}
