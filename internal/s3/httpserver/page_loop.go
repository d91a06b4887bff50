package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/rawsocket"
)

// For each request, net/http starts a goroutine that waits for the client's close, and then interrupts it. That wakes
// other threads, and costs more than the signature and the token of a page together. So a connection that pages
// through a listing is hijacked, and served by one goroutine until it sends anything else (journal/decisions/listing/page-loop.md).
const (
	// minConsecutivePages keeps a connection with mixed requests from alternating between the two loops.
	minConsecutivePages = 4
	// closeCheckInterval bounds the time for which a request continues after its client has closed the connection.
	closeCheckInterval = 250 * time.Millisecond
)

// pageLoops has the hijacked connections of one server, which that no longer tracks.
type pageLoops struct {
	server *http.Server
	// handler and trackState are the server's Handler and ConnState from before install.
	handler    http.Handler
	trackState func(net.Conn, http.ConnState)
	// stopping ends when the loops must finish their requests, and aborting when they must close their connections.
	stopping, aborting context.Context
	stop, abort        context.CancelFunc
	active             sync.WaitGroup
}

func newPageLoops(server *http.Server) *pageLoops {
	l := &pageLoops{server: server, handler: server.Handler, trackState: server.ConnState}
	l.aborting, l.abort = context.WithCancel(context.Background())
	l.stopping, l.stop = context.WithCancel(l.aborting)
	return l
}

// install wraps the server's Handler and ConnState. Its connections must come from a lineLimitListener without TLS.
func (l *pageLoops) install() {
	l.server.Handler = l
	l.server.ConnState = func(connection net.Conn, state http.ConnState) {
		// A hijacked connection keeps its slot, also when it returns to the server as a new one.
		if limited := connection.(*lineLimitConnection); state == http.StateHijacked {
			limited.wasHijacked = true
		} else if state != http.StateNew || !limited.wasHijacked {
			l.trackState(connection, state)
		}
	}
}

// ServeHTTP implements http.Handler.
func (l *pageLoops) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	connection := request.Context().Value(connectionKey{}).(*lineLimitConnection)
	isPage := isPageRequest(request)
	// Unread bytes would have to follow those that the server has buffered.
	if !isPage || connection.pageCount < minConsecutivePages || len(connection.unread) > 0 || !hasSmallHeader(request) {
		l.handler.ServeHTTP(writer, request)
		if connection.pageCount++; !isPage || connection.GetRequestOwner() == "" {
			connection.pageCount = 0
		}
		return
	}
	l.active.Add(1) // The server still tracks the connection, so its Shutdown has not returned.
	defer l.active.Done()
	_, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	loop := &pageLoop{pageLoops: l, connection: connection, reader: buffers.Reader, remoteAddress: request.RemoteAddr}
	loop.response = pageResponse{connection: connection, writer: buffers.Writer, stopping: l.stopping, header: http.Header{}}
	if !loop.serveRequests(request) || !l.returnConnection(connection, buffers.Reader) {
		_ = connection.Close() // There is nothing left to send.
		l.trackState(connection, http.StateClosed)
	}
}

// returnConnection lets the server continue with the buffered bytes of reader, and reports whether it does.
func (l *pageLoops) returnConnection(connection *lineLimitConnection, reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered()) // It does not read.
	connection.unread, connection.pageCount = bytes.Clone(buffered), 0
	connection.resetLineCount()
	listener := &singleListener{connection: connection}
	_ = l.server.Serve(listener) // It returns once it has accepted the connection, or at once during a shutdown.
	return listener.isAccepted
}

// waitUntilFinished follows the server's Shutdown. It returns the error of ctx if the loops have not finished by then.
func (l *pageLoops) waitUntilFinished(ctx context.Context) error {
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
		return nil, io.EOF
	}
	l.isAccepted = true
	return l.connection, nil
}

func (l *singleListener) Close() error   { return nil }
func (l *singleListener) Addr() net.Addr { return l.connection.LocalAddr() }

// pageLoop serves one hijacked connection. It blocks on its client in two states: for the first byte of a request,
// under the server's IdleTimeout, and in a write, under the server's WriteTimeout or the deadline of the handler.
type pageLoop struct {
	*pageLoops
	connection    *lineLimitConnection
	reader        *bufio.Reader
	remoteAddress string
	response      pageResponse
	// isIdle is set between requests. A shutdown that clears it closes the connection.
	isIdle atomic.Bool
	// hasCloseCheck is set while a call of checkClose is scheduled.
	hasCloseCheck atomic.Bool
	// cancelRequest ends the context of the current request.
	cancelRequest atomic.Value
}

// serveRequests serves first and the pages after it. It returns true if the next request is for the server's own loop.
func (p *pageLoop) serveRequests(first *http.Request) (hasOtherRequest bool) {
	defer context.AfterFunc(p.aborting, func() { closeSocket(p.connection) })()
	defer context.AfterFunc(p.stopping, func() {
		if p.isIdle.Swap(false) {
			closeSocket(p.connection)
		}
	})()
	defer p.isIdle.Store(true) // It ends the checks.
	connectionContext := context.WithoutCancel(first.Context())
	for request := *first; p.serveRequest(connectionContext, &request); {
		isAuthenticated := p.connection.GetRequestOwner() != ""
		if !p.waitForRequest() {
			return false
		}
		buffered, _ := p.reader.Peek(p.reader.Buffered()) // It does not read.
		headerSize := parsePageRequest(buffered, &request)
		if headerSize == 0 || !isAuthenticated {
			return true
		}
		_, _ = p.reader.Discard(headerSize) // The bytes are buffered.
		request.RemoteAddr = p.remoteAddress
		p.trackState(p.connection, http.StateActive)
	}
	return false
}

// serveRequest passes a copy of request to the handler, and reports whether the connection can take another.
func (p *pageLoop) serveRequest(connectionContext context.Context, request *http.Request) (isReusable bool) {
	ctx, cancel := context.WithCancel(connectionContext)
	defer cancel()
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			p.server.ErrorLog.Printf("http: panic serving %s: %v\n%s", p.remoteAddress, cause, debug.Stack())
		}
	}()
	if p.connection.SetWriteDeadline(time.Now().Add(p.server.WriteTimeout)) != nil {
		return false
	}
	p.cancelRequest.Store(cancel)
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
	if socket, isTCP := p.connection.socket.(*rawsocket.Connection); isTCP && socket.Observe().IsClosed {
		p.cancelRequest.Load().(context.CancelFunc)()
	}
	p.scheduleCloseCheck()
}

// waitForRequest reports whether a request has begun, and may be served.
func (p *pageLoop) waitForRequest() bool {
	p.trackState(p.connection, http.StateIdle)
	if p.isIdle.Store(true); p.stopping.Err() != nil || p.connection.SetReadDeadline(time.Now().Add(p.server.IdleTimeout)) != nil {
		return false
	}
	_, err := p.reader.Peek(1)
	return p.isIdle.Swap(false) && err == nil
}
