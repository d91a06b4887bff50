package changefeed

import (
	"testing"
	"time"
)

// delayFeedServer holds the queries to the feed server for duration.
func (f *testFeed) delayFeedServer(duration time.Duration) {
	f.setHolds(f.matchRequests(ChangesMethod.ID, 0))
	time.AfterFunc(duration, func() {
		f.cluster.Network.SetFilter(nil)
		f.cluster.Network.ReleaseHeld()
	})
}

// A standby that cannot cover the watch answers without a round, so before any feed server under load.
func TestWatchWaitsForItsSlowFeedServer(t *testing.T) {
	for name, testCase := range map[string]struct {
		feedServerDelay time.Duration
		changeStandby   func(*Position)
	}{
		"no standby":               {watchFailoverDelay + time.Second, func(since *Position) { *since = since.withStandby(Position{}) }},
		"standby that lost a feed": {watchFailoverDelay + time.Second, func(since *Position) { since.StandbyFeedID++ }},
		"standby that covers":      {watchFailoverDelay / 2, func(*Position) {}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFeed(t, func(t *testing.T, feed *testFeed) {
				watch := feed.requireWatch(Watch{}).Next
				testCase.changeStandby(&watch.Positions[0])
				feed.commit(newObjectKey("key"), 1, 0, 1, 2, 3)
				feed.delayFeedServer(testCase.feedServerDelay)
				if result := feed.requireWatch(watch); len(result.Changes) != 1 || result.IsRepeated {
					t.Errorf("expected one change from the feed server, actual %d with IsRepeated=%t", len(result.Changes), result.IsRepeated)
				}
			})
		})
	}
}

func TestWatchIsNotLostWhileItsFeedServerDoesNotAnswer(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		watch := feed.requireWatch(Watch{}).Next
		watch.Positions[0].StandbyFeedID++
		feed.setHolds(feed.matchRequests(ChangesMethod.ID, 0))
		if result, err := feed.client.Watch(t.Context(), Query{Bucket: testBucket, End: "\xff"}, watch); err == nil {
			t.Errorf("expected an error, actual IsCovered=%t", result.IsCovered)
		}
		feed.setHolds()
		feed.requireWatch(watch)
	})
}
