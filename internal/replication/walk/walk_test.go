package walk_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/testkit/slowtest"
)

const (
	testBucket = record.BucketID(7)
	setSize    = 4
)

// testWalker walks two 3+1 sets on four nodes from a node without disks. Nothing heals the disks.
type testWalker struct {
	*walk.Walker
	t       *testing.T
	cluster *disktest.Cluster
	version uint64
}

func runWithWalker(t *testing.T, test func(*testing.T, *testWalker)) {
	runWithSetSize(t, setSize, test)
}

// runWithSetSize is runWithWalker with nodeCount nodes, and sets of that size.
func runWithSetSize(t *testing.T, nodeCount int, test func(*testing.T, *testWalker)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Calls in flight reach their timeouts.
		cluster := disktest.NewCluster(t, disktest.Options{SetSize: nodeCount, Parity: 1, DisksPerNode: 2, OnStart: func(node *disktest.Node) {
			walk.NewWalker(walk.Options{Client: quorum.NewClient(node.Layout, node.Transport, time.Now), Self: node.Index}).Register(node.Mux)
		}})
		walker := walk.NewWalker(walk.Options{Client: quorum.NewClient(cluster.Layout, cluster.Client, time.Now), Self: layout.NodeIndex(nodeCount)})
		test(t, &testWalker{Walker: walker, t: t, cluster: cluster})
	})
}

// commit stores the next version of name on the given nodes.
func (w *testWalker) commit(name string, kind record.Kind, nodes ...layout.NodeIndex) {
	w.t.Helper()
	w.version++
	for _, node := range nodes {
		_, err := diskapi.Commit.Call(w.t.Context(), w.cluster.Client, node, &diskapi.CommitRequest{
			Disk: w.cluster.Layout.GetDisks(node)[record.LocateObject(w.cluster.Layout, testBucket, name)],
			Key:  record.NewKey(record.SpaceObject, testBucket, name), Record: record.Record{Kind: kind, Version: record.Version{Counter: w.version}},
		})
		if err != nil {
			w.t.Fatal(err)
		}
	}
}

// excludeFromScans drops the scans of one node, so that each quorum is the other three.
func (w *testWalker) excludeFromScans(node layout.NodeIndex) {
	w.cluster.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
		if message.Method == diskapi.Scan.ID && !message.IsReply && message.To == node {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
}

// listNames returns the bucket's names and common prefixes from consecutive walks, and the number of walks.
func (w *testWalker) listNames(delimiter string, recordCount int) (names []string, walkCount int) {
	w.t.Helper()
	rollup := record.Rollup{Delimiter: []byte(delimiter)}
	for remaining := (walk.Range{Bucket: testBucket, End: block.EndOfBucket, Delimiter: delimiter}); remaining.Start < remaining.End; walkCount++ {
		objects, err := w.WalkObjects(w.t.Context(), remaining, recordCount)
		if err != nil || !objects.Block.Contains(remaining.Start) {
			w.t.Fatalf("walk from %q: block=%+v, error %v", remaining.Start, objects.Block, err)
		}
		var iterator block.Iterator
		for iterator.Seek(objects.Block, remaining.Start) {
			name := string(iterator.Name)
			remaining.Start = record.Successor(name)
			if prefix := rollup.FindCommonPrefix(iterator.Name); prefix != nil {
				name, remaining.Start = string(prefix), record.PrefixEnd(string(prefix))
			}
			names = append(names, name)
		}
		remaining.Start = max(remaining.Start, objects.Block.End)
	}
	return names, walkCount
}

func (w *testWalker) requireNames(delimiter string, recordCount int, expected ...string) {
	w.t.Helper()
	if actual, _ := w.listNames(delimiter, recordCount); !slices.Equal(actual, expected) {
		w.t.Fatalf("delimiter=%q, recordCount=%d: expected %q, actual %q", delimiter, recordCount, expected, actual)
	}
}

// Each write misses one disk, so the disks skip prefixes and end their answers at different keys.
func TestWalksOfLaggingDisksMatchSortedMap(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithWalker(t, func(_ *testing.T, walker *testWalker) {
				random, liveNames := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
				for range 40 {
					for range 30 {
						name, kind := fmt.Sprint(random.IntN(8), []string{"/", "/", "/", "-"}[random.IntN(4)], random.IntN(6)), record.KindTombstone
						if delete(liveNames, name); random.IntN(4) == 0 {
							kind, liveNames[name] = record.KindValue, true
						}
						lagging := random.IntN(setSize)
						walker.commit(name, kind, slices.Delete([]layout.NodeIndex{0, 1, 2, 3}, lagging, lagging+1)...)
					}
					delimiter, expected := []string{"", "/", "/"}[random.IntN(3)], slices.Sorted(maps.Keys(liveNames))
					for index, name := range expected {
						if name[1:2] == delimiter {
							expected[index] = name[:2]
						}
					}
					walker.requireNames(delimiter, 1+random.IntN(12), slices.Compact(expected)...)
				}
			})
		})
	}
}

