// Package blockclient is the client of the block API, for the proxy and the listing tools. Each call goes to
// the node that is expected to hold its block, and to others if that one fails or is slow (I7).
package blockclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/s3/s3client"
)

const (
	// minHedgeDelay is the least wait for one endpoint. A block that must first be walked gets minBlockHedgeDelay.
	minHedgeDelay      = 100 * time.Millisecond
	minBlockHedgeDelay = 200 * time.Millisecond
	maxReplyBytes      = 128 << 20
)

// ErrUnsupported means that the store does not serve this version of the block API.
var ErrUnsupported = errors.New("the store does not serve the block API")

// Client calls the block API with one access key. It is safe for concurrent use.
type Client struct {
	endpoints *s3client.EndpointGroup
	// The latencies of these kinds of calls differ too much for one hedge delay.
	controlPolicy, blockPolicy, changesPolicy, groupPolicy, watchPolicy hedge.Policy
	receivedBytes, directBarrierCount                                   atomic.Int64
	// lastEndpoint answered the last report or barrier. A node that is asked often keeps its own
	// report recent, and merges the barriers of its clients. It is nil before the first reply.
	lastEndpoint atomic.Pointer[int]
	// firstDate is the Date header of the first successful response, of any store.
	firstDate atomic.Pointer[string]

	mutex sync.Mutex // guards the fields below
	// endpointOfNode has the endpoint through which each node last replied. It affects only speed.
	endpointOfNode map[uint16]int
	// nodeOfEndpoint has the node that last replied through each endpoint.
	nodeOfEndpoint map[int]uint16
	feedServers    feedServerTable
	// unidentified are the endpoints that no call has been sent to in order to learn their node.
	unidentified []int
}

// New returns a client. It sends nothing.
func New(endpoints *s3client.EndpointGroup) *Client {
	return &Client{
		endpoints: endpoints, endpointOfNode: map[uint16]int{}, nodeOfEndpoint: map[int]uint16{}, unidentified: rand.Perm(len(endpoints.Clients)),
		controlPolicy: hedge.Policy{MinDelay: minHedgeDelay}, changesPolicy: hedge.Policy{MinDelay: minHedgeDelay},
		blockPolicy: hedge.Policy{MinDelay: minBlockHedgeDelay}, watchPolicy: hedge.Policy{MinDelay: watchInterval},
		groupPolicy: hedge.Policy{MinDelay: 2 * minStandbyDelay}, feedServers: feedServerTable{preferences: map[uint16]feedPreference{}},
	}
}

// GetReceivedBytes returns the size of the bodies of all replies so far.
func (c *Client) GetReceivedBytes() int64 { return c.receivedBytes.Load() }

// GetDirectBarrierCount returns the calls of FetchBlockChanges so far that went to the feed servers' own endpoints.
func (c *Client) GetDirectBarrierCount() int64 { return c.directBarrierCount.Load() }

// GetFirstResponseTime returns the store's clock at its first successful response, in whole seconds.
func (c *Client) GetFirstResponseTime() (responseTime time.Time, isKnown bool) {
	date := c.firstDate.Load()
	if date == nil {
		return time.Time{}, false
	}
	responseTime, err := http.ParseTime(*date)
	return responseTime, err == nil
}

// GetBlockHedgeDelay returns how long a fetch of a block waits for one endpoint. It grows with their latency.
func (c *Client) GetBlockHedgeDelay() time.Duration { return c.blockPolicy.GetDelay() }

// selectEndpoints returns the endpoints to try first for a block. While an owner's is unknown, it tries a new one.
func (c *Client) selectEndpoints(owners []uint16) (indexes []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for rank, owner := range owners {
		if index, isKnown := c.endpointOfNode[owner]; isKnown {
			indexes = append(indexes, index)
		} else if rank == 0 && len(c.unidentified) > 0 {
			indexes, c.unidentified = append(indexes, c.unidentified[0]), c.unidentified[1:]
		} else {
			break
		}
	}
	return indexes
}

func (c *Client) recordNode(node uint16, endpointIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endpointOfNode[node], c.nodeOfEndpoint[endpointIndex] = endpointIndex, node
}

// call is one request of the API.
type call struct {
	Scope
	operation blockapi.Operation
	// request is nil for a call without a body.
	request msgp.Marshaler
	// header goes only with the first attempt.
	header    http.Header
	policy    *hedge.Policy
	preferred []int
}

func (c *call) encode() (encoded s3client.Request, err error) {
	encoded = s3client.Request{
		Method: http.MethodGet, Bucket: c.BucketName,
		Query: url.Values{blockapi.VersionParameter: {blockapi.Version}, blockapi.OperationParameter: {string(c.operation)}},
	}
	if c.Prefix != "" {
		encoded.Query.Set("prefix", c.Prefix)
	}
	if c.request != nil {
		encoded.Method = http.MethodPost
		encoded.Body, err = blockapi.AppendFrame(nil, c.request)
	}
	return encoded, err
}

// send decodes the first intact reply into reply, and returns the index of its endpoint.
func (c *Client) send(ctx context.Context, sent *call, reply msgp.Unmarshaler) (endpointIndex int, err error) {
	request, err := sent.encode()
	if err != nil {
		return 0, err
	}
	prefersLast := sent.operation == blockapi.OperationReport || sent.operation == blockapi.OperationChanges
	isSticky := prefersLast && len(sent.preferred) == 0
	if last := c.lastEndpoint.Load(); prefersLast && last != nil {
		sent.preferred = append(sent.preferred, *last)
	}
	var attemptCount atomic.Int32
	winner, err := s3client.Hedge(ctx, c.endpoints, sent.policy, sent.preferred, func(ctx context.Context, index int) ([]byte, error) {
		attempt := request
		if attemptCount.Add(1) == 1 {
			attempt.Header = sent.header
		}
		return c.fetchFrame(ctx, c.endpoints.Clients[index], attempt)
	})
	if s3client.GetStatusCode(err) == http.StatusNotImplemented {
		return 0, fmt.Errorf("%w: %w", ErrUnsupported, err)
	} else if err != nil {
		return 0, err
	}
	if winner.Release(); isSticky {
		c.lastEndpoint.Store(new(winner.EndpointIndex))
	}
	if err := blockapi.DecodeFrame(winner.Value, reply); err != nil {
		return 0, fmt.Errorf("reply of %s: %w", c.endpoints.Clients[winner.EndpointIndex].Endpoint(), err)
	}
	return winner.EndpointIndex, nil
}

func (c *Client) fetchFrame(ctx context.Context, endpoint *s3client.Client, request s3client.Request) ([]byte, error) {
	response, err := endpoint.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if c.firstDate.Load() == nil {
		c.firstDate.CompareAndSwap(nil, new(response.Header.Get("Date")))
	}
	if contentType := response.Header.Get("Content-Type"); contentType != blockapi.ContentType {
		return nil, fmt.Errorf("%w: %w: its Content-Type is %.80q", ErrUnsupported, s3client.ErrMalformedResponse, contentType)
	}
	var frame []byte
	body := s3client.NewProgressReader(ctx, response.Body)
	if size := response.ContentLength; 0 <= size && size <= maxReplyBytes {
		frame = make([]byte, size)
		_, err = io.ReadFull(body, frame)
	} else {
		frame, err = io.ReadAll(io.LimitReader(body, maxReplyBytes))
	}
	c.receivedBytes.Add(int64(len(frame)))
	return frame, err
}

func newMalformedReply(format string, args ...any) error {
	return fmt.Errorf("%w: %s", s3client.ErrMalformedResponse, fmt.Sprintf(format, args...))
}
