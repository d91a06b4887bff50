package s3client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
)

// ListModeHeader forces a fresh walk if it is "walk".
const ListModeHeader = "X-Shardwalk-List-Mode"

// ListRequest asks for one page of a listing. Empty fields are not sent.
type ListRequest struct {
	Bucket    string
	Prefix    string
	Delimiter string
	// StartAfter is sent as start-after, or as marker when V1 is set.
	StartAfter        string
	ContinuationToken string
	MaxKeys           int
	// V1 selects ListObjects instead of ListObjectsV2.
	V1 bool
	// EncodeURL sends encoding-type=url, which keys with control characters
	// need. The page holds decoded keys either way.
	EncodeURL bool
	// ForceWalk asks Shardwalk to bypass its listing cache.
	ForceWalk bool
	// Gzip accepts a compressed response.
	Gzip bool
}

// Advance changes the request to ask for the page that follows page.
func (r *ListRequest) Advance(page *ListPage) {
	if r.V1 {
		r.StartAfter = page.GetNextMarker()
	} else {
		r.ContinuationToken = page.NextContinuationToken
	}
}

func (r *ListRequest) buildRequest() Request {
	request := Request{Method: http.MethodGet, Bucket: r.Bucket, Query: url.Values{}, Header: http.Header{}}
	setParameter := func(name, value string) {
		if value != "" {
			request.Query.Set(name, value)
		}
	}
	setParameter("prefix", r.Prefix)
	setParameter("delimiter", r.Delimiter)
	if r.V1 {
		setParameter("marker", r.StartAfter)
	} else {
		setParameter("list-type", "2")
		setParameter("start-after", r.StartAfter)
		setParameter("continuation-token", r.ContinuationToken)
	}
	if r.MaxKeys != 0 {
		setParameter("max-keys", strconv.Itoa(r.MaxKeys))
	}
	if r.EncodeURL {
		setParameter("encoding-type", "url")
	}
	if r.ForceWalk {
		request.Header.Set(ListModeHeader, "walk")
	}
	if r.Gzip {
		request.Header.Set("Accept-Encoding", "gzip")
	}
	return request
}

// ListEntry is one object of a page. Its slices point into the page's buffer.
type ListEntry struct {
	Key  []byte
	ETag []byte
	// LastModified is the timestamp as the store wrote it.
	LastModified []byte
	Size         int64
}

// ParseLastModified returns LastModified as a time.
func (e *ListEntry) ParseLastModified() (time.Time, error) {
	return time.Parse(time.RFC3339Nano, string(e.LastModified))
}

// ListPage is one page of a listing, with entries in the order received.
type ListPage struct {
	Objects               []ListEntry
	CommonPrefixes        [][]byte
	IsTruncated           bool
	NextContinuationToken string
	NextMarker            string
	// Source is Shardwalk's X-Shardwalk-List-Source header: cache or walk.
	Source string
	// WireBytes is the size of the response body before decompression.
	WireBytes int

	body           []byte
	compressedBody []byte
	decompressor   *gzip.Reader
}

// pagePool makes a buffer that is still in the core's cache serve the next
// response, which a buffer for each lister would not.
var pagePool = sync.Pool{New: func() any { return new(ListPage) }}

// Release recycles the page's buffers. Calling it is optional; afterwards the
// page and its byte slices must not be used.
func (p *ListPage) Release() {
	pagePool.Put(p)
}

// GetNextMarker returns the marker or start-after value that continues the
// listing: NextMarker if present, otherwise the last key or common prefix.
func (p *ListPage) GetNextMarker() string {
	if p.NextMarker != "" {
		return p.NextMarker
	}
	var last []byte
	if count := len(p.Objects); count > 0 {
		last = p.Objects[count-1].Key
	}
	if count := len(p.CommonPrefixes); count > 0 && bytes.Compare(p.CommonPrefixes[count-1], last) > 0 {
		last = p.CommonPrefixes[count-1]
	}
	return string(last)
}

// ListObjects fetches one page. A truncated page that offers no way to
// continue is an error, because advancing from it would restart the listing.
func (c *Client) ListObjects(ctx context.Context, request ListRequest) (*ListPage, error) {
	response, err := c.Do(ctx, request.buildRequest())
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	page, _ := pagePool.Get().(*ListPage)
	err = page.readResponse(response)
	if err == nil && page.IsTruncated && page.NextContinuationToken == "" && (!request.V1 || page.GetNextMarker() == "") {
		err = fmt.Errorf("%w: truncated page without a continuation token or marker", ErrMalformedResponse)
	}
	if err != nil {
		page.Release()
		return nil, err
	}
	return page, nil
}

// VisitPages calls visit for each page until the listing ends or an error
// occurs. A page is valid only during the call.
func (c *Client) VisitPages(ctx context.Context, request ListRequest, visit func(*ListPage) error) error {
	for {
		page, err := c.ListObjects(ctx, request)
		if err != nil {
			return err
		}
		isTruncated := page.IsTruncated
		request.Advance(page)
		err = visit(page)
		page.Release()
		if err != nil || !isTruncated {
			return err
		}
	}
}

func (p *ListPage) readResponse(response *http.Response) (err error) {
	p.Source = response.Header.Get("X-Shardwalk-List-Source")
	if p.body, err = readBody(response, p.body); err != nil {
		return err
	}
	p.WireBytes = len(p.body)
	if response.Header.Get("Content-Encoding") == "gzip" {
		if err := p.decompressBody(); err != nil {
			return fmt.Errorf("%w: decompress page: %w", ErrMalformedResponse, err)
		}
	}
	return p.Parse(p.body)
}

func (p *ListPage) decompressBody() (err error) {
	p.body, p.compressedBody = p.compressedBody, p.body
	if p.decompressor == nil {
		p.decompressor = new(gzip.Reader)
	}
	if err := p.decompressor.Reset(bytes.NewReader(p.compressedBody)); err != nil {
		return err
	}
	p.body, err = readAll(p.decompressor, p.body, 0)
	return err
}
