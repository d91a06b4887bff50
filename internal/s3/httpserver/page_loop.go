package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/rawsocket"
)

// For each request, net/http starts a goroutine that waits for the client's close, and then interrupts it. That wakes
// other threads, and costs more than the signature and the token of a page together. So a connection that pages
// through a listing is hijacked, and served by one goroutine until it sends anything else (journal/page-loop.md).
const (
	// minConsecutivePages keeps a connection with mixed requests from changing between the two loops.
	minConsecutivePages = 4
	// closeCheckInterval bounds the time for which a request continues after its client has closed the connection.
	closeCheckInterval = 250 * time.Millisecond
)

// isPageRequest reports whether request continues a listing, and needs none of the optional features of HTTP.
func isPageRequest(request *http.Request) bool {
	query := request.URL.RawQuery
	return request.Method == http.MethodGet && request.Proto == "HTTP/1.1" && request.Body == http.NoBody && !request.Close &&
		request.Header["Expect"] == nil && strings.HasPrefix(request.RequestURI, "/") &&
		(strings.Contains(query, "continuation-token=") || strings.Contains(query, "marker=") || strings.Contains(query, "start-after="))
}

// pageLoops has the hijacked connections of one server, which that no longer tracks.
type pageLoops struct {
	server *http.Server
	// handler is the server's, without pageLoops.
	handler http.Handler
	// trackState is the ConnState hook that knows nothing of hijacking.
	trackState func(net.Conn, http.ConnState)
	// stopping ends when the loops must finish their requests, and aborting when they must close their connections.
	stopping, aborting context.Context
	stop, abort        context.CancelFunc
	active             sync.WaitGroup
}

// installPageLoops wraps the handler and the ConnState hook of server, whose connections must come from a lineLimitListener.
func installPageLoops(server *http.Server) *pageLoops {
	l := &pageLoops{server: server, handler: server.Handler, trackState: server.ConnState}
	l.aborting, l.abort = context.WithCancel(context.Background())
	l.stopping, l.stop = context.WithCancel(l.aborting)
	server.Handler = l
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		// A hijacked connection keeps its slot, also when it returns to the server as a new one.
		if limited := getLimitedConnection(connection); state == http.StateHijacked {
			limited.wasHijacked = true
		} else if state != http.StateNew || !limited.wasHijacked {
			l.trackState(connection, state)
		}
	}
	return l
}

// ServeHTTP implements http.Handler.
func (l *pageLoops) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	limited := getLimitedConnection(request.Context().Value(connectionKey{}).(net.Conn))
	if limited.pageCount++; !isPageRequest(request) {
		limited.pageCount = 0
	}
	// Unread bytes would have to follow those that the server has buffered. A pageLoop leaves write timeouts to its handler.
	if limited.pageCount < minConsecutivePages || len(limited.unread) > 0 || l.server.WriteTimeout > 0 {
		l.handler.ServeHTTP(writer, request)
		return
	}
	l.active.Add(1) // The server still tracks the connection, so its Shutdown has not returned.
	defer l.active.Done()
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	loop := &pageLoop{pageLoops: l, connection: connection, reader: buffers.Reader, remoteAddress: request.RemoteAddr, tlsState: request.TLS}
	loop.response = pageResponse{connection: connection, writer: buffers.Writer, stopping: l.stopping, header: http.Header{}}
	if !loop.serveRequests(request) || !l.returnConnection(connection, buffers.Reader) {
		_ = connection.Close() // There is nothing left to send.
		l.trackState(connection, http.StateClosed)
	}
}

// returnConnection lets the server continue with the buffered bytes of reader, and reports whether it does.
func (l *pageLoops) returnConnection(connection net.Conn, reader *bufio.Reader) bool {
	limited := getLimitedConnection(connection)
	buffered, _ := reader.Peek(reader.Buffered()) // It does not read.
	limited.unread, limited.pageCount = bytes.Clone(buffered), 0
	limited.trackState(http.StateIdle) // The lines are counted again.
	listener := &singleListener{connection: connection}
	_ = l.server.Serve(listener) // It returns after the connection, or at once during a shutdown.
	return listener.isAccepted
}

