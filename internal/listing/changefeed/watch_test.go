package changefeed

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

func (f *testFeed) requireWatch(watch Watch) WatchResult {
	f.t.Helper()
	result, err := f.client.Watch(f.t.Context(), Query{Bucket: testBucket, End: "\xff"}, watch)
	if err != nil || !result.IsCovered {
		f.t.Fatalf("expected a covered result, actual error %v", err)
	}
	return result
}

// The backlog exceeds one reply of a disk, and the changes one result.
func TestWatchReadsABacklogInParts(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		const keyCount = maxWatchBytes / 1000
		watch, names, partCount := feed.requireWatch(Watch{}).Next, map[string]bool{}, 0
		for index := range keyCount {
			feed.commit(newObjectKey(fmt.Sprintf("%01000d", index)), 1, 0, 1, 2)
		}
		feed.commitInGap(newObjectKey("last"), 1, 0, 1, 2)
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 3))
		time.Sleep(10 * time.Second) // The write rate is then too low for a suspension.
		for isPartial := true; isPartial; partCount++ {
			result := feed.requireWatch(watch)
			for _, change := range result.Changes {
				names[change.Name] = true
			}
			watch, isPartial = result.Next, result.IsPartial
		}
		if len(names) != keyCount+1 || partCount != 2 {
			t.Errorf("expected %d changes in 2 parts, actual %d in %d", keyCount+1, len(names), partCount)
		}
	})
}

// The standby has a quorum for the key before it issues its position, so it would never report it.
func TestWatchIsRenewedOnlyAfterItsUnstableNamesAreSettled(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		opened := feed.requireWatch(Watch{}).Next
		feed.commit(newObjectKey("key"), 1, 1, 2, 3)
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 0))
		time.Sleep(maxReuseAge)
		_, err := PositionMethod.Call(t.Context(), feed.cluster.Client, feed.ranked[1], &positionRequest{GroupID: feed.cluster.Layout.GetPlacement().Groups()[0].ID, IsFromFeedServer: true})
		if err != nil {
			t.Fatal(err)
		}
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 3))
		_, _ = feed.query(opened.Positions) // The feed server gets a later position of its standby.
		time.Sleep(100 * time.Millisecond)
		first := feed.requireWatch(opened)
		if len(first.Unstable) != 1 || first.Renewal[0].StandbyClock <= opened.Positions[0].StandbyClock {
			t.Fatalf("expected an unstable name and a later position of the standby, actual %+v", first)
		}
		feed.setHolds(feed.matchRequests(ChangesMethod.ID, 0))
		if second := feed.requireWatch(first.Next); len(second.Changes) != 1 || !second.IsRepeated {
			t.Errorf("expected the change from the standby, actual %+v", second)
		}
	})
}

// A batch delete, or the backlog of a feed that was paused, exceeds every rate for one window.
func TestWatchSurvivesABurstOnItsFeedServerAndItsStandby(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		watch := feed.requireWatch(Watch{}).Next
		for step := range 6 {
			if step == 2 {
				feed.importKeys(newObjectKey("burst/"), maxWriteRate/2)
			}
			time.Sleep(rateWindow + time.Millisecond)
			watch = feed.requireWatch(watch).Next
		}
		feed.commit(newObjectKey("key"), 1, 0, 1, 2, 3)
		feed.setHolds(feed.matchRequests(ChangesMethod.ID, 0))
		if result := feed.requireWatch(watch); len(result.Changes) != 1 || !result.IsRepeated {
			t.Errorf("expected one change from the standby, actual %d with IsRepeated=%t", len(result.Changes), result.IsRepeated)
		}
	})
}

// The deletion is on one disk, so a read can return the object after the first result, which has no state of its key.
func TestWatchReportsTheRemovedObjectOfAnUnstableName(t *testing.T) {
	for name, laterRanks := range map[string][]int{"still unstable": nil, "stable": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			runWithFeed(t, func(t *testing.T, feed *testFeed) {
				key, opened := newObjectKey("key"), feed.requireWatch(Watch{}).Next
				tombstone := record.Record{Kind: record.KindTombstone, Version: record.Version{Counter: 2}}
				feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 3))
				feed.commitRecord(key, record.Record{Kind: record.KindObject, Version: record.Version{Counter: 1}}, 0, 1, 2)
				feed.requireWatch(opened) // Another client's call makes the object stable.
				feed.commitRecord(key, tombstone, 0)
				first := feed.requireWatch(opened)
				if len(first.Changes) != 0 || len(first.Unstable) != 1 {
					t.Fatalf("expected only an unstable name, actual %+v", first)
				}
				feed.commitRecord(key, tombstone, laterRanks...)
				second, err := feed.client.Watch(t.Context(), Query{Bucket: testBucket, End: "\xff", ReportsRemoved: true}, first.Next)
				if err != nil || len(second.Removed) != 1 || second.Removed[0].Record.Version.Counter != 1 {
					t.Errorf("expected the removed version 1, actual %+v (%v)", second.Removed, err)
				}
			})
		})
	}
}

