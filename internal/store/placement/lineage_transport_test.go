package placement

import (
	"strings"
	"testing"

	"shardwalk/internal/cluster/rpc"
)

func TestSupersededNodeWarnsBeforeItAdvisesEmptyingItsDisks(t *testing.T) {
	lineageTransport := NewLineageTransport(nil, nil, &rpc.Mux{})
	lineageTransport.markSuperseded("of a test")
	before, after, _ := strings.Cut(lineageTransport.CheckOpen().Error(), "move the content")
	if !strings.Contains(before, "only copy") || !strings.Contains(before, "only if") || !strings.Contains(after, "placement-*-supersedes-*") {
		t.Errorf("expected a warning, a condition and the way to keep the data, actual %q", lineageTransport.CheckOpen())
	}
}
