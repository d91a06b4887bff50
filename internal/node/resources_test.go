package node

import (
	"strings"
	"testing"

	"shardwalk/internal/disk"
)

func TestOpenFileLimitIsNeverExceeded(t *testing.T) {
	const nodeCount, maxConnections = 48, 4096
	for _, diskCount := range []int{0, 1, 8} {
		for _, limit := range []int{700, 1024, 1 << 20} {
			budget, err := divideOpenFileLimit(limit, nodeCount, diskCount, maxConnections)
			total := baseOpenFiles + nodeCount*openFilesPerPeer + diskCount*budget.perDisk + budget.subdirectories + budget.connections
			if err != nil || total > limit || budget.connections < minConnections || limit == 1<<20 && budget.connections != maxConnections {
				t.Errorf("limit=%d diskCount=%d: budget=%+v, error=%v", limit, diskCount, budget, err)
			}
		}
	}
	if _, err := divideOpenFileLimit(256, nodeCount, 8, maxConnections); err == nil || !strings.Contains(err.Error(), "at least 624") {
		t.Errorf("expected a refusal that names the required limit, actual %v", err)
	}
}

func TestOpenFileLimitCoversTheDisksOfMoves(t *testing.T) {
	const nodeCount, neededCount = 17, 15 * disk.MinOpenFilesPerDisk
	divideLimit := func(limit int) (totalCount int, err error) {
		budget, err := divideOpenFileLimit(limit, nodeCount, 1, 4096)
		if err == nil {
			err = budget.coverDeficit(neededCount - budget.subdirectories)
		}
		return baseOpenFiles + nodeCount*openFilesPerPeer + budget.perDisk + neededCount + budget.connections, err
	}
	if _, err := divideLimit(256); err == nil || !strings.Contains(err.Error(), "needs 1446") {
		t.Errorf("expected a refusal that names the required limit, actual %v", err)
	}
	if totalCount, err := divideLimit(1446); err != nil || totalCount > 1446 {
		t.Errorf("expected at most 1446 descriptors, actual totalCount=%d, error=%v", totalCount, err)
	}
}
