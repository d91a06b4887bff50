package cli

import (
	"strings"
	"testing"

	"shardwalk/internal/mirror"
)

func TestSyncSummarySaysWhyTheListingIsNotExact(t *testing.T) {
	for _, summary := range []mirror.Summary{{IsExact: true}, {InexactReason: "a change feed had a gap"}} {
		if text := new(syncOutput).formatSummary(&summary); strings.HasSuffix(text, "not exact: a change feed had a gap") == summary.IsExact {
			t.Errorf("summary %+v: actual text %q", summary, text)
		}
	}
}
