package httpserver

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// net/http bounds only the bytes of a header, but needs about 100 bytes for each line. Beyond
	// freeHeaderLines each, the requests in progress on a server have sharedHeaderLines together.
	freeHeaderLines   = 100
	sharedHeaderLines = 200_000
	handshakeTimeout  = 20 * time.Second
	// idleWriteTimeout exceeds the wait for a request. It bounds what TLS writes during that wait, such as the reply to a key update.
	idleWriteTimeout = 3 * time.Minute
)

// lineLimitListener bounds the header lines of its connections. It serves TLS itself, to see their plaintext.
type lineLimitListener struct {
	net.Listener
	// tlsConfig is nil for plain HTTP.
	tlsConfig       *tls.Config
	errorLog        *log.Logger
	sharedLineCount atomic.Int64
}

func (l *lineLimitListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &lineLimitConnection{Conn: socket, socket: socket, listener: l}
	if l.tlsConfig == nil {
		return connection, nil
	}
	connection.Conn = tls.Server(socket, l.tlsConfig)
	return tlsConnection{connection}, nil
}

// lineLimitConnection needs no mutex, because net/http changes a connection's state only between its reads.
type lineLimitConnection struct {
	net.Conn
	ownership
	socket   net.Conn
	listener *lineLimitListener
	// lineCount is that of the current request. hasLineText is set once the current line is known not to be empty.
	lineCount                     int64
	hasLineText, isHeaderComplete bool
	// hasReadDeadline is false only for the read with which net/http detects a close after the end of a request.
	hasReadDeadline atomic.Bool

	// pageCount is the number of consecutive, authenticated requests for which isPageRequest held.
	pageCount   int
	wasHijacked bool
	// unread is what a pageLoop has received and left to the server.
	unread []byte
}

func (c *lineLimitConnection) SetReadDeadline(deadline time.Time) error {
	c.hasReadDeadline.Store(!deadline.IsZero())
	return c.Conn.SetReadDeadline(deadline)
}

func (c *lineLimitConnection) Write(data []byte) (int, error) {
	return c.measureWait(c.Conn.Write, data)
}

func (c *lineLimitConnection) Read(buffer []byte) (size int, err error) {
	switch {
	case len(c.unread) > 0:
		size = copy(buffer, c.unread)
		c.unread = c.unread[size:]
	case c.hasReadDeadline.Load():
		size, err = c.measureWait(c.Conn.Read, buffer)
	default:
		size, err = c.Conn.Read(buffer)
	}
	for remaining := buffer[:size]; len(remaining) > 0 && !c.isHeaderComplete; {
		line, following, hasLineFeed := bytes.Cut(remaining, []byte("\n"))
		if remaining, c.hasLineText = following, c.hasLineText || len(bytes.TrimLeft(line, "\r")) > 0; !hasLineFeed {
			break
		} else if !c.hasLineText {
			c.isHeaderComplete = c.lineCount > 0 // Empty lines may precede a request.
		} else if c.lineCount, c.hasLineText = c.lineCount+1, false; c.lineCount > freeHeaderLines && c.listener.sharedLineCount.Add(1) > sharedHeaderLines {
			_ = c.socket.Close() // Clients retry after a close, but not after the status 400 that net/http would send.
			return 0, net.ErrClosed
		}
	}
	return size, err
}

func (c *lineLimitConnection) trackState(state http.ConnState) {
	if c.trackRequest(state); state == http.StateIdle && c.listener.tlsConfig != nil {
		_ = c.SetWriteDeadline(time.Now().Add(idleWriteTimeout)) // It fails only on a closed connection.
	}
	if c.isHeaderComplete = state == http.StateActive; !c.isHeaderComplete {
		c.resetLineCount()
	}
}

// resetLineCount makes the next byte that is read count as the first of a header.
func (c *lineLimitConnection) resetLineCount() {
	if c.lineCount > freeHeaderLines {
		c.listener.sharedLineCount.Add(freeHeaderLines - c.lineCount)
	}
	c.lineCount, c.hasLineText, c.isHeaderComplete = 0, false, false
}

// NetConn is for rawsocket.UnwrapConnection.
func (c *lineLimitConnection) NetConn() net.Conn { return c.socket }

// CloseWrite lets net/http deliver an error response before it closes a connection with unread data.
func (c *lineLimitConnection) CloseWrite() error {
	if closer, canClose := c.Conn.(interface{ CloseWrite() error }); canClose {
		return closer.CloseWrite()
	}
	return errors.ErrUnsupported
}

type tlsConnection struct{ *lineLimitConnection }

// ConnectionState performs the handshake. net/http calls it once, before its first read, to set Request.TLS.
func (c tlsConnection) ConnectionState() tls.ConnectionState {
	secured := c.Conn.(*tls.Conn)
	if err := cmp.Or(c.SetDeadline(time.Now().Add(handshakeTimeout)), secured.Handshake(), c.SetDeadline(time.Now().Add(idleWriteTimeout))); err != nil {
		if headerErr, isHeaderErr := errors.AsType[tls.RecordHeaderError](err); isHeaderErr && headerErr.Conn != nil {
			_, _ = io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		}
		c.listener.errorLog.Printf("%s%s: %v", handshakeErrorPrefix, c.RemoteAddr(), err)
	}
	return secured.ConnectionState()
}
