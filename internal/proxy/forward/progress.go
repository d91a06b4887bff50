package forward

import (
	"io"
	"time"

	"shardwalk/internal/cluster/rawsocket"
)

const (
	// A pacedReader reads 1/burstDivisor of what its client has accepted since a write last took slowWriteTime.
	burstDivisor  = 32
	slowWriteTime = 250 * time.Millisecond
)

// watchedBody reports the progress of a streamed request body.
type watchedBody struct {
	io.ReadCloser
	watch *watch
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	b.watch.beginClientWait()
	defer b.watch.endClientWait()
	return b.ReadCloser.Read(buffer)
}

// pacedReader reads a node's response in small pieces unless the client is fast. The node sees progress only when the
// proxy reads, so it would close the download while a slow client drains a large buffer of the proxy or of its kernel.
type pacedReader struct {
	source io.Reader
	// socket, which may be nil, is the client's. Its unsent data is limited to readSize.
	socket               *rawsocket.Connection
	readSize, burstBytes int
	// readTime is when the last read returned, and so when the write of its data began.
	readTime time.Time
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if time.Since(r.readTime) >= slowWriteTime {
		r.burstBytes = 0
	}
	if readSize := max(r.burstBytes/burstDivisor, smallBufferBytes); readSize != r.readSize {
		if r.readSize = readSize; r.socket != nil {
			r.socket.SetUnsentLimit(readSize)
		}
	}
	size, err := r.source.Read(buffer[:min(len(buffer), r.readSize)])
	r.burstBytes, r.readTime = min(r.burstBytes+size, burstDivisor*largeBufferBytes), time.Now()
	return size, err
}
