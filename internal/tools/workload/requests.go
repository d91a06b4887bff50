package workload

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// recordOperation adds operation, with the outcome request and err, to the history.
func (w *Workload) recordOperation(operation history.Operation, request history.Request, err error) {
	operation.Request, operation.CloseDelay = request, w.config.CloseDelay
	operation.Unsent = operation.Unsent || s3client.IsNotSent(err)
	if operation.Bucket == w.raceBucket {
		operation.MayFail = true
		operation.Unsent = operation.Unsent || s3client.GetErrorCode(err) == "NoSuchBucket"
	} else if operation.Kind == history.Put {
		w.writtenKeys.Store(operation.Key, nil)
	}
	w.recorder.AddOperation(operation)
}

// preparePut returns a put of value, and the function that sends it with write
// and compares the acknowledged ETag.
func preparePut(method, bucket, key string, value history.Value,
	write func(context.Context, *s3client.Client) (string, error),
) (*history.Operation, sendFunc) {
	operation := &history.Operation{Kind: history.Put, Method: method, Bucket: bucket, Key: key, Value: value}
	return operation, func(ctx context.Context, client *s3client.Client) error {
		etag, err := write(ctx, client)
		if err == nil && etag != value.ETag {
			operation.Corruption = fmt.Sprintf("acknowledged with ETag %q, expected %q", etag, value.ETag)
		}
		return err
	}
}

func (w *Workload) preparePutObject(bucket, key string, size int) (*history.Operation, sendFunc) {
	return w.preparePutObjectIf(bucket, key, size, s3client.Condition{})
}

func (w *Workload) preparePutObjectIf(bucket, key string, size int, condition s3client.Condition) (*history.Operation, sendFunc) {
	body, value := w.contents.createBody(size, computeSinglePartETag)
	return preparePut("PutObject", bucket, key, value, func(ctx context.Context, client *s3client.Client) (string, error) {
		return client.PutObjectIf(ctx, bucket, key, body, condition)
	})
}

// sendOperation sends and records an operation that send may complete.
func (w *Workload) sendOperation(ctx context.Context, operation *history.Operation, send sendFunc) error {
	request, err := w.sendRequest(ctx, send)
	w.recordOperation(*operation, request, err)
	return err
}

func (w *Workload) putObject(ctx context.Context, bucket, key string, size int) error {
	operation, send := w.preparePutObject(bucket, key, size)
	return w.sendOperation(ctx, operation, send)
}

// PutThrough writes key through one endpoint, with no timeout other than that
// of ctx. The request is recorded, but exempt from the expectation of its phase.
func (w *Workload) PutThrough(ctx context.Context, endpoint int, key string, size int) error {
	operation, send := w.preparePutObject(w.bucket, key, size)
	return w.sendOperationTo(ctx, endpoint, operation, send)
}

func (w *Workload) sendOperationTo(ctx context.Context, endpoint int, operation *history.Operation, send sendFunc) error {
	request, err := w.sendRequestTo(ExemptRequests(ctx), endpoint, send)
	w.recordOperation(*operation, request, err)
	return err
}

// DeleteThrough deletes key from the main bucket through one endpoint.
func (w *Workload) DeleteThrough(ctx context.Context, endpoint int, key string) error {
	ctx, cancel := context.WithTimeout(ctx, w.config.RequestTimeout)
	defer cancel()
	operation, send := prepareDelete(w.bucket, key)
	request, err := w.sendRequestTo(ctx, endpoint, send)
	w.recordOperation(*operation, request, err)
	return err
}

// putMultipart sends each request of the upload to an endpoint of its own. The
// recorded put spans only the completion, before which nothing may be visible.
func (w *Workload) putMultipart(ctx context.Context, key string, size int) error {
	operation, complete, err := w.prepareCompletion(ctx, key, size)
	if err != nil {
		return err
	}
	return w.sendOperation(ctx, operation, complete)
}

func (w *Workload) prepareCompletion(ctx context.Context, key string, size int) (*history.Operation, sendFunc, error) {
	return w.prepareCompletionIf(ctx, key, size, s3client.Condition{}, new(s3client.Upload))
}

