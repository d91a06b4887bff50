//go:build reproductions

package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/tools/history"
)

// The commit of an unconditional completion reaches one disk, and the promise of a conditional write excludes it on the others.
// It has never taken effect, but its marker ends the upload.
func TestKnownBugExcludedCompletionEndsItsUpload(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		u := s.startInterruptedUpload("previous")
		ctx, previousETag := s.test.Context(), describeContent([]byte("previous"), false).ETag
		holdCommits := matchRequests(rpctest.Hold, diskapi.Commit.ID, func(e rpctest.Envelope) bool {
			var request diskapi.CommitRequest
			_, err := request.UnmarshalMsg(e.Payload)
			return err == nil && e.From == 0 && e.To != 3 && request.Key.Space() == record.SpaceObject
		})
		s.setRules(holdCommits, dropWriteBacks(), dropRequestsToLastDisk)
		resume := s.startWrite(func(*client) history.Operation {
			if _, violation = u.client.CompleteMultipartUpload(ctx, u.started, u.parts); violation != nil {
				_, violation = u.client.CompleteMultipartUpload(ctx, u.started, u.parts)
			}
			return history.Operation{}
		})
		_, err := s.getProcess(4).s3.PutObjectIf(ctx, copyBucket, interruptedKey, nil, s3client.Condition{ETag: previousETag})
		s.requireNoError(err)
		s.setRules(isolateNodes(1))
		time.Sleep(10 * time.Second)
		resume()
	})
	knownbug.ReportOutcome(t, "conditional-1", violation)
}
