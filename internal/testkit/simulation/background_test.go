package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/slowtest"
)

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
		if time.Sleep(3 * time.Second); (rebuildCount.Load() < objectCount) != hasClients {
			s.test.Errorf("expected fewer than %d rebuilds only beside clients, actual %d", objectCount, rebuildCount.Load())
		}
		s.waitUntil("the disk is healed", s.getHealer(1).IsReady)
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
