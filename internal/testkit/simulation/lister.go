package simulation

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
	s3load "shardwalk/internal/tools/workload"
)

// maxPageFailures ends a pass.
const maxPageFailures = 3

// newListing returns a listing that follows tokens. With V1 set it follows markers.
func newListing(pageSize int) s3client.ListRequest {
	return s3client.ListRequest{Bucket: mainBucket, MaxKeys: pageSize}
}

func (c *client) drawListing() s3client.ListRequest {
	request := newListing(pick(c.random, 2, 3, 5, 8, 100) * max(len(c.keys)/smallKeyCount, 1))
	request.V1, request.ForceWalk, request.EncodeURL = c.random.IntN(4) == 0, c.random.IntN(12) == 0, c.random.IntN(2) == 0
	request.Prefix, request.Delimiter = pick(c.random, "", "", "", "", "a", "a/", "c/"), pick(c.random, "", "", "/")
	if c.random.IntN(4) == 0 {
		request.StartAfter = pick(c.random, c.keys...)
	}
	return request
}

// listObjects follows a listing to its end, by tokens or by markers, and repeats failed pages.
func (c *client) listObjects(request s3client.ListRequest) {
	gateway, changesGateway := c.drawGateway(), c.random.IntN(2) == 0
	pass := newPass(&request)
	for failureCount := 0; failureCount < maxPageFailures && !pass.Complete; {
		nextMarker, isListed := c.listPage(gateway, &request, &pass)
		if !isListed || changesGateway {
			gateway = c.drawGateway()
		}
		if !isListed {
			failureCount++
		} else if !pass.Complete && request.V1 {
			// Each request with a marker is a pass of its own.
			pass.NextMarker, request.StartAfter = nextMarker, nextMarker
			c.recorder.AddPass(pass)
			pass = newPass(&request)
		}
		if c.random.IntN(8) == 0 && !c.isStrict {
			time.Sleep(drawInterval(c.random, c.cluster.scenario.requestInterval))
		}
	}
	c.recorder.AddPass(pass)
}

func newPass(request *s3client.ListRequest) history.Pass {
	return history.Pass{Bucket: request.Bucket, Prefix: request.Prefix, Delimiter: request.Delimiter, StartAfter: request.StartAfter}
}

// listPage adds one request to pass and, if it succeeds, advances the token of request.
func (c *client) listPage(gateway *machine, request *s3client.ListRequest, pass *history.Pass) (nextMarker string, isListed bool) {
	var page *s3client.ListPage
	description := fmt.Sprintf("LIST v1=%t prefix=%q delimiter=%q after=%q page=%d", request.V1, request.Prefix, request.Delimiter, request.StartAfter, len(pass.Pages))
	outcome, err := c.send(gateway, description, func(ctx context.Context, gateway *process) (err error) {
		if c.usesJobKey {
			page, err = c.fetchPageWithJobKey(ctx, gateway, *request)
		} else {
			page, err = gateway.s3.ListObjects(ctx, *request)
		}
		return err
	})
	recorded := history.Page{Request: outcome}
	if err == nil {
		recorded.EntryIndexes, recorded.Source = c.recorder.InternEntries(c.collectEntries(page)), page.Source
		pass.Complete, request.ContinuationToken, nextMarker = !page.IsTruncated, page.NextContinuationToken, page.GetNextMarker()
		page.Release()
	}
	pass.Pages = append(pass.Pages, recorded)
	return nextMarker, err == nil
}

func (w *workload) collectEntries(page *s3client.ListPage) []history.Entry {
	entries := s3load.MergeEntries(page)
	for index := range entries {
		entries[index].Value = w.resolveValue(entries[index].Value.ETag, entries[index].Value.Size)
	}
	return entries
}

// scanBlocks lists through the block API, as "shardwalk ls" does, and records that as a pass of one page.
func (c *client) scanBlocks() {
	request := c.drawListing()
	pass := history.Pass{Method: "blocks", Bucket: mainBucket, Prefix: request.Prefix, StartAfter: request.StartAfter}
	var entries []history.Entry
	outcome, err := c.send(c.drawGateway(), fmt.Sprintf("SCAN prefix=%q after=%q", pass.Prefix, pass.StartAfter), func(ctx context.Context, gateway *process) error {
		opened, err := blockclient.New(s3client.NewEndpointGroup([]*s3client.Client{gateway.s3})).OpenPass(ctx, mainBucket, pass.Prefix)
		if err != nil {
			return err
		}
		return blockclient.Scan(ctx, opened, pass.StartAfter, c.convertBlock, func(converted []history.Entry) error {
			entries = append(entries, converted...)
			return nil
		})
	})
	pass.Pages, pass.Complete = []history.Page{{Request: outcome, EntryIndexes: c.recorder.InternEntries(entries), Source: "blocks"}}, err == nil
	c.recorder.AddPass(pass)
}

func (w *workload) convertBlock(source *block.Block) (entries []history.Entry, _ error) {
	var iterator block.Iterator
	for hasEntry := iterator.Seek(source, ""); hasEntry; hasEntry = iterator.Next() {
		entries = append(entries, history.Entry{Name: string(iterator.Name), Value: w.resolveValue(hex.EncodeToString(iterator.ETag()[:]), iterator.Size())})
	}
	return entries, nil
}

// pinToBusyGateway returns a client of the one gateway that gets enough requests without a token to serve them from
// copies of blocks, under a shared barrier.
func (c *client) pinToBusyGateway() *client {
	pinned := *c
	pinned.gateways = []*machine{c.busyGateway}
	return &pinned
}

// pollAfterWrite writes a key, and at once lists its directory with one request that other clients repeat too (G4).
func (c *client) pollAfterWrite(key string) {
	pick(c.random, c.putObject, c.deleteObject)(key)
	request := newListing(100)
	request.V1, request.Prefix, request.Delimiter = true, key[:strings.Index(key, "/")+1], pick(c.random, "", "/")
	c.pinToBusyGateway().listObjects(request)
}

// listDirectories lists one directory after another, as a synchronization job does.
func (c *client) listDirectories() {
	for _, directory := range drawSubset(c.random, []string{"", "a/", "a/x/", "c/", "c/x/", "d/"}) {
		request := newListing(pick(c.random, 5, 100, 100))
		request.V1, request.Prefix, request.Delimiter = true, directory, "/"
		c.pinToBusyGateway().listObjects(request)
	}
}
