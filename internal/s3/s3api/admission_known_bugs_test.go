package s3api

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/testkit/knownbug"
)

// Each request would wait for less than 2 s, which is within queueTimeout but beyond maxRequestWait.
func TestKnownBugSlowClosedLoopIsCut(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		if refusalCount := runClosedLoop(t, newTestHandler(512, nil).mediumWrites, "writer", 1000, 120*time.Millisecond); refusalCount != 0 {
			violation = fmt.Errorf("%d requests were refused", refusalCount)
		}
	})
	knownbug.ReportOutcome(t, "stress-5", violation)
}
