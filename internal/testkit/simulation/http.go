package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"syscall"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/proxy"
)

// This file connects HTTP clients to the handlers of simulated processes. It calls them directly, without net/http's
// server and parser.

// socketBufferWrites is the number of writes of a response that succeed before the client reads.
const socketBufferWrites = 1

var errConnectionRefused = &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}

// exchange is one request on a connection of its own. It is the handler's http.ResponseWriter, and the body of the client's response.
type exchange struct {
	// clientContext ends when the client closes the connection. The handler's context ends later, as with a real
	// socket, whose close the server must first read.
	clientContext   context.Context
	closeConnection context.CancelFunc
	server          *process
	sendTime        time.Time
	// hidesClose models a load balancer that keeps its connection to the server open. I10 then holds for a client
	// that waits for liveness.MinClientTimeout.
	hidesClose bool

	header    http.Header
	response  *http.Response
	hasHeader chan struct{}
	// chunks is closed when the handler has returned. isAborted is valid from then on.
	chunks    chan []byte
	isAborted bool

	unread        []byte
	receivedBytes int64
}

// RoundTrip implements http.RoundTripper.
func (p *process) RoundTrip(request *http.Request) (*http.Response, error) {
	if p.lifetime.Err() != nil {
		return nil, errConnectionRefused
	}
	e := &exchange{server: p, header: http.Header{}, hasHeader: make(chan struct{}), chunks: make(chan []byte, socketBufferWrites)}
	e.clientContext, e.closeConnection = context.WithCancel(request.Context())
	deadline, _ := request.Context().Deadline()
	e.sendTime, e.hidesClose = time.Now(), p.scenario.hidesCloses && time.Until(deadline) > liveness.MinClientTimeout
	e.response = &http.Response{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, ContentLength: -1, Body: e, Request: request}
	go e.serve(newServerRequest(request))
	select {
	case <-e.hasHeader:
		if e.response.Header.Get(proxy.RouteHeader) == proxy.RouteBlocks {
			p.proxiedPageCount.Add(1)
		}
		return e.response, nil
	case <-e.clientContext.Done():
		return nil, e.clientContext.Err()
	case <-p.lifetime.Done():
		e.closeConnection()
		return nil, syscall.ECONNRESET
	}
}

// newServerRequest returns request as net/http's server would parse it.
func newServerRequest(request *http.Request) *http.Request {
	received := request.Clone(context.Background())
	received.Host, received.RequestURI, received.RemoteAddr = cmp.Or(request.Host, request.URL.Host), request.URL.RequestURI(), "client:1"
	received.URL.Scheme, received.URL.Host = "", ""
	received.Proto, received.ProtoMajor, received.ProtoMinor = "HTTP/1.1", 1, 1
	if received.Body == nil {
		received.Body = http.NoBody
	}
	if request.Method == http.MethodPut || request.Method == http.MethodPost {
		received.Header.Set("Content-Length", fmt.Sprint(request.ContentLength))
	}
	return received
}

func (e *exchange) serve(request *http.Request) {
	ctx, cancel := context.WithCancel(e.server.lifetime)
	defer cancel()
	defer context.AfterFunc(e.clientContext, func() {
		e.server.unpaused.waitUntilOpen(e.server.lifetime)
		if !e.hidesClose {
			time.AfterFunc(e.server.scenario.cancelDelay, cancel)
		}
	})()
	defer func() {
		failure := recover()
		if err, _ := failure.(error); failure != nil && !errors.Is(err, http.ErrAbortHandler) {
			panic(failure)
		}
		if e.isAborted = failure != nil; e.isAborted && e.response.StatusCode == 0 {
			e.closeConnection()
		} else {
			e.WriteHeader(http.StatusOK)
		}
		close(e.chunks)
	}()
	e.server.unpaused.waitUntilOpen(e.server.lifetime)
	e.server.handler.ServeHTTP(e, request.WithContext(liveness.NewContext(ctx, e)))
}

// Observe implements liveness.Observer.
func (e *exchange) Observe() liveness.Status {
	age := time.Since(e.sendTime)
	return liveness.Status{IsClosed: !e.hidesClose && e.clientContext.Err() != nil, ClientWaitTime: age, Age: age}
}

func (e *exchange) Header() http.Header { return e.header }

func (e *exchange) WriteHeader(statusCode int) {
	if e.response.StatusCode != 0 {
		return
	}
	e.server.unpaused.waitUntilOpen(e.server.lifetime)
	e.response.StatusCode, e.response.Header = statusCode, make(http.Header, len(e.header))
	for name, values := range e.header {
		e.response.Header[http.CanonicalHeaderKey(name)] = values
	}
	if length, err := strconv.ParseInt(e.header.Get("Content-Length"), 10, 64); err == nil {
		e.response.ContentLength = length
	}
	close(e.hasHeader)
}

func (e *exchange) Write(data []byte) (int, error) {
	e.WriteHeader(http.StatusOK)
	select {
	case e.chunks <- bytes.Clone(data):
		return len(data), nil
	case <-e.clientContext.Done():
	case <-e.server.lifetime.Done():
	}
	return 0, syscall.EPIPE
}

// The deadlines are longer than any schedule's stalls.
func (e *exchange) SetReadDeadline(time.Time) error  { return nil }
func (e *exchange) SetWriteDeadline(time.Time) error { return nil }
func (e *exchange) Flush()                           {}

func (e *exchange) Read(buffer []byte) (int, error) {
	if e.response.Request.Method == http.MethodHead {
		return 0, io.EOF
	}
	for len(e.unread) == 0 {
		var isOpen bool
		select {
		case e.unread, isOpen = <-e.chunks:
		case <-e.clientContext.Done():
			return 0, e.clientContext.Err()
		case <-e.server.lifetime.Done():
			return 0, syscall.ECONNRESET
		}
		if !isOpen && (e.isAborted || e.receivedBytes < e.response.ContentLength) {
			return 0, io.ErrUnexpectedEOF
		} else if !isOpen {
			return 0, io.EOF
		}
	}
	count := copy(buffer, e.unread)
	e.unread = e.unread[count:]
	e.receivedBytes += int64(count)
	return count, nil
}

func (e *exchange) Close() error {
	e.closeConnection()
	return nil
}
