//go:build reproductions

package simulation

import (
	"context"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/knownbug"
)

// The held blocks stand for an object whose encoding takes longer than the page's timeout.
func TestKnownBugPageWaitsForTheEncodingOfAContestedKey(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.contestKey(listWrites()[largeWriteName])
		s.setRules(isolateNodes(1), matchAll(rpctest.Hold, diskapi.WriteSegment.ID))
		ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
		defer cancel()
		_, violation = s.getProcess(4).s3.ListObjects(ctx, s3client.ListRequest{Bucket: mainBucket})
		s.setRules(isolateNodes(1))
		s.strict.listObjects(newListing(100))
	})
	knownbug.ReportOutcome(t, "suspects-7", violation)
}