func TestPrefixResumesAfterKeyThatProvesDeleted(t *testing.T) {
	runWithWalker(t, func(_ *testing.T, walker *testWalker) {
		// Node 0 skips both prefixes at a deleted key, and so reports none of the deletes that nodes 1 and 2 missed.
		for index := range 20 {
			for _, prefix := range []string{"deleted/", "live/"} {
				name := fmt.Sprint(prefix, 10+index)
				walker.commit(name, record.KindValue, 0, 1, 2, 3)
				walker.commit(name, record.KindTombstone, slices.Delete([]layout.NodeIndex{0, 1, 2, 3}, index/8, index/8+1)...)
			}
		}
		walker.commit("live/last", record.KindValue, 0, 1, 3)
		walker.excludeFromScans(3)
		walker.requireNames("/", 100, "live/")
	})
}

func TestSkipScanDoesNotReadUnderPrefixes(t *testing.T) {
	runWithWalker(t, func(t *testing.T, walker *testWalker) {
		for index := range 300 {
			walker.commit(fmt.Sprint(index%3, "/", index), record.KindValue, 0, 1, 2, 3)
		}
		if names, walkCount := walker.listNames("/", 4); len(names) != 3 || walkCount != 1 {
			t.Fatalf("names=%q, walkCount=%d, expected 3 prefixes from 1 walk", names, walkCount)
		}
	})
}

func TestWalkWritesBackWhatItLists(t *testing.T) {
	runWithWalker(t, func(_ *testing.T, walker *testWalker) {
		walker.commit("created", record.KindValue, 0)
		walker.commit("deleted", record.KindValue, 0, 1, 2, 3)
		walker.commit("deleted", record.KindTombstone, 0)
		for _, excluded := range []layout.NodeIndex{3, 0} {
			walker.excludeFromScans(excluded)
			walker.requireNames("", 10, "created")
		}
	})
}

// countRuns returns a counter of the runs that scan replies carry from now on.
func (w *testWalker) countRuns() *atomic.Int32 {
	runCount := new(atomic.Int32)
	w.cluster.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
		var reply diskapi.ScanReply
		if message.Method == diskapi.Scan.ID && message.IsReply {
			if _, err := reply.UnmarshalMsg(message.Payload); err != nil {
				w.t.Error(err)
			}
		}
		for _, result := range reply.Results {
			if len(result.Run) > 0 {
				runCount.Add(1)
			}
		}
		return rpctest.Deliver
	})
	return runCount
}

func TestIdenticalDisksSendOneRunForEachSet(t *testing.T) {
	runWithWalker(t, func(t *testing.T, walker *testWalker) {
		var expected []string
		for index := range 40 {
			expected = append(expected, fmt.Sprint(10+index))
			walker.commit(expected[index], record.KindValue, 0, 1, 2, 3)
		}
		runCount := walker.countRuns()
		walker.requireNames("", 200, expected...)
		if actual := int(runCount.Load()); actual != walker.cluster.Layout.GetPlacement().SetCount() {
			t.Fatalf("%d sets sent %d runs", walker.cluster.Layout.GetPlacement().SetCount(), actual)
		}
	})
}

// Each disk lacks a different write, so whichever sends the first run, the others' digests do not match it.
func TestUnmatchedDigestIsReplacedByItsRun(t *testing.T) {
	runWithWalker(t, func(_ *testing.T, walker *testWalker) {
		var expected []string
		for index := range 40 {
			name, lagging := fmt.Sprint(10+index), index%setSize
			holders := slices.Delete([]layout.NodeIndex{0, 1, 2, 3}, lagging, lagging+1)
			walker.commit(name+"-deleted", record.KindValue, 0, 1, 2, 3)
			walker.commit(name+"-deleted", record.KindTombstone, holders...)
			walker.commit(name, record.KindValue, holders...)
			expected = append(expected, name)
			walker.requireNames("", 400, expected...)
		}
	})
}

