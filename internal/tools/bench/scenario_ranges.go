package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"shardwalk/internal/s3/s3client"
)

const (
	multipartKey = "multipart"
	// Parts have S3's minimum size, unless the object needs more than its maximum count.
	minPartBytes, maxPartCount = 5 << 20, 10_000
	maxMiddleObjectCount       = 1000
)

// rangedObjects are objects of one size. Object i has the bytes of pattern from offset i on, repeated.
type rangedObjects struct {
	pattern []byte
	size    int64
	count   int
	getKey  func(index int) string
}

func (o *rangedObjects) getContent(index int, offset, length int64) []byte {
	content := make([]byte, length)
	_, _ = io.ReadFull(&patternReader{o.pattern, int((int64(index) + offset) % int64(len(o.pattern)))}, content) // The pattern has no end.
	return content
}

// runRangedReads measures ranges of one multipart object, and then objects on both sides of the sizes at which storage changes.
func runRangedReads(ctx context.Context, run *scenarioRun) error {
	if run.LargeObjectBytes < 1 {
		return fmt.Errorf("large object size %d must be at least 1", run.LargeObjectBytes)
	}
	pattern := make([]byte, patternBytes)
	_, _ = newRandomReader(NewSeed()).Read(pattern) // ChaCha8 never fails.
	return run.useTemporaryBucket(ctx, 1, func(run *scenarioRun) error {
		large := &rangedObjects{pattern, run.LargeObjectBytes, 1, func(int) string { return multipartKey }}
		if err := run.uploadInParts(ctx, large); err != nil {
			return err
		}
		for _, kibibytes := range []int64{4, 64, 1024} {
			if err := run.measureRanges(ctx, fmt.Sprintf("%d KiB of multipart", kibibytes), large, kibibytes<<10); err != nil {
				return err
			}
		}
		for _, kibibytes := range []int64{257, 512, 513} {
			middle := &rangedObjects{pattern, kibibytes << 10, min(max(run.ObjectCount, 1), maxMiddleObjectCount), func(index int) string { return fmt.Sprint("middle/", kibibytes, "/", index) }}
			if err := run.measureMiddleSize(ctx, middle); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *scenarioRun) uploadInParts(ctx context.Context, objects *rangedObjects) error {
	upload, err := r.target.Clients[0].CreateMultipartUpload(ctx, r.target.Bucket, objects.getKey(0))
	if err != nil {
		return err
	}
	partBytes := max(minPartBytes, (objects.size+maxPartCount-1)/maxPartCount)
	parts := make([]s3client.Part, (objects.size+partBytes-1)/partBytes)
	uploader := *r
	uploader.Concurrency = min(r.Concurrency, 16) // Each holds a part in memory.
	err = uploader.sendSetupRequests(ctx, len(parts), func(ctx context.Context, client *s3client.Client, index int) (err error) {
		offset := int64(index) * partBytes
		parts[index], err = client.UploadPart(ctx, upload, index+1, objects.getContent(0, offset, min(partBytes, objects.size-offset)))
		return err
	})
	if err == nil {
		_, err = r.target.Clients[0].CompleteMultipartUpload(ctx, upload, parts)
	}
	return err
}

func (r *scenarioRun) measureMiddleSize(ctx context.Context, objects *rangedObjects) error {
	name := fmt.Sprintf("%d KiB", objects.size>>10)
	_, err := r.runLoop(ctx, closedLoop{name: "PUT " + name, requestCount: objects.count, send: func(ctx context.Context, client *s3client.Client, index int) (int, error) {
		_, err := client.PutObject(ctx, r.target.Bucket, objects.getKey(index), objects.getContent(index, 0, objects.size))
		return int(objects.size), err
	}})
	if err != nil {
		return err
	}
	if err := r.measureRanges(ctx, "GET "+name, objects, objects.size); err != nil {
		return err
	}
	return r.measureRanges(ctx, "64 KiB of "+name, objects, 64<<10)
}

// measureRanges reads length bytes at random offsets, or the whole object if it has no more.
func (r *scenarioRun) measureRanges(ctx context.Context, name string, objects *rangedObjects, length int64) error {
	length = min(length, objects.size)
	_, err := r.runLoop(ctx, closedLoop{name: name, send: func(ctx context.Context, client *s3client.Client, _ int) (int, error) {
		index, offset := rand.IntN(objects.count), rand.Int64N(objects.size-length+1)
		request := s3client.Request{Method: http.MethodGet, Bucket: r.target.Bucket, Key: objects.getKey(index)}
		if length < objects.size {
			request.Header = http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)}}
		}
		body, err := client.Fetch(ctx, request)
		if err == nil && !bytes.Equal(body, objects.getContent(index, offset, length)) {
			err = newViolation(WrongContent, "GET of %q returned %d bytes that differ from the %d written at offset %d", request.Key, len(body), length, offset)
		}
		return len(body), err
	}})
	return err
}
