//go:build reproductions

package simulation

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/erasure"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/testkit/knownbug"
)

// The shard directories of two disks are renamed during the command, and renamed back after it.
func TestKnownBugRecoveryDeletesObjectsOfRenamedShardDirectories(t *testing.T) {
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

// The cluster has two storage nodes, and the clock of node 1 is 14 minutes ahead.
func TestKnownBugOneOfTwoClocksExpiresAValidToken(t *testing.T) {
	var violation error
	runScript(t, newQuietScenario(topology{nodeCount: 2, disksPerNode: 2, setSize: 4, parity: 1}), func(s *script) {
		s.strict.putObject("other")
		s.crash(s.machines[2])
		s.machines[1].clockOffset.Store(int64(14 * time.Minute))
		ctx, request := context.Background(), s3client.ListRequest{Bucket: mainBucket, MaxKeys: 1}
		page, err := s.getProcess(0).s3.ListObjects(ctx, request)
		s.requireNoError(err)
		request.ContinuationToken = page.NextContinuationToken
		time.Sleep(100 * time.Second)
		_, err = s.getProcess(0).s3.ListObjects(ctx, request)
		s.requireNoError(err)
		if _, err := s.getProcess(1).s3.ListObjects(ctx, request); err != nil {
			violation = fmt.Errorf("node 1 refuses a token at age=100s: %w", err)
		}
	})
	knownbug.ReportOutcome(t, "suspects-13", violation)
}

// A download begins before the switch. After the move, two old nodes restart in turn.
func TestKnownBugRestartOfOldNodesAbortsADownload(t *testing.T) {
	downloadObject := func(restartCount int) (violation error) {
		runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
			s.strict.putContent(scriptKey, s.newContentOfSize(8*erasure.StripeBufferSize))
			s.startFullMove()
			s.setRules(matchAll(rpctest.Drop, moveReportMethod))
			time.Sleep(5 * time.Second)
			body, info, err := s.getProcess(4).s3.OpenObject(context.Background(), mainBucket, scriptKey)
			s.requireNoError(err)
			defer body.Close()
			s.setRules()
			s.waitUntil("the handoff ends", func() bool { return !s.observeTable().IsServing(0) && len(s.observeTable().Handoffs) == 0 })
			for _, m := range s.machines[:restartCount] {
				time.Sleep(3 * time.Second)
				s.kill(m)
				s.startMachines(m)
			}
			time.Sleep(3 * time.Second)
			if byteCount, err := io.Copy(io.Discard, body); err != nil {
				violation = fmt.Errorf("the download ended after %d of %d bytes: %w", byteCount, info.Size, err)
			}
		})
		return violation
	}
	if err := downloadObject(0); err != nil {
		t.Fatal("with restartCount=0:", err)
	}
	knownbug.ReportOutcome(t, "growth-14", downloadObject(2))
}

// The new drives fill up during a copy. Clients then write one more object, and delete one that was copied.
func TestKnownBugFullCopyAppliesNoDelete(t *testing.T) {
	deleteDuringCopy := func(fullNodes ...int) (violation error) {
		runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
			s.strict.putContent(scriptKey, s.newContentOfSize(3<<20))
			s.startFullMove()
			s.setRules(matchAll(rpctest.Drop, moveReportMethod))
			s.waitUntil("the object is copied", func() bool { return s.measureFiles(6, shardPathPart) >= 1<<20 })
			for _, m := range s.machines[5:] {
				s.kill(m) // A copy that was once current may use the reserve until its node restarts.
			}
			s.strict.putContent(s.keys[0], s.newContentOfSize(300<<10))
			s.strict.deleteObject(scriptKey)
			s.setRules(matchAll(rpctest.Drop, moveReportMethod), separateNodesBelow(5))
			s.startAll()
			s.fillDrives(fullNodes...)
			s.setRules(matchAll(rpctest.Drop, moveReportMethod))
			time.Sleep(2 * time.Minute)
			if byteCount := s.measureFiles(6, shardPathPart); byteCount >= 1<<20 {
				violation = fmt.Errorf("the copy has %d bytes of shard files 2 minutes after the delete, obstacle=%q", byteCount, s.summarizeProgress().Obstacle)
			}
		})
		return violation
	}
	if err := deleteDuringCopy(); err != nil {
		t.Fatal("without full drives:", err)
	}
	knownbug.ReportOutcome(t, "admin-4", deleteDuringCopy(5, 6, 7, 8))
}
