package s3api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/rawsocket"
	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api/admission"
)

const (
	// A client is stalled for as long as the server has been blocked on it since it last
	// transferred minProgressBytes. Counting bytes, not calls, catches a client that sends a byte at a time.
	minProgressBytes = 32 << 10
	stallTimeout     = 60 * time.Second
	// A proxy applies stallTimeout to its own client. Its kernel may open a large receive window only after megabytes were read.
	proxiedStallTimeout = time.Hour
	// While other requests wait for its slot or buffer, a client may stall for evictionStallTime, or for uploadStallTime
	// in a large upload, plus the time for which it has made progress, up to maxEvictionStallTime. A large download
	// gets that maximum at once, because a receiver opens its TCP window only after it has read hundreds of KiB.
	evictionStallTime    = time.Second
	uploadStallTime      = 2 * time.Second
	maxEvictionStallTime = 10 * time.Second
	// maxWriteBytes divides large writes, so that each gets its own deadline. A listing page is one write.
	maxWriteBytes = 512 << 10
	// minGatheredBytes is the size from which a body no longer shares a write with its header in the buffer of net/http.
	minGatheredBytes = 4 << 10
	// drainTimeout bounds the time that net/http spends discarding an unread request body.
	drainTimeout = 2 * time.Second

	// The body of a rejected request is discarded within these limits, which cover the parts of all common clients.
	maxDiscardedBytes = 64 << 20
	discardTimeout    = 10 * time.Second
	// continueTimeout is below the 1 s after which SDKs send the body without a 100 Continue.
	continueTimeout = 500 * time.Millisecond
)

// clientStream reads the request body and writes the response body under deadlines.
// InterruptIfStalled may be called concurrently with Read or Write.
type clientStream struct {
	body         io.ReadCloser
	writer       http.ResponseWriter
	controller   *http.ResponseController
	createdAt    time.Time
	stallTimeout time.Duration
	// socket is nil for a connection that is not TCP.
	socket *rawsocket.Connection
	// session is nil unless the request is a proxy's write.
	session *ticket.Session
	// limitedSlot, unless it is nil, is suspended while the request waits for its client: from the first
	// Read until the end of the body, and during the response. ctx ends the wait to resume it.
	limitedSlot *admission.Slot
	ctx         context.Context

	// readErr is permanent. After io.EOF the read deadline must stay unset, since net/http
	// then reads in the background and cancels the request's context if that read fails.
	readErr                   error
	receivedBytes, sentBytes  int64
	progressBytes             int
	stallTime, stallAllowance time.Duration

	// stallStart is zero outside a transfer. Its mutex is held during InterruptIfStalled, which therefore
	// reads stallAllowance only while that cannot change.
	stallMutex sync.Mutex
	stallStart time.Time

	isInterrupted atomic.Bool
	isResponding  atomic.Bool
}

func (s *clientStream) initialize(writer http.ResponseWriter, httpRequest *http.Request) {
	s.body, s.writer, s.controller, s.createdAt = httpRequest.Body, writer, http.NewResponseController(writer), time.Now()
	s.ctx = httpRequest.Context()
	s.socket, s.session = GetSocket(httpRequest.Context()), ticket.GetSession(httpRequest.Context())
	s.stallAllowance, s.stallTimeout = evictionStallTime, stallTimeout
	if httpRequest.ContentLength == 0 {
		s.readErr = io.EOF
	}
}

// transfer runs one read or write. Errors of setDeadline are ignored: on a closed connection the transfer fails too.
func (s *clientStream) transfer(setDeadline func(time.Time) error, run func([]byte) (int, error), buffer []byte) (int, error) {
	stallStart := time.Now().Add(-s.stallTime)
	_ = setDeadline(stallStart.Add(s.stallTimeout))
	if s.isInterrupted.Load() { // Checked after setDeadline, which would otherwise undo a concurrent interrupt.
		_ = setDeadline(stallStart)
		return 0, os.ErrDeadlineExceeded
	}
	s.setStallStart(stallStart)
	count, err := run(buffer)
	s.setStallStart(time.Time{})
	if s.progressBytes += count; s.progressBytes >= minProgressBytes || err != nil {
		s.progressBytes, s.stallTime = 0, 0
		s.stallAllowance = min(s.stallAllowance+time.Since(stallStart), maxEvictionStallTime)
	} else {
		s.stallTime = time.Since(stallStart)
	}
	return count, err
}

