//go:build reproductions

package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/testkit/knownbug"
)

// The shard directories of two disks are renamed during the command, and renamed back after it.
func TestKnownBugRecoveryDeletesObjectsOfRenamedShardDirectories(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		ctx, gateway := context.Background(), s.getProcess(4)
		_, err := gateway.s3.PutObject(ctx, copyBucket, "large", newShardFileContent())
		s.requireNoError(err)
		time.Sleep(time.Second)
		for _, m := range s.machines[:2] {
			s.requireNoError(m.storage.Rename(shardDirectory, "/renamed"))
		}
		time.Sleep(10 * time.Second)
		options := rebalance.RecoverOptions{RecoverOptions: heal.RecoverOptions{DeleteLost: true}, GetName: getNodeName}
		if _, err := gateway.Moves.RecoverSet(ctx, 0, options); err != nil {
			s.test.Log("the recovery was refused:", err)
		}
		for _, m := range s.machines[:2] {
			s.kill(m)
			s.requireNoError(m.storage.RemoveAll(shardDirectory))
			s.requireNoError(m.storage.Rename("/renamed", shardDirectory))
		}
		s.startAll()
		time.Sleep(20 * time.Second)
		if _, _, err := gateway.s3.GetObject(ctx, copyBucket, "large"); err != nil {
			violation = fmt.Errorf("GET fails after the shard directories have returned: %w", err)
		}
	})
	knownbug.ReportOutcome(t, "discards-10", violation)
}

// The cluster has two storage nodes. The clock of node 1 is 14 minutes behind, and is corrected during a pass.
func TestKnownBugCorrectionOfOneOfTwoClocksExpiresAValidToken(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, newQuietScenario(topologyTwoNodes), func(s *script) {
		s.strict.putObject("other")
		s.machines[1].clockOffset.Store(int64(-14 * time.Minute))
		ctx, request := context.Background(), s3client.ListRequest{Bucket: mainBucket, MaxKeys: 1}
		page, err := s.getProcess(0).s3.ListObjects(ctx, request)
		s.requireNoError(err)
		request.ContinuationToken = page.NextContinuationToken
		s.machines[1].clockOffset.Store(0)
		time.Sleep(100 * time.Second)
		if _, err := s.getProcess(1).s3.ListObjects(ctx, request); err != nil {
			violation = fmt.Errorf("node 1 refuses a token at age=100s: %w", err)
		}
	})
	knownbug.ReportOutcome(t, "suspects-13", violation)
}
