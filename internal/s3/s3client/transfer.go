package s3client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const copySourceHeader = "X-Amz-Copy-Source"

// SetCopySource makes a PUT with header a copy of another object.
func SetCopySource(header http.Header, bucket, key string) {
	header.Set(copySourceHeader, escapePath("/"+bucket+"/"+key))
}

// BuildPartRequest returns a PUT of one part, without its content. Part numbers start at 1.
func (u Upload) BuildPartRequest(partNumber int) Request {
	request := u.buildRequest(http.MethodPut)
	request.Query.Set("partNumber", strconv.Itoa(partNumber))
	return request
}

// Write sends a PUT or a copy of an object or a part, and returns the new ETag and the response's header.
func (c *Client) Write(ctx context.Context, request Request) (etag string, header http.Header, err error) {
	if request.Header[copySourceHeader] == nil {
		header, err = c.fetchHeader(ctx, request)
		return c.requireETag(getETag(header), header, err)
	}
	var output struct{ ETag string }
	header, err = c.exchangeXML(ctx, request, nil, &output)
	return c.requireETag(strings.Trim(output.ETag, `"`), header, err)
}

// requireETag passes on the result of a write, which has failed without an ETag: a proxy or another web server may answer 200 to anything.
func (c *Client) requireETag(etag string, header http.Header, err error) (string, http.Header, error) {
	if err == nil && etag == "" {
		err = fmt.Errorf("%w: %s has acknowledged a write without an ETag", ErrMalformedResponse, c.Endpoint())
	}
	return etag, header, err
}

// OpenUpload is an upload that has been neither completed nor aborted.
type OpenUpload struct {
	Key       string
	ID        string `xml:"UploadId"`
	Initiated time.Time
}

// ListUploads returns the first 1,000 open uploads under prefix.
func (c *Client) ListUploads(ctx context.Context, bucket, prefix string) ([]OpenUpload, error) {
	var output struct {
		Uploads []OpenUpload `xml:"Upload"`
	}
	_, err := c.exchangeXML(ctx, Request{Method: http.MethodGet, Bucket: bucket, Query: url.Values{"uploads": {""}, "prefix": {prefix}}}, nil, &output)
	return output.Uploads, err
}

// HasParts reports whether any part of upload has been stored.
func (c *Client) HasParts(ctx context.Context, upload Upload) (bool, error) {
	var output struct {
		Parts []Part `xml:"Part"`
	}
	_, err := c.exchangeXML(ctx, upload.buildRequest(http.MethodGet), nil, &output)
	return len(output.Parts) > 0, err
}
