package simulation

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/config"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/store/erasure"
	"shardwalk/internal/testkit/slowtest"
)

func newThrottledScenario(bytesPerSecond config.ByteSize) scenario {
	s := newQuietScenario(topology3Plus1)
	s.settings.Maintenance.MoveBytesPerSecond = bytesPerSecond
	return s
}

// writeUntilSwitch calls write with ascending numbers, and fails unless set 0 is replaced within timeout.
func (s *moveScript) writeUntilSwitch(interval, timeout time.Duration, write func(number int)) {
	s.test.Helper()
	for number, start := 0, time.Now(); s.observeTable().IsServing(0); number++ {
		if write(number); time.Since(start) > timeout {
			s.test.Fatalf("expected a switch within %v, actual progress=%q", timeout, s.summarizeProgress().Summary)
		}
		time.Sleep(interval)
	}
}

// The throttle admits 8 records a second, and the client writes 20.
func TestCopyOvertakesAnIngestOfAscendingKeys(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newThrottledScenario(256*config.KiB), func(s *moveScript) {
		const initialCount = 300
		putKey := func(number int) { s.strict.putObject(fmt.Sprintf("~%06d", initialCount+number)) }
		for number := -initialCount; number < 0; number++ {
			putKey(number)
		}
		s.startFullMove()
		s.writeUntilSwitch(50*time.Millisecond, 90*time.Second, putKey)
		s.waitUntilMoved()
		s.strict.listObjects(newListing(1000))
	})
}

// The client overwrites keys faster than the throttle admits them, and the source trims its log within one page.
func TestThrottledCopyOutlastsTheChangeLog(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newThrottledScenario(512*config.KiB), func(s *moveScript) {
		const keyCount, overwrittenCount = 400, 256
		for number := range keyCount {
			s.strict.putObject(fmt.Sprintf("!%06d", number))
		}
		s.startFullMove()
		s.writeUntilSwitch(40*time.Millisecond, time.Minute, func(number int) {
			s.strict.putContent(fmt.Sprintf("!%06d", number%overwrittenCount), s.newContentOfSize(100<<10))
		})
		s.waitUntilMoved()
		s.strict.listObjects(newListing(1000))
	})
}

func TestPauseSuspendsTheCopyOfALargeObject(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newThrottledScenario(256*config.KiB), func(s *moveScript) {
		s.strict.putContent(scriptKey, s.newContentOfSize(12<<20))
		measureCopy := func() int64 { return s.measureFiles(5, shardPathPart) }
		s.startFullMove()
		s.waitUntil("the copy of the object has begun", func() bool { return measureCopy() > 0 })
		s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), true))
		time.Sleep(time.Second)
		expected := measureCopy()
		if time.Sleep(time.Minute); measureCopy() != expected {
			s.test.Errorf("expected byteCount=%d during the pause, actual %d", expected, measureCopy())
		}
		s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), false))
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

func TestMoveFinishesBesideAHungDrive(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology{nodeCount: 4, disksPerNode: 2, setSize: 4, parity: 1})
	scenario.settings.Maintenance.RetireAfter = 5 * time.Second
	runMoveScript(t, scenario, func(s *moveScript) {
		for _, key := range s.keys[:2] {
			s.strict.putContent(key, newShardFileContent())
		}
		var shardReads gate
		shardReads.close()
		defer shardReads.open()
		s.machines[0].fileFault.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isOnFirstDrive(operation.Path) && isShardFileOpen(operation) {
				shardReads.waitUntilOpen(context.Background())
			}
			return nil
		})))
		time.Sleep(5 * time.Second) // The periodic check of shard files blocks.
		s.getProcess(0).fileSystem.isFirstDriveFailing.Store(true)
		s.waitUntil("the disk is retired", func() bool { return s.isRetired(0, 2) })
		s.startSplit()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

func TestStandbyCoordinatorAdvancesAMove(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.network.Block(0, 7)
		s.network.Block(7, 0)
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

func TestProgressNamesTheErrorOfACoordinator(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.setRules(matchAll(rpctest.Drop, diskapi.Commit.ID))
		s.waitUntil("the obstacle is named", func() bool {
			return strings.Contains(s.summarizeProgress().Obstacle, "the coordinator on node0: decide version")
		})
		s.setRules()
		s.waitUntilMoved()
		if obstacle := s.summarizeProgress().Obstacle; obstacle != "" {
			s.test.Errorf("expected no obstacle, actual %q", obstacle)
		}
	})
}

