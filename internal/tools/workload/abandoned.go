package workload

import (
	"context"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// WriteKindCount is the number of kinds of write that PrepareWrite cycles through.
const WriteKindCount = 6

// PendingWrite is the last request of a write, ready to be sent.
type PendingWrite struct {
	workload  *Workload
	operation *history.Operation
	send      sendFunc
}

// PrepareWrite returns a write of key. By kind, it is a small or large PUT, a DELETE, a DeleteObjects, a copy or the
// completion of an upload.
func (w *Workload) PrepareWrite(ctx context.Context, kind int, key string) (write PendingWrite, err error) {
	write.workload = w
	switch kind % WriteKindCount {
	case 0:
		write.operation, write.send = w.preparePutObject(w.bucket, key, smallBodySize)
	case 1:
		write.operation, write.send = w.preparePutObject(w.bucket, key, 3*mediumBodySize)
	case 2:
		write.operation, write.send = prepareDelete(w.bucket, key)
	case 3:
		write.operation, write.send = w.prepareBatchDelete(s3client.DeleteTarget{Key: key})
	case 4:
		write.operation, write.send, err = w.prepareCopy(ctx, w.newSourceKey(), key, smallBodySize)
	default:
		write.operation, write.send, err = w.prepareCompletion(ctx, key, smallBodySize)
	}
	return write, err
}

// SendThrough sends the write to endpoint, and closes the connection after timeout. The request is recorded, but exempt
// from the expectation of its phase.
func (p PendingWrite) SendThrough(ctx context.Context, endpoint int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.workload.sendOperationTo(ctx, endpoint, p.operation, p.send)
}

// RepeatCompletion abandons a completion after timeout, reads and overwrites its key, and then repeats it. An upload
// takes effect once, so both requests are recorded as one put, which lasts until the first success.
func (w *Workload) RepeatCompletion(ctx context.Context, key string, timeout time.Duration) (isInterrupted bool, err error) {
	operation, complete, err := w.prepareCompletion(ctx, key, smallBodySize)
	if err != nil {
		return false, err
	}
	request, err := w.sendRequest(ctx, func(ctx context.Context, client *s3client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return complete(ctx, client)
	})
	overwrite, put := w.preparePutObject(w.bucket, key, smallBodySize)
	// The history has the outcomes.
	_, _ = w.getObject(ctx, w.bucket, key, byteRange{}), w.sendOperation(ctx, overwrite, put)
	repeat, repeatErr := w.sendRequest(ctx, complete)
	if isInterrupted = err != nil; isInterrupted && !s3client.IsNotSent(repeatErr) {
		repeat.Call = request.Call
		request, err = repeat, repeatErr
	}
	w.recordOperation(*operation, request, err)
	return isInterrupted, w.getObject(ctx, w.bucket, key, byteRange{})
}

// ReadKey reads and verifies one key of the main bucket, retrying transient errors.
func (w *Workload) ReadKey(ctx context.Context, key string) error {
	return w.retryEach(ctx, 1, func(ctx context.Context, _ int) error { return w.getObject(ctx, w.bucket, key, byteRange{}) })
}
