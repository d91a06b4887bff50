package workload

import (
	"context"
	"fmt"
	"slices"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// Pass is a listing request and its continuation by tokens. Each page goes to
// an endpoint of its own. A Pass is not safe for concurrent use.
type Pass struct {
	workload *Workload
	request  s3client.ListRequest
	record   history.Pass
	// nextMarker is the marker or start-after value that follows the last page.
	nextMarker string
	// keepsEndpoint sends each token to the endpoint that issued it, tokenIssuer.
	keepsEndpoint bool
	tokenIssuer   int
	// clients replace those of the workload, unless it is nil.
	clients []*s3client.Client
}

// NewPass returns a pass over the main bucket. It sends nothing.
func (w *Workload) NewPass(request s3client.ListRequest) *Pass {
	request.Bucket = w.bucket
	method := "ListObjectsV2"
	if request.V1 {
		method = "ListObjects"
	}
	return &Pass{workload: w, request: request, record: history.Pass{
		Method: method, Bucket: w.bucket, Prefix: request.Prefix, Delimiter: request.Delimiter, StartAfter: request.StartAfter,
	}}
}

// SetClients makes the pass sign with clients, which have the workload's endpoints.
func (p *Pass) SetClients(clients []*s3client.Client) { p.clients = clients }

// GetToken returns the token that the next page will send.
func (p *Pass) GetToken() string { return p.request.ContinuationToken }

// IsComplete reports whether the last page was not truncated.
func (p *Pass) IsComplete() bool { return p.record.Complete }

// Record adds the pass to the history. Call it once, after the last page.
func (p *Pass) Record() { p.workload.recorder.AddPass(p.record) }

// FetchPage requests the next page. After an error, it sends the same token again.
func (p *Pass) FetchPage(ctx context.Context) error {
	if p.keepsEndpoint && p.GetToken() != "" {
		ctx, cancel := context.WithTimeout(ctx, p.workload.config.RequestTimeout)
		defer cancel()
		return p.FetchPageThrough(ctx, p.tokenIssuer)
	}
	return p.fetchPage(func(send sendFunc) (history.Request, error) { return p.workload.sendRequest(ctx, send) })
}

// FetchPageThrough is FetchPage on one endpoint, with no timeout other than
// that of ctx, and exempt from the expectation of its phase.
func (p *Pass) FetchPageThrough(ctx context.Context, endpoint int) error {
	return p.fetchPage(func(send sendFunc) (history.Request, error) {
		return p.workload.sendRequestTo(ExemptRequests(ctx), endpoint, send)
	})
}

func (p *Pass) fetchPage(dispatch func(sendFunc) (history.Request, error)) error {
	var response *s3client.ListPage
	request, err := dispatch(func(ctx context.Context, client *s3client.Client) (err error) {
		if p.clients != nil {
			client = p.clients[slices.Index(p.workload.endpoints.clients, client)]
		}
		response, err = client.ListObjects(ctx, p.request)
		return err
	})
	page := history.Page{Request: request}
	if err == nil {
		page.Source, p.tokenIssuer = response.Source, request.Endpoint
		page.EntryIndexes = p.workload.recorder.InternEntries(MergeEntries(response))
		p.record.Complete, p.record.NextMarker = !response.IsTruncated, response.NextMarker
		p.request.ContinuationToken, p.nextMarker = response.NextContinuationToken, response.GetNextMarker()
		response.Release()
	}
	p.record.Pages = append(p.record.Pages, page)
	return err
}

// FetchRemainingPages completes the pass, retrying transient errors.
func (p *Pass) FetchRemainingPages(ctx context.Context) error {
	// A store that restarts the listing on every page must not block the run.
	maxPageCount := len(p.workload.getWrittenKeys()) + 1
	for pageCount := 0; !p.IsComplete(); pageCount++ {
		if pageCount > maxPageCount {
			return fmt.Errorf("list bucket %s: still truncated after %d pages", p.request.Bucket, maxPageCount)
		}
		if err := p.workload.retryEach(ctx, 1, func(ctx context.Context, _ int) error { return p.FetchPage(ctx) }); err != nil {
			return fmt.Errorf("list bucket %s: %w", p.request.Bucket, err)
		}
	}
	return nil
}

// SendCorruptedToken requests a page with token in place of the valid one.
func (p *Pass) SendCorruptedToken(ctx context.Context, token string) error {
	corrupted := p.request
	corrupted.ContinuationToken = token
	request, err := p.workload.sendRequest(ctx, func(ctx context.Context, client *s3client.Client) error {
		_, err := client.ListObjects(ctx, corrupted)
		return err
	})
	p.record.Pages = append(p.record.Pages, history.Page{Request: request, CorruptedToken: true})
	return err
}

// MergeEntries merges the keys and common prefixes of page. It preserves the
// order within each, so that the checker sees any disorder.
func MergeEntries(page *s3client.ListPage) []history.Entry {
	objects, prefixes := page.Objects, page.CommonPrefixes
	entries := make([]history.Entry, 0, len(objects)+len(prefixes))
	for len(objects)+len(prefixes) > 0 {
		if len(objects) == 0 || len(prefixes) > 0 && string(prefixes[0]) < string(objects[0].Key) {
			entries = append(entries, history.Entry{Name: string(prefixes[0]), IsPrefix: true})
			prefixes = prefixes[1:]
		} else {
			entries = append(entries, history.Entry{Name: string(objects[0].Key),
				Value: history.Value{ETag: string(objects[0].ETag), Size: objects[0].Size}})
			objects = objects[1:]
		}
	}
	return entries
}
