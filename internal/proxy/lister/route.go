package lister

import (
	"time"

	"shardwalk/internal/listing/page"
)

// Reason says why a listing goes to a node.
type Reason string

// The reasons.
const (
	// ReasonNone means that the proxy answers.
	ReasonNone Reason = ""
	// ReasonSinglePage means that the request is not expected to be followed by others that need the same block.
	ReasonSinglePage Reason = "single_page"
	// ReasonSparse means that the page would use few entries of many blocks. A node can seek past the rest.
	ReasonSparse Reason = "sparse"
	// ReasonForced means that the client asked for a fresh walk.
	ReasonForced Reason = "forced"
	// ReasonOverload means that the pages in progress have used up their memory.
	ReasonOverload Reason = "overload"
	// ReasonError means that a call of the block API failed, or that the request will be refused.
	ReasonError Reason = "error"
)

// declinedError carries a Reason out of page.Assemble.
type declinedError Reason

const errOverload = declinedError(ReasonOverload)

func (e declinedError) Error() string { return "the listing is left to a node: " + string(e) }

const (
	// maxPageBlocks bounds the blocks of a page that has a delimiter or is not part of a long pass.
	maxPageBlocks = 4
	// minLargePageSize is the page size from which a request is taken for part of a job that lists everything.
	minLargePageSize = 100
	// Single pages look for a block from minBucketRequests on, and fetch it from minBlockRequests on. From
	// minTraversalRequests on, a job is expected to list one directory after another.
	minBucketRequests    = 8
	minBlockRequests     = 3
	minTraversalRequests = 8
	// sparsePeriod is how long the pages of a sparse listing are forwarded without another try.
	sparsePeriod = time.Minute
	// requestPeriod is the time after which a count of requests is halved.
	requestPeriod = 2 * time.Second
)

// routeInputs is what is known about a page so far.
type routeInputs struct {
	forcesWalk, hasToken, hasMarker, hasDelimiter bool
	pageSize                                      int
	// isContinued is set if the page starts where one that the proxy served has ended.
	isContinued                bool
	isEmptyRange, isSecondPage bool
	// wasSparse is set if a recent page of the same listing needed more than maxPageBlocks.
	wasSparse bool
	// bucketRequests are the recent ones, this one included.
	bucketRequests int
	// blockCount is the number of blocks that the page is expected to need.
	blockCount int
	// isBelowFetchThreshold is set if the next block is not held, and has had fewer than minBlockRequests.
	isBelowFetchThreshold bool
	// isOverdue is set if the page has no entry after maxEmptyPageTime.
	isOverdue bool
}

// maxEmptyPageTime is the time after which a page among tombstones goes to a node, which skips them or sends keep-alives.
const maxEmptyPageTime = 3 * time.Second

func newRouteInputs(request *page.Request, bucketRequests int) routeInputs {
	return routeInputs{
		forcesWalk: request.ForcesWalk, hasToken: request.Token != nil, hasMarker: request.After != "", hasDelimiter: request.Delimiter != "",
		pageSize: request.GetSize(), bucketRequests: bucketRequests,
	}
}

// isLongPass reports whether the lister is expected to go on, so that it is worth whole blocks and readahead.
func (in *routeInputs) isLongPass() bool {
	isLarge := in.pageSize >= minLargePageSize
	return (isLarge || !in.hasDelimiter && !in.isSecondPage) && (in.hasToken || in.isContinued) || isLarge && in.hasMarker && in.bucketRequests > 1
}

// selectRoute is the one decision between the proxy's blocks and a node. It affects only speed, except that a
// page that reads no block must go to a node, since no barrier would reveal that its bucket was deleted.
func selectRoute(in *routeInputs) Reason {
	switch {
	case in.forcesWalk:
		return ReasonForced
	case in.pageSize == 0, in.isEmptyRange:
		return ReasonSinglePage
	case in.wasSparse, in.blockCount > maxPageBlocks && (in.hasDelimiter || in.isOverdue || !in.isLongPass()):
		return ReasonSparse
	case !in.isLongPass() && (in.bucketRequests < minBucketRequests || in.isBelowFetchThreshold):
		return ReasonSinglePage
	default:
		return ReasonNone
	}
}

// requestCount counts recent requests. It is not safe for concurrent use.
type requestCount struct {
	count       int
	halvingTime time.Time
}

// add counts a request and returns the count.
func (c *requestCount) add(now time.Time) int {
	if periodCount := now.Sub(c.halvingTime) / requestPeriod; periodCount > 0 {
		c.count, c.halvingTime = c.count>>periodCount, now
	}
	c.count++
	return c.count
}
