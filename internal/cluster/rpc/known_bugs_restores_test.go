//go:build reproductions

package rpc

import (
	"fmt"
	"testing"

	"shardwalk/internal/testkit/knownbug"
)

// A copy of node 0 has another listener, but declares the address of the running original.
func TestKnownBugCopyWithTheOriginalHostNamesIsAccepted(t *testing.T) {
	listeners, addresses := openListeners(t, 3)
	startNode(t, Config{Node: 1, Addresses: addresses[:2]}, listeners[1])
	original := startNode(t, Config{Addresses: addresses[:2]}, listeners[0])
	expectResult(t, startEcho(echoMethod, original, 1, 1), nil)
	copied := startNode(t, Config{Addresses: addresses[:2]}, listeners[2])
	var violation error
	if err := <-startEcho(echoMethod, copied, 1, 1); err == nil {
		violation = fmt.Errorf("node 1 serves both node 0 at %s and its copy at %s", addresses[0], addresses[2])
	}
	knownbug.ReportOutcome(t, "leads-1", violation)
}
