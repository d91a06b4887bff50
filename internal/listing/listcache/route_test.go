package listcache

import "testing"

func TestSelectRoute(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*routeInputs)
		expected route
	}{
		"lone request":                   {func(*routeInputs) {}, routeWalk},
		"lone request with a copy":       {func(in *routeInputs) { in.hasCopy = true }, routeCopy},
		"copy without revalidation":      {func(in *routeInputs) { in.hasCopy, in.canProveFreshness = true, false }, routeWalk},
		"top-level directory":            {func(in *routeInputs) { in.hasCopy, in.skipsManyBlocks = true, true }, routeWalk},
		"single page behind tombstones":  {func(in *routeInputs) { in.hasCopy, in.blockCount = true, maxPageBlocks }, routeWalk},
		"pass through tombstones":        {func(in *routeInputs) { in.isLongPass, in.blockCount = true, maxPageBlocks }, routeSlice},
		"pass through a deleted prefix":  {func(in *routeInputs) { in.isLongPass, in.isPageEmpty, in.blockCount = true, true, maxEmptyPageBlocks }, routeWalk},
		"pass that skips blocks":         {func(in *routeInputs) { in.isLongPass, in.hasDelimiter, in.blockCount = true, true, maxPageBlocks }, routeWalk},
		"frequent requests":              {func(in *routeInputs) { in.bucketRequests = minBucketRequests }, routeOptionalSlice},
		"directories in random order":    {func(in *routeInputs) { in.bucketRequests = busyBucketRequests }, routeSlice},
		"small pages in random order":    {func(in *routeInputs) { in.bucketRequests, in.pageSize = busyBucketRequests, 1 }, routeOptionalSlice},
		"directories in ascending order": {func(in *routeInputs) { in.bucketRequests, in.blockRequests = minBucketRequests, minCopyRequests }, routeCopy},
		"sticky pass":                    {func(in *routeInputs) { in.isLongPass, in.isSticky = true, true }, routeCopy},
		"sticky pass with a small cache": {func(in *routeInputs) { in.isLongPass, in.isSticky, in.keepsCopies = true, true, false }, routeSlice},
	} {
		inputs := routeInputs{canProveFreshness: true, keepsCopies: true, pageSize: 1000, bucketRequests: 1}
		test.change(&inputs)
		if actual := selectRoute(inputs); actual != test.expected {
			t.Errorf("%s: expected route %d, actual %d", name, test.expected, actual)
		}
	}
}
