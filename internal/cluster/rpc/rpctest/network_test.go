package rpctest

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

var incrementMethod = rpc.Method[msgp.Number, msgp.Number]{ID: 1, Timeout: time.Second}

type testNode struct {
	*Endpoint
	executionCount atomic.Int64
}

func attachNode(network *Network, index layout.NodeIndex) *testNode {
	node, mux := &testNode{}, &rpc.Mux{}
	incrementMethod.HandleInline(mux, func(_ *msgp.Number, respond func(*msgp.Number, error)) {
		var reply msgp.Number
		reply.AsInt(node.executionCount.Add(1))
		respond(&reply, nil)
	})
	node.Endpoint = network.Attach(index, mux)
	return node
}

func (n *testNode) startIncrement(target layout.NodeIndex) <-chan error {
	result := make(chan error, 2)
	incrementMethod.Start(n, target, &msgp.Number{}, func(_ *msgp.Number, err error) { result <- err })
	return result
}

func expectResult(t *testing.T, result <-chan error, expected error) {
	t.Helper()
	if actual := <-result; !errors.Is(actual, expected) {
		t.Fatalf("expected error %v, actual %v", expected, actual)
	}
}

func expectState(t *testing.T, caller, callee *testNode, expectedCount int64, expectedSuspect bool) {
	t.Helper()
	if count, isSuspect := callee.executionCount.Load(), caller.IsSuspect(callee.node); count != expectedCount || isSuspect != expectedSuspect {
		t.Fatalf("expected executionCount=%d isSuspect=%t, actual %d and %t", expectedCount, expectedSuspect, count, isSuspect)
	}
}

func runWithTwoNodes(t *testing.T, body func(t *testing.T, network *Network, caller, callee *testNode)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network := NewNetwork(1)
		body(t, network, attachNode(network, 0), attachNode(network, 1))
	})
}

func TestCallOutsideABubble(t *testing.T) {
	reply, err := incrementMethod.Call(t.Context(), attachNode(NewNetwork(1), 0), 0, &msgp.Number{})
	if err != nil || reply.String() != "1" {
		t.Fatalf("expected reply 1, actual %v and error %v", reply, err)
	}
}

func TestOneWayPartitionLosesRequestsOrReplies(t *testing.T) {
	runWithTwoNodes(t, func(t *testing.T, network *Network, caller, callee *testNode) {
		network.Block(0, 1)
		expectResult(t, caller.startIncrement(1), rpc.ErrTimeout)
		expectState(t, caller, callee, 0, true)
		network.Unblock(0, 1)
		network.Block(1, 0)
		expectResult(t, caller.startIncrement(1), rpc.ErrTimeout)
		expectState(t, caller, callee, 1, true)
		network.Heal()
		expectResult(t, caller.startIncrement(1), nil)
		expectState(t, caller, callee, 2, false)
	})
}

func TestPausedNodeExecutesRequestsOnResume(t *testing.T) {
	runWithTwoNodes(t, func(t *testing.T, network *Network, caller, callee *testNode) {
		network.Pause(1)
		result := caller.startIncrement(1)
		expectResult(t, result, rpc.ErrTimeout)
		expectState(t, caller, callee, 0, true)
		network.Resume(1)
		synctest.Wait()
		expectState(t, caller, callee, 1, false)
		if len(result) != 0 {
			t.Error("the late reply completed the call again")
		}
	})
}

func TestDetachEndsOneIncarnation(t *testing.T) {
	runWithTwoNodes(t, func(t *testing.T, network *Network, caller, callee *testNode) {
		network.SetConditions(Conditions{MinDelay: time.Millisecond})
		pending := caller.startIncrement(1)
		network.Detach(1)
		expectState(t, caller, callee, 0, true)
		restarted := attachNode(network, 1)
		expectResult(t, pending, rpc.ErrUnreachable)
		expectResult(t, callee.startIncrement(0), rpc.ErrUnreachable)
		expectResult(t, caller.startIncrement(1), nil)
		expectState(t, caller, restarted, 1, false)
	})
}

func TestHeldMessageArrivesOnRelease(t *testing.T) {
	runWithTwoNodes(t, func(t *testing.T, network *Network, caller, callee *testNode) {
		network.SetFilter(func(Envelope) Action { return Hold })
		pending := caller.startIncrement(1)
		synctest.Wait()
		expectState(t, caller, callee, 0, false)
		network.SetFilter(nil)
		network.ReleaseHeld()
		expectResult(t, pending, nil)
	})
}

func TestInlineCallCompletesBeforeStartReturns(t *testing.T) {
	runWithTwoNodes(t, func(t *testing.T, network *Network, caller, _ *testNode) {
		network.SetConditions(Conditions{InlineProbability: 1})
		for target, expected := range map[layout.NodeIndex]error{0: nil, 2: rpc.ErrUnreachable} {
			result := caller.startIncrement(target)
			if len(result) != 1 {
				t.Errorf("the call to node %d is still pending", target)
			}
			expectResult(t, result, expected)
		}
	})
}

func TestSeedDeterminesDelaysAndLosses(t *testing.T) {
	measureCalls := func(seed uint64) (durations []time.Duration) {
		synctest.Test(t, func(*testing.T) {
			network := NewNetwork(seed)
			network.SetConditions(Conditions{MaxDelay: time.Millisecond, LossProbability: 0.1})
			caller := attachNode(network, 0)
			attachNode(network, 1)
			for range 100 {
				startTime := time.Now()
				<-caller.startIncrement(1)
				durations = append(durations, time.Since(startTime))
			}
		})
		return durations
	}
	durations := measureCalls(1)
	if !slices.Equal(durations, measureCalls(1)) || slices.Equal(durations, measureCalls(2)) || !slices.Contains(durations, incrementMethod.Timeout) {
		t.Errorf("expected durations that depend on the seed alone and include a timeout, actual %v", durations)
	}
}
