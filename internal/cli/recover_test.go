package cli

import (
	"strings"
	"testing"

	"shardwalk/internal/admin"
)

func TestRecoveryReportAsksForWithoutOnlyBeforeTheRecovery(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		var report admin.RecoveryReport
		report.AbsentNodes, report.IsApplied = []string{"store09"}, isApplied
		var output strings.Builder
		if err := printRecoveryReport(&output, &report, false); err != nil {
			t.Fatal(err)
		}
		if text := output.String(); !strings.Contains(text, "node store09:") || strings.Contains(text, "needs --without") == isApplied {
			t.Errorf("isApplied=%t: expected the node's name, and the advice --without only in a dry run, actual %q", isApplied, text)
		}
	}
}