// Node 1 misses the end of the handoff and a few reports, so it still has its disk.
func TestDrainingNodeOutlastsAFailedReport(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Hold, moveReportMethod))
		s.waitUntilChildrenVote()
		s.setRules(isolateNodes(1))
		s.waitUntil("the handoff ends", func() bool { return len(s.observeTable().Handoffs) == 0 })
		if time.Sleep(10 * time.Second); s.observeTable().Nodes[1].State != layout.NodeDraining {
			s.test.Error("node 1 counts as removed before it has deleted its disk")
		}
		s.waitUntilMoved()
	})
}

func TestPauseSuspendsTheDeletionOfOldDisks(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		s.waitUntilChildrenVote()
		s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), true))
		s.setRules()
		if time.Sleep(time.Minute); !s.getProcess(0).Disks.DescribeDrive(0).WasComplete {
			s.test.Error("an old disk was deleted during the pause")
		}
		s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), false))
		s.waitUntilMoved()
	})
}

// The download has not read from the parity disk when the move ends, and then loses a data disk.
func TestMoveKeepsTheParityOfADownload(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.strict.putContent(scriptKey, s.newContentOfSize(8*erasure.StripeBufferSize))
		s.startFullMove()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		time.Sleep(30 * time.Second) // The upload no longer counts as a use of the disks.
		reader := s.newStrictClient(s.machines[4])
		reader.timeout = time.Minute
		reader.getObjectSlowly(scriptKey, func() {
			s.setRules()
			s.waitUntil("the handoff ends", func() bool { return !s.observeTable().IsServing(0) && len(s.observeTable().Handoffs) == 0 })
			time.Sleep(time.Second)
			s.setRules(isolateNodes(0))
		})
	})
}

func TestCopyCollectsItsGarbage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		const overwriteCount, objectSize = 60, 240 << 10
		s.startFullMove()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		for range overwriteCount {
			s.strict.putContent(scriptKey, s.newContentOfSize(objectSize))
			time.Sleep(time.Second)
		}
		time.Sleep(15 * time.Second)
		if actual, limit := s.measureFiles(5, "/payload"), int64(overwriteCount*objectSize/3/4); actual == 0 || actual > limit {
			s.test.Errorf("the payload log of a copy has byteCount=%d, expected 1 to %d", actual, limit)
		}
		s.setRules()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

func TestAccessKeysNeedOnlyTheSetWithHashZero(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		gateway := s.getProcess(4)
		records := accesskey.QuorumRecords{Client: gateway.Client, Walker: gateway.Walker}
		s.requireNoError(records.WriteValue(context.Background(), "name", []byte("value")))
		s.startSplit()
		s.waitUntilMoved()
		for _, location := range s.observeTable().Sets[1].Disks[:2] {
			s.crash(s.machines[location.Node])
		}
		if values, err := records.ReadValues(context.Background()); err != nil || string(values["name"]) != "value" {
			s.test.Errorf("expected the stored value, actual values=%q, error=%v", values, err)
		}
	})
}

// measureFiles returns the size of a node's files whose path contains pathPart.
func (s *moveScript) measureFiles(node int, pathPart string) (byteCount int64) {
	storage := s.machines[node].storage
	for _, path := range listFiles(storage, "/disk0") {
		if info, err := storage.Stat(path); err == nil && strings.Contains(path, pathPart) {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// A verification reads 8 objects a second. The parent never had the 600 that are written after the switch.
func TestVerificationSkipsTheWritesOfTheChild(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.settings.Maintenance.ScrubBytesPerSecond = 64 * config.KiB
	runMoveScript(t, scenario, func(s *moveScript) {
		s.runMoveUntilStep("verification", false)
		time.Sleep(time.Minute) // The counters pass those that the parent may have reserved.
		for number := range 600 {
			s.strict.putObject(fmt.Sprintf("~%06d", number))
		}
		s.setRules()
		if time.Sleep(40 * time.Second); len(s.observeTable().Handoffs) != 0 {
			s.test.Errorf("expected the end of the handoff, actual progress=%q", s.summarizeProgress().Summary)
		}
	})
}
