package bucket

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/anishathalye/porcupine"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
)

var reorderingNetwork = rpctest.Conditions{MaxDelay: 2 * time.Millisecond, SpikeProbability: 0.05, MaxSpike: 50 * time.Millisecond}

func runCluster(t *testing.T, test func(*testing.T, *disktest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, disktest.NewCluster(t, disktest.Options{SetSize: 4, Parity: 1, DisksPerNode: 2}))
	})
}

func newGateway(cluster *disktest.Cluster, clockOffset time.Duration) *Store {
	client := quorum.NewClient(cluster.Layout, cluster.Client, func() time.Time { return time.Now().Add(clockOffset) })
	return New(client, walk.NewWalker(walk.Options{Client: client}))
}

func expectError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("expected error %v, actual %v", expected, actual)
	}
}

// writeObjectKey writes a record that makes the bucket not empty, or deletes it, and returns the bucket it used.
func writeObjectKey(t *testing.T, store *Store, kind record.Kind) (used Bucket, err error) {
	err = store.WithBucket(t.Context(), "name", func(current Bucket) error {
		used = current
		target := quorum.Target{Key: record.NewKey(record.SpaceObject, current.ID, "key"), BucketGeneration: current.Generation}
		_, err := store.client.WriteRecord(t.Context(), target, kind, nil)
		return err
	})
	return used, err
}

func TestLifecycle(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		store, other := newGateway(cluster, 0), newGateway(cluster, 0)
		_, err := writeObjectKey(t, other, record.KindValue)
		expectError(t, err, ErrNotFound)
		expectError(t, store.Delete(t.Context(), "name"), ErrNotFound)
		expectError(t, store.Create(t.Context(), "name"), nil)
		first, err := writeObjectKey(t, other, record.KindValue)
		expectError(t, err, nil)
		expectError(t, store.Create(t.Context(), "name"), nil)
		expectError(t, store.Delete(t.Context(), "name"), ErrNotEmpty)
		if actual, err := store.Get(t.Context(), "name"); err != nil || actual != first {
			t.Fatalf("expected the unchanged bucket %+v, actual %+v, error=%v", first, actual, err)
		}
		_, err = writeObjectKey(t, other, record.KindTombstone)
		expectError(t, err, nil)
		expectError(t, store.Delete(t.Context(), "name"), nil)
		expectError(t, store.Create(t.Context(), "name"), nil)
		if second, err := writeObjectKey(t, other, record.KindValue); err != nil || second.ID == first.ID {
			t.Fatalf("expected a write to the new incarnation, actual %+v, error=%v", second, err)
		}
	})
}

func TestWriterAbortsAnAbandonedDeletion(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		deleter, writer := newGateway(cluster, 0), newGateway(cluster, 0)
		expectError(t, deleter.Create(t.Context(), "name"), nil)
		first, err := writeObjectKey(t, writer, record.KindTombstone)
		expectError(t, err, nil)
		deleting, _, err := deleter.swap(t.Context(), slot{number: 1}, first.withState(stateDeleting))
		expectError(t, errors.Join(err, deleter.writeFences(t.Context(), first, nil)), nil)

		if used, err := writeObjectKey(t, writer, record.KindValue); err != nil || used.ID != first.ID || used.Generation != 2 {
			t.Fatalf("expected a write to generation 2 of the same bucket, actual %+v, error=%v", used, err)
		}
		if _, isApplied, err := deleter.swap(t.Context(), deleting, first.withState(stateDeleted)); isApplied || err != nil {
			t.Fatalf("expected the resumed deletion to lose, actual isApplied=%t, error=%v", isApplied, err)
		}
	})
}

func TestPartlyStoredCommitIsNotRetried(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		store, callCount := newGateway(cluster, 0), 0
		expectError(t, store.Create(t.Context(), "name"), nil)
		err := store.WithBucket(t.Context(), "name", func(Bucket) error {
			callCount++
			return store.client.NewNoQuorumError("commit", 0, 1, diskapi.ErrBucketFenced)
		})
		if !errors.Is(err, quorum.ErrNoQuorum) || callCount != 1 {
			t.Fatalf("expected one call and ErrNoQuorum, actual callCount=%d, error=%v", callCount, err)
		}
	})
}