// prepareCompletionIf stores the upload that it has created in upload.
func (w *Workload) prepareCompletionIf(ctx context.Context, key string, size int, condition s3client.Condition, upload *s3client.Upload) (*history.Operation, sendFunc, error) {
	body, value := w.contents.createBody(size, computeMultipartETag)
	var parts []s3client.Part
	operation, complete := preparePut("CompleteMultipartUpload", w.bucket, key, value,
		func(ctx context.Context, client *s3client.Client) (string, error) {
			return client.CompleteMultipartUploadIf(ctx, *upload, parts, condition)
		})
	steps := []sendFunc{func(ctx context.Context, client *s3client.Client) (err error) {
		*upload, err = client.CreateMultipartUpload(ctx, w.bucket, key)
		return err
	}}
	for partBody := range slices.Chunk(body, partSize) {
		steps = append(steps, func(ctx context.Context, client *s3client.Client) error {
			part, err := client.UploadPart(ctx, *upload, len(parts)+1, partBody)
			parts = append(parts, part)
			return err
		})
	}
	for _, step := range steps {
		if request, err := w.sendRequest(ctx, step); err != nil {
			operation.Method, operation.Unsent = "UploadPart", true
			w.recordOperation(*operation, request, err)
			return nil, nil, err
		}
	}
	return operation, complete, nil
}

func (w *Workload) newSourceKey() string {
	return fmt.Sprintf("staging/%d", w.contents.lastSerial.Add(1))
}

// prepareCopy writes a new object to sourceKey, and returns its copy to key.
func (w *Workload) prepareCopy(ctx context.Context, sourceKey, key string, size int) (*history.Operation, sendFunc, error) {
	source, putSource := w.preparePutObject(w.bucket, sourceKey, size)
	operation, send := preparePut("CopyObject", w.bucket, key, source.Value,
		func(ctx context.Context, client *s3client.Client) (string, error) {
			return client.CopyObject(ctx, w.bucket, key, w.bucket, sourceKey)
		})
	return operation, send, w.sendOperation(ctx, source, putSource)
}

// copyObject copies a new object to key, then deletes the source.
func (w *Workload) copyObject(ctx context.Context, key string, size int) error {
	sourceKey := w.newSourceKey()
	operation, send, err := w.prepareCopy(ctx, sourceKey, key, size)
	if err != nil {
		return err
	}
	request, err := w.sendRequest(ctx, send)
	w.recordOperation(*operation, request, err)
	if s3client.IsNotFound(err) {
		request.Error, request.Status = "", 0
		w.recordOperation(history.Operation{Kind: history.Read, Method: "CopyObject", Bucket: w.bucket, Key: sourceKey}, request, nil)
	}
	return w.deleteObject(ctx, w.bucket, sourceKey)
}

// copyOntoItself replaces the metadata of key, which was not uploaded in parts. That must leave the value as it is,
// also if it fails, so it is recorded as a read.
func (w *Workload) copyOntoItself(ctx context.Context, key string) error {
	operation := &history.Operation{Kind: history.Read, Method: "CopyObject onto itself", Bucket: w.bucket, Key: key, IsRewrite: true}
	return w.sendOperation(ctx, operation, func(ctx context.Context, client *s3client.Client) error {
		etag, err := client.CopyObjectWithoutMetadata(ctx, w.bucket, key, w.bucket, key)
		if err == nil {
			operation.Value = w.contents.findValue(etag)
		}
		return ignoreNotFound(err)
	})
}

func prepareDelete(bucket, key string) (*history.Operation, sendFunc) {
	operation := &history.Operation{Kind: history.Delete, Method: "DeleteObject", Bucket: bucket, Key: key}
	return operation, func(ctx context.Context, client *s3client.Client) error { return client.DeleteObject(ctx, bucket, key) }
}

