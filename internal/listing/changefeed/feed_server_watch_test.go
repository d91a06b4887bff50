package changefeed

import (
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
)

// newWatchCollector returns a function that collects the result of a watch after changeCount writes.
func newWatchCollector(placement *layout.Placement, changeCount int) func() Result {
	server := &FeedServer{placement: placement, log: newChangeLog(1)}
	for index := range changeCount {
		server.log.addReport(layout.DiskID{}, newObjectKey(fmt.Sprintf("%0100d", index)), new(newRecord(1)), 0, time.Time{})
	}
	return func() (result Result) {
		query := Query{Bucket: testBucket, End: "\xff", Positions: make([]Position, 1), IsWatch: true}
		result.Positions = query.Positions
		server.collectWatchLocked(&query, &result, new(maxReplyBytes))
		return result
	}
}

func TestResultOfAWatchIsNotCopiedToGrow(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		placement := feed.cluster.Layout.GetPlacement()
		for _, changeCount := range []int{100, 1500, 10_000} {
			// Growth by append leaves more spare capacity than the rounding of one allocation.
			changes := newWatchCollector(placement, changeCount)().Changes
			if len(changes) != changeCount || cap(changes) > changeCount+100 || cap(changes) > changeCount+changeCount/8 {
				t.Errorf("changeCount=%d: actual length %d and capacity %d", changeCount, len(changes), cap(changes))
			}
		}
	})
}
