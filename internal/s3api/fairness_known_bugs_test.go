package s3api

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3api/admission"
	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/testkit/slowtest"
)

// measurePageBesideFlood returns the slowest page of one key beside 200 clients of another, on 10 cores.
func measurePageBesideFlood(t *testing.T, serviceTime time.Duration, floodMethod, floodTarget string) (slowest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(t, 512, 10, serviceTime, 0)
		node.startLimiter(keepReport)
		node.startFlood(200, floodMethod, floodTarget)
		node.measureSlowest(10, "reader", http.MethodGet, "/bucket")
		slowest = node.measureSlowest(100, "reader", http.MethodGet, "/bucket")
	})
	return slowest
}

func TestKnownBugFloodDelaysThePagesOfAnotherKey(t *testing.T) {
	slowtest.SkipIfShort(t)
	const serviceTime = 10 * time.Millisecond
	for method, target := range map[string]string{http.MethodGet: "/bucket", http.MethodPut: "/bucket/key"} {
		t.Run(method, func(t *testing.T) {
			var violation error
			if slowest := measurePageBesideFlood(t, serviceTime, method, target); slowest > 2*serviceTime {
				violation = fmt.Errorf("a page of %v took %v", serviceTime, slowest)
			}
			knownbug.ReportOutcome(t, "V1", violation)
		})
	}
}

// Every gateway of the cluster receives the same rate.
func TestKnownBugModerateWritesWaitOnOverloadedNodes(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const peerTime = 100 * time.Millisecond
		node := newModelNode(t, 512, 512, 0, peerTime)
		node.startLimiter(func(report *admission.LoadReport) {
			report.CoreWait, report.ListingKeyIDs = time.Second, []string{"reader"}
		})
		latencies := node.sendAtRate(750, 2*time.Second, http.MethodPut, "/bucket/key")
		if slowest := slices.Max(latencies[http.StatusOK]); len(latencies) != 1 || slowest > peerTime {
			violation = fmt.Errorf("%d PUTs were refused, and the slowest took %v", len(latencies[http.StatusServiceUnavailable]), slowest)
		}
	})
	knownbug.ReportOutcome(t, "V1", violation)
}
