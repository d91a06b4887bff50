package bucket

import (
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/crc64nvme"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client"
)

// checksumAlgorithms are in order of their speed.
var checksumAlgorithms = []storage.Checksum{
	{Name: "X-Amz-Checksum-Crc64nvme", NewHash: func() hash.Hash { return crc64nvme.New() }},
	{Name: "X-Amz-Checksum-Crc32c", NewHash: func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }},
	{Name: "X-Amz-Checksum-Crc32", NewHash: func() hash.Hash { return crc32.NewIEEE() }},
	{Name: "X-Amz-Checksum-Sha256", NewHash: sha256.New},
	{Name: "X-Amz-Checksum-Sha1", NewHash: sha1.New},
}

// invalidKeyCodes say that no key of the store starts with a prefix.
var invalidKeyCodes = []string{"KeyTooLongError", "XMinioInvalidObjectName", "XMinioInvalidResourceName"}

var checksumModeEnabled = []string{"ENABLED"}

// findChecksum returns the checksum whose header ends in suffix: nothing for the whole content, or "-N" for a composite of N parts.
func findChecksum(header http.Header, suffix string) *storage.Checksum {
	if suffix == "" && header.Get("X-Amz-Checksum-Type") == "COMPOSITE" {
		return nil
	}
	for _, algorithm := range checksumAlgorithms {
		if values := header[algorithm.Name]; len(values) == 1 && strings.HasSuffix(values[0], suffix) {
			if sum, err := base64.StdEncoding.DecodeString(strings.TrimSuffix(values[0], suffix)); err == nil && len(sum) == algorithm.NewHash().Size() {
				return &storage.Checksum{Name: algorithm.Name, NewHash: algorithm.NewHash, Sum: sum}
			}
		}
	}
	return nil
}

// isMD5ETag takes the header of the response that had etag. S3 derives no ETag from MD5 under a key of the user or of KMS.
func (b *Bucket) isMD5ETag(etag string, header http.Header) bool {
	_, isValid := storage.ParseETag(etag)
	return isValid && !b.HasOpaqueETags && !strings.HasPrefix(header.Get("X-Amz-Server-Side-Encryption"), "aws:") &&
		header["X-Amz-Server-Side-Encryption-Customer-Algorithm"] == nil
}

// getStoreTime returns the time of a response by the store's clock, in whole seconds.
func getStoreTime(header http.Header) time.Time {
	if date, err := http.ParseTime(header.Get("Date")); err == nil {
		return date
	}
	return time.Now().Truncate(time.Second)
}

// parseInfo takes over the response's header.
func (b *Bucket) parseInfo(name string, response *http.Response) storage.Info {
	parsed := s3client.ParseObjectInfo(response)
	info := storage.Info{
		Object: storage.Object{Name: name, Size: parsed.Size, ETag: parsed.ETag, ModifiedMillis: parsed.LastModified.UnixMilli()},
		Header: parsed.Header, HasMD5ETag: b.isMD5ETag(parsed.ETag, parsed.Header), Checksum: findChecksum(parsed.Header, ""),
		IsSettled: getStoreTime(parsed.Header).After(parsed.LastModified),
	}
	if index := strings.LastIndexByte(parsed.ETag, '-'); index >= 0 && parsed.Header.Get("X-Amz-Checksum-Type") != "FULL_OBJECT" {
		info.CompositeChecksum = findChecksum(parsed.Header, parsed.ETag[index:])
	}
	for name := range info.Header {
		if !s3client.IsStoredHeader(name) {
			delete(info.Header, name)
		}
	}
	return info
}

func (b *Bucket) buildRequest(method, name string) s3client.Request {
	return s3client.Request{Method: method, Bucket: b.location.Bucket, Key: b.location.Prefix + name, Header: http.Header{}}
}

func setCondition(header http.Header, name string, object storage.Object) {
	if object.ETag != "" {
		header[name] = []string{`"` + object.ETag + `"`}
	}
}

// fetchInfo sends a HEAD, whose errors have no code.
func (b *Bucket) fetchInfo(ctx context.Context, name string, request s3client.Request) (storage.Info, error) {
	call := b.startCall(ctx, 0)
	call.readsObject = true
	response, err := call.client.Do(call.ctx, request)
	if err != nil {
		if err = call.finish(err); s3client.IsNotFound(err) {
			err = storage.Classify(err, storage.ErrNotFound)
		}
		return storage.Info{}, err
	}
	return b.parseInfo(name, response), call.finish(response.Body.Close())
}

