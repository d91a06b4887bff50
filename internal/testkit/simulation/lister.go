package simulation

import (
	"context"
	"fmt"
	"time"

	"shardwalk/internal/listing"
	"shardwalk/internal/listing/block"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/testkit/history"
)

// maxPageFailures ends a pass.
const maxPageFailures = 3

// entrySink collects a page. It implements page.Sink.
type entrySink struct{ entries []history.Entry }

func (s *entrySink) AddObjects(source *block.Block, firstIndex, count int) {
	var iterator block.Iterator
	for iterator.SeekIndex(source, firstIndex); count > 0; count-- {
		s.entries = append(s.entries, history.Entry{Name: string(iterator.Name), Value: describeSummary(iterator.GetSummary())})
		iterator.Next()
	}
}

func (s *entrySink) AddCommonPrefix(prefix []byte) {
	s.entries = append(s.entries, history.Entry{Name: string(prefix), IsPrefix: true})
}

func (s *entrySink) Reset() { s.entries = nil }

func newListing(pageSize int) listing.Request {
	return listing.Request{Listing: token.Listing{BucketName: mainBucket}, MaxEntries: pageSize, ReturnsToken: true}
}

func (c *client) drawListing() listing.Request {
	request := newListing(pick(c.random, 2, 3, 5, 8, 100))
	request.ReturnsToken, request.ForcesWalk = c.random.IntN(4) > 0, c.random.IntN(12) == 0
	request.Prefix, request.Delimiter = pick(c.random, "", "", "", "", "a", "a/", "c/"), pick(c.random, "", "", "/")
	if c.random.IntN(4) == 0 {
		request.After = pick(c.random, c.keys...)
	}
	return request
}

// listObjects follows a listing to its end, by tokens or by markers, and repeats failed pages.
func (c *client) listObjects(request listing.Request) {
	gateway, changesGateway := c.drawGateway(), c.random.IntN(2) == 0
	pass := newPass(&request)
	for failureCount := 0; failureCount < maxPageFailures && !pass.Complete; {
		page, isListed := c.listPage(gateway, &request, &pass)
		if !isListed || changesGateway {
			gateway = c.drawGateway()
		}
		if !isListed {
			failureCount++
		} else if page.IsTruncated && !request.ReturnsToken {
			// Each request with a marker is a pass of its own.
			pass.NextMarker, request.After = page.LastEntry, page.LastEntry
			c.recorder.AddPass(pass)
			pass = newPass(&request)
		}
		if c.random.IntN(8) == 0 && !c.isStrict {
			time.Sleep(drawInterval(c.random, c.cluster.scenario.requestInterval))
		}
	}
	c.recorder.AddPass(pass)
}

func newPass(request *listing.Request) history.Pass {
	return history.Pass{Bucket: request.BucketName, Prefix: request.Prefix, Delimiter: request.Delimiter, StartAfter: request.After}
}

// listPage adds one request to pass and, if it succeeds, advances the token of request.
func (c *client) listPage(gateway *machine, request *listing.Request, pass *history.Pass) (page listing.Page, isListed bool) {
	var sink entrySink
	description := fmt.Sprintf("LIST prefix=%q delimiter=%q after=%q page=%d", request.Prefix, request.Delimiter, request.After, len(pass.Pages))
	outcome, err := c.send(gateway, description, func(ctx context.Context, gateway *process) (err error) {
		page, err = gateway.Listing.List(ctx, request, &sink)
		return err
	})
	recorded := history.Page{Request: outcome}
	if err == nil {
		recorded.EntryIndexes, recorded.Source = c.recorder.InternEntries(sink.entries), string(page.Source)
		if pass.Complete = !page.IsTruncated; page.IsTruncated && request.ReturnsToken {
			request.Token = &page.NextToken
		}
	}
	pass.Pages = append(pass.Pages, recorded)
	return page, err == nil
}
