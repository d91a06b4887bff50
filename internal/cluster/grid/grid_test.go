package grid

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
)

// newLayout has storageNodeCount nodes in groups of 4, of which the last takes the remainder, and then two without disks.
func newLayout(t *testing.T, storageNodeCount int) *layout.Layout {
	t.Helper()
	cluster, err := layout.New(layout.Shape{DiskCounts: append(slices.Repeat([]int{4}, storageNodeCount), 0, 0), SetSize: 4, Parity: 1})
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// suspectingTransport implements only IsSuspect.
type suspectingTransport struct {
	rpc.Transport
	isSuspect func(layout.NodeIndex) bool
}

func (s suspectingTransport) IsSuspect(node layout.NodeIndex) bool { return s.isSuspect(node) }

func TestAllGatewaysReachOneOwnerThroughTheirPeers(t *testing.T) {
	const storageNodeCount = 43
	cluster := newLayout(t, storageNodeCount)
	placement := cluster.GetPlacement()
	for name, isSuspect := range map[string]func(layout.NodeIndex) bool{
		"healthy":     func(layout.NodeIndex) bool { return false },
		"lost column": func(node layout.NodeIndex) bool { return node%4 == 1 && node < 41 },
	} {
		newRouter := func(self layout.NodeIndex) Router {
			return Router{Layout: cluster, Transport: suspectingTransport{isSuspect: isSuspect}, Self: self}
		}
		usedOwners := map[layout.NodeIndex]bool{}
		for hash := range uint64(1000) {
			owners := map[layout.NodeIndex]bool{}
			for gateway := range layout.NodeIndex(cluster.NodeCount()) {
				if isSuspect(gateway) {
					continue
				}
				intermediary := newRouter(gateway).SelectIntermediaries(hash)[0]
				owner := newRouter(intermediary).SelectOwners(hash)[0]
				for _, hop := range [][2]layout.NodeIndex{{gateway, intermediary}, {intermediary, owner}} {
					if isSuspect(hop[1]) || hop[0] != hop[1] && !slices.Contains(newRouter(hop[0]).ListPeers(placement), hop[1]) {
						t.Fatalf("%s: hash=%d: node %d calls node %d", name, hash, hop[0], hop[1])
					}
				}
				owners[owner], usedOwners[owner] = true, true
			}
			if usual := newRouter(0).ListUsualOwners(hash)[0]; len(owners) != 1 || !owners[usual] {
				t.Fatalf("%s: hash=%d: expected the owner %d, actual %v", name, hash, usual, owners)
			}
		}
		if len(usedOwners) < 30 {
			t.Errorf("%s: only %d nodes own anything", name, len(usedOwners))
		}
	}
}

// The usual candidates of a role need not share a set, so all of them can be down within parity.
func TestRolesOutlastTheirUsualCandidates(t *testing.T) {
	for _, storageNodeCount := range []int{15, 43} {
		cluster := newLayout(t, storageNodeCount)
		groups := cluster.GetPlacement().Groups()
		for name, selectNodes := range map[string]func(Router, uint64) []layout.NodeIndex{
			"owners": Router.SelectOwners,
			"in group": func(router Router, hash uint64) []layout.NodeIndex {
				return router.SelectInGroup(&groups[len(groups)-1], int(hash))
			},
		} {
			for hash := range uint64(100) {
				var suspects []layout.NodeIndex
				router := Router{Layout: cluster, Transport: suspectingTransport{isSuspect: func(node layout.NodeIndex) bool { return slices.Contains(suspects, node) }}}
				usual := selectNodes(router, hash)
				if name == "owners" && !cluster.IsWide() && !slices.Contains(usual, router.Self) {
					t.Fatalf("hash=%d: the owners %v lack the node itself, which is the only one known to be up", hash, usual)
				}
				suspects = slices.DeleteFunc(usual, func(node layout.NodeIndex) bool { return node == router.Self })
				if nodes := selectNodes(router, hash); slices.ContainsFunc(nodes[:2], router.Transport.IsSuspect) {
					t.Fatalf("storageNodeCount=%d, %s, hash=%d: expected two nodes that are not among %v, actual %v", storageNodeCount, name, hash, suspects, nodes)
				}
			}
		}
	}
}

type counterMessage = rpc.JSONMessage[int64]

// Each node calls twice, the second time while the first execution is in flight.
func TestMergedCallSharesOnlyLaterExecutions(t *testing.T) {
	for name, target := range map[string]Target{"any owner": {Hash: 5}, "owner of a set": {Hash: 5, Set: 9, HasSet: true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, network := newLayout(t, 36), rpctest.NewNetwork(1)
				var executionCount atomic.Int64
				calls := make([]*MergedCall[counterMessage, counterMessage], cluster.NodeCount())
				for node := range layout.NodeIndex(len(calls)) {
					mux, endpoint := new(rpc.Mux), network.NewEndpoint(node)
					calls[node] = NewMergedCall(t.Context(), Router{cluster, endpoint, node}, Procedure[counterMessage, counterMessage]{
						Method: rpc.Method[counterMessage, counterMessage]{ID: 1, Timeout: 5 * time.Second}, ForwardID: 2,
						Locate: func(*counterMessage) Target { return target },
					})
					calls[node].RegisterIntermediary(mux)
					calls[node].RegisterOwner(mux, func(context.Context, *counterMessage) (*counterMessage, error) {
						defer time.Sleep(10 * time.Millisecond)
						return &counterMessage{Value: executionCount.Add(1)}, nil
					})
					endpoint.Serve(mux)
					defer network.Detach(node)
				}
				var callers sync.WaitGroup
				for range 2 {
					for node, call := range calls {
						callers.Go(func() {
							startedCount := executionCount.Load()
							if reply, err := call.Call(t.Context(), counterMessage{}); err != nil || reply.Value <= startedCount {
								t.Errorf("node=%d: expected an execution after number %d, actual %v, error %v", node, startedCount, reply, err)
							}
						})
					}
					time.Sleep(5 * time.Millisecond)
				}
				callers.Wait()
				// Each of the three levels may split its callers between two executions of the next.
				if actual := executionCount.Load(); actual > 8 {
					t.Errorf("expected at most 8 executions for %d calls, actual %d", 2*len(calls), actual)
				}
			})
		})
	}
}
