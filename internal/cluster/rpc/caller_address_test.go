package rpc

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
)

// Node 0 calls node 1, whose cluster file has the address of the first listener for node 0.
func TestCallerWithAnotherAddress(t *testing.T) {
	for name, testCase := range map[string]struct {
		listenerIndex              int
		declaredHost               string
		isOriginalRunning, isValid bool
	}{
		"copy on another host":                       {2, "localhost", true, false},
		"copy on another host, the original is down": {2, "localhost", false, false},
		"copy on another port":                       {2, "127.0.0.1", true, false},
		"changed port":                               {2, "127.0.0.1", false, true},
		"another name of the same host":              {0, "localhost", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			listeners, addresses := openListeners(t, 3)
			callee := startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[1])
			if testCase.isOriginalRunning {
				startNode(t, Config{Addresses: addresses[:2]}, listeners[0])
			} else if testCase.listenerIndex != 0 {
				_ = listeners[0].Close()
			}
			declared := strings.Replace(addresses[testCase.listenerIndex], "127.0.0.1", testCase.declaredHost, 1)
			caller := startNode(t, Config{Addresses: []string{declared, addresses[1]}}, listeners[testCase.listenerIndex])
			if testCase.isValid {
				expectResult(t, startEcho(echoMethod, caller, 1, 1), nil)
				return
			}
			// The reset of a connection can overtake the callee's alert.
			waitUntil(t, "both nodes log the cause", func() bool {
				expectResult(t, startEcho(echoMethod, caller, 1, 1), ErrUnreachable)
				return caller.log.containsText("cluster files differ") && callee.log.containsText("copy of the cluster")
			})
		})
	}
}

// The cluster file of node 0 has an unused address for node 1.
func TestNodeIsReachedAtItsFormerAddress(t *testing.T) {
	for caller := range layout.NodeIndex(2) {
		listeners, addresses := openListeners(t, 3)
		_ = listeners[2].Close()
		nodes := []*testNode{
			startNode(t, Config{Addresses: []string{addresses[0], addresses[2]}}, listeners[0]),
			startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[1]),
		}
		nodes[0].SetFormerAddress(1, addresses[1])
		expectResult(t, startEcho(echoMethod, nodes[caller], 1-caller, 1), nil)
	}
}

// The former machine of node 1 runs with the new cluster file. An open connection to it would hide the newer machine, which starts later.
func TestFormerMachineWithTheNewAddressIsNotUsed(t *testing.T) {
	listeners, addresses := openListeners(t, 3)
	_ = listeners[1].Close()
	caller := startNode(t, Config{Addresses: addresses[:2]}, listeners[0])
	startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[2])
	caller.SetFormerAddress(1, addresses[2])
	expectResult(t, startEcho(echoMethod, caller, 1, 1), ErrUnreachable)
}

// Node 1 of a copy calls node 0, which is stopped. Its former address is that of the original's node 0.
func TestCopyIsRefusedAtAFormerAddress(t *testing.T) {
	for name, originalNodeCount := range map[string]int{"the copy has added the caller": 1, "the original has the same index": 2} {
		t.Run(name, func(t *testing.T) {
			listeners, addresses := openListeners(t, 4)
			_ = listeners[2].Close()
			original := startNode(t, Config{Addresses: addresses[:originalNodeCount]}, listeners[0])
			startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[1])
			copied := startNode(t, Config{Node: 1, Addresses: addresses[2:]}, listeners[3])
			copied.SetFormerAddress(0, addresses[0])
			expectRefusalAsCopy(t, copied, original)
		})
	}
}

// Node 1 of a copy runs on the machine from which the original's node 1 has moved.
func TestCopyOnAFormerMachineIsRefused(t *testing.T) {
	listeners, addresses := openListeners(t, 4)
	_ = listeners[2].Close()
	original := startNode(t, Config{Addresses: addresses[:2]}, listeners[0])
	original.SetFormerAddress(1, addresses[3])
	startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[1])
	copied := startNode(t, Config{Node: 1, Addresses: addresses[2:]}, listeners[3])
	copied.SetFormerAddress(0, addresses[0])
	expectRefusalAsCopy(t, copied, original)
}

// A copy of node 1 has the original's cluster file, and so declares an address at which it does not listen.
func TestCopyWithTheOriginalHostNamesIsRefused(t *testing.T) {
	for _, name := range []string{"the original runs", "the original is stopped", "the callee's file lacks the node"} {
		t.Run(name, func(t *testing.T) {
			listeners, addresses := openListeners(t, 3)
			calleeAddresses := addresses[:2]
			switch name {
			case "the original is stopped":
				addresses[1] = strings.Replace(addresses[1], "127.0.0.1", "127.0.0.2", 1)
			case "the callee's file lacks the node":
				calleeAddresses = addresses[:1]
			}
			callee := startNode(t, Config{Addresses: calleeAddresses}, listeners[0])
			if name != "the original is stopped" {
				expectResult(t, startEcho(echoMethod, startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[1]), 0, 1), nil)
			}
			expectRefusalAsCopy(t, startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[2]), callee)
		})
	}
}

// translatedListener claims another address than its own, like one in a container.
type translatedListener struct {
	net.Listener
	address net.Addr
}

