//go:build reproductions

package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/knownbug"
)

// A versioned completion needs about 20 consecutive syncs between its prepare and its commit. The retry also waits for the paused node.
func TestKnownBugShortMaintenanceIntervalsRefuseACompletion(t *testing.T) {
	t.Parallel()
	var violation error
	settings := newPurgingScenario()
	settings.maxSyncDelay, settings.settings.Maintenance.OrphanInterval = 100*time.Millisecond, 200*time.Millisecond
	settings.settings.Maintenance.RetireAfter = time.Second
	runScript(t, settings, func(base *script) {
		s := newExpiryScript(base, true)
		s.pause(s.machines[3])
		for attempt := 0; attempt < 30 && violation == nil; attempt++ {
			_, complete := s.startUpload(scriptKey)
			_, violation = complete()
		}
	})
	knownbug.ReportOutcome(t, "short-intervals", violation)
}

// The commit of the PUT is later than the conditional write waits for it.
func TestKnownBugConditionalWriteMakesAnUnconditionalOneFail(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		source := s.strict.readPrecondition(scriptKey)
		resume := s.stallCommit(putUnconditionally)
		s.expectOutcome(s.strict.putObjectIf(scriptKey, source), applied)
		if getOutcome(resume()) != applied {
			violation = errors.New("the unconditional PUT has failed")
		}
	})
	knownbug.ReportOutcome(t, "conditional-passed-put", violation)
}

func TestKnownBugVersionedDeleteNeedsSpace(t *testing.T) {
	t.Parallel()
	var violation error
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.putVersion(scriptKey)
		for _, m := range s.getStorageMachines() {
			m.storage.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 40 << 20})
		}
		time.Sleep(2 * time.Second)
		_, violation = s.getObjects().DeleteObject(s.ctx, expiryBucket, scriptKey, nil)
	})
	knownbug.ReportOutcome(t, "versions-full-disks", violation)
}

func TestKnownBugVersionedDeleteEncodesALargeObjectAgain(t *testing.T) {
	t.Parallel()
	var violation error
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		time.Sleep(5 * time.Second) // All disks count as healthy, so k is N - P.
		s.put(newShardFileContent())
		s.crash(s.machines[3])
		var blockCount atomic.Int64
		s.setRules(matchRequests(rpctest.Deliver, diskapi.WriteSegment.ID, func(rpctest.Envelope) bool { return blockCount.Add(1) > 0 }))
		if s.versions.Delete(scriptKey); blockCount.Load() > 0 {
			violation = fmt.Errorf("the DELETE has written %d blocks", blockCount.Load())
		}
	})
	knownbug.ReportOutcome(t, "versions-reencode", violation)
}

// A delay of every message stands for a large object.
func TestKnownBugSlowCopyLacksItsVersionID(t *testing.T) {
	t.Parallel()
	var violation error
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.putVersion("source")
		s.putVersion(scriptKey)
		time.Sleep(time.Minute)
		s.network.SetConditions(rpctest.Conditions{MinDelay: 600 * time.Millisecond})
		startTime := time.Now()
		response, err := s.getProcess(4).s3.Do(s.ctx, s3client.Request{
			Method: http.MethodPut, Bucket: expiryBucket, Key: scriptKey, Header: http.Header{"X-Amz-Copy-Source": {expiryBucket + "/source"}},
		})
		s.requireNoError(err)
		_, err = io.Copy(io.Discard, response.Body)
		if s.requireNoError(errors.Join(err, response.Body.Close())); response.Header.Get("X-Amz-Version-Id") == "" {
			violation = fmt.Errorf("the response after %v has no version id", time.Since(startTime))
		}
	})
	knownbug.ReportOutcome(t, "versions-slow-copy", violation)
}

// Unlike in TestNodeWithAllLinksServesDuringPartitionsOfTheGrid, the node has not read the bucket's record before the partition.
func TestKnownBugNewNodeRefusesRequestsInAPartitionOfTheGrid(t *testing.T) {
	t.Parallel()
	var violation error
	runWorkload(t, new(newWideScenario()), func(w *workload) {
		c, gateway := w.cluster, w.cluster.machines[w.cluster.scenario.nodeCount]
		c.crash(gateway)
		c.partitionGrid(cutAllLinks, rand.New(rand.NewPCG(0, 0)), gateway.index)
		c.start(gateway)
		time.Sleep(5 * time.Second)
		violation = putText(context.Background(), gateway.process.Load(), copyBucket, scriptKey)
	})
	knownbug.ReportOutcome(t, "grid-new-node", violation)
}

// The time depends on the owners of the blocks, and so on the bucket's random id.
func TestKnownBugPagesAreSlowWhileEveryGroupIsSplit(t *testing.T) {
	t.Parallel()
	var violation error
	for attempt := 0; attempt < 10 && violation == nil; attempt++ {
		runWorkload(t, new(newWideScenario()), func(w *workload) {
			c, gateway := w.cluster, w.cluster.machines[0]
			runConcurrently(w.keys, w.newStrictClient(c.machines...), func(c *client, key string) { c.putObject(key) })
			c.partitionGrid(cutRows, rand.New(rand.NewPCG(0, 0)), gateway.index)
			lister, request := w.newClient(0, gateway), newListing(4)
			lister.timeout = clientTimeout
			for pass, pageIndex := newPass(&request), 0; pageIndex < 6 && violation == nil; pageIndex++ {
				startTime := time.Now()
				if lister.listPage(gateway, &request, &pass); time.Since(startTime) > 15*time.Second {
					violation = fmt.Errorf("page %d took %v", pageIndex, time.Since(startTime))
				}
			}
		})
	}
	knownbug.ReportOutcome(t, "grid-split-groups", violation)
}
