package ticket

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// This file has the request body and the response of a Session's handler.

const (
	// transferTimeout bounds the read of the rest of a body, and the write of a step.
	transferTimeout = time.Minute
	// maxStepBytes keeps the memory of a large response under the admission slot of its handler.
	maxStepBytes = 128 << 10
)

// ErrUnreadBody is the error of Session.QueryClient for a handler that ignores a large body.
var ErrUnreadBody = fmt.Errorf("the request has a body of over %d bytes", MaxRepeatableBytes)

var errEarlyResponse = fmt.Errorf("the response exceeds %d bytes before the end of the request", maxStepBytes)

// sessionBody is the body of the first request. That request is answered only once the body has ended, or the handler has returned.
type sessionBody struct {
	controller *http.ResponseController
	// readMutex guards source and is held during each read.
	readMutex sync.Mutex
	source    io.Reader
	// deadlineMutex orders each use of controller before the end of the body.
	deadlineMutex sync.Mutex
	isEnded       atomic.Bool
}

func (b *sessionBody) initialize(writer http.ResponseWriter, request *http.Request) {
	b.controller, b.source = http.NewResponseController(writer), request.Body
	if request.ContentLength == 0 {
		b.source = http.NoBody
		b.isEnded.Store(true)
	}
}

func (b *sessionBody) hasEnded() bool { return b.isEnded.Load() }

func (b *sessionBody) markEnd(rest []byte) {
	b.deadlineMutex.Lock()
	defer b.deadlineMutex.Unlock()
	b.source = bytes.NewReader(rest)
	b.isEnded.Store(true)
}

func (b *sessionBody) Read(buffer []byte) (int, error) {
	b.readMutex.Lock()
	defer b.readMutex.Unlock()
	size, err := b.source.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.markEnd(nil)
	}
	return size, err
}

// Close does nothing: net/http closes the original body.
func (b *sessionBody) Close() error { return nil }

// setDeadline has no effect after the end of the body, when the connection may be serving another request.
func (b *sessionBody) setDeadline(deadline time.Time) error {
	b.deadlineMutex.Lock()
	defer b.deadlineMutex.Unlock()
	if b.hasEnded() {
		return nil
	}
	return b.controller.SetReadDeadline(deadline)
}

// bufferRest ends the body, whose unread bytes remain readable.
func (b *sessionBody) bufferRest() error {
	b.readMutex.Lock()
	defer b.readMutex.Unlock()
	if b.hasEnded() {
		return nil
	}
	_ = b.setDeadline(time.Now().Add(transferTimeout)) // It fails only where the read does too, or needs no deadline.
	rest, err := io.ReadAll(io.LimitReader(b.source, MaxRepeatableBytes+1))
	if err != nil {
		return err
	} else if len(rest) > MaxRepeatableBytes {
		return ErrUnreadBody
	}
	b.markEnd(rest)
	return nil
}

// step is one response to a proxy. StatusCode is zero until the handler has flushed or returned, and Ticket is zero once it has returned.
type step struct {
	Ticket     Ticket
	StatusCode int
	Header     http.Header
	Body       []byte
	IsAborted  bool
}

func (s *step) writeTo(writer http.ResponseWriter) {
	if s.IsAborted {
		panic(http.ErrAbortHandler)
	}
	header, statusCode := writer.Header(), s.StatusCode
	maps.Copy(header, s.Header)
	if header[StepHeader] = []string{FinalStep}; s.Ticket.Token != "" {
		header[StepHeader] = []string{fmt.Sprintf("%s %d", s.Ticket.Token, s.Ticket.MaxUnconfirmedTime)}
	}
	if statusCode == 0 {
		statusCode = PendingStatusCode
	}
	// After a failure of either call, the proxy repeats its ticket or reports the error.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(s.Body)
}

// sessionOutput is the part of the handler's response that no step has carried yet.
type sessionOutput struct {
	statusCode int
	header     http.Header
	body       []byte
	// flushedSize counts the bytes of body before the last flush. hasFlushed is set from the first one on.
	flushedSize                       int
	hasFlushed, isFinished, isAborted bool
}

func (o *sessionOutput) takeStep() step {
	if o.isFinished {
		o.flushedSize = len(o.body)
	} else if !o.hasFlushed {
		return step{}
	}
	next := step{StatusCode: o.statusCode, Header: o.header, Body: o.body[:o.flushedSize], IsAborted: o.isAborted}
	o.body, o.flushedSize = o.body[o.flushedSize:], 0
	return next
}

// sessionWriter is the http.ResponseWriter of a Session's handler.
type sessionWriter struct {
	session *Session
	header  http.Header
}

func (w *sessionWriter) Header() http.Header { return w.header }

func (w *sessionWriter) WriteHeader(statusCode int) {
	w.session.mutex.Lock()
	defer w.session.mutex.Unlock()
	if output := &w.session.output; output.statusCode == 0 {
		output.statusCode, output.header = statusCode, w.header.Clone()
	}
}

// Write blocks while a full step waits for the proxy.
func (w *sessionWriter) Write(data []byte) (size int, err error) {
	w.WriteHeader(http.StatusOK)
	session := w.session
	for {
		session.mutex.Lock()
		addedSize := min(len(data)-size, maxStepBytes-len(session.output.body))
		session.output.body = append(session.output.body, data[size:size+addedSize]...)
		if size += addedSize; size == len(data) {
			session.mutex.Unlock()
			return size, nil
		}
		session.flushLocked()
		changed := session.changed
		session.mutex.Unlock()
		if !session.body.hasEnded() {
			return size, errEarlyResponse
		}
		select {
		case <-changed:
		case <-session.ctx.Done():
			return size, session.ctx.Err()
		}
	}
}

// Flush sends the response so far in a step of its own, as the keep-alive of a long operation needs.
func (w *sessionWriter) Flush() {
	w.WriteHeader(http.StatusOK)
	w.session.mutex.Lock()
	defer w.session.mutex.Unlock()
	w.session.flushLocked()
}

func (s *Session) flushLocked() {
	if !s.output.hasFlushed {
		delete(s.output.header, "Content-Length") // Each step has its own.
	}
	s.output.flushedSize, s.output.hasFlushed = len(s.output.body), true
	s.notifyLocked()
}

// SetReadDeadline and SetWriteDeadline are for http.ResponseController.
func (w *sessionWriter) SetReadDeadline(deadline time.Time) error {
	return w.session.body.setDeadline(deadline)
}

func (w *sessionWriter) SetWriteDeadline(time.Time) error { return nil }
