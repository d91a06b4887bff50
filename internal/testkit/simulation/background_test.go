package simulation

import (
	"context"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/slowtest"
)

var pacedSeedCount = flag.Uint64("paced-seeds", 8, "number of schedules of TestPacedSeeds, and four times that of TestPacedMoveSeeds")

// TestPacedSeeds runs the random schedules with the scheduler of background work, as every real node does.
func TestPacedSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *pacedSeedCount, func(seed uint64) scenario {
		s := drawScenario(seed)
		s.pacesBackgroundWork = true
		return s
	})
}

// TestPacedMoveSeeds also drops the limit on a move's bytes, which is the default. Odd seeds retire absent disks.
func TestPacedMoveSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*pacedSeedCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := drawMoveScenario(seed)
			s.pacesBackgroundWork, s.settings.Maintenance.MoveBytesPerSecond = true, 0
			if seed%2 == 1 {
				s.settings.Maintenance.RetireAfter = time.Second
			}
			runMoveSchedule(t, s)
		})
	}
}

// newPacedScenario returns a scenario in which background work yields (I27).
func newPacedScenario() scenario {
	s := newQuietScenario(topology3Plus1)
	s.pacesBackgroundWork = true
	return s
}

// addQueueDelay makes a typical call take far longer than the quickest ones, as on saturated nodes.
func (s *script) addQueueDelay() {
	s.network.SetConditions(rpctest.Conditions{MinDelay: 100 * time.Microsecond, MaxDelay: 20 * time.Millisecond})
}

// startReaders reads key about 20 times a second until stop is called.
func (s *script) startReaders(key string) (stop func()) {
	var isStopped atomic.Bool
	var waits []func() bool
	for range 2 {
		reader := s.newStrictClient(s.machines[topology3Plus1.nodeCount])
		waits = append(waits, startTask(func() bool {
			for deadline := time.Now().Add(10 * time.Minute); !isStopped.Load() && time.Now().Before(deadline); time.Sleep(70 * time.Millisecond) {
				reader.getObject(key)
			}
			return true
		}))
	}
	return func() {
		isStopped.Store(true)
		for _, wait := range waits {
			wait()
		}
	}
}

func (s *script) countRequests(method rpc.MethodID) *atomic.Int32 {
	count := new(atomic.Int32)
	s.setRules(matchRequests(rpctest.Deliver, method, func(rpctest.Envelope) bool { return count.Add(1) > 0 }))
	return count
}

// runWithAndWithoutClients stores objectCount objects that are too large for a batch, and then runs body on a slow network.
func runWithAndWithoutClients(t *testing.T, objectCount, size int, body func(s *moveScript, hasClients bool)) {
	t.Helper()
	for _, hasClients := range []bool{false, true} {
		t.Run(fmt.Sprint("hasClients=", hasClients), func(t *testing.T) {
			t.Parallel()
			runMoveScript(t, newPacedScenario(), func(s *moveScript) {
				for number := range objectCount {
					s.strict.putContent(fmt.Sprintf("~%06d", number), s.newContentOfSize(size))
				}
				s.strict.putObject(scriptKey)
				time.Sleep(2 * time.Second)
				s.addQueueDelay()
				if hasClients {
					defer s.startReaders(scriptKey)()
				}
				time.Sleep(time.Second)
				body(s, hasClients)
			})
		})
	}
}

func TestRebuildYieldsOnlyToClientsAndEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const objectCount = 300
	runWithAndWithoutClients(t, objectCount, 20<<10, func(s *moveScript, hasClients bool) {
		rebuildCount := s.countRequests(diskapi.StorePayload.ID)
		s.replaceDisk(1, nil)
		s.waitUntil("the rebuild has begun", func() bool { return rebuildCount.Load() > 0 })
		if time.Sleep(time.Second); (rebuildCount.Load() < objectCount) != hasClients {
			s.test.Errorf("expected fewer than %d rebuilds only beside clients, actual %d", objectCount, rebuildCount.Load())
		}
		s.waitUntil("the disk is healed", s.getHealer(1).IsReady)
	})
}

// The reads and commits of expiry are no sign of clients.
func TestExpiryYieldsOnlyToClients(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const objectCount, diskCount = 100, 4
	runWithAndWithoutClients(t, 0, 0, func(base *moveScript, hasClients bool) {
		s := newExpiryScript(base.script, false)
		for number := range objectCount {
			s.putVersion(fmt.Sprint(number))
		}
		s.setLifecycle(pastDateRule)
		time.Sleep(2 * time.Second)
		commitCount := s.countRequests(diskapi.Commit.ID)
		waitForScan := startTask(func() bool { return s.scanOn(0) == nil })
		if time.Sleep(5 * time.Second); (commitCount.Load() < objectCount*diskCount) != hasClients {
			s.test.Errorf("expected fewer than %d commits only beside clients, actual %d", objectCount*diskCount, commitCount.Load())
		}
		if hasEnded := waitForScan(); !hasClients && !hasEnded {
			s.test.Error("expected the scan to end")
		}
	})
}