// Read returns io.EOF or an error that wraps an *apiError.
func (s *clientStream) Read(buffer []byte) (int, error) {
	if s.readErr != nil {
		return 0, s.readErr
	}
	if s.limitedSlot != nil && s.receivedBytes == 0 {
		s.limitedSlot.Suspend()
	}
	count, err := s.transfer(s.controller.SetReadDeadline, s.body.Read, buffer)
	s.receivedBytes += int64(count)
	switch {
	case errors.Is(err, io.EOF) && s.limitedSlot != nil && s.limitedSlot.Resume(s.ctx) != nil:
		// Without the last bytes, no reader takes the body for complete.
		count, s.readErr = 0, errSlowDown
	case err == nil || errors.Is(err, io.EOF):
		s.readErr = err
	case errors.Is(err, os.ErrDeadlineExceeded):
		s.readErr = sigv4.ErrRequestTimeout
	default:
		s.readErr = fmt.Errorf("%w: %v", sigv4.ErrIncompleteBody, err)
	}
	return count, s.readErr
}

// Close does nothing: net/http closes the original body.
func (s *clientStream) Close() error { return nil }

// Write returns an error that wraps errClientClosed if it fails.
func (s *clientStream) Write(buffer []byte) (int, error) {
	total := 0
	for total < len(buffer) {
		count, err := s.transfer(s.controller.SetWriteDeadline, s.writer.Write, buffer[total:min(len(buffer), total+maxWriteBytes)])
		total += count
		s.sentBytes += int64(count)
		if err != nil {
			return total, fmt.Errorf("%w: %v", errClientClosed, err)
		}
	}
	return total, nil
}

func (s *clientStream) writePieces(pieces [][]byte) error {
	for _, piece := range pieces {
		if _, err := s.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// gatherPieces is writePieces, with the header and a flush, in one write to the socket.
func (s *clientStream) gatherPieces(pieces [][]byte) error {
	count, err := s.transfer(s.controller.SetWriteDeadline, func([]byte) (count int, err error) {
		err = s.socket.Gather(pieces, func() error {
			for _, piece := range pieces {
				if _, err := s.writer.Write(piece); err != nil {
					return err
				}
				count += len(piece)
			}
			return s.controller.Flush()
		})
		return count, err
	}, nil)
	if err != nil {
		return fmt.Errorf("%w: %v", errClientClosed, err)
	}
	s.sentBytes += int64(count)
	return nil
}

// discardBody consumes the rest of a rejected request's body. Closing a socket with unread
// data resets the connection, and the client would see that reset instead of the error.
func (s *clientStream) discardBody(httpRequest *http.Request) {
	awaitsContinue := httpRequest.Header["Expect"] != nil && s.receivedBytes == 0 && time.Since(s.createdAt) < continueTimeout
	if s.readErr != nil || awaitsContinue || s.isInterrupted.Load() || httpRequest.ContentLength-s.receivedBytes > maxDiscardedBytes {
		return
	}
	_ = s.controller.SetReadDeadline(time.Now().Add(discardTimeout))
	_, s.readErr = io.CopyN(io.Discard, s.body, maxDiscardedBytes+1)
}

// startResponse bounds what net/http does on its own: draining the request body and flushing the response.
func (s *clientStream) startResponse(statusCode int) {
	if s.limitedSlot != nil {
		s.limitedSlot.Suspend()
	}
	now := time.Now()
	if s.readErr == nil {
		_ = s.controller.SetReadDeadline(now.Add(drainTimeout))
	}
	_ = s.controller.SetWriteDeadline(now.Add(stallTimeout))
	s.isResponding.Store(true)
	s.writer.WriteHeader(statusCode)
}

func (s *clientStream) setStallStart(stallStart time.Time) {
	s.stallMutex.Lock()
	defer s.stallMutex.Unlock()
	s.stallStart = stallStart
}

// InterruptIfStalled interrupts a transfer whose client has used up its allowance, or a write whose proxy withholds its ticket, and reports whether it did.
func (s *clientStream) InterruptIfStalled() bool {
	if s.session != nil && s.session.ExpireIfStalled() {
		return true
	}
	s.stallMutex.Lock()
	defer s.stallMutex.Unlock()
	if s.stallStart.IsZero() || time.Since(s.stallStart) < s.stallAllowance ||
		s.isResponding.Load() && s.socket != nil && s.socket.GetSendIdleTime() < s.stallAllowance {
		return false
	}
	s.interrupt()
	return true
}

// clearInterrupt lets an interrupted request be answered, and reports whether it was interrupted.
func (s *clientStream) clearInterrupt() bool {
	wasInterrupted := s.isInterrupted.Swap(false)
	if wasInterrupted && !errors.Is(s.readErr, io.EOF) {
		s.readErr = nil
	}
	return wasInterrupted
}

// interrupt makes the current and all later reads and writes fail, until clearInterrupt. It sets only the deadline
// of the blocked direction: a read deadline during the response would fail the connection's next request.
func (s *clientStream) interrupt() {
	s.isInterrupted.Store(true)
	if !s.isResponding.Load() {
		_ = s.controller.SetReadDeadline(s.createdAt)
		return
	}
	_ = s.controller.SetWriteDeadline(s.createdAt)
}
