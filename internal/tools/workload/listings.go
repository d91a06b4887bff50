package workload

import (
	"context"
	"strings"

	"shardwalk/internal/s3/s3client"
)

const (
	// maxSmallPageCount ends a listing with small pages early, in favor of variety.
	maxSmallPageCount = 30
	largePageSize     = 500
)

func (a *actor) runListings(ctx context.Context) {
	for a.waitForLimiter(ctx) {
		request := a.pickListRequest()
		a.runListing(ctx, request, request.V1 || a.random.IntN(6) == 0)
	}
}

func (a *actor) pickListRequest() s3client.ListRequest {
	request := s3client.ListRequest{
		V1: a.random.IntN(5) == 0, EncodeURL: a.random.IntN(2) == 0,
		Gzip: a.random.IntN(8) == 0, ForceWalk: a.random.IntN(12) == 0,
		MaxKeys: []int{0, 1000, 1000, 777, 100, 7, 2, 1}[a.random.IntN(8)],
	}
	key := a.getHotKey(a.random.IntN(hotKeyCount / 10))
	project, _, _ := strings.Cut(key, "/")
	request.Prefix = []string{"", "", "", project + "/", project[:len(project)-1], key[:strings.LastIndex(key, "/")+1]}[a.random.IntN(6)]
	request.Delimiter = []string{"", "", "", "", "/", "/", "-hot"}[a.random.IntN(7)]
	request.StartAfter = []string{"", "", "", key, project + "/", getStableKey(a.random.IntN(a.config.StableKeyCount))}[a.random.IntN(6)]
	return request
}

// runListing follows tokens, or with usesMarkers starts each page after the last entry.
func (a *actor) runListing(ctx context.Context, request s3client.ListRequest, usesMarkers bool) {
	hasSmallPages := request.MaxKeys > 0 && request.MaxKeys < largePageSize
	pass := a.NewPass(request)
	defer func() { pass.Record() }()
	for pageCount := 1; ; pageCount++ {
		err := pass.FetchPage(ctx)
		if pass.IsComplete() || (err != nil && !s3client.IsTransient(err)) ||
			(hasSmallPages && pageCount >= maxSmallPageCount) || !a.waitForLimiter(ctx) {
			return
		}
		switch token := pass.GetToken(); {
		case err != nil:
		case usesMarkers && pass.nextMarker != "":
			pass.Record()
			request.StartAfter = pass.nextMarker
			pass = a.NewPass(request)
		case token != "" && a.random.IntN(20) == 0:
			index := a.random.IntN(len(token))
			replacement := "A"
			if token[index] == 'A' {
				replacement = "B"
			}
			_ = pass.SendCorruptedToken(ctx, token[:index]+replacement+token[index+1:]) // The history has the outcome.
		}
	}
}