func TestScanSetContinuesThroughTombstones(t *testing.T) {
	runWithWalker(t, func(t *testing.T, walker *testWalker) {
		for index := range 100 {
			walker.commit(fmt.Sprint("a", index), record.KindTombstone, 0, 1, 2)
		}
		for _, name := range []string{"b", "c", "d"} {
			walker.commit(name, record.KindValue, 1, 2, 3)
		}
		start := record.NewKey(record.SpaceObject, testBucket, "")
		result, err := walker.ScanAllSets(t.Context(), start, record.PrefixEnd(start), 2)
		if err != nil || len(result.Entries) != 2 || result.Entries[0].Key.Name() != "b" || result.Entries[1].Key.Name() != "c" {
			t.Fatalf("expected b and c, actual %+v, error %v", result.Entries, err)
		}
	})
}

// The clock is simulated, so the bound is on the hedging delays and not on the machine's speed.
func TestWalkNeedsQuorumButNoSingleDisk(t *testing.T) {
	runWithWalker(t, func(t *testing.T, walker *testWalker) {
		walker.commit("key", record.KindValue, 0, 1, 2, 3)
		for node := range layout.NodeIndex(setSize) {
			walker.excludeFromScans(node)
			startTime := time.Now()
			if walker.requireNames("", 10, "key"); time.Since(startTime) > 50*time.Millisecond {
				t.Fatalf("a walk took %v without node %d", time.Since(startTime), node)
			}
		}
		walker.cluster.StopNode(0)
		if _, err := walker.WalkObjects(t.Context(), walk.Range{Bucket: testBucket, End: block.EndOfBucket}, 10); !errors.Is(err, quorum.ErrNoQuorum) {
			t.Fatalf("expected ErrNoQuorum, actual %v", err)
		}
	})
}

// With all disks asked at once, no hedge target is left to replace the run of a source that hangs.
func TestWalkOfAllDisksDoesNotWaitForItsSource(t *testing.T) {
	runWithWalker(t, func(t *testing.T, walker *testWalker) {
		walker.commit("key", record.KindValue, 0, 1, 2, 3)
		for node := range layout.NodeIndex(setSize) {
			// The local disk is the source.
			walker.Walker = walk.NewWalker(walk.Options{Client: quorum.NewClient(walker.cluster.Layout, walker.cluster.Client, time.Now), Self: node, ScansAllDisks: true})
			walker.excludeFromScans(node)
			startTime := time.Now()
			if walker.requireNames("", 10, "key"); time.Since(startTime) > 50*time.Millisecond {
				t.Fatalf("a walk took %v without node %d", time.Since(startTime), node)
			}
		}
	})
}

// The source hangs and a second disk is slow, so the hedge asks both hedge targets. The one that is to send a run hangs too.
func TestWalkDoesNotWaitForTheHedgeTargetOfItsSource(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const source, slowNode, hedgeSource = 0, 1, 6
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Calls in flight reach their timeouts.
		cluster := disktest.NewCluster(t, disktest.Options{SetSize: 8, Parity: 2})
		var wasDelayed atomic.Bool
		cluster.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			switch {
			case message.IsReply:
			case message.To == source || message.To == hedgeSource:
				return rpctest.Drop
			case message.To == slowNode && !wasDelayed.Swap(true):
				time.AfterFunc(50*time.Millisecond, cluster.Network.ReleaseHeld)
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		walker := walk.NewWalker(walk.Options{Client: quorum.NewClient(cluster.Layout, cluster.Client, time.Now), Self: source})
		start, startTime := record.NewKey(record.SpaceObject, testBucket, ""), time.Now()
		if _, err := walker.ScanSet(t.Context(), 0, start, record.PrefixEnd(start), 100); err != nil || time.Since(startTime) > 100*time.Millisecond {
			t.Fatalf("a scan without 2 of 8 disks took %v; error %v", time.Since(startTime), err)
		}
	})
}
