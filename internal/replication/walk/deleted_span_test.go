package walk_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/testkit/slowtest"
)

const deletedCount = 6000

func getDeletedName(index int) string { return fmt.Sprintf("%05d", index) }

func (w *testWalker) getDiskID(name string, node layout.NodeIndex) layout.DiskID {
	return w.cluster.Layout.GetDisks(node)[record.LocateObject(w.cluster.Layout, testBucket, name)]
}

// commitTombstones stores the same version of each of names on the given nodes.
func (w *testWalker) commitTombstones(names []string, nodes ...layout.NodeIndex) {
	w.commitRecords(names, record.KindTombstone, nodes...)
}

func (w *testWalker) commitRecords(names []string, kind record.Kind, nodes ...layout.NodeIndex) {
	w.version++
	for batch := range slices.Chunk(names, 200) {
		var calls sync.WaitGroup
		for _, name := range batch {
			for _, node := range nodes {
				calls.Go(func() {
					if _, err := diskapi.Commit.Call(w.t.Context(), w.cluster.Client, node, &diskapi.CommitRequest{
						Disk: w.getDiskID(name, node), Key: record.NewKey(record.SpaceObject, testBucket, name),
						Record: record.Record{Kind: kind, Version: record.Version{Counter: w.version}},
					}); err != nil {
						w.t.Error(err)
					}
				})
			}
		}
		calls.Wait()
	}
}

// listDeletedNames returns the names of every step-th index in [startIndex, endIndex).
func listDeletedNames(startIndex, endIndex, step int) (names []string) {
	for index := startIndex; index < endIndex; index += step {
		names = append(names, getDeletedName(index))
	}
	return names
}

func (w *testWalker) deleteManyNames() {
	w.commitTombstones(listDeletedNames(0, deletedCount, 1), []layout.NodeIndex{0, 1, 2, 3, 4, 5}[:w.cluster.Layout.SetSize()]...)
}

func TestWalksSkipADeletedPrefix(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithWalker(t, func(t *testing.T, walker *testWalker) {
		walker.deleteManyNames()
		expected := []string{getDeletedName(deletedCount / 2), "z"}
		for _, name := range expected {
			walker.commit(name, record.KindValue, 0, 1, 2, 3)
		}
		for _, delimiter := range []string{"", "/"} {
			// Scans alone need over 30 walks.
			if actual, walkCount := walker.listNames(delimiter, 120); !slices.Equal(actual, expected) || walkCount > 10 {
				t.Errorf("delimiter=%q: %d walks returned %q, expected %q", delimiter, walkCount, actual, expected)
			}
		}
		// Only one disk of the quorum has this object.
		walker.commit(getDeletedName(deletedCount/4), record.KindValue, 0)
		walker.excludeFromScans(3)
		walker.requireNames("", 120, slices.Insert(expected, 0, getDeletedName(deletedCount/4))...)
	})
}

// raiseFloors raises the floor of every disk, and drops the tombstones at or below it only on purgedNodes.
func (w *testWalker) raiseFloors(floor uint64, purgedNodes ...layout.NodeIndex) {
	for _, node := range w.cluster.Nodes {
		for _, id := range w.cluster.Layout.GetDisks(node.Index) {
			status, err := node.Host.Inspect(id)
			if err == nil {
				_, err = diskapi.Advance.Call(w.t.Context(), w.cluster.Client, node.Index, &diskapi.AdvanceRequest{
					Disk: id, BootID: status.Head.BootID, KnownBoots: status.State.KnownBoots, CommitCutoff: floor, Floor: floor,
				})
			}
			if err == nil && slices.Contains(purgedNodes, node.Index) {
				err = node.Host.DropTombstones(w.t.Context(), id, 0)
			}
			if err != nil {
				w.t.Fatal(err)
			}
		}
	}
}

