//go:build reproductions

package rpc

import (
	"fmt"
	"testing"

	"shardwalk/internal/testkit/knownbug"
)

// The original of node 1 is stopped. Its copy declares the original's address, and calls from the same IP address.
func TestKnownBugCopyOfAStoppedNodeIsAccepted(t *testing.T) {
	for name, knownNodeCount := range map[string]int{"the callee knows the node": 2, "the callee's file lacks the node": 1} {
		t.Run(name, func(t *testing.T) {
			listeners, addresses := openListeners(t, 3)
			_ = listeners[1].Close()
			startNode(t, Config{Addresses: addresses[:knownNodeCount]}, listeners[0])
			copied := startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[2])
			var violation error
			if err := <-startEcho(echoMethod, copied, 0, 1); err == nil {
				violation = fmt.Errorf("node 0 serves the process at %s as node 1 at %s", addresses[2], addresses[1])
			}
			knownbug.ReportOutcome(t, "leads-1", violation)
		})
	}
}
