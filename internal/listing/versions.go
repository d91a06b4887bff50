package listing

import (
	"context"
	"time"

	"shardwalk/internal/listing/page"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/record"
	"shardwalk/internal/store/bucket"
)

// VersionsRequest asks for one page of versions.
type VersionsRequest = page.VersionsRequest

// VersionsPage describes the entries that a page.VersionSink received.
type VersionsPage struct {
	Page
	// LastVersion is the version of LastEntry, or zero for a common prefix.
	LastVersion record.VersionID
}

// ListVersions writes one page of versions and delete markers to sink. Like any page without a token, it reflects
// every earlier write, and its markers are valid on any node and at any time.
func (s *Service) ListVersions(ctx context.Context, request *VersionsRequest, sink page.VersionSink) (listed VersionsPage, err error) {
	startTime := time.Now()
	err = s.options.Buckets.WithBucket(ctx, request.BucketName, func(current bucket.Bucket) (err error) {
		sink.Reset()
		listed, err = s.listBucketVersions(ctx, request, current, sink)
		return err
	})
	if err == nil {
		s.countPage(&listed.Page, startTime)
	}
	return listed, err
}

func (s *Service) listBucketVersions(ctx context.Context, request *VersionsRequest, current bucket.Bucket, sink page.VersionSink) (VersionsPage, error) {
	passes := getVersionPasses(request, current)
	if request.MaxEntries == 0 || passes[0].Position >= request.GetEnd() {
		return VersionsPage{Page: Page{Source: SourceWalk}}, s.confirmEmptyPage(ctx, &request.Request, current)
	}
	readers := make([]*pageReader, len(passes))
	for index, sourceRequest := range []*Request{&request.Request, request.GetEntryRequest()}[:len(passes)] {
		var err error
		if readers[index], err = s.newPageReader(ctx, sourceRequest, current, &passes[index]); err != nil {
			return VersionsPage{}, err
		}
	}
	sources := page.VersionSources{Heads: readers[0], EnabledMillis: current.GetVersioningMillis()}
	if current.IsVersioned() {
		sources.Entries = readers[1]
	}
	result, err := page.AssembleVersions(ctx, request, sources, sink)
	if err != nil {
		return VersionsPage{}, err
	}
	listed := VersionsPage{Page{Result: result.Result, Source: SourceCache}, result.LastVersion}
	for _, reader := range readers {
		if listed.hasFallenBack = listed.hasFallenBack || reader.hasFallenBack; reader.source == SourceWalk {
			listed.Source = SourceWalk
		}
	}
	if result.IsTruncated {
		next := *request
		next.After, next.AfterVersion = result.LastEntry, result.LastVersion
		for index, nextPass := range getVersionPasses(&next, current) {
			s.nextPages.Add(pageStart{nextPass.Bucket, nextPass.Position}, servedPage{passes[index].Position, passes[index].PageCount + 1})
		}
	}
	return listed, nil
}

// getVersionPasses returns where request starts among the heads, and in a versioned bucket also among the entries.
func getVersionPasses(request *VersionsRequest, current bucket.Bucket) []token.Token {
	key, entryName := request.GetPositions()
	passes := []token.Token{{Bucket: current.ID, Position: key}}
	if current.IsVersioned() {
		passes = append(passes, token.Token{Bucket: record.GetEntryBucket(current.ID), Position: entryName})
	}
	return passes
}
