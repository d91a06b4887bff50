package s3client

import (
	"context"
	"encoding/xml"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// ObjectInfo describes an object as the headers of a GET or HEAD report it.
type ObjectInfo struct {
	Size int64
	// ETag has no quotes, here and everywhere else in this package.
	ETag         string
	LastModified time.Time
	Header       http.Header
}

// DeleteFailure is a key that DeleteObjects could not delete.
type DeleteFailure struct {
	Key     string
	Code    string
	Message string
}

// CreateBucket creates a bucket.
func (c *Client) CreateBucket(ctx context.Context, bucket string) error {
	_, err := c.fetchHeader(ctx, Request{Method: http.MethodPut, Bucket: bucket})
	return err
}

// HeadBucket returns nil if the bucket exists.
func (c *Client) HeadBucket(ctx context.Context, bucket string) error {
	_, err := c.fetchHeader(ctx, Request{Method: http.MethodHead, Bucket: bucket})
	return err
}

// DeleteBucket deletes an empty bucket.
func (c *Client) DeleteBucket(ctx context.Context, bucket string) error {
	_, err := c.fetchHeader(ctx, Request{Method: http.MethodDelete, Bucket: bucket})
	return err
}

// PutObject stores body under key and returns its ETag.
func (c *Client) PutObject(ctx context.Context, bucket, key string, body []byte) (string, error) {
	return c.PutObjectIf(ctx, bucket, key, body, Condition{})
}

// PutObjectIf is PutObject under condition.
func (c *Client) PutObjectIf(ctx context.Context, bucket, key string, body []byte, condition Condition) (string, error) {
	header, err := c.fetchHeader(ctx, Request{Method: http.MethodPut, Bucket: bucket, Key: key, Header: condition.buildHeader(), Body: body})
	return getETag(header), err
}

// PutObjectStream stores size bytes from body under key, as an unsigned
// payload, and returns the ETag.
func (c *Client) PutObjectStream(ctx context.Context, bucket, key string, body io.Reader, size int64) (string, error) {
	header, err := c.fetchHeader(ctx, Request{Method: http.MethodPut, Bucket: bucket, Key: key, Stream: body, StreamSize: size})
	return getETag(header), err
}

// OpenObject starts a GET. The caller closes the returned body.
func (c *Client) OpenObject(ctx context.Context, bucket, key string) (io.ReadCloser, ObjectInfo, error) {
	response, err := c.Do(ctx, Request{Method: http.MethodGet, Bucket: bucket, Key: key})
	if err != nil {
		return nil, ObjectInfo{}, err
	}
	return response.Body, ParseObjectInfo(response), nil
}

// GetObject returns the whole content of an object.
func (c *Client) GetObject(ctx context.Context, bucket, key string) ([]byte, ObjectInfo, error) {
	response, err := c.Do(ctx, Request{Method: http.MethodGet, Bucket: bucket, Key: key})
	if err != nil {
		return nil, ObjectInfo{}, err
	}
	defer response.Body.Close()
	content, err := readBody(response, nil)
	if err != nil {
		return nil, ObjectInfo{}, err
	}
	return content, ParseObjectInfo(response), nil
}

// HeadObject returns an object's metadata.
func (c *Client) HeadObject(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	response, err := c.Do(ctx, Request{Method: http.MethodHead, Bucket: bucket, Key: key})
	if err != nil {
		return ObjectInfo{}, err
	}
	closeBody(response)
	return ParseObjectInfo(response), nil
}

// DeleteObject deletes a key. Deleting an absent key succeeds.
func (c *Client) DeleteObject(ctx context.Context, bucket, key string) error {
	return c.DeleteObjectIf(ctx, bucket, key, Condition{})
}

// DeleteObjectIf is DeleteObject under condition.
func (c *Client) DeleteObjectIf(ctx context.Context, bucket, key string, condition Condition) error {
	_, err := c.fetchHeader(ctx, Request{Method: http.MethodDelete, Bucket: bucket, Key: key, Header: condition.buildHeader()})
	return err
}

// DeleteObjects deletes up to 1,000 keys in one request and returns those that
// the store failed to delete.
func (c *Client) DeleteObjects(ctx context.Context, bucket string, keys []string) ([]DeleteFailure, error) {
	targets := make([]DeleteTarget, len(keys))
	for index, key := range keys {
		targets[index].Key = key
	}
	return c.DeleteObjectsIf(ctx, bucket, targets)
}

// DeleteObjectsIf is DeleteObjects with an optional condition for each key.
func (c *Client) DeleteObjectsIf(ctx context.Context, bucket string, targets []DeleteTarget) ([]DeleteFailure, error) {
	input := struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Objects []DeleteTarget `xml:"Object"`
	}{Quiet: true, Objects: targets}
	var output struct {
		Failures []DeleteFailure `xml:"Error"`
	}
	_, err := c.exchangeXML(ctx, Request{Method: http.MethodPost, Bucket: bucket, Query: url.Values{"delete": {""}}}, input, &output)
	return output.Failures, err
}

// CopyObject copies an object with its metadata and returns the copy's ETag.
func (c *Client) CopyObject(ctx context.Context, bucket, key, sourceBucket, sourceKey string) (string, error) {
	return c.copyObject(ctx, bucket, key, sourceBucket, sourceKey, http.Header{})
}

// CopyObjectWithoutMetadata is CopyObject with empty metadata. The source may be the destination.
func (c *Client) CopyObjectWithoutMetadata(ctx context.Context, bucket, key, sourceBucket, sourceKey string) (string, error) {
	return c.CopyObjectWithoutMetadataIf(ctx, bucket, key, sourceBucket, sourceKey, Condition{})
}

// CopyObjectWithoutMetadataIf is CopyObjectWithoutMetadata under a condition on the destination.
func (c *Client) CopyObjectWithoutMetadataIf(ctx context.Context, bucket, key, sourceBucket, sourceKey string, condition Condition) (string, error) {
	header := http.Header{"X-Amz-Metadata-Directive": {"REPLACE"}}
	maps.Copy(header, condition.buildHeader())
	return c.copyObject(ctx, bucket, key, sourceBucket, sourceKey, header)
}

func (c *Client) copyObject(ctx context.Context, bucket, key, sourceBucket, sourceKey string, header http.Header) (string, error) {
	SetCopySource(header, sourceBucket, sourceKey)
	etag, _, err := c.Write(ctx, Request{Method: http.MethodPut, Bucket: bucket, Key: key, Header: header})
	return etag, err
}

func getETag(header http.Header) string {
	return strings.Trim(header.Get("Etag"), `"`)
}

// ParseObjectInfo reads the response to a GET or HEAD. Size is that of the returned range.
func ParseObjectInfo(response *http.Response) ObjectInfo {
	// An absent or invalid Last-Modified is reported as the zero time.
	lastModified, _ := http.ParseTime(response.Header.Get("Last-Modified"))
	return ObjectInfo{Size: response.ContentLength, ETag: getETag(response.Header), LastModified: lastModified, Header: response.Header}
}
