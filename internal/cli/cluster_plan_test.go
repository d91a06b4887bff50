package cli

import (
	"strings"
	"testing"

	"shardwalk/internal/store/rebalance/planner"
)

func TestPlanMarksUpperBounds(t *testing.T) {
	for isUpperBound, expected := range map[bool][]string{false: {"  2.0 KiB in 1 sets", "  1.0 KiB within"}, true: {"at most 2.0 KiB in 1 sets", "at most 1.0 KiB within"}} {
		var output strings.Builder
		err := printPlan(&output, &planner.Plan{IsUpperBound: isUpperBound, MovedBytes: 2048, RewrittenBytes: 1024, MovedSetCount: 1})
		if text := output.String(); err != nil || !strings.Contains(text, expected[0]) || !strings.Contains(text, expected[1]) || strings.Contains(text, "at least") == isUpperBound {
			t.Errorf("isUpperBound=%t: expected %q, actual %q, error %v", isUpperBound, expected, text, err)
		}
	}
}
