//go:build reproductions

package rpc

import (
	"errors"
	"testing"

	"shardwalk/internal/testkit/knownbug"
)

// The original of node 1 is stopped, and a firewall drops the dials to its address. Its copy calls from the same IP
// address, and has the original's address in a network of its own. It looks like the original in a one-way partition.
func TestKnownBugCopyOfAStoppedNodeIsAccepted(t *testing.T) {
	copied, _ := startUndialableCaller(t, "127.0.0.1")
	var violation error
	for range 3 { // The first call may time out during the probe.
		if <-startEcho(echoMethod, copied, 0, 1) == nil {
			violation = errors.New("node 0 serves a process that it cannot dial as node 1")
		}
	}
	knownbug.ReportOutcome(t, "leads-1", violation)
}
