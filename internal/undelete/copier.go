package undelete

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/s3/s3client"
)

const (
	// minCopyBytesPerSecond extends the timeout of a request by the time in which the store copies its content.
	minCopyBytesPerSecond = 4 << 20
	partConcurrency       = 4
	maxPartCount          = 10_000
)

var errObjectExists = errors.New("the key has an object")

// copier makes an old version the current one of its key. It is safe for concurrent use.
type copier struct {
	endpoints    *s3client.EndpointGroup
	bucket       string
	overwrites   bool
	requestCount atomic.Int64
}

// sendRequest repeats request after a transient failure or a conflict. The store may need time for byteCount bytes.
// mayHaveApplied is set if an attempt had an unknown outcome.
func (c *copier) sendRequest(ctx context.Context, byteCount int64, request s3client.RequestFunc) (mayHaveApplied bool, _ error) {
	endpoints := c.endpoints.WithClients(c.endpoints.Clients)
	endpoints.AttemptTimeout += time.Duration(byteCount/minCopyBytesPerSecond) * time.Second
	last := endpoints.Send(ctx, int(c.requestCount.Add(1)), request,
		func(err error) bool {
			return s3client.IsTransient(err) || s3client.GetErrorCode(err) == "ConditionalRequestConflict"
		},
		func(failed s3client.Attempt) { mayHaveApplied = mayHaveApplied || s3client.IsTransient(failed.Err) })
	return mayHaveApplied, last.Err
}

// headObject returns the answer to a HEAD of key with query.
func (c *copier) headObject(ctx context.Context, key string, query url.Values) (info s3client.ObjectInfo, err error) {
	_, err = c.sendRequest(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
		response, err := client.Do(ctx, s3client.Request{Method: http.MethodHead, Bucket: c.bucket, Key: key, Query: query, Header: http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}})
		if err != nil {
			return err
		}
		info = s3client.ParseObjectInfo(response)
		return response.Body.Close()
	})
	return info, err
}

// copyVersion keeps the version's headers and ETag. It returns errObjectExists if the condition fails.
func (c *copier) copyVersion(ctx context.Context, version s3client.Version) error {
	_, suffix, _ := strings.Cut(version.ETag, "-")
	if partCount, _ := strconv.Atoi(suffix); partCount > 0 && partCount <= maxPartCount {
		return c.copyParts(ctx, version, partCount)
	}
	request := s3client.Request{Method: http.MethodPut, Bucket: c.bucket, Key: version.Key, Header: http.Header{}}
	if s3client.SetCopySourceVersion(request.Header, c.bucket, version.Key, version.ID); !c.overwrites {
		request.Header.Set("If-None-Match", "*")
	}
	return c.publishCopy(ctx, version, func(ctx context.Context, client *s3client.Client) (string, error) {
		etag, _, err := client.Write(ctx, request)
		return etag, err
	})
}

// publishCopy sends the request that creates the new version, and checks its ETag.
func (c *copier) publishCopy(ctx context.Context, version s3client.Version, write func(context.Context, *s3client.Client) (etag string, err error)) error {
	var etag string
	mayHaveApplied, err := c.sendRequest(ctx, version.Size, func(ctx context.Context, client *s3client.Client) (err error) {
		etag, err = write(ctx, client)
		return err
	})
	if s3client.GetErrorCode(err) != "PreconditionFailed" {
		if err == nil && etag != version.ETag {
			return fmt.Errorf("the copy has the ETag %q, and version %s has %q", etag, version.ID, version.ETag)
		}
		return err
	}
	// A retry can fail because of its own first attempt.
	if mayHaveApplied {
		if current, err := c.headObject(ctx, version.Key, nil); err != nil || current.ETag == version.ETag {
			return err
		}
	}
	return errObjectExists
}

// copyParts repeats the version's own parts, on which a multipart ETag depends.
func (c *copier) copyParts(ctx context.Context, version s3client.Version, partCount int) (err error) {
	info, err := c.headObject(ctx, version.Key, url.Values{"versionId": {version.ID}})
	if err != nil {
		return err
	}
	var upload s3client.Upload
	if _, err = c.sendRequest(ctx, 0, func(ctx context.Context, client *s3client.Client) (err error) {
		upload, err = client.CreateUploadWithHeader(ctx, c.bucket, version.Key, buildUploadHeader(info.Header))
		return err
	}); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			c.abortUpload(ctx, upload)
		}
	}()
	parts := make([]s3client.Part, partCount)
	tasks, partContext := errgroup.WithContext(ctx)
	tasks.SetLimit(partConcurrency)
	for index := 0; index < partCount && partContext.Err() == nil; index++ {
		tasks.Go(func() (err error) {
			parts[index].PartNumber = index + 1
			parts[index].ETag, err = c.copyPart(partContext, upload, version, index+1)
			return err
		})
	}
	if err := cmp.Or(tasks.Wait(), ctx.Err()); err != nil {
		return err
	}
	return c.publishCopy(ctx, version, func(ctx context.Context, client *s3client.Client) (string, error) {
		return client.CompleteMultipartUploadIf(ctx, upload, parts, s3client.Condition{IsAbsent: !c.overwrites})
	})
}

// buildUploadHeader returns the header that gives an upload the metadata and the kind of checksum in stored, the header of a HEAD.
func buildUploadHeader(stored http.Header) http.Header {
	header := maps.Clone(stored)
	maps.DeleteFunc(header, func(name string, _ []string) bool { return !s3client.IsStoredHeader(name) })
	for name := range stored {
		if algorithm, isChecksum := strings.CutPrefix(name, "X-Amz-Checksum-"); algorithm == "Type" {
			header[name] = stored[name]
		} else if isChecksum {
			header.Set("X-Amz-Checksum-Algorithm", strings.ToUpper(algorithm))
		}
	}
	return header
}

func (c *copier) copyPart(ctx context.Context, upload s3client.Upload, version s3client.Version, partNumber int) (etag string, err error) {
	info, err := c.headObject(ctx, version.Key, url.Values{"versionId": {version.ID}, "partNumber": {strconv.Itoa(partNumber)}})
	// An empty part, which no range can name, is uploaded instead.
	if err != nil && s3client.GetStatusCode(err) != http.StatusRequestedRangeNotSatisfiable {
		return "", fmt.Errorf("get the range of part %d: %w", partNumber, err)
	}
	request := upload.BuildPartRequest(partNumber)
	if request.Header = (http.Header{}); info.Size > 0 {
		s3client.SetCopySourceVersion(request.Header, c.bucket, version.Key, version.ID)
		if byteRange, _, isPartial := strings.Cut(strings.TrimPrefix(info.Header.Get("Content-Range"), "bytes "), "/"); isPartial {
			request.Header.Set("X-Amz-Copy-Source-Range", "bytes="+byteRange)
		}
	}
	_, err = c.sendRequest(ctx, info.Size, func(ctx context.Context, client *s3client.Client) (err error) {
		etag, _, err = client.Write(ctx, request)
		return err
	})
	return etag, err
}

// abortUpload also runs after an interrupt. If it fails, the store's expiry removes the upload.
func (c *copier) abortUpload(ctx context.Context, upload s3client.Upload) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.endpoints.AttemptTimeout)
	defer cancel()
	_, _ = c.sendRequest(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
		return client.AbortMultipartUpload(ctx, upload)
	})
}
