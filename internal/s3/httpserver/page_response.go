package httpserver

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"time"
)

// pageResponse is the http.ResponseWriter of a pageLoop, for one GET of HTTP/1.1 at a time. Unlike that of net/http,
// it guesses neither Content-Type nor Content-Length, and sends no trailers.
type pageResponse struct {
	connection net.Conn
	// writer keeps its first error.
	writer *bufio.Writer
	// stopping ends keep-alive.
	stopping context.Context
	header   http.Header
	// cancel ends the request's context after a failed write.
	cancel context.CancelFunc

	hasHeader, closesConnection bool
	// chunkWriter is nil unless the size of the body is unknown. Otherwise the body lacks remainingBytes.
	chunkWriter    io.WriteCloser
	remainingBytes uint64
}

func (r *pageResponse) begin(cancel context.CancelFunc) {
	clear(r.header)
	r.cancel, r.hasHeader, r.chunkWriter = cancel, false, nil
}

func (r *pageResponse) Header() http.Header { return r.header }

// WriteHeader omits interim responses, which a request without Expect does not need.
func (r *pageResponse) WriteHeader(statusCode int) {
	if r.hasHeader || statusCode < http.StatusOK {
		return
	}
	if r.hasHeader = true; r.stopping.Err() != nil {
		r.header.Set("Connection", "close")
	}
	r.closesConnection = r.header.Get("Connection") == "close"
	delete(r.header, "Transfer-Encoding")
	var err error
	if statusCode == http.StatusNoContent || statusCode == http.StatusNotModified {
		r.remainingBytes = 0
		delete(r.header, "Content-Length")
	} else if r.remainingBytes, err = strconv.ParseUint(r.header.Get("Content-Length"), 10, 63); err != nil {
		r.remainingBytes, r.chunkWriter = 0, httputil.NewChunkedWriter(r.writer)
		delete(r.header, "Content-Length")
	}
	// The next write or flush reports any error.
	line := strconv.AppendInt(append(r.writer.AvailableBuffer(), "HTTP/1.1 "...), int64(statusCode), 10)
	_, _ = r.writer.Write(append(append(append(line, ' '), http.StatusText(statusCode)...), "\r\n"...))
	_ = r.header.Write(r.writer)
	lines := r.writer.AvailableBuffer()
	if _, hasDate := r.header["Date"]; !hasDate {
		lines = append(time.Now().UTC().AppendFormat(append(lines, "Date: "...), http.TimeFormat), "\r\n"...)
	}
	if r.chunkWriter != nil {
		lines = append(lines, "Transfer-Encoding: chunked\r\n"...)
	}
	_, _ = r.writer.Write(append(lines, "\r\n"...))
}

func (r *pageResponse) Write(data []byte) (size int, err error) {
	switch r.WriteHeader(http.StatusOK); {
	case r.chunkWriter != nil:
		size, err = r.chunkWriter.Write(data)
	case uint64(len(data)) > r.remainingBytes:
		return 0, http.ErrContentLength
	default:
		// A gathering socket sends a large piece without a copy, but not a part of it that has filled the buffer.
		if len(data) > r.writer.Size() {
			_ = r.writer.Flush() // The write reports any error.
		}
		size, err = r.writer.Write(data)
		r.remainingBytes -= uint64(size)
	}
	return size, r.cancelAfterError(err)
}

func (r *pageResponse) cancelAfterError(err error) error {
	if err != nil {
		r.cancel()
	}
	return err
}

// FlushError and the methods below are for http.ResponseController.
func (r *pageResponse) FlushError() error {
	r.WriteHeader(http.StatusOK)
	return r.cancelAfterError(r.writer.Flush())
}

func (r *pageResponse) SetWriteDeadline(deadline time.Time) error {
	return r.connection.SetWriteDeadline(deadline)
}

// SetReadDeadline does nothing, because the request has no body.
func (r *pageResponse) SetReadDeadline(time.Time) error { return nil }

// finish ends the response, and reports whether another may follow.
func (r *pageResponse) finish() bool {
	var err error
	if r.WriteHeader(http.StatusOK); r.chunkWriter != nil {
		err = r.chunkWriter.Close()
		_, _ = r.writer.WriteString("\r\n") // The flush reports any error.
	}
	return cmp.Or(err, r.writer.Flush()) == nil && r.remainingBytes == 0 && !r.closesConnection
}
