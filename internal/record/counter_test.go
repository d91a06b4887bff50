package record

import (
	"testing"

	"shardwalk/internal/cluster/layout"
)

func TestKindsOfCountersDifferForEveryNode(t *testing.T) {
	const tick = 1000
	for node := range layout.NodeIndex(layout.MaxNodeCount) {
		ordinary := NewCounter(tick, node)
		conditional := GetConditionalCounter(ordinary)
		if !IsUnconditionalCounter(ordinary) || IsConditionalCounter(ordinary) || !IsConditionalCounter(conditional) || IsUnconditionalCounter(conditional) {
			t.Fatalf("node %d: the counters %#x and %#x have the wrong kind", node, ordinary, conditional)
		}
		if rewrite := GetRewriteCounter(conditional); IsReproposalCounter(rewrite) || IsConditionalCounter(rewrite) || GetCounterTick(rewrite) != tick {
			t.Fatalf("node %d: the counter %#x of a rewrite has the wrong kind or tick", node, rewrite)
		}
	}
}