// The new nodes serve no client, so only their sources know of any.
func TestMoveYieldsToTheClientsOfItsSourcesAndEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const objectCount, diskCount = 60, 4
	runWithAndWithoutClients(t, objectCount, object.MaxInlineSize+4<<10, func(s *moveScript, hasClients bool) {
		readCount := s.countRequests(diskapi.ExportSegment.ID)
		s.startFullMove()
		s.waitUntil("the copy has begun", func() bool { return readCount.Load() > 0 })
		if time.Sleep(3 * time.Second); (readCount.Load() < objectCount*diskCount) != hasClients {
			s.test.Errorf("expected fewer than %d reads only beside clients, actual %d", objectCount*diskCount, readCount.Load())
		}
		s.waitUntilMoved()
	})
}

// startOtherCopies stands for the copies to the other drives of a node. A further copy then gets a step about every 10 s.
func (s *script) startOtherCopies(ctx context.Context, node int) {
	for range 4 {
		pacer := s.getProcess(node).Background.NewPacer(background.ClassMove)
		go func() {
			for pacer.Yield(ctx) == nil {
				time.Sleep(500 * time.Millisecond)
			}
		}()
	}
}

func TestPacedMoveOvertakesAnImportOfAscendingKeys(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	expectSwitchBesideImport(t, 6, 100, func(round, index int) string { return fmt.Sprintf("~%03d/%02d", round, index) })
}

// Each page of the scan has both old and new keys, and the pages multiply faster than the share of a move would pass them.
func TestPacedMoveOvertakesAnImportOfScatteredKeys(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	expectSwitchBesideImport(t, 30, 90, func(round, index int) string { return fmt.Sprintf("~%02d/%03d", index, round) })
}

// expectSwitchBesideImport starts a move after initialRoundCount rounds of writes, and expects its switch before round roundCount.
func expectSwitchBesideImport(t *testing.T, initialRoundCount, roundCount int, formatKey func(round, index int) string) {
	t.Helper()
	const writesPerRound = 48
	runMoveScript(t, newPacedScenario(), func(s *moveScript) {
		importKeys := func(round int) {
			keys := make([]string, writesPerRound)
			for index := range keys {
				keys[index] = formatKey(round, index)
			}
			runConcurrently(keys, s.strict, func(c *client, key string) { c.putContent(key, s.newContentOfSize(10)) })
		}
		for round := range initialRoundCount {
			importKeys(round)
		}
		s.strict.putObject(scriptKey)
		ctx, cancel := context.WithCancel(context.Background())
		defer time.Sleep(time.Second)
		defer cancel()
		defer s.startReaders(scriptKey)()
		s.startOtherCopies(ctx, 5)
		time.Sleep(2 * time.Second)
		s.addQueueDelay()
		time.Sleep(5 * time.Second)
		s.startFullMove()
		for round := initialRoundCount; s.observeTable().Sets[0].ID == 0; round++ {
			if round == roundCount {
				s.test.Errorf("expected a switch within %d rounds of writes", roundCount)
				return
			}
			nextRound := time.After(time.Second)
			importKeys(round)
			<-nextRound
		}
	})
}

// The writes earn the scan a few KiB of credit, and its second page has an object with chunkCount chunks on each disk.
func TestSmallWritesDoNotExemptALargeObjectFromThePacingOfAMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const smallObjectCount, chunkCount, targetNode = 300, 6, 5
	runMoveScript(t, newPacedScenario(), func(s *moveScript) {
		for number := range smallObjectCount {
			s.strict.putContent(fmt.Sprintf("~%03d", number), s.newContentOfSize(10))
		}
		s.strict.putContent("~large", s.newContentOfSize(chunkCount*3<<20))
		s.strict.putObject(scriptKey)
		ctx, cancel := context.WithCancel(context.Background())
		defer time.Sleep(time.Second)
		defer cancel()
		defer s.startReaders(scriptKey)()
		s.startOtherCopies(ctx, targetNode)
		time.Sleep(2 * time.Second)
		s.addQueueDelay()
		time.Sleep(5 * time.Second)
		var readCount atomic.Int32
		s.setRules(matchRequests(rpctest.Deliver, diskapi.ExportSegment.ID, func(e rpctest.Envelope) bool { return e.From == targetNode && readCount.Add(1) > 0 }))
		s.startFullMove()
		for deadline := time.Now().Add(2 * time.Minute); readCount.Load() == 0 && time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			s.strict.putContent("~000", s.newContentOfSize(10))
		}
		if time.Sleep(3 * time.Second); readCount.Load() == 0 || readCount.Load() >= chunkCount {
			s.test.Errorf("expected 1 to %d reads of chunks, actual %d", chunkCount-1, readCount.Load())
		}
	})
}
