package s3client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
)

// GetSplitPoints asks a Shardwalk endpoint for at most rangeCount-1 ascending
// keys that cut the keys under prefix into ranges of similar size. Range i is
// (keys[i-1], keys[i]]. It returns ErrNoSplitPoints for other stores.
func (c *Client) GetSplitPoints(ctx context.Context, bucket, prefix string, rangeCount int) ([]string, error) {
	query := url.Values{"shardwalk-splits": {""}, "prefix": {prefix}, "count": {strconv.Itoa(rangeCount)}}
	body, err := c.Fetch(ctx, Request{Method: http.MethodGet, Bucket: bucket, Query: query})
	// Other stores refuse the unknown subresource, or ignore it and list the bucket.
	if GetStatusCode(err) == http.StatusNotImplemented || (err == nil && getRootName(body) != "SplitPoints") {
		return nil, ErrNoSplitPoints
	}
	if err != nil {
		return nil, err
	}
	var output struct {
		Keys []string `xml:"Key"`
	}
	if err := decodeXML(body, &output); err != nil {
		return nil, err
	}
	previousKey := ""
	for index, encodedKey := range output.Keys {
		key, err := url.QueryUnescape(encodedKey)
		if err != nil || key <= previousKey {
			return nil, fmt.Errorf("%w: split point %q is not a percent-encoded key in ascending order", ErrMalformedResponse, encodedKey)
		}
		output.Keys[index], previousKey = key, key
	}
	return output.Keys, nil
}