func (w *Workload) prepareBatchDelete(target s3client.DeleteTarget) (*history.Operation, sendFunc) {
	operation := &history.Operation{Kind: history.Delete, Method: "DeleteObjects", Bucket: w.bucket, Key: target.Key}
	return operation, func(ctx context.Context, client *s3client.Client) error {
		return client.DeleteObjectInBatch(ctx, w.bucket, target)
	}
}

func (w *Workload) deleteObject(ctx context.Context, bucket, key string) error {
	operation, send := prepareDelete(bucket, key)
	return w.sendOperation(ctx, operation, send)
}

func (w *Workload) deleteObjects(ctx context.Context, keys []string) error {
	var failures []s3client.DeleteFailure
	request, err := w.sendRequest(ctx, func(ctx context.Context, client *s3client.Client) (err error) {
		failures, err = client.DeleteObjects(ctx, w.bucket, keys)
		return err
	})
	for _, key := range keys {
		keyRequest := request
		if index := slices.IndexFunc(failures, func(failure s3client.DeleteFailure) bool { return failure.Key == key }); index >= 0 {
			keyRequest.Error = failures[index].Code + ": " + failures[index].Message
		}
		w.recordOperation(history.Operation{Kind: history.Delete, Method: "DeleteObjects", Bucket: w.bucket, Key: key}, keyRequest, err)
	}
	return err
}

func ignoreNotFound(err error) error {
	if s3client.IsNotFound(err) {
		return nil
	}
	return err
}

func (w *Workload) headObject(ctx context.Context, key string) error {
	operation, send := w.prepareHead(key)
	return w.sendOperation(ctx, operation, send)
}

func (w *Workload) prepareHead(key string) (*history.Operation, sendFunc) {
	operation := &history.Operation{Kind: history.Read, Method: "HeadObject", Bucket: w.bucket, Key: key}
	return operation, func(ctx context.Context, client *s3client.Client) error {
		info, err := client.HeadObject(ctx, w.bucket, key)
		operation.Value = history.Value{ETag: info.ETag, Size: info.Size}
		return ignoreNotFound(err)
	}
}

// byteRange selects the bytes from first to last, inclusive. A negative first
// selects the last -first bytes, and a zero byteRange the whole object.
type byteRange struct{ first, last int64 }

func (r byteRange) buildHeader() http.Header {
	switch {
	case r == byteRange{}:
		return nil
	case r.first < 0:
		return http.Header{"Range": {fmt.Sprintf("bytes=%d", r.first)}}
	default:
		return http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", r.first, r.last)}}
	}
}

// resolveOffsets returns the half-open range that r selects from size bytes.
func (r byteRange) resolveOffsets(size int64) (start, end int64) {
	switch {
	case r == byteRange{}:
		return 0, size
	case r.first < 0:
		return max(size+r.first, 0), size
	default:
		return min(r.first, size), min(r.last+1, size)
	}
}

// getObject reads a range that every body of key satisfies, and verifies its bytes.
func (w *Workload) getObject(ctx context.Context, bucket, key string, selected byteRange) error {
	operation := &history.Operation{Kind: history.Read, Method: "GetObject", Bucket: bucket, Key: key}
	return w.sendOperation(ctx, operation, func(ctx context.Context, client *s3client.Client) error {
		response, err := client.Do(ctx, s3client.Request{Method: http.MethodGet, Bucket: bucket, Key: key, Header: selected.buildHeader()})
		if err != nil {
			return ignoreNotFound(err)
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return fmt.Errorf("read the body of %s after %d bytes: %w", key, len(body), err)
		}
		operation.Value = history.Value{ETag: strings.Trim(response.Header.Get("Etag"), `"`), Size: int64(len(body))}
		if selected != (byteRange{}) {
			var first, last int64
			contentRange := response.Header.Get("Content-Range")
			if _, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &operation.Value.Size); err != nil {
				operation.Corruption = fmt.Sprintf("Content-Range %q is malformed: %v", contentRange, err)
				return nil
			}
		}
		start, end := selected.resolveOffsets(operation.Value.Size)
		operation.Corruption = w.contents.describeMismatch(operation.Value, start, end, body)
		return nil
	})
}
