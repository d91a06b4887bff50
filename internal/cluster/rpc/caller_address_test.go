package rpc

import (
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
func TestFormerAddressIsAcceptedButNotDialed(t *testing.T) {
	for caller := range layout.NodeIndex(2) {
		listeners, addresses := openListeners(t, 3)
		_ = listeners[2].Close()
		nodes := []*testNode{
			startNode(t, Config{Addresses: []string{addresses[0], addresses[2]}}, listeners[0]),
			startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[1]),
		}
		nodes[0].SetFormerAddress(1, addresses[1])
		var expected error
		if caller == 0 {
			expected = ErrUnreachable
		}
		expectResult(t, startEcho(echoMethod, nodes[caller], 1-caller, 1), expected)
	}
}
