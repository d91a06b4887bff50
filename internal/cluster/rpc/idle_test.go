package rpc

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/testkit/slowtest"
)

const testIdleTimeout = 20 * time.Millisecond

func shortenIdleTimeout(e *Endpoint) { e.idleTimeout = testIdleTimeout }

func waitUntilDisconnected(t *testing.T, nodes []*testNode) {
	t.Helper()
	isConnected := func(node *testNode) bool { return len(node.listConnections()) != 0 }
	for deadline := time.Now().Add(time.Minute); slices.ContainsFunc(nodes, isConnected); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("idle connections are still open")
		}
	}
}

// The pauses between calls are about as long as it takes to close a connection, so that calls meet every step of that.
func TestIdleConnectionsCloseWithoutFailingCalls(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodes := startCluster(t, 6, shortenIdleTimeout)
	var callers sync.WaitGroup
	for _, caller := range nodes {
		for target := range layout.NodeIndex(len(nodes)) {
			callers.Go(func() {
				for range 15 {
					if _, err := echoMethod.Call(t.Context(), caller, target, newPayload(10)); err != nil {
						t.Errorf("call from node %d to node %d: %v", caller.node, target, err)
					}
					time.Sleep(rand.N(8 * testIdleTimeout))
				}
			})
		}
	}
	callers.Wait()
	waitUntilDisconnected(t, nodes)
}

func TestConnectionWithPendingCallIsNotIdle(t *testing.T) {
	nodes := startCluster(t, 2, shortenIdleTimeout)
	result := startEcho(blockMethod, nodes[0], 1, 10)
	time.Sleep(10 * testIdleTimeout)
	close(nodes[1].gate)
	expectResult(t, result, nil)
	waitUntilDisconnected(t, nodes)
}
