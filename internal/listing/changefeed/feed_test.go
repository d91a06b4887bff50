package changefeed

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/testkit/slowtest"
)

func TestRevalidationReturnsEachChangeOfTheRangeOnce(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		for _, name := range []string{"a", "b", "c", "y"} {
			feed.commit(newObjectKey(name), 1, 0, 1, 2, 3)
		}
		feed.commit(newObjectKey("c"), 2, 0, 1, 2, 3)
		feed.commit(record.NewKey(record.SpaceObject, testBucket+1, "d"), 1, 0, 1, 2, 3)
		feed.commit(record.NewFenceKey(testBucket, 5), 1, 0, 1, 2)
		result := feed.requireChanges(positions, map[string]uint64{"b": 1, "c": 2})
		if result.BucketFence != 5 {
			t.Fatalf("bucketFence=%d, expected 5", result.BucketFence)
		}
		feed.requireChanges(result.Positions, nil)
	})
}

func TestWriteOnMinorityIsResolvedByQuorumRead(t *testing.T) {
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 0, 1, 2, 3)
		feed.commit(newObjectKey("key"), 2, 0)
		feed.setHolds(feed.matchRequests(diskapi.Read.ID, 0))
		positions = feed.requireChanges(positions, map[string]uint64{"key": 1}).Positions
		feed.commit(newObjectKey("key"), 2, 1, 2)
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 2))
		feed.requireChanges(positions, map[string]uint64{"key": 2})
	})
}

func TestPositionNeedsQuorumFollowedWithoutGap(t *testing.T) {
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.restartNode(1)
		feed.requireChanges(positions, nil)
		feed.restartNode(2)
		feed.requireNotCovered(positions)
		feed.requireChanges(feed.getPositions(), nil)
	})
}

func TestRestartedFeedServerCoversNoEarlierPosition(t *testing.T) {
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.restartNode(0)
		feed.commit(newObjectKey("key"), 1, 0, 1, 2, 3)
		feed.getPositions()
		time.Sleep(maxReuseAge)
		feed.requireNotCovered(positions)
	})
}

func TestStandbyCoversPositionOfUnresponsiveFeedServer(t *testing.T) {
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.commit(newObjectKey("first"), 1, 0, 1, 2, 3)
		positions = feed.requireChanges(positions, map[string]uint64{"first": 1}).Positions
		feed.setHolds(feed.matchRequests(ChangesMethod.ID, 0))
		// The key is stable in any quorum of a poll. The next result would repeat one that a read has resolved.
		feed.commit(newObjectKey("key"), 1, 0, 1, 2, 3)
		sinceWalk := map[string]uint64{"first": 1, "key": 1}
		positions = feed.requireChanges(positions, sinceWalk).Positions
		positions = feed.requireChanges(positions, nil).Positions
		feed.setHolds(feed.matchRequests(ChangesMethod.ID, 1))
		feed.requireChanges(positions, sinceWalk)
	})
}

func TestMergedPositionsCoverTheOlderBlock(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		older := feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 0, 1, 2, 3)
		time.Sleep(2 * maxReportAge)
		newer := feed.getPositions()
		for _, unresponsiveRank := range []int{1, 0} {
			feed.setHolds(feed.matchRequests(ChangesMethod.ID, unresponsiveRank), feed.matchRequests(PositionMethod.ID, unresponsiveRank))
			feed.requireChanges(newer, nil)
			feed.requireChanges(MergePositions(older, newer), map[string]uint64{"key": 1})
			feed.requireChanges(MergePositions(newer, older), map[string]uint64{"key": 1})
		}
		if merged := MergePositions(older, feed.getPositions()); merged != nil {
			t.Fatalf("the positions of two feed servers were merged into %+v", merged)
		}
	})
}

func TestUnknownFeedIsRefusedWithoutPoll(t *testing.T) {
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 0), feed.matchRequests(diskapi.Changes.ID, 1))
		feed.requireNotCovered([]Position{{Node: feed.ranked[0], FeedID: 1, Clock: 1, WalkClock: 1}})
	})
}

func TestBacklogBeyondPollLimitIsAGap(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.commitInGap(newObjectKey("key"), 1, 0, 1, 2)
		feed.requireNotCovered(positions)
	})
}

// The write is on disk 0 before the feed starts, and a walk of the other disks misses it. Disk 1 stores it
// before it is first followed, and disk 2, which completes the quorum, does not answer the last poll.
func TestRevalidationDoesNotAdoptDiskFollowedAfterTheWalk(t *testing.T) {
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		feed.commit(newObjectKey("key"), 1, 0)
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 1))
		positions := feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 1)
		feed.setHolds()
		positions = feed.requireChanges(positions, nil).Positions
		feed.commit(newObjectKey("key"), 1, 2)
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 2))
		feed.requireNotCovered(positions)
	})
}

