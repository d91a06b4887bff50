package listing_test

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/s3/s3client"
)

// testPass follows one listing page by page.
type testPass struct {
	cluster    *testCluster
	request    s3client.ListRequest
	entries    []listedEntry
	pageCount  int
	isFinished bool
}

func (c *testCluster) newPass(request s3client.ListRequest) *testPass {
	request.Bucket = testBucket
	return &testPass{cluster: c, request: request}
}

// readPage reads the next page from a node, and checks that a truncated page is full.
func (p *testPass) readPage(nodeIndex int) (*s3client.ListPage, error) {
	t := p.cluster.t
	page, err := p.cluster.nodes[nodeIndex].client.ListObjects(t.Context(), p.request)
	if err != nil {
		return nil, err
	}
	entries := getPageEntries(t, page)
	if pageSize := min(cmp.Or(p.request.MaxKeys, 1000), 1000); len(entries) > pageSize || page.IsTruncated && len(entries) < pageSize || p.pageCount > 0 && len(entries) == 0 {
		t.Fatalf("request=%+v: page %d has %d entries, isTruncated=%v", p.request, p.pageCount, len(entries), page.IsTruncated)
	}
	p.entries, p.pageCount, p.isFinished = append(p.entries, entries...), p.pageCount+1, !page.IsTruncated
	startAfter := p.request.StartAfter
	if p.request.Advance(page); !p.request.V1 {
		p.request.StartAfter = startAfter // SDKs repeat it, and the token overrides it.
	}
	return page, nil
}

// finish reads the remaining pages. selectNode may also change the cluster between pages.
func (p *testPass) finish(selectNode func() int) []listedEntry {
	p.cluster.t.Helper()
	for !p.isFinished {
		_, err := p.readPage(selectNode())
		requireNoError(p.cluster.t, err)
	}
	return p.entries
}

func selectFirstNode() int { return 0 }

func compareNames(a, b listedEntry) int { return strings.Compare(a.Name, b.Name) }

// getPageEntries merges a page's keys and common prefixes, each of which must be ascending already.
func getPageEntries(t *testing.T, page *s3client.ListPage) []listedEntry {
	t.Helper()
	var keys, prefixes []listedEntry
	for _, object := range page.Objects {
		_, err := object.ParseLastModified()
		requireNoError(t, err)
		keys = append(keys, listedEntry{Name: string(object.Key), Size: object.Size, ETag: string(object.ETag)})
	}
	for _, prefix := range page.CommonPrefixes {
		prefixes = append(prefixes, listedEntry{Name: string(prefix), IsPrefix: true})
	}
	if !slices.IsSortedFunc(keys, compareNames) || !slices.IsSortedFunc(prefixes, compareNames) {
		t.Fatalf("the page is out of order: keys=%v, prefixes=%v", keys, prefixes)
	}
	return slices.SortedFunc(slices.Values(append(keys, prefixes...)), compareNames)
}

// computeListing is the specification of a listing.
func (r *referenceBucket) computeListing(request s3client.ListRequest) []listedEntry {
	var entries []listedEntry
	for _, key := range slices.Sorted(maps.Keys(r.objects)) {
		rest, matches := strings.CutPrefix(key, request.Prefix)
		entry := r.objects[key]
		if segment, _, found := strings.Cut(rest, request.Delimiter); found && request.Delimiter != "" {
			entry = listedEntry{Name: request.Prefix + segment + request.Delimiter, IsPrefix: true}
		}
		if matches && entry.Name > request.StartAfter {
			entries = append(entries, entry)
		}
	}
	return slices.Compact(entries)
}

func requireEntries(t *testing.T, expected, actual []listedEntry, context any) {
	t.Helper()
	for index := range max(len(expected), len(actual)) {
		if index >= len(expected) || index >= len(actual) || expected[index] != actual[index] {
			t.Fatalf("%+v: entry %d differs: expected %+v, actual %+v", context, index, expected[index:min(index+2, len(expected))], actual[index:min(index+2, len(actual))])
		}
	}
}

// requireExactPass runs a whole pass and compares it with the reference.
func (r *referenceBucket) requireExactPass(request s3client.ListRequest, selectNode func() int) {
	r.cluster.t.Helper()
	requireEntries(r.cluster.t, r.computeListing(request), r.cluster.newPass(request).finish(selectNode), request)
}
