package blockclient

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"runtime"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/page"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/record"
	"shardwalk/internal/s3/s3client"
)

const (
	// scanWindow is the number of blocks that Scan fetches or holds at a time. A sum is far smaller than a block.
	scanWindow = 96
	sumWindow  = 192
	// windowPerEndpoint keeps a small cluster from queueing more walks than it finishes within their timeout.
	windowPerEndpoint = 32
	// maxDecoderCount decoders are faster than a consumer, which is sequential. Each one more holds two converted blocks.
	maxDecoderCount = 8
)

// Pass reads the objects under a prefix. It reflects every write that was acknowledged before OpenPass was
// called, with the guarantees of a listing (G2 to G4). It does not expire, and retries through outages.
type Pass struct {
	// OnBlock, if set, receives the compact form of each block that Scan fetches, in order, from one goroutine.
	OnBlock func(start, end string, compact []byte)

	client *Client
	scope  Scope
	grant  token.Grant
	// summedEnd is the exclusive end of the keys whose totals Sum has delivered.
	summedEnd string
}

// GetBucketID returns the id of the bucket, which differs for each creation of its name.
func (p *Pass) GetBucketID() record.BucketID { return p.grant.Bucket }

// GetSummedEnd returns, after Sum has failed, the exclusive end of the keys whose totals it delivered.
func (p *Pass) GetSummedEnd() string { return p.summedEnd }

// OpenPass begins a pass. It fails with ErrUnsupported on a store without the block API.
func (c *Client) OpenPass(ctx context.Context, bucketName, prefix string) (*Pass, error) {
	pass := &Pass{client: c, scope: Scope{bucketName, prefix}}
	err := pass.takeEpoch(ctx)
	// Other stores list the bucket, or refuse the unknown parameter in one of several ways.
	if status := s3client.GetStatusCode(err); status == http.StatusBadRequest || status == http.StatusMethodNotAllowed {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	} else if err != nil {
		return nil, err
	}
	return pass, nil
}

func (p *Pass) takeEpoch(ctx context.Context) error {
	return p.client.endpoints.Repeat(ctx, func(ctx context.Context) error {
		grant, err := p.client.TakeEpoch(ctx, p.scope)
		if err == nil {
			p.grant = grant
		}
		return err
	})
}

// Scan calls convert, in parallel, for consecutive blocks that cover exactly the keys of pass after the
// exclusive bound after, and passes the results to consume in order. A block is valid only during convert.
func Scan[Value any](ctx context.Context, pass *Pass, after string, convert func(*block.Block) (Value, error), consume func(Value) error) error {
	decoders := make(chan *block.Decoder, min(runtime.GOMAXPROCS(0), maxDecoderCount))
	for range cap(decoders) {
		decoders <- new(block.Decoder)
	}
	start := pass.scope.Prefix
	if after != "" {
		start = max(start, record.Successor(after))
	}
	// Blocks wait for their turn in the compact form, because a converted one is several times larger.
	fetchBlocks := func(ctx context.Context, emit func(fetchedBlock) error) error {
		return readRanges(ctx, pass, start, scanWindow, func(fetched fetchedBlock) error {
			if pass.OnBlock != nil {
				pass.OnBlock(fetched.start, fetched.End, fetched.Entries)
			}
			return emit(fetched)
		}, pass.fetchBlock)
	}
	return runInOrder(ctx, 2*cap(decoders), fetchBlocks, consume, func(_ context.Context, fetched fetchedBlock, emit func(Value) error) error {
		decoder := <-decoders
		defer func() { decoders <- decoder }()
		decoded, err := decoder.Decode(fetched.start, fetched.End, fetched.Entries)
		if err != nil {
			return err
		}
		value, err := convert(decoded)
		if err != nil {
			return err
		}
		return emit(value)
	})
}

type fetchedBlock struct {
	start string
	*blockapi.BlockReply
}

// fetchBlock is a rangeReader.
func (p *Pass) fetchBlock(ctx context.Context, blockRange Range) (fetchedBlock, string, error) {
	fetched := fetchedBlock{start: blockRange.Start}
	if err := p.client.endpoints.Repeat(ctx, func(ctx context.Context) (err error) {
		fetched.BlockReply, err = p.client.FetchBlock(ctx, p.scope, p.grant, blockRange)
		return err
	}); err != nil {
		return fetched, "", err
	}
	return fetched, fetched.End, nil
}

// Sum passes the results of block.AddUsage for each block to consume, in order. The nodes that hold the blocks compute them.
func (p *Pass) Sum(ctx context.Context, depth int, consume func([]block.Usage) error) error {
	consumeReply := func(reply *blockapi.SumReply) error {
		sums := make([]block.Usage, len(reply.Sums))
		for index, sum := range reply.Sums {
			sums[index] = block.Usage(sum)
		}
		p.summedEnd = reply.End
		return consume(sums)
	}
	return readRanges(ctx, p, p.scope.Prefix, sumWindow, consumeReply, func(ctx context.Context, blockRange Range) (*blockapi.SumReply, string, error) {
		var reply *blockapi.SumReply
		if err := p.client.endpoints.Repeat(ctx, func(ctx context.Context) (err error) {
			reply, err = p.client.fetchSums(ctx, p.scope, p.grant, blockRange, uint32(min(depth, math.MaxInt32)))
			return err
		}); err != nil {
			return nil, "", err
		}
		return reply, reply.End, nil
	})
}

// rangeReader returns the value of the keys from the start of blockRange to end, which is at most that of blockRange.
type rangeReader[Value any] func(ctx context.Context, blockRange Range) (value Value, end string, err error)

// readRanges reads up to window ranges at a time, and passes their values to consume in order.
func readRanges[Value any](ctx context.Context, pass *Pass, start string, window int, consume func(Value) error, read rangeReader[Value]) error {
	window = min(window, windowPerEndpoint*(1+len(pass.client.endpoints.Clients)))
	limiter := newConcurrencyLimiter(window)
	listRanges := func(ctx context.Context, emit func(Range) error) error { return pass.visitRanges(ctx, start, emit) }
	err := runInOrder(ctx, window, listRanges, consume, func(ctx context.Context, remaining Range, emit func(Value) error) (err error) {
		// A range needs several reads if the node's block ends earlier than expected.
		for err == nil && remaining.Start < remaining.End {
			var releaseSlot func()
			if releaseSlot, err = limiter.acquireSlot(ctx); err != nil {
				break
			}
			var value Value
			value, remaining.Start, err = read(ctx, remaining)
			if releaseSlot(); err == nil {
				err = emit(value)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	// No pass ends beyond parity (I3).
	return pass.client.endpoints.Repeat(ctx, func(ctx context.Context) error { return pass.client.ConfirmQuorum(ctx, pass.scope.BucketName) })
}

// visitRanges calls visit for consecutive ranges that cover exactly the keys of the pass from start on.
func (p *Pass) visitRanges(ctx context.Context, start string, visit func(Range) error) error {
	for end := page.GetPrefixEnd(p.scope.Prefix); start < end; {
		var ranges []Range
		if err := p.client.endpoints.Repeat(ctx, func(ctx context.Context) (err error) {
			ranges, err = p.client.FetchRanges(ctx, p.scope, p.grant, start, end)
			return err
		}); err != nil {
			return err
		}
		for _, next := range ranges {
			if err := visit(Range{start, next.End, next.Owners}); err != nil {
				return err
			}
			start = next.End
		}
	}
	return nil
}