func TestReportOfQuorumExpires(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		feed.cluster.StopNode(feed.ranked[3])
		positions := feed.getPositions()
		feed.cluster.StopNode(feed.ranked[2])
		if _, err := feed.revalidate(positions); !errors.Is(err, quorum.ErrNoQuorum) {
			t.Fatalf("revalidation: expected ErrNoQuorum, actual %v", err)
		}
		time.Sleep(maxReportAge)
		if _, err := feed.client.CheckQuorum(t.Context()); !errors.Is(err, quorum.ErrNoQuorum) {
			t.Fatalf("report: expected ErrNoQuorum, actual %v", err)
		}
	})
}

func TestReadThatRacedWithReportSettlesNothing(t *testing.T) {
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 0, 1)
		feed.startHeldRead(positions)
		feed.commit(newObjectKey("key"), 2, 0, 1, 2)
		feed.setHolds(isReadReply, feed.matchRequests(diskapi.Changes.ID, 2))
		feed.getPositions()
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 2))
		feed.requireChanges(positions, map[string]uint64{"key": 2})
	})
}

// A walk from the last positions sees version 2, so a change to version 1 would undo it.
func TestReadThatRacedWithGapSettlesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 0, 1)
		feed.startHeldRead(positions)
		feed.commitInGap(newObjectKey("key"), 2, 1, 2, 3)
		positions = feed.getPositions()
		feed.setHolds()
		feed.requireChanges(positions, map[string]uint64{"key": 2})
	})
}

func TestReportsFromBeforeGapMakeNoQuorum(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFeed(t, func(_ *testing.T, feed *testFeed) {
		feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 1, 2)
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 3))
		feed.getPositions()
		feed.setHolds()
		feed.commitInGap(newObjectKey("key"), 2, 1, 2, 3)
		positions := feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 0)
		feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 3))
		feed.requireChanges(positions, map[string]uint64{"key": 2})
	})
}

func TestEvictionEndsCoverageAndBoundsTheLog(t *testing.T) {
	feedServer := &FeedServer{log: newChangeLog(1)}
	first, reported := feedServer.getPositionLocked(), newRecord(1)
	for index := range maxStableEntries + 1 {
		if !feedServer.log.covers(diskapi.KeyRange{}, &first, 0) {
			t.Fatalf("the first position is not covered after %d entries", index)
		}
		feedServer.log.addReport(layout.DiskID{}, newObjectKey(strconv.Itoa(index)), &reported, 0, time.Time{})
	}
	if isCovered := feedServer.log.covers(diskapi.KeyRange{}, &first, 0); isCovered || len(feedServer.log.byKey) != maxStableEntries || feedServer.log.ordered.Len() != maxStableEntries {
		t.Fatalf("isCovered=%v, keyCount=%d, orderedCount=%d", isCovered, len(feedServer.log.byKey), feedServer.log.ordered.Len())
	}
}

// A recovery without survivors numbers the boots from the start again, while the feed server's process keeps running.
func TestFeedServerAcceptsRecoveredSet(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		for rank := 1; rank <= 3; rank++ {
			feed.restartNode(rank)
		}
		positions := feed.getPositions()
		for _, node := range feed.ranked[1:] {
			feed.cluster.WipeNode(node)
			if err := disk.Format(feed.cluster.Nodes[node].FS, "/disk0", disktest.ClusterID(), feed.cluster.Layout.GetDisks(node)[0]); err != nil {
				t.Fatal(err)
			}
			feed.cluster.StartNode(node)
		}
		feed.requireNotCovered(positions)
		if feedServer := feed.getPositions()[0].Node; feedServer != feed.ranked[0] {
			t.Fatalf("node %d reported the quorum, expected node %d", feedServer, feed.ranked[0])
		}
	})
}

func TestOnlyCurrentVotingDisksMakeQuorum(t *testing.T) {
	for name, disqualify := range map[string]func(feed *testFeed, id layout.DiskID){
		"not voting": func(feed *testFeed, id layout.DiskID) {
			feed.cluster.GetDisk(id).Reopen(errors.New("test"))
			time.Sleep(10 * time.Second)
		},
		"superseded": func(feed *testFeed, id layout.DiskID) {
			// The superseded disk answers last, after the feed server has learned of its later boot.
			feed.setHolds(feed.matchRequests(diskapi.Changes.ID, 2))
			time.AfterFunc(maxReuseAge+time.Millisecond, func() {
				feed.cluster.Network.SetFilter(nil)
				feed.cluster.Network.ReleaseHeld()
			})
			request := &diskapi.RegisterRequest{Disk: feed.cluster.Layout.GetDisks(feed.ranked[1])[0], Index: id.Index, Boot: 10}
			if _, err := diskapi.Register.Call(feed.t.Context(), feed.cluster.Client, feed.ranked[1], request); err != nil {
				feed.t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFeed(t, func(t *testing.T, feed *testFeed) {
				feed.cluster.StopNode(feed.ranked[3])
				positions := feed.getPositions()
				disqualify(feed, feed.cluster.Layout.GetDisks(feed.ranked[2])[0])
				for range 2 {
					time.Sleep(maxReuseAge)
					// The revalidation is not covered, without a poll, once the feed server has stopped following the disk.
					if result, err := feed.revalidate(positions); err == nil {
						t.Fatalf("revalidation: expected an error, actual %+v", result)
					}
					if _, err := PositionMethod.Call(t.Context(), feed.cluster.Client, feed.ranked[0], &positionRequest{GroupID: feed.cluster.Layout.GetPlacement().Groups()[0].ID}); !errors.Is(err, quorum.ErrNoQuorum) {
						t.Fatalf("position: expected ErrNoQuorum, actual %v", err)
					}
					if _, err := feed.client.asGateway.refreshReport(); !errors.Is(err, quorum.ErrNoQuorum) {
						t.Fatalf("report: expected ErrNoQuorum, actual %v", err)
					}
				}
			})
		})
	}
}

