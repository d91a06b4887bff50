package forward

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"shardwalk/internal/s3api"
)

const (
	// maxResponseAttempts bounds the responses to one read, of which all but the last have broken off.
	maxResponseAttempts = 3
	// maxDocumentBytes bounds the documents above smallBufferBytes that a Forwarder holds at once. Further ones are streamed.
	maxDocumentBytes = 16 << 20
	// maxSkippedBytes bounds the part of a download that is fetched again, while its client receives nothing.
	maxSkippedBytes = 256 << 20
)

var (
	errBrokenOff       = errors.New("the node's response broke off")
	errResponseChanged = errors.New("the repeated read has another response")
)

// responseRelay gives a client one response, even if that takes the responses of several nodes. Some clients take a
// short body for a whole one, or append their retry to it.
//
// A document, such as a listing page, is read whole before its first byte is passed on. An object is continued by
// the same request, whose response must be of the same version. A Range cannot be added, because SDKs sign theirs.
type responseRelay struct {
	writer        http.ResponseWriter
	controller    *http.ResponseController
	documentBytes *semaphore.Weighted
	// first is the response whose header has been written, or nil. sentBytes is what has been written of its body.
	first     *http.Response
	sentBytes int64
}

// canRepeat reports whether another response to the request could be of use.
func (r *responseRelay) canRepeat() bool {
	return r.first == nil || hasStrongETag(r.first) && r.first.ContentLength > 0 && r.sentBytes <= maxSkippedBytes
}

// addContinuation returns request with the permission to outlast its signature, if a response has begun.
func (r *responseRelay) addContinuation(request *http.Request) *http.Request {
	if r.first != nil {
		request = request.Clone(request.Context())
		request.Header[s3api.ContinuationHeader] = r.first.Header[s3api.ContinuationHeader]
	}
	return request
}

func hasStrongETag(response *http.Response) bool {
	return strings.HasPrefix(response.Header.Get("Etag"), `"`)
}

// copyResponse writes the part of response that the client lacks. A failure to read it wraps errBrokenOff.
func (r *responseRelay) copyResponse(request *http.Request, response *http.Response, watch *watch) error {
	body, size := io.Reader(response.Body), response.ContentLength
	if r.first != nil {
		if !isSameContent(r.first, response) {
			return errResponseChanged
		}
		if err := r.receiveBytes(io.Discard, body, r.sentBytes, watch); err != nil {
			return err
		}
	} else {
		if request.Method == http.MethodGet && size > 0 && !hasStrongETag(response) {
			if size <= smallBufferBytes || r.documentBytes.TryAcquire(size) {
				if size > smallBufferBytes {
					defer r.documentBytes.Release(size)
				}
				document := bytes.NewBuffer(make([]byte, 0, size))
				if err := r.receiveBytes(document, body, size, watch); err != nil {
					return err
				}
				body = document
			}
		}
		s3api.RecordNodeResponse(request, response)
		copyResponseHeader(r.writer.Header(), response.Header)
		delete(r.writer.Header(), s3api.ContinuationHeader)
		_ = r.controller.SetWriteDeadline(time.Now().Add(stallTimeout)) // It fails only where the write does too, or needs no deadline.
		r.writer.WriteHeader(response.StatusCode)
		r.first = response
	}
	if response.Body == http.NoBody {
		return nil
	}
	source := &pacedReader{source: body}
	if socket := s3api.GetSocket(request.Context()); socket != nil && size > largeBufferBytes {
		source.socket = socket
		defer socket.SetUnsentLimit(0)
	}
	// A response without a length may be a keep-alive of a long operation, which must not wait in a buffer.
	destination := &responseWriter{writer: r.writer, controller: r.controller, watch: watch, flushes: size < 0}
	copiedBytes, err := copyBuffered(destination, source, size)
	if r.sentBytes += copiedBytes; err != nil && !destination.hasFailed {
		return fmt.Errorf("%w: %w", errBrokenOff, err)
	}
	return err
}

// receiveBytes copies byteCount bytes of body to destination, which cannot fail, and reports that progress to watch.
func (r *responseRelay) receiveBytes(destination io.Writer, body io.Reader, byteCount int64, watch *watch) error {
	copiedBytes, err := copyBuffered(&responseWriter{writer: destination, controller: r.controller, watch: watch}, io.LimitReader(body, byteCount), byteCount)
	if copiedBytes < byteCount {
		return fmt.Errorf("%w after %d of %d bytes: %v", errBrokenOff, copiedBytes, byteCount, err)
	}
	return nil
}

func isSameContent(first, second *http.Response) bool {
	for _, key := range [...]string{"Etag", "Last-Modified", "Content-Range"} {
		if first.Header.Get(key) != second.Header.Get(key) {
			return false
		}
	}
	return first.StatusCode == second.StatusCode && first.ContentLength == second.ContentLength
}
