//go:build reproductions

package disk

import (
	"fmt"
	"testing"

	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/testkit/mounttest"
)

func TestKnownBugShardFileRestoredInPlaceInASubdirectoryIsNotSynced(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		var violation error
		if actual := readAfterInPlaceRestore(t, "disk"); actual != "data" {
			violation = fmt.Errorf("expected the restored segment, actual %q", actual)
		}
		knownbug.ReportOutcome(t, "capacity-3b", violation)
	})
}
