package s3client

import (
	"context"
	"encoding/xml"
	"net/http"
	"net/url"
	"strings"
)

// Upload identifies a multipart upload. It is valid on any endpoint of the store.
type Upload struct {
	Bucket, Key, ID string
}

// Part is an uploaded part of a multipart upload.
type Part struct {
	PartNumber int
	ETag       string
}

func (u Upload) buildRequest(method string) Request {
	return Request{Method: method, Bucket: u.Bucket, Key: u.Key, Query: url.Values{"uploadId": {u.ID}}}
}

// CreateMultipartUpload starts a multipart upload.
func (c *Client) CreateMultipartUpload(ctx context.Context, bucket, key string) (Upload, error) {
	return c.CreateUploadWithHeader(ctx, bucket, key, nil)
}

// CreateUploadWithHeader starts a multipart upload of an object with the given headers.
func (c *Client) CreateUploadWithHeader(ctx context.Context, bucket, key string, header http.Header) (Upload, error) {
	var output struct {
		UploadID string `xml:"UploadId"`
	}
	_, err := c.exchangeXML(ctx, Request{Method: http.MethodPost, Bucket: bucket, Key: key, Query: url.Values{"uploads": {""}}, Header: header}, nil, &output)
	return Upload{Bucket: bucket, Key: key, ID: output.UploadID}, err
}

// UploadPart stores one part. Part numbers start at 1.
func (c *Client) UploadPart(ctx context.Context, upload Upload, partNumber int, body []byte) (Part, error) {
	request := upload.BuildPartRequest(partNumber)
	request.Body = body
	header, err := c.fetchHeader(ctx, request)
	return Part{PartNumber: partNumber, ETag: getETag(header)}, err
}

// CompleteMultipartUpload publishes the object and returns its ETag.
func (c *Client) CompleteMultipartUpload(ctx context.Context, upload Upload, parts []Part) (string, error) {
	return c.CompleteMultipartUploadIf(ctx, upload, parts, Condition{})
}

// CompleteMultipartUploadIf is CompleteMultipartUpload under condition.
func (c *Client) CompleteMultipartUploadIf(ctx context.Context, upload Upload, parts []Part, condition Condition) (string, error) {
	etag, _, err := c.CompleteUpload(ctx, upload, parts, condition)
	return etag, err
}

// CompleteUpload is CompleteMultipartUploadIf that also returns the response's header.
func (c *Client) CompleteUpload(ctx context.Context, upload Upload, parts []Part, condition Condition) (string, http.Header, error) {
	request := upload.buildRequest(http.MethodPost)
	request.Header = condition.buildHeader()
	input := struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Parts   []Part   `xml:"Part"`
	}{Parts: parts}
	var output struct{ ETag string }
	header, err := c.exchangeXML(ctx, request, input, &output)
	return c.requireETag(strings.Trim(output.ETag, `"`), header, err)
}

// AbortMultipartUpload discards an upload and its parts.
func (c *Client) AbortMultipartUpload(ctx context.Context, upload Upload) error {
	_, err := c.fetchHeader(ctx, upload.buildRequest(http.MethodDelete))
	return err
}