// Each case is a state of one set's disks during a mass delete. Scans alone need over 30 walks.
func TestWalksSkipAPrefixDuringItsDeletion(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const half = deletedCount / 2
	allNodes := []layout.NodeIndex{0, 1, 2, 3}
	for name, prepareDisks := range map[string]func(*testWalker){
		"two disks have purged all tombstones": func(walker *testWalker) {
			walker.deleteManyNames()
			walker.raiseFloors(walker.version, 0, 1)
		},
		"two disks have purged every second tombstone": func(walker *testWalker) {
			walker.commitTombstones(listDeletedNames(0, deletedCount, 2), allNodes...)
			walker.raiseFloors(walker.version, 0, 1)
			walker.version++
			walker.commitTombstones(listDeletedNames(1, deletedCount, 2), allNodes...)
		},
		"one disk has purged the first half and one is absent": func(walker *testWalker) {
			walker.commitTombstones(listDeletedNames(0, half, 1), allNodes...)
			walker.raiseFloors(walker.version, 0)
			walker.version++
			walker.commitTombstones(listDeletedNames(half, deletedCount, 1), allNodes...)
			walker.excludeFromScans(3)
		},
		"one disk has missed the deletes": func(walker *testWalker) {
			walker.commitRecords(listDeletedNames(0, deletedCount, 1), record.KindValue, allNodes...)
			walker.commitTombstones(listDeletedNames(0, deletedCount, 1), 0, 1, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithWalker(t, func(t *testing.T, walker *testWalker) {
				// A purge merges the ranges of these objects with those of the deleted keys.
				expected := []string{"!1", "!2", "!3", "!4", "z1", "z2", "z3", "z4"}
				walker.commitRecords(expected, record.KindValue, allNodes...)
				prepareDisks(walker)
				for _, delimiter := range []string{"", "/"} {
					if actual, walkCount := walker.listNames(delimiter, 120); !slices.Equal(actual, expected) || walkCount > 5 {
						t.Errorf("delimiter=%q: %d walks returned %q, expected at most 5 and %q", delimiter, walkCount, actual, expected)
					}
				}
			})
		})
	}
}

// Only the disk with the object keeps the set from being unanimous, and the others have unequal digests.
func TestWalksWriteBackATombstoneWhoseObjectOneDiskHas(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithWalker(t, func(t *testing.T, walker *testWalker) {
		walker.deleteManyNames()
		name := getDeletedName(deletedCount/2) + "x"
		walker.commit(name, record.KindValue, 0, 1, 3)
		walker.commit(name, record.KindTombstone, 0, 1)
		walker.requireNames("", 120)
		walker.requireStableTombstone(name)
	})
}

func (w *testWalker) requireStableTombstone(name string) {
	w.t.Helper()
	synctest.Wait()
	holderCount := 0
	for node := range layout.NodeIndex(w.cluster.Layout.SetSize()) {
		reply, err := diskapi.Read.Call(w.t.Context(), w.cluster.Client, node, &diskapi.ReadRequest{Disk: w.getDiskID(name, node), Key: record.NewKey(record.SpaceObject, testBucket, name)})
		if err == nil && reply.Record.Kind == record.KindTombstone {
			holderCount++
		}
	}
	if holderCount < 3 {
		w.t.Errorf("%d disks have the tombstone, expected at least 3", holderCount)
	}
}

// No disk of the quorum has a live record, but the loss of a disk with the tombstone could bring the object back.
func TestWalksWriteBackAnUnstableTombstoneInADeletedPrefix(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// At 3+1, the disks with equal digests are Q-P but fewer than 2P+1. At 5+1, those that never had the object are 2P+1 but fewer than Q-P.
	for _, nodeCount := range []int{4, 6} {
		t.Run(fmt.Sprint("nodeCount=", nodeCount), func(t *testing.T) {
			runWithSetSize(t, nodeCount, func(t *testing.T, walker *testWalker) {
				walker.deleteManyNames()
				name := getDeletedName(deletedCount/2) + "x"
				walker.commit(name, record.KindValue, 0, 1, 3)
				walker.commit(name, record.KindTombstone, 0, 1)
				walker.excludeFromScans(3)
				walker.requireNames("", 120)
				walker.requireStableTombstone(name)
			})
		})
	}
}

// Every disk has a tombstone that the promise of a conditional write excludes. That write commits while the walk waits for it.
func TestWalksDoNotSkipATombstoneThatAPromiseExcludes(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithWalker(t, func(t *testing.T, walker *testWalker) {
		walker.deleteManyNames()
		name, version := getDeletedName(deletedCount/2), record.Version{Counter: 100, WriteID: record.WriteID{1}}
		key := record.NewKey(record.SpaceObject, testBucket, name)
		commitOnAllDisks := func(key record.Key, kind record.Kind) {
			for node := range layout.NodeIndex(setSize) {
				request := &diskapi.CommitRequest{Disk: walker.getDiskID(name, node), Key: key, Record: record.Record{Kind: kind, Version: version}}
				if _, err := diskapi.Commit.Call(t.Context(), walker.cluster.Client, node, request); err != nil {
					t.Error(err)
				}
			}
		}
		commitOnAllDisks(record.GetPromiseKey(key), record.KindTombstone)
		var commit sync.WaitGroup
		defer commit.Wait()
		commit.Go(func() {
			time.Sleep(50 * time.Millisecond) // A reader waits for twice as long before its reproposal.
			commitOnAllDisks(key, record.KindValue)
		})
		walker.requireNames("", 120, name)
	})
}