// wait follows the server's Shutdown. It returns the error of ctx if the loops have not finished by then.
func (l *pageLoops) wait(ctx context.Context) error {
	finished := make(chan struct{})
	go func() {
		l.active.Wait()
		close(finished)
	}()
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// singleListener accepts one connection.
type singleListener struct {
	connection net.Conn
	isAccepted bool
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.connection, nil
}

func (l *singleListener) Close() error   { return nil }
func (l *singleListener) Addr() net.Addr { return l.connection.LocalAddr() }

// pageLoop serves one hijacked connection.
type pageLoop struct {
	*pageLoops
	connection    net.Conn
	reader        *bufio.Reader
	remoteAddress string
	tlsState      *tls.ConnectionState
	response      pageResponse
	// isIdle is set between requests. A shutdown that clears it closes the connection.
	isIdle atomic.Bool
	// hasCloseCheck is set while a call of checkClose is scheduled.
	hasCloseCheck atomic.Bool
	// cancel ends the context of the connection.
	cancel context.CancelFunc
	// headerSource and headerReader pass a header to http.ReadRequest without consuming it from reader.
	headerSource bytes.Reader
	headerReader *bufio.Reader
}

// serveRequests serves request and the pages after it. It returns true if the next request is for the server's own loop.
func (p *pageLoop) serveRequests(request *http.Request) (hasOtherRequest bool) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	p.cancel, p.headerReader = cancel, bufio.NewReaderSize(nil, 1<<10)
	defer context.AfterFunc(p.aborting, func() { closeSocket(p.connection) })()
	defer context.AfterFunc(p.stopping, func() {
		if p.isIdle.Swap(false) {
			closeSocket(p.connection)
		}
	})()
	defer p.isIdle.Store(true) // It ends the checks.
	for p.serveRequest(ctx, request) && p.waitForRequest() {
		if request = p.readPageRequest(); request == nil {
			return true
		}
		p.trackState(p.connection, http.StateActive)
	}
	return false
}

// serveRequest reports whether the connection can take another request.
func (p *pageLoop) serveRequest(connectionCtx context.Context, request *http.Request) (isReusable bool) {
	ctx, cancel := context.WithCancel(connectionCtx)
	defer cancel()
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			p.server.ErrorLog.Printf("http: panic serving %s: %v\n%s", p.remoteAddress, cause, debug.Stack())
		}
	}()
	p.scheduleCloseCheck()
	p.response.begin(cancel)
	p.handler.ServeHTTP(&p.response, request.WithContext(ctx))
	return p.response.finish()
}

func (p *pageLoop) scheduleCloseCheck() {
	if !p.hasCloseCheck.Swap(true) {
		time.AfterFunc(closeCheckInterval, p.checkClose)
	}
}

// checkClose cancels the active request if either side has closed the connection.
func (p *pageLoop) checkClose() {
	if p.hasCloseCheck.Store(false); p.isIdle.Load() {
		return
	}
	if socket, isTCP := rawsocket.UnwrapConnection(p.connection).(*rawsocket.Connection); !isTCP {
		return
	} else if socket.Observe().IsClosed {
		p.cancel()
		return
	}
	p.scheduleCloseCheck()
}

// waitForRequest reports whether a request has begun, and may be served.
func (p *pageLoop) waitForRequest() bool {
	p.trackState(p.connection, http.StateIdle)
	var deadline time.Time
	if p.server.IdleTimeout > 0 {
		deadline = time.Now().Add(p.server.IdleTimeout)
	}
	if p.isIdle.Store(true); p.stopping.Err() != nil || p.connection.SetReadDeadline(deadline) != nil {
		return false
	}
	_, err := p.reader.Peek(1)
	return p.isIdle.Swap(false) && err == nil
}

// readPageRequest consumes and returns a valid page request whose header has arrived whole. Otherwise it consumes
// nothing and returns nil, so that the limits, timeouts and errors of net/http apply to all other input.
func (p *pageLoop) readPageRequest() *http.Request {
	buffered, _ := p.reader.Peek(p.reader.Buffered()) // It does not read.
	header, _, isWhole := bytes.Cut(buffered, []byte("\r\n\r\n"))
	if !isWhole || !bytes.HasPrefix(header, []byte("GET /")) {
		return nil
	}
	headerSize := len(header) + len("\r\n\r\n")
	p.headerSource.Reset(buffered[:headerSize])
	p.headerReader.Reset(&p.headerSource)
	request, err := http.ReadRequest(p.headerReader)
	if err != nil || !isPageRequest(request) || request.Host == "" || strings.ContainsFunc(request.Host, isUnusualInHost) {
		return nil
	}
	// Bare line feeds may have ended the header earlier.
	if _, err := p.headerReader.Peek(1); !errors.Is(err, io.EOF) {
		return nil
	}
	for name := range request.Header { // ReadRequest refuses all other invalid bytes.
		if strings.Contains(name, " ") {
			return nil
		}
	}
	_, _ = p.reader.Discard(headerSize) // The bytes are buffered.
	request.RemoteAddr, request.TLS = p.remoteAddress, p.tlsState
	return request
}

func isUnusualInHost(character rune) bool {
	return (character|0x20 < 'a' || character|0x20 > 'z') && !strings.ContainsRune("0123456789.:-_[]", character)
}
