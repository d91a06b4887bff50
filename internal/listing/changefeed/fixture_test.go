package changefeed

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

const testBucket record.BucketID = 7

// testFeed is one 3+1 set without a healer. Its methods name nodes by rank: rank 0 is the feed server.
type testFeed struct {
	t       *testing.T
	cluster *disktest.Cluster
	client  *Client
	ranked  []layout.NodeIndex
	// revalidateQuery replaces client.Revalidate unless it is nil.
	revalidateQuery func(Query) ([]Result, error)
}

func runWithFeed(t *testing.T, test func(*testing.T, *testFeed)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Calls in flight reach their timeouts.
		cluster := disktest.NewCluster(t, disktest.Options{SetSize: 4, Parity: 1, OnStart: func(node *disktest.Node) {
			RegisterFeedServer(t.Context(), node.Mux, quorum.NewClient(node.Layout, node.Transport, time.Now), node.Index)
		}})
		group := cluster.Layout.GetPlacement().Groups()[0]
		test(t, &testFeed{t, cluster, NewClient(t.Context(), cluster.Layout, cluster.Client, 0), layout.RankNodes(group.Nodes, group.ID, 4), nil})
	})
}

func newObjectKey(name string) record.Key {
	return record.NewKey(record.SpaceObject, testBucket, name)
}

func newRecord(version uint64) record.Record {
	return record.Record{Kind: record.KindValue, Version: record.Version{Counter: version}}
}

// commit stores a version of key on the disks with the given ranks.
func (f *testFeed) commit(key record.Key, version uint64, ranks ...int) {
	f.t.Helper()
	f.commitRecord(key, newRecord(version), ranks...)
}

func (f *testFeed) commitRecord(key record.Key, committed record.Record, ranks ...int) {
	f.t.Helper()
	for _, rank := range ranks {
		request := &diskapi.CommitRequest{Disk: f.cluster.Layout.GetDisks(f.ranked[rank])[0], Key: key, Record: committed}
		if committed.Kind == record.KindObject {
			prepare := &diskapi.PrepareRequest{Disk: request.Disk, Key: key, WriteID: committed.Version.WriteID, Payload: diskapi.Payload{Header: []byte("header")}}
			if _, err := diskapi.Prepare.Call(f.t.Context(), f.cluster.Client, f.ranked[rank], prepare); err != nil {
				f.t.Fatal(err)
			}
		}
		if _, err := diskapi.Commit.Call(f.t.Context(), f.cluster.Client, f.ranked[rank], request); err != nil {
			f.t.Fatal(err)
		}
	}
}

// setHolds holds the messages that any of holds selects, and releases all others.
func (f *testFeed) setHolds(holds ...func(rpctest.Envelope) bool) {
	f.cluster.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
		if slices.ContainsFunc(holds, func(isHeld func(rpctest.Envelope) bool) bool { return isHeld(message) }) {
			return rpctest.Hold
		}
		return rpctest.Deliver
	})
	f.cluster.Network.ReleaseHeld()
	synctest.Wait()
}

func (f *testFeed) matchRequests(method rpc.MethodID, rank int) func(rpctest.Envelope) bool {
	return func(message rpctest.Envelope) bool {
		return message.Method == method && !message.IsReply && message.To == f.ranked[rank]
	}
}

func isReadReply(message rpctest.Envelope) bool {
	return message.Method == diskapi.Read.ID && message.IsReply
}

// startHeldRead starts a revalidation whose quorum read is executed, but not answered until the next setHolds.
func (f *testFeed) startHeldRead(positions []Position) {
	f.setHolds(isReadReply)
	go func() { _, _ = f.revalidate(positions) }() // Only its effect on the feed server matters.
	synctest.Wait()
}

// commitInGap commits after a backlog that makes the feed server skip the change.
func (f *testFeed) commitInGap(key record.Key, version uint64, ranks ...int) {
	for index := range pollLimit {
		f.commit(record.NewKey(record.SpaceUpload, testBucket, strconv.Itoa(index)), version, ranks...)
	}
	f.commit(key, version, ranks...)
}

func (f *testFeed) restartNode(rank int) {
	f.cluster.StopNode(f.ranked[rank])
	f.cluster.StartNode(f.ranked[rank])
}

// getPositions returns the positions of a new round.
func (f *testFeed) getPositions() []Position {
	f.t.Helper()
	time.Sleep(maxReuseAge)
	group := &f.cluster.Layout.GetPlacement().Groups()[0]
	feedServers := selectFeedServers(f.cluster.Layout, f.cluster.Client, group)
	position, err := hedge.Call(f.t.Context(), f.client.feedServerPolicy, PositionMethod, feedServers, &positionRequest{GroupID: group.ID})
	if err != nil {
		f.t.Fatal(err)
	}
	return []Position{*position}
}

var errNotCovered = errors.New("the result is not covered")

// query asks for the names from "b" to "y".
func (f *testFeed) query(positions []Position, resolve ...string) (Result, error) {
	revalidate := f.revalidateQuery
	if revalidate == nil {
		revalidate = func(query Query) ([]Result, error) { return f.client.Revalidate(f.t.Context(), []Query{query}) }
	}
	results, err := revalidate(Query{Bucket: testBucket, Start: "b", End: "y", Positions: positions, Resolve: resolve})
	if err != nil {
		return Result{}, err
	}
	if !results[0].IsCovered {
		return Result{}, errNotCovered
	}
	return results[0], nil
}

func (f *testFeed) revalidate(positions []Position) (Result, error) { return f.query(positions, "key") }

// requireChanges revalidates the names from "b" to "y", and compares the versions of the changes.
func (f *testFeed) requireChanges(positions []Position, expected map[string]uint64) Result {
	f.t.Helper()
	result, err := f.revalidate(positions)
	if err != nil || len(result.Changes) != len(expected) || slices.ContainsFunc(result.Changes, func(change block.Change) bool {
		version, exists := expected[change.Name]
		return !exists || version != change.Record.Version.Counter
	}) {
		f.t.Fatalf("expected versions %v, actual %+v, error %v", expected, result, err)
	}
	return result
}

func (f *testFeed) requireNotCovered(positions []Position) {
	f.t.Helper()
	if result, err := f.revalidate(positions); !errors.Is(err, errNotCovered) {
		f.t.Fatalf("expected errNotCovered, actual changes %+v, error %v", result.Changes, err)
	}
}
