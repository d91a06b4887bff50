package changefeed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

// importKeys stores count keys under prefix on every disk.
func (f *testFeed) importKeys(prefix record.Key, count int) {
	f.t.Helper()
	for _, node := range f.ranked {
		request := &diskapi.WriteBackRequest{Disk: f.cluster.Layout.GetDisks(node)[0]}
		for index := range count {
			request.Items = append(request.Items, diskapi.WriteBackItem{Key: prefix + record.Key(fmt.Sprint(index)), Record: newRecord(1), HolderBoots: []uint32{1, 1, 1, 1}})
		}
		if _, err := diskapi.WriteBack.Call(f.t.Context(), f.cluster.Client, node, request); err != nil {
			f.t.Fatal(err)
		}
	}
}

// suspendPrefix writes under prefix at more than maxWriteRate, between two rounds.
func (f *testFeed) suspendPrefix(prefix record.Key) {
	f.getPositions()
	f.importKeys(prefix, maxWriteRate/2)
	f.getPositions()
}

// Without the suspension, the second import would overflow the polls, and no range would be covered.
func TestImportLeavesOtherRangesCovered(t *testing.T) {
	for name, prefix := range map[string]record.Key{"other bucket": record.NewKey(record.SpaceObject, testBucket+1, ""), "other prefix": newObjectKey("z/")} {
		t.Run(name, func(t *testing.T) {
			runWithFeed(t, func(_ *testing.T, feed *testFeed) {
				positions := feed.requireChanges(feed.getPositions(), nil).Positions
				feed.suspendPrefix(prefix)
				feed.importKeys(prefix+"more/", pollLimit)
				feed.commit(newObjectKey("key"), 1, 0, 1, 2, 3)
				feed.requireChanges(positions, map[string]uint64{"key": 1})
			})
		})
	}
}

// Version 1 reaches its quorum across the suspension, in which the feed misses version 2.
func TestSuspendedRangeIsCoveredOnlyForLaterWalks(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		before := feed.requireChanges(feed.getPositions(), nil).Positions
		feed.commit(newObjectKey("key"), 1, 0, 1)
		feed.suspendPrefix(newObjectKey("k"))
		during := feed.getPositions()
		feed.commit(newObjectKey("key"), 2, 0, 1, 2)
		feed.requireNotCovered(during)
		time.Sleep(suspensionDuration)
		feed.setHolds(isReadReply) // No sweep resolves version 1.
		after := feed.getPositions()
		feed.requireNotCovered(before)
		feed.requireNotCovered(during)
		feed.commit(newObjectKey("key"), 1, 3)
		feed.setHolds(isReadReply, feed.matchRequests(diskapi.Changes.ID, 2))
		if result, err := feed.query(after); err != nil || len(result.Changes) != 0 {
			t.Fatalf("expected no change below the walk's version 2, actual %+v, error %v", result.Changes, err)
		}
		feed.setHolds()
		feed.requireChanges(after, map[string]uint64{"key": 2})
	})
}

func TestQueryResumesAnUnusedBucket(t *testing.T) {
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		feed.suspendPrefix(newObjectKey("z/"))
		feed.requireNotCovered(feed.getPositions())
		positions := feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 0, 1, 2, 3)
		feed.requireChanges(positions, map[string]uint64{"key": 1})
	})
}

func TestForgottenSuspensionStillEndsCoverage(t *testing.T) {
	log, first := newChangeLog(1), newPrefixRange(newObjectKey("first"))
	log.suspendRange(&suspension{keys: first})
	walkClock := log.clock
	for index := range maxSuspensions {
		log.suspendRange(&suspension{keys: newPrefixRange(newObjectKey(fmt.Sprint("other", index)))})
	}
	if log.wasFollowed(first, walkClock) || !log.wasFollowed(first, log.clock) || len(log.filter.omitted) != maxSuspensions {
		t.Errorf("walkClock=%d, minWalkClock=%d, omittedCount=%d", walkClock, log.minWalkClock, len(log.filter.omitted))
	}
}