var deletionSeedCount = flag.Uint64("deletion-seeds", 16, "number of disk states of TestWalksOfARandomDeletionKeepEveryAnswer")

// The disks lag and purge at random. Each walk must return every confirmed object, and none that an earlier walk has omitted.
// It may omit an object only once the tombstone is stable.
func TestWalksOfARandomDeletionKeepEveryAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const nameCount, segmentSize, sparseNameCount = 3000, 500, 8
	for seed := range *deletionSeedCount {
		nodeCount := []int{4, 6}[seed%2]
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithSetSize(t, nodeCount, func(t *testing.T, walker *testWalker) {
				random := rand.New(rand.NewPCG(seed, 0))
				selectNodes := func(count int) (nodes []layout.NodeIndex) {
					for _, node := range random.Perm(nodeCount)[:count] {
						nodes = append(nodes, layout.NodeIndex(node))
					}
					return nodes
				}
				step := 1 + random.IntN(3)
				walker.commitTombstones(listDeletedNames(0, random.IntN(nameCount), step), selectNodes(nodeCount)...)
				walker.raiseFloors(walker.version, selectNodes(random.IntN(nodeCount+1))...)
				for start := 0; start < nameCount; start += segmentSize {
					names, missedCount := listDeletedNames(start+1, start+segmentSize, step), random.IntN(2)
					if missedCount > 0 {
						walker.commitRecords(names, record.KindValue, selectNodes(nodeCount)...)
					}
					walker.commitTombstones(names, selectNodes(nodeCount-missedCount)...)
				}
				// An object of allowed that is not in required has an unconfirmed tombstone.
				var required, allowed []string
				for _, index := range random.Perm(nameCount)[:sparseNameCount] {
					name := getDeletedName(index) + "x"
					holders := selectNodes(3)
					walker.commit(name, record.KindValue, holders...)
					if allowed = append(allowed, name); random.IntN(3) == 0 {
						required = append(required, name)
					} else {
						walker.commit(name, record.KindTombstone, holders[:1+min(random.IntN(4), 1)]...)
					}
				}
				for _, excludedNode := range random.Perm(nodeCount + 1) { // The last node has no disk.
					walker.excludeFromScans(layout.NodeIndex(excludedNode))
					actual, _ := walker.listNames([]string{"", "/"}[random.IntN(2)], 120)
					if slices.ContainsFunc(required, func(name string) bool { return !slices.Contains(actual, name) }) ||
						slices.ContainsFunc(actual, func(name string) bool { return !slices.Contains(allowed, name) }) {
						t.Fatalf("excludedNode=%d: expected all of %q and at most %q, actual %q", excludedNode, required, allowed, actual)
					}
					for _, name := range allowed {
						if !slices.Contains(actual, name) {
							walker.requireStableTombstone(name)
						}
					}
					allowed = actual
				}
			})
		})
	}
}

func TestDisksOfDifferentDigestLevelsMatchFromTheSecondWalkOn(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithWalker(t, func(t *testing.T, walker *testWalker) {
		walker.deleteManyNames()
		// Each of these starts a range, so that they exceed the digests' memory on node 0.
		var longNames []string
		for index, seed := 0, walker.cluster.Layout.HashName(0, "range digests"); len(longNames) < 2400; index++ {
			if name := fmt.Sprintf("z%-1000d", index); xxh3.HashStringSeed(string(record.NewKey(record.SpaceObject, testBucket, name)), seed)%64 == 0 {
				longNames = append(longNames, name)
			}
		}
		walker.commitTombstones(longNames, 0)
		// A member of the group scans by itself, and its own disks are the sources.
		registry := prometheus.NewRegistry()
		member := walk.NewWalker(walk.Options{Client: quorum.NewClient(walker.cluster.Layout, walker.cluster.Client, time.Now), Self: 0, Registerer: registry})
		countUnmatched := func(firstIndex int) float64 {
			for index := firstIndex; index < firstIndex+20; index++ {
				if _, err := member.WalkObjects(t.Context(), walk.Range{Bucket: testBucket, Start: getDeletedName(index * 90), End: getDeletedName(index*90 + 80)}, 1000); err != nil {
					t.Fatal(err)
				}
			}
			families, err := registry.Gather()
			if err != nil || families[0].GetName() != "shardwalk_walk_unmatched_digests_total" {
				t.Fatalf("metrics %v, error %v", families, err)
			}
			return families[0].GetMetric()[0].GetCounter().GetValue()
		}
		if first, second := countUnmatched(0), countUnmatched(20); first > 2*setSize || second != first {
			t.Errorf("%v digests were unmatched after 20 walks and %v after 40, expected at most those of one walk", first, second)
		}
	})
}
