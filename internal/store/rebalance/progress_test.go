package rebalance

import (
	"testing"

	"shardwalk/internal/cluster/layout"
)

func TestProgressNamesTheSizesOfThePlan(t *testing.T) {
	for expected, table := range map[string]*layout.Table{
		"1.0 MiB to move":                        {PlannedBytes: 1 << 20},
		"1.0 MiB to move and 8.0 MiB to rewrite": {PlannedBytes: 9 << 20, PlannedRewrittenBytes: 8 << 20},
	} {
		if actual := describePlannedSize(table); actual != expected {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
}
