package admin

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"shardwalk/internal/s3/s3client"
)

// This file has the requests of tests and benchmarks. Each affects only the client's own node.

func (c *Client) sendCommand(ctx context.Context, path string, query url.Values) error {
	_, err := c.S3.Fetch(ctx, s3client.Request{Method: http.MethodPost, Path: path, Query: query})
	return err
}

// DropListingCache empties the node's listing cache.
func (c *Client) DropListingCache(ctx context.Context) error {
	return c.sendCommand(ctx, dropCachePath, nil)
}

// InjectFault applies one fault: disk with slowdown, clock-offset, or partition.
func (c *Client) InjectFault(ctx context.Context, fault url.Values) error {
	return c.sendCommand(ctx, faultPath, fault)
}

// SetSlowdown multiplies the latency of the disk at path by factor.
func (c *Client) SetSlowdown(ctx context.Context, path string, factor int) error {
	return c.InjectFault(ctx, url.Values{"disk": {path}, "slowdown": {strconv.Itoa(factor)}})
}

// SetClockOffset shifts the node's wall clock until it restarts.
func (c *Client) SetClockOffset(ctx context.Context, offset time.Duration) error {
	return c.InjectFault(ctx, url.Values{"clock-offset": {offset.String()}})
}

// SetPartition makes the node drop the traffic of peers, instead of that of any earlier ones.
func (c *Client) SetPartition(ctx context.Context, peers []int) error {
	indexes := make([]string, len(peers))
	for position, peer := range peers {
		indexes[position] = strconv.Itoa(peer)
	}
	return c.InjectFault(ctx, url.Values{"partition": {strings.Join(indexes, ",")}})
}