// Stat implements storage.Side.
func (b *Bucket) Stat(ctx context.Context, name string) (storage.Info, error) {
	request := b.buildRequest(http.MethodHead, name)
	if request.Key == "" {
		return storage.Info{}, storage.ErrNotFound
	}
	request.Header["X-Amz-Checksum-Mode"] = checksumModeEnabled
	info, err := b.fetchInfo(ctx, name, request)
	if err == nil && info.Size < 0 {
		err = fmt.Errorf("%w: a HEAD has no Content-Length", s3client.ErrMalformedResponse)
	} else if err == nil && b.MayRewriteName(name) {
		if _, err = b.FindListed(ctx, name); errors.Is(err, storage.ErrNotFound) {
			return storage.Info{}, storage.ErrRewrittenKey
		}
	}
	return info, err
}

// FindListed implements storage.Side.
func (b *Bucket) FindListed(ctx context.Context, name string) (storage.Object, error) {
	// MinIO answers a listing of one key by a lookup, which also finds a key that it has rewritten.
	request := s3client.ListRequest{Bucket: b.location.Bucket, Prefix: b.location.Prefix + name, MaxKeys: 2, EncodeURL: true}
	for {
		call := b.startCall(ctx, 0)
		page, err := call.client.ListObjects(call.ctx, request)
		switch err := call.finish(err); {
		case slices.Contains(invalidKeyCodes, s3client.GetErrorCode(err)):
			return storage.Object{}, storage.Classify(err, storage.ErrNotFound)
		case err != nil:
			return storage.Object{}, err
		case len(page.Objects) > 0 && string(page.Objects[0].Key) == request.Prefix:
			modified, err := page.Objects[0].ParseLastModified()
			return storage.Object{Name: name, Size: page.Objects[0].Size, ETag: string(page.Objects[0].ETag), ModifiedMillis: modified.UnixMilli()}, err
		case len(page.Objects) > 0 || !page.IsTruncated:
			return storage.Object{}, storage.ErrNotFound
		}
		request.Advance(page)
	}
}

// GetPartSize implements storage.Side.
func (b *Bucket) GetPartSize(ctx context.Context, object storage.Object, partNumber int) (int64, error) {
	request := b.buildRequest(http.MethodHead, object.Name)
	request.Query = url.Values{"partNumber": {strconv.Itoa(partNumber)}}
	setCondition(request.Header, "If-Match", object)
	info, err := b.fetchInfo(ctx, object.Name, request)
	switch s3client.GetStatusCode(err) {
	case http.StatusRequestedRangeNotSatisfiable: // The part is empty.
		return 0, nil
	case http.StatusBadRequest, http.StatusMethodNotAllowed:
		return 0, storage.Classify(err, storage.ErrUnsupported)
	}
	return info.Size, err
}

// Open implements storage.Side.
func (b *Bucket) Open(ctx context.Context, object storage.Object, offset, length int64) (io.ReadCloser, storage.Info, error) {
	request, expectedRange := b.buildRequest(http.MethodGet, object.Name), ""
	setCondition(request.Header, "If-Match", object)
	if length == object.Size {
		request.Header["X-Amz-Checksum-Mode"] = checksumModeEnabled
	} else {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
		expectedRange = fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, object.Size)
	}
	call := b.startCall(ctx, 0)
	call.readsObject = true
	response, err := call.client.Do(call.ctx, request) //nolint:bodyclose // responseBody closes it.
	if err != nil {
		return nil, storage.Info{}, call.finish(err)
	}
	call.timer.Stop()
	body, actualRange := responseBody{call, response.Body}, response.Header.Get("Content-Range")
	info := b.parseInfo(object.Name, response)
	switch {
	case !strings.EqualFold(info.ETag, object.ETag) || expectedRange == "" && info.Size >= 0 && info.Size != length: // The store ignores If-Match.
		err = storage.ErrChanged
	case expectedRange != "" && actualRange != expectedRange:
		err = fmt.Errorf("%w: expected the Content-Range %q, actual %.80q", s3client.ErrMalformedResponse, expectedRange, actualRange)
	default:
		if info.Size = object.Size; expectedRange != "" {
			info.Checksum = nil
		}
		return body, info, nil
	}
	_ = body.Close() // It returns nil.
	return nil, storage.Info{}, err
}