func TestUnstableNameIsReportedUntilItIsStable(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 0, 1)
		for range 2 {
			result, err := feed.query(positions)
			if err != nil || len(result.Changes) != 0 || !slices.Equal(result.Unstable, []string{"key"}) {
				t.Fatalf("expected only an unstable name, actual %+v, error %v", result, err)
			}
			positions = result.Positions
		}
		feed.commit(newObjectKey("key"), 1, 2, 3)
		feed.requireChanges(positions, map[string]uint64{"key": 1})
	})
}

func TestEachQueryOfACallHasItsOwnResult(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.commit(newObjectKey("c"), 1, 0, 1, 2, 3)
		results, err := feed.client.Revalidate(t.Context(), []Query{
			{Bucket: testBucket, Start: "a", End: "z"},
			{Bucket: testBucket, Start: "a", End: "c", Positions: positions},
			{Bucket: testBucket, Start: "a", End: "z", Positions: []Position{{Node: feed.ranked[1], FeedID: 1}}},
			{Bucket: testBucket, Start: "c", End: "z", Positions: positions},
		})
		if err != nil || results[0].IsCovered || !results[1].IsCovered || len(results[1].Changes) != 0 || results[2].IsCovered || len(results[3].Changes) != 1 {
			t.Fatalf("results=%+v, error %v", results, err)
		}
	})
}

// Three calls start from the same cursor, and their replies arrive in the order 2, 1, 3.
func TestOverlappingPollsReportEachChangeOnce(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		cluster := feed.cluster.Layout
		feedServer := newFeedServer(t.Context(), quorum.NewClient(cluster, feed.cluster.Client, time.Now), 0, cluster.GetPlacement())
		id := cluster.GetDisks(0)[0]
		disk := &feedServer.sets[id.Set].disks[id.Index]
		applyReply := func(sent diskFeed, round uint64) {
			result := &diskapi.ChangesResult{State: diskapi.State{KnownBoots: []uint32{1, 1, 1, 1}, IsVoting: true}, Next: diskapi.Cursor{BootID: 1, Sequence: round}}
			for index := range int(round) {
				result.Changes = append(result.Changes, diskapi.Change{Key: newObjectKey(strconv.Itoa(index)), Record: newRecord(1)})
			}
			if !feedServer.applyResultLocked(id, &sent, result, round) || disk.answeredRound < round {
				t.Fatalf("the reply of round %d was not accepted: disk=%+v", round, disk)
			}
		}
		applyReply(diskFeed{}, 0)
		sent := *disk
		for _, round := range []uint64{2, 1, 3} {
			applyReply(sent, round)
		}
		for index := range 3 {
			if reported := feedServer.log.byKey[newObjectKey(strconv.Itoa(index))]; reported == nil || reported.reportCount != 1 {
				t.Fatalf("change %d has entry %+v, expected one report", index, reported)
			}
		}
	})
}

// The fence precedes the feed, so only the quorum read reveals it.
func TestResolvedNameCarriesTheFenceOfItsRead(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		feed.commit(record.NewFenceKey(testBucket, 5), 1, 0, 1, 2, 3)
		positions := feed.getPositions()
		feed.commit(newObjectKey("key"), 1, 0, 1)
		for range 2 {
			if result := feed.requireChanges(positions, map[string]uint64{"key": 1}); result.BucketFence != 5 {
				t.Fatalf("bucketFence=%d, expected 5", result.BucketFence)
			}
		}
	})
}

func TestFenceOfAllBucketsAppliesToEach(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		positions := feed.getPositions()
		feed.commit(record.NewFenceKey(record.AllBuckets, 5), 1, 0, 1, 2, 3)
		if result := feed.requireChanges(positions, nil); result.BucketFence != 5 {
			t.Fatalf("bucketFence=%d, expected 5", result.BucketFence)
		}
	})
}