// A report arrives during the quorum read of the deleted key, so the read leaves its entry unstable.
func TestWatchReportsNoRemovedObjectOnceAQuorumReadHasConfirmedItsDeletion(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		key, opened := newObjectKey("key"), feed.requireWatch(Watch{}).Next
		tombstone := record.Record{Kind: record.KindTombstone, Version: record.Version{Counter: 2}}
		// The disk of rank 3 misses the polls, and that of rank 2 the writes.
		isMissed := func(message rpctest.Envelope) bool {
			return feed.matchRequests(diskapi.Changes.ID, 3)(message) || feed.matchRequests(diskapi.WriteBack.ID, 2)(message)
		}
		feed.setHolds(isMissed)
		feed.commitRecord(key, record.Record{Kind: record.KindObject, Version: record.Version{Counter: 1}}, 0, 1, 3)
		feed.requireWatch(opened)
		feed.commitRecord(key, tombstone, 0, 3)
		first := feed.requireWatch(opened)
		feed.setHolds(isMissed, isReadReply)
		settled := make(chan WatchResult, 1)
		go func() {
			result, _ := feed.client.Watch(t.Context(), Query{Bucket: testBucket, End: "\xff"}, first.Next) // An error leaves no change.
			settled <- result
		}()
		time.Sleep(10 * time.Millisecond)
		feed.commitRecord(key, tombstone, 1)
		feed.requireWatch(opened)
		feed.setHolds(isMissed)
		second := <-settled
		if len(second.Changes) != 1 || second.Changes[0].Record.Kind != record.KindTombstone {
			t.Fatalf("expected the tombstone, actual %+v", second)
		}
		third := feed.requireWatch(second.Next)
		// For the earlier cursor, the deletion may be later than the final instant.
		for expectedCount, watch := range []Watch{third.Next, first.Next} {
			final, err := feed.client.Watch(t.Context(), Query{Bucket: testBucket, End: "\xff", ReportsRemoved: true}, watch)
			if err != nil || len(final.Removed) != expectedCount {
				t.Errorf("expected %d removed objects, actual %+v (%v)", expectedCount, final.Removed, err)
			}
		}
	})
}

func TestRemovedObjectNeedsReportsOfMoreThanParityDisks(t *testing.T) {
	type report struct {
		kind    record.Kind
		version uint64
		disks   string
	}
	const object, tombstone = record.KindObject, record.KindTombstone
	for name, testCase := range map[string]struct {
		before, after   []report
		expectedVersion uint64
	}{
		"written and deleted":          {nil, []report{{object, 1, "012"}, {tombstone, 2, "012"}}, 1},
		"never stable":                 {nil, []report{{object, 1, "0"}, {tombstone, 2, "0"}, {object, 1, "1"}, {tombstone, 2, "12"}}, 1},
		"tombstone arrives first":      {nil, []report{{tombstone, 2, "0"}, {object, 1, "12"}}, 1},
		"after a late report":          {[]report{{object, 1, "012"}, {tombstone, 2, "012"}, {object, 1, "3"}}, []report{{object, 3, "03"}, {tombstone, 4, "013"}}, 3},
		"written before":               {[]report{{object, 1, "0123"}}, []report{{tombstone, 2, "0123"}}, 0},
		"deleted again":                {[]report{{object, 1, "0123"}, {tombstone, 2, "0123"}}, []report{{tombstone, 3, "0123"}}, 0},
		"stored late on a paused disk": {nil, []report{{object, 1, "3"}, {tombstone, 2, "3"}}, 0},
	} {
		log, key := newChangeLog(3), newObjectKey("key")
		log.parity = 1
		var since uint64
		for _, reports := range [][]report{testCase.before, testCase.after} {
			since = log.clock
			for _, reported := range reports {
				for _, digit := range reported.disks {
					index, _ := strconv.Atoi(string(digit))
					log.addReport(layout.DiskID{Index: layout.DiskIndex(index)}, key, &record.Record{Kind: reported.kind, Version: record.Version{Counter: reported.version}}, 0, time.Time{})
				}
			}
		}
		var actualVersion uint64
		if log.mayHaveRemovedObject(log.byKey[key], since) {
			actualVersion = log.byKey[key].lastObject.record.Version.Counter
		}
		if actualVersion != testCase.expectedVersion {
			t.Errorf("%s: expected the removed version %d, actual %d", name, testCase.expectedVersion, actualVersion)
		}
	}
}
