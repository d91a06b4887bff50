package forward

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3api"
)

const (
	// The rest of a rejected body is discarded within these limits, which cover the parts of all common clients.
	maxDiscardedBytes = 64 << 20
	discardTimeout    = 10 * time.Second
	// A client must send minProgressBytes in each stallTimeout for which it is waited for, as on a node.
	minProgressBytes = 32 << 10
)

var errAttemptEnded = errors.New("the request is no longer being sent on this connection")

// requestBody lends the body of a client's request to one attempt at a time. A transport may still read a body
// after its RoundTrip has returned, which must not take bytes from the next attempt.
type requestBody struct {
	source     io.Reader
	controller *http.ResponseController
	isBuffered bool
	buffered   []byte
	// hasFailed is set if the client broke off or stalled, and isBrokenOff only in the first case.
	hasFailed, isBrokenOff atomic.Bool

	// onProgress, if set, follows each minProgressBytes of a body that is streamed to a node.
	onProgress func()

	// readMutex is held during each read of source. It guards the bytes read, and the time waited, since the last progress.
	readMutex     sync.Mutex
	progressBytes int
	stallTime     time.Duration

	mutex                sync.Mutex // guards the fields below
	activeReader         *bodyReader
	hasStarted, hasEnded bool
}

// bufferIfSmall reads a small body first, so that it can be sent again.
func (b *requestBody) bufferIfSmall(size int64) error {
	if b.isBuffered = 0 <= size && size <= ticket.MaxRepeatableBytes; !b.isBuffered || size == 0 {
		return nil
	}
	b.buffered = make([]byte, size)
	_, err := io.ReadFull(b.newAttemptReader(), b.buffered)
	return err
}

func (b *requestBody) newAttemptReader() *bodyReader {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.activeReader = &bodyReader{b}
	return b.activeReader
}

// attach gives upstream the body of original.
func (b *requestBody) attach(upstream, original *http.Request) {
	upstream.ContentLength = original.ContentLength
	if !b.isBuffered {
		upstream.Body, upstream.TransferEncoding = b.newAttemptReader(), original.TransferEncoding
		// A node then refuses a wrong signature at once, before any progress of the body has protected the connection.
		if s3api.IsEvictable(original.Context()) && original.Header["Expect"] == nil { // The client may have signed its spelling.
			upstream.Header["Expect"] = []string{"100-continue"}
		}
		return
	}
	delete(upstream.Header, "Expect") // A node restores it if it is signed.
	if len(b.buffered) > 0 {
		upstream.Body = io.NopCloser(bytes.NewReader(b.buffered))
	} else if original.Method == http.MethodPut && original.Header["Content-Length"] == nil {
		// A node refuses an upload without a length. With the length 0 that net/http would add, it would empty the object.
		upstream.ContentLength, upstream.TransferEncoding, upstream.Body = -1, []string{"identity"}, io.NopCloser(http.NoBody)
	}
}

// detach fails the further reads of the last attempt, and reports whether it had not begun to read.
func (b *requestBody) detach() (isUnread bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.activeReader = nil
	return !b.hasStarted
}

// setDeadline has no effect after the end of the body, since net/http then reads in the background and
// cancels the request's context if that read fails. It reports whether the body has more to read.
func (b *requestBody) setDeadline(timeout time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasEnded {
		_ = b.controller.SetReadDeadline(time.Now().Add(timeout)) // It fails only where the read does too, or needs no deadline.
	}
	return !b.hasEnded
}

// discardRest consumes the body of a rejected request. Closing a socket with unread data resets the
// connection, and the client would see that reset instead of the error.
func (b *requestBody) discardRest(original *http.Request) {
	if awaitsContinue := b.detach() && original.Header["Expect"] != nil; b.isBuffered || awaitsContinue {
		return
	}
	b.setDeadline(discardTimeout) // This also bounds a read in progress.
	b.readMutex.Lock()
	defer b.readMutex.Unlock()
	if b.setDeadline(discardTimeout) {
		_, err := io.CopyN(io.Discard, b.source, maxDiscardedBytes)
		b.recordResult(err)
	}
}

// finish interrupts a read in progress and waits for it, because the body must not be read after its handler returns.
func (b *requestBody) finish() {
	if b.detach(); !b.readMutex.TryLock() {
		b.setDeadline(0)
		b.readMutex.Lock()
	}
	b.readMutex.Unlock()
}

func (b *requestBody) recordResult(err error) {
	if err != nil {
		b.isBrokenOff.Store(!errors.Is(err, io.EOF) && !errors.Is(err, os.ErrDeadlineExceeded)) // A reader that sees hasFailed relies on it.
		b.hasFailed.Store(!errors.Is(err, io.EOF))
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.hasEnded = true
	}
}

// bodyReader is the body of one attempt.
type bodyReader struct{ body *requestBody }

func (r *bodyReader) Read(buffer []byte) (int, error) {
	b := r.body
	b.readMutex.Lock()
	defer b.readMutex.Unlock()
	b.mutex.Lock()
	isBorrower := b.activeReader == r
	b.hasStarted = b.hasStarted || isBorrower
	b.mutex.Unlock()
	if !isBorrower {
		return 0, errAttemptEnded
	}
	b.setDeadline(stallTimeout - b.stallTime)
	start := time.Now()
	size, err := b.source.Read(buffer)
	if b.progressBytes, b.stallTime = b.progressBytes+size, b.stallTime+time.Since(start); b.progressBytes >= minProgressBytes {
		if b.progressBytes, b.stallTime = 0, 0; b.onProgress != nil && !b.isBuffered {
			b.onProgress()
		}
	}
	b.recordResult(err)
	return size, err
}

// Close does nothing: net/http closes the original body.
func (r *bodyReader) Close() error { return nil }
