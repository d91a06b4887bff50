//go:build reproductions

package disk

import (
	"testing"

	"shardwalk/internal/testkit/knownbug"
)

// Only some series of starts show the bug.
func TestKnownBugExhaustedDiskFailsToOpenAfterManyStarts(t *testing.T) {
	t.Parallel()
	var err error
	for seriesIndex := 0; seriesIndex < 20 && err == nil; seriesIndex++ {
		err = restartExhaustedDisk(t, 200)
	}
	knownbug.ReportOutcome(t, "starts-1", err)
}
