package node

import (
	"strings"
	"testing"
)

func TestOpenFileLimitIsNeverExceeded(t *testing.T) {
	const nodeCount, maxConnections = 48, 4096
	for _, diskCount := range []int{0, 1, 8} {
		for _, limit := range []int{700, 1024, 1 << 20} {
			budget, err := divideOpenFileLimit(limit, nodeCount, diskCount, maxConnections)
			total := baseOpenFiles + nodeCount*openFilesPerPeer + diskCount*budget.perDisk + budget.connections
			if err != nil || total > limit || budget.connections < minConnections || limit == 1<<20 && budget.connections != maxConnections {
				t.Errorf("limit=%d diskCount=%d: budget=%+v, error=%v", limit, diskCount, budget, err)
			}
		}
	}
	if _, err := divideOpenFileLimit(256, nodeCount, 8, maxConnections); err == nil || !strings.Contains(err.Error(), "at least 624") {
		t.Errorf("expected a refusal that names the required limit, actual %v", err)
	}
}