func TestConcurrentSwapsDecideOneValue(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		conditions := reorderingNetwork
		conditions.ResetProbability = 0.02
		cluster.Network.SetConditions(conditions)
		const slotCount = 40
		var decisions sync.Map
		var proposers sync.WaitGroup
		for index := range 4 {
			store := newGateway(cluster, time.Duration(index)*time.Hour)
			proposers.Go(func() {
				for previous := (slot{}); previous.number < slotCount; {
					proposed := Bucket{Name: "name", ID: record.BucketID(newRandomID())}
					decided, isApplied, err := store.swap(t.Context(), previous, proposed)
					if err != nil {
						continue
					}
					if expected, _ := decisions.LoadOrStore(decided.number, decided); expected != decided || isApplied != (decided.bucket.ID == proposed.ID) {
						t.Errorf("expected decision %+v, actual %+v with isApplied=%t", expected, decided, isApplied)
					}
					previous = decided
				}
			})
		}
		proposers.Wait()

		cluster.Network.SetConditions(rpctest.Conditions{})
		time.Sleep(time.Second)
		store := newGateway(cluster, 0)
		_, _, err := store.swap(t.Context(), slot{number: slotCount}, Bucket{Name: "name"})
		expectError(t, err, nil)
		prefix := newNamePrefix(proposalTag, "name")
		if ballots, err := store.walker.ScanAllSets(t.Context(), prefix, record.PrefixEnd(prefix), math.MaxInt); err != nil || len(ballots.Entries) != 0 {
			t.Errorf("expected no ballots after the last swap, actual %d, error=%v", len(ballots.Entries), err)
		}
	})
}

func TestCreateDeleteAndGetAreLinearizable(t *testing.T) {
	const createBucket, deleteBucket, getBucket = 0, 1, 2
	model := porcupine.Model{
		Init: func() any { return false },
		Step: func(exists, operation, isFound any) (bool, any) {
			if operation == createBucket {
				return true, true
			}
			return isFound == exists, exists == true && operation == getBucket
		},
	}
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		cluster.Network.SetConditions(reorderingNetwork)
		var clock atomic.Int64
		histories := make([][]porcupine.Operation, 4)
		var clients sync.WaitGroup
		for index := range histories {
			store, random := newGateway(cluster, time.Duration(index)*time.Hour), rand.New(rand.NewPCG(uint64(index), 0))
			clients.Go(func() {
				for range 60 {
					operation, start := random.IntN(3), clock.Add(1)
					var err error
					switch operation {
					case createBucket:
						err = store.Create(t.Context(), "name")
					case deleteBucket:
						err = store.Delete(t.Context(), "name")
					default:
						_, err = store.Get(t.Context(), "name")
					}
					if err != nil && !errors.Is(err, ErrNotFound) {
						t.Error(err)
					}
					histories[index] = append(histories[index], porcupine.Operation{Input: operation, Output: err == nil, Call: start, Return: clock.Add(1)})
				}
			})
		}
		clients.Wait()
		if history := slices.Concat(histories...); !porcupine.CheckOperations(model, history) {
			t.Errorf("history is not linearizable: %v", history)
		}
	})
}

func TestList(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		store := newGateway(cluster, 0)
		for _, name := range []string{"b", "a0", "a.b", "a", "a-b", "deleted"} {
			expectError(t, errors.Join(store.Create(t.Context(), name), store.Delete(t.Context(), name), store.Create(t.Context(), name)), nil)
		}
		expectError(t, store.Delete(t.Context(), "deleted"), nil)
		for query, expected := range map[Query]string{
			{}:                      "[a a-b a.b a0 b] false",
			{Limit: 2}:              "[a a-b] true",
			{After: "a", Limit: 4}:  "[a-b a.b a0 b] false",
			{Prefix: "a", Limit: 4}: "[a a-b a.b a0] false",
			{Prefix: "d"}:           "[] false",
		} {
			page, err := store.List(t.Context(), query)
			expectError(t, err, nil)
			var names []string
			for _, listed := range page.Buckets {
				names = append(names, listed.Name)
			}
			if actual := fmt.Sprint(names, page.IsTruncated); actual != expected {
				t.Errorf("query=%+v: expected %s, actual %s", query, expected, actual)
			}
		}
	})
}
