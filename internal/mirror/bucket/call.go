package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client"
)

const (
	// candidateCount endpoints are compared for each request.
	candidateCount = 3
	// minServerBytesPerSecond extends the timeout of a request that the store answers only after it has copied or joined the content.
	minServerBytesPerSecond = 4 << 20
)

var errTimeout = errors.New("the store made no progress within --request-timeout")

// call is one request to one endpoint. Its timeout runs only while it waits for the store.
type call struct {
	bucket        *Bucket
	client        *s3client.Client
	endpointIndex int
	// ctx ends with parent or by the timer.
	ctx, parent context.Context
	cancel      context.CancelCauseFunc
	timer       *time.Timer
	timeout     time.Duration
	// stopChecks is the result of CheckIfSlow.
	stopChecks func() bool
	// createsOnly means that the request has no condition but the absence of its key.
	createsOnly bool
	// readsObject is set for a GET, a HEAD and a copy on the server.
	readsObject bool
	// bodyErr is the failure of the request's own body, which says nothing about the endpoint.
	bodyErr atomic.Pointer[error]
}

// selectEndpoint prefers few requests in progress, so that a paused node does not collect all of them.
func (b *Bucket) selectEndpoint() int {
	endpoints := b.location.Endpoints
	first := endpoints.SelectEndpoint(int(b.callCount.Add(1) % uint64(len(endpoints.Clients))))
	selected := first
	for step := 1; step < candidateCount; step++ {
		if index := endpoints.SelectEndpoint(first + step); b.activeCounts[index].Load() < b.activeCounts[selected].Load() {
			selected = index
		}
	}
	return selected
}

// startCall allows time for the store to process serverBytes. The caller calls finish once.
func (b *Bucket) startCall(ctx context.Context, serverBytes int64) *call {
	index := b.selectEndpoint()
	b.activeCounts[index].Add(1)
	started := &call{
		bucket: b, client: b.location.Endpoints.Clients[index], endpointIndex: index, parent: ctx,
		timeout: b.location.Endpoints.AttemptTimeout + time.Duration(serverBytes/minServerBytesPerSecond)*time.Second,
	}
	started.ctx, started.cancel = context.WithCancelCause(ctx)
	started.stopChecks = b.location.Endpoints.CheckIfSlow(index)
	started.timer = time.AfterFunc(started.timeout, func() { started.cancel(errTimeout) })
	return started
}

// finish returns err with its class.
func (c *call) finish(err error) error {
	c.timer.Stop()
	c.stopChecks()
	c.cancel(nil)
	c.bucket.activeCounts[c.endpointIndex].Add(-1)
	return c.classify(err)
}

func (c *call) classify(err error) error {
	if err == nil {
		return nil
	}
	if bodyErr := c.bodyErr.Load(); bodyErr != nil {
		return *bodyErr
	}
	if c.parent.Err() != nil {
		return context.Cause(c.parent)
	}
	c.bucket.location.Endpoints.RecordOutcome(c.parent, c.endpointIndex, err)
	if class := getErrorClass(err); c.createsOnly && errors.Is(class, storage.ErrChanged) {
		return storage.Classify(err, storage.ErrExists)
	} else if c.readsObject && errors.Is(class, storage.ErrUnavailable) {
		return storage.Classify(storage.Classify(err, class), storage.ErrUnreadable)
	} else if class != nil {
		return storage.Classify(err, class)
	}
	return err
}

func getErrorClass(err error) error {
	if errors.Is(err, errTimeout) { // The link may be too slow for this many transfers.
		return storage.ErrSlowDown
	}
	switch s3client.GetErrorCode(err) {
	case "SlowDown":
		return storage.ErrSlowDown
	case "BadDigest", "XAmzContentSHA256Mismatch":
		return storage.ErrCorrupt
	case "RequestTimeout", "IncompleteBody", "OperationAborted", "ConditionalRequestConflict", "RequestTimeTooSkewed":
		return storage.ErrTransient
	case "InvalidAccessKeyId", "ExpiredToken", "NoSuchBucket":
		return storage.ErrFatal
	case "NoSuchKey":
		return storage.ErrNotFound
	case "PreconditionFailed":
		return storage.ErrChanged
	}
	switch s3client.GetStatusCode(err) {
	case http.StatusPreconditionFailed:
		return storage.ErrChanged
	case http.StatusTooManyRequests:
		return storage.ErrSlowDown
	case http.StatusInsufficientStorage:
		return storage.ErrNoSpace
	case http.StatusNotImplemented:
		return storage.ErrUnsupported
	case http.StatusInternalServerError:
		return storage.ErrTransient
	case http.StatusServiceUnavailable:
		if s3client.GetErrorCode(err) == "" {
			return storage.ErrAmbiguousRefusal
		}
	}
	if s3client.IsTransient(err) {
		return storage.ErrUnavailable
	}
	return nil
}

// requestBody stops the timeout while the source is read.
type requestBody struct {
	call   *call
	reader io.Reader
}

func (r requestBody) Read(buffer []byte) (int, error) {
	r.call.timer.Stop()
	byteCount, err := r.reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.call.bodyErr.Store(new(err))
	}
	r.call.timer.Reset(r.call.timeout)
	return byteCount, err
}

// responseBody runs the timeout only while it is read. Close finishes the call.
type responseBody struct {
	call *call
	body io.ReadCloser
}

func (r responseBody) Read(buffer []byte) (int, error) {
	r.call.timer.Reset(r.call.timeout)
	byteCount, err := r.body.Read(buffer)
	r.call.timer.Stop()
	if err != nil && !errors.Is(err, io.EOF) {
		err = r.call.classify(fmt.Errorf("read from %s: %w", r.call.client.Endpoint(), err))
	}
	return byteCount, err
}

func (r responseBody) Close() error {
	_ = r.body.Close() // A response has nothing to lose.
	return r.call.finish(nil)
}