func TestPipelineRateSuspendsNothing(t *testing.T) {
	const setSize, writeRate = 16, 3000
	policy := suspensionPolicy{windowStart: time.Now()}
	for index := range setSize * writeRate {
		policy.sampleChanges([]diskapi.Change{{Key: newObjectKey(fmt.Sprint(index))}})
	}
	if selected := policy.selectSuspension(policy.windowStart.Add(time.Second), setSize); selected != nil {
		t.Errorf("expected no suspension, actual %+v", selected)
	}
}

func TestSlowFeedSuspendsOnlyAnUnusedBucketBesideQueries(t *testing.T) {
	const writeRate = maxUnusedWriteRate / 8
	for name, test := range map[string]struct {
		roundTime     time.Duration
		queriedBucket record.BucketID
		isSuspended   bool
	}{
		"slow rounds":          {2 * minFeedServerDelay, testBucket + 1, true},
		"quick rounds":         {minFeedServerDelay, testBucket + 1, false},
		"no queries":           {2 * minFeedServerDelay, 0, false},
		"the bucket is in use": {2 * minFeedServerDelay, testBucket, false},
	} {
		policy := suspensionPolicy{windowStart: time.Now(), queryTimes: map[record.BucketID]time.Time{}, lastRoundTime: test.roundTime}
		if test.queriedBucket != 0 {
			policy.queryTimes[test.queriedBucket] = policy.windowStart
		}
		policy.sampleChanges(slices.Repeat([]diskapi.Change{{Key: newObjectKey("key")}}, writeRate))
		if selected := policy.selectSuspension(policy.windowStart.Add(time.Second), 1); (selected != nil) != test.isSuspended {
			t.Errorf("%s: expected isSuspended=%t, actual %+v", name, test.isSuspended, selected)
		}
	}
}

func TestWatchedFeedSuspendsASustainedImport(t *testing.T) {
	policy := suspensionPolicy{windowStart: time.Now(), queryTimes: map[record.BucketID]time.Time{}}
	endWindow := func(writeRate int) *suspension {
		now := policy.windowStart.Add(time.Second)
		policy.watchTime, policy.queryTimes[testBucket] = now, now
		policy.sampleChanges(slices.Repeat([]diskapi.Change{{Key: newObjectKey("key")}}, writeRate))
		return policy.selectSuspension(now, 1)
	}
	const importRate = maxWriteRate + maxExcessWrites*2/5
	for windowIndex, expected := range []bool{false, false, true} {
		if isSuspended := endWindow(importRate) != nil; isSuspended != expected {
			t.Fatalf("window %d: isSuspended=%t", windowIndex, isSuspended)
		}
	}
	for range suspensionDuration / time.Second {
		endWindow(0)
	}
	if endWindow(importRate) == nil {
		t.Error("the import got a second allowance after its suspension")
	}
	for range suspensionDuration/time.Second + maxExcessWrites/maxWriteRate {
		endWindow(0)
	}
	if endWindow(importRate) != nil {
		t.Error("a burst after idle windows got no allowance")
	}
}

// Two disks report the import, and the round times out for lack of the others.
func TestFailedRoundSuspends(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		cluster := feed.cluster.Layout
		feedServer := newFeedServer(t.Context(), quorum.NewClient(cluster, feed.cluster.Client, time.Now), 0, cluster.GetPlacement())
		feedServer.runRound(nil)
		feed.importKeys(newObjectKey("import/"), pollLimit)
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 2), feed.matchRequests(diskapi.Changes.ID, 3))
		feedServer.mutex.Lock()
		feedServer.policy.windowStart = time.Now().Add(pollTimeout - rateWindow)
		feedServer.mutex.Unlock()
		feedServer.runRound(nil)
		feedServer.mutex.Lock()
		defer feedServer.mutex.Unlock()
		if len(feedServer.log.filter.omitted) != 1 || len(feedServer.policy.samples) != 0 {
			t.Fatalf("expected one suspension and no samples, actual omitted=%q, sampleCount=%d", feedServer.log.filter.omitted, len(feedServer.policy.samples))
		}
	})
}
