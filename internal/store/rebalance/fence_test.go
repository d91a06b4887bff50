package rebalance

import (
	"strings"
	"testing"

	"shardwalk/internal/cluster/rpc"
)

func TestSupersededNodeWarnsBeforeItAdvisesEmptyingItsDisks(t *testing.T) {
	fence := NewFence(nil, nil, &rpc.Mux{})
	fence.markSuperseded("of a test")
	before, after, _ := strings.Cut(fence.CheckOpen().Error(), "move the content")
	if !strings.Contains(before, "only copy") || !strings.Contains(before, "only if") || !strings.Contains(after, "placement-*-supersedes-*") {
		t.Errorf("expected a warning, a condition and the way to keep the data, actual %q", fence.CheckOpen())
	}
}