func (l translatedListener) Addr() net.Addr { return l.address }

// The original of node 1 is stopped. Its copy declares the original's address, and calls from the same IP address.
// A listener that never accepts stands for an address whose packets are dropped.
func TestCopyOfAStoppedNodeIsRefused(t *testing.T) {
	for name, knownNodeCount := range map[string]int{"the callee knows the node": 2, "the callee's file lacks the node": 1} {
		for _, isDialRefused := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/isDialRefused=", isDialRefused), func(t *testing.T) {
				t.Parallel()
				listeners, addresses := openListeners(t, 3)
				if isDialRefused {
					listeners[2] = translatedListener{listeners[2], listeners[1].Addr()}
					_ = listeners[1].Close()
				}
				callee := startNode(t, Config{Addresses: addresses[:knownNodeCount]}, listeners[0])
				expectRefusalAsCopy(t, startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[2]), callee)
			})
		}
	}
}

func TestWildcardListenerIsOnlyAtLocalAddresses(t *testing.T) {
	endpoint := &Endpoint{ctx: t.Context()}
	for address, expected := range map[string]bool{"localhost:9001": true, "127.0.0.1:9002": false, "224.0.0.0:9001": false} {
		if actual := endpoint.isListenerAt(translatedListener{address: &net.TCPAddr{IP: net.IPv6unspecified, Port: 9001}}, address); actual != expected {
			t.Errorf("%s: expected %t, actual %t", address, expected, actual)
		}
	}
}

// startUndialableCaller starts node 0, and a node 1 that listens at its address on host, where no dial is answered.
func startUndialableCaller(t *testing.T, host string) (caller, callee *testNode) {
	return startUndialableCallerOf(t, host, 2)
}

// startUndialableCallerOf gives node 0 a cluster file with knownNodeCount nodes.
func startUndialableCallerOf(t *testing.T, host string, knownNodeCount int) (caller, callee *testNode) {
	listeners, addresses := openListeners(t, 3)
	_ = listeners[1].Close()
	addresses[1] = strings.Replace(addresses[1], "127.0.0.1", host, 1)
	silent := listenOn(t, addresses[1])
	callee = startNode(t, Config{Addresses: addresses[:knownNodeCount]}, listeners[0])
	return startNode(t, Config{Node: 1, Addresses: addresses[:2]}, translatedListener{listeners[2], silent.Addr()}), callee
}

func TestCallerThatCannotBeDialedIsAcceptedFromItsHost(t *testing.T) {
	t.Parallel()
	caller, _ := startUndialableCaller(t, "127.0.0.1")
	waitUntil(t, "a call succeeds", func() bool { return <-startEcho(echoMethod, caller, 0, 1) == nil })
}

// Node 1 is a gateway that only a later cluster file has. A copy is accepted likewise, which is the rest of leads-1.
func TestUnknownCallerThatCannotBeDialedIsAcceptedFromAnyHost(t *testing.T) {
	t.Parallel()
	caller, _ := startUndialableCallerOf(t, "127.0.0.2", 1)
	waitUntil(t, "a call succeeds", func() bool { return <-startEcho(echoMethod, caller, 0, 1) == nil })
}

func TestCallerThatCannotBeDialedIsRefusedFromAnotherHost(t *testing.T) {
	t.Parallel()
	caller, callee := startUndialableCaller(t, "127.0.0.2")
	expectRefusalAsCopy(t, caller, callee)
}

func TestRefusalOfACallerEndsOnceItCanBeDialed(t *testing.T) {
	t.Parallel()
	listeners, addresses := openListeners(t, 3)
	_ = listeners[1].Close()
	callee := startNode(t, Config{Addresses: addresses[:2]}, listeners[0])
	caller := startNode(t, Config{Node: 1, Addresses: addresses[:2]}, translatedListener{listeners[2], listeners[1].Addr()})
	expectRefusalAsCopy(t, caller, callee)
	caller.Serve(listenOn(t, addresses[1]), *caller.dispatcher.Load())
	waitUntil(t, "a call succeeds", func() bool { return <-startEcho(echoMethod, caller, 0, 1) == nil })
}

// A listener that never accepts may be the paused node itself.
func TestOnlyAHandshakeShowsAnotherNodeAtAnAddress(t *testing.T) {
	t.Parallel()
	listeners, addresses := openListeners(t, 3)
	prober := startNode(t, Config{Addresses: addresses}, listeners[0])
	startNode(t, Config{Node: 1, Addresses: addresses}, listeners[1])
	if prober.IsAddressReused(1, addresses[1]) || prober.IsAddressReused(2, addresses[2]) {
		t.Error("expected no other node at the node's own listener, and at a silent one")
	}
	waitUntil(t, "node 1 answers instead of node 2", func() bool { return prober.IsAddressReused(2, addresses[1]) })
}

func expectRefusalAsCopy(t *testing.T, caller, callee *testNode) {
	t.Helper()
	waitUntil(t, "the callee logs the cause", func() bool {
		expectResult(t, startEcho(echoMethod, caller, callee.node, 1), ErrUnreachable)
		return callee.log.containsText("copy of the cluster")
	})
}
