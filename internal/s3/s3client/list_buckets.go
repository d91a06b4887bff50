package s3client

import (
	"context"
	"net/http"
	"net/url"
)

// ListBuckets returns the names of all buckets that the access key may see.
func (c *Client) ListBuckets(ctx context.Context) (names []string, err error) {
	for query := url.Values(nil); ; {
		var page struct {
			Names             []string `xml:"Buckets>Bucket>Name"`
			ContinuationToken string
		}
		if _, err := c.exchangeXML(ctx, Request{Method: http.MethodGet, Query: query}, nil, &page); err != nil {
			return nil, err
		}
		if names = append(names, page.Names...); page.ContinuationToken == "" {
			return names, nil
		}
		query = url.Values{"continuation-token": {page.ContinuationToken}}
	}
}
