package listcache

import "time"

const (
	// maxPageBlocks bounds the blocks that a single page, or a page with a delimiter, passes through. Beyond it,
	// a walk that seeks past common prefixes, or a cached walk that omits deleted keys, is cheaper.
	maxPageBlocks = 4
	// maxEmptyPageBlocks is that bound for any page that has no entry yet. A walk skips a deleted prefix at once.
	maxEmptyPageBlocks = 32
	// minLargePageSize is the page size from which a request is taken for part of a job that lists everything.
	minLargePageSize = 100

	// A gateway asks owners about the single pages of a bucket from minBucketRequests on, and makes them walk
	// blocks from busyBucketRequests on. A count covers one to two periods.
	bucketRequestPeriod = 2 * time.Second
	minBucketRequests   = 4
	busyBucketRequests  = 64
	// A gateway copies a block from minCopyRequests on, since a copy costs about as much as that many slices.
	// From minTraversalRequests on it expects a job that lists one directory after another, and reads ahead.
	blockRequestPeriod   = 500 * time.Millisecond
	minCopyRequests      = 6
	minTraversalRequests = 16
)

// route is where a gateway reads the next part of a page. It affects only speed.
type route uint8

const (
	// routeWalk uses no block.
	routeWalk route = iota
	// routeOptionalSlice fetches a slice if the owner has the block or is often asked for it, and walks otherwise.
	routeOptionalSlice
	// routeSlice fetches from the owner only what the page needs.
	routeSlice
	// routeCopy keeps the whole block on the gateway.
	routeCopy
)

// routeInputs is what a gateway knows when it selects a route.
type routeInputs struct {
	// canProveFreshness is false for a page without an epoch while revalidation is off.
	canProveFreshness bool
	// isLongPass is as in Cache.IsLongPass. Any other request counts as a single page.
	isLongPass, isSticky bool
	pageSize             int
	hasDelimiter         bool
	// skipsManyBlocks is set if the page is expected to pass more than maxPageBlocks, and blockCount is those that it has passed.
	skipsManyBlocks bool
	blockCount      int
	isPageEmpty     bool
	// hasCopy is set if the gateway has the block, and keepsCopies if it has memory for more.
	hasCopy, keepsCopies bool
	// bucketRequests and blockRequests are the gateway's recent ones, this one included.
	bucketRequests, blockRequests int
}

// selectRoute is the one decision between blocks and a walk.
func selectRoute(in routeInputs) route {
	isBusy := in.bucketRequests >= busyBucketRequests && in.pageSize >= minLargePageSize
	switch {
	case !in.canProveFreshness, in.skipsManyBlocks, in.blockCount >= maxPageBlocks && (in.hasDelimiter || !in.isLongPass):
		return routeWalk
	case in.isPageEmpty && in.blockCount >= maxEmptyPageBlocks:
		return routeWalk
	case in.hasCopy && in.keepsCopies:
		return routeCopy
	case !in.isLongPass && in.bucketRequests < minBucketRequests:
		return routeWalk
	case in.keepsCopies && (in.isLongPass && in.isSticky || in.blockRequests >= minCopyRequests):
		return routeCopy
	case in.isLongPass || isBusy:
		return routeSlice
	default:
		return routeOptionalSlice
	}
}
