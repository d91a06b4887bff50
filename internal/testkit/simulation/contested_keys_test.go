package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

var _ = registerMutations([]mutation{
	{"a reproposal does not use the reserve", "TestContestedKeyIsReadableOnFullDisks", []sourceEdit{
		{"replication/quorum/reproposal.go", "t.Rewrite != nil && t.Rewrite.isReproposal", "false"},
	}},
	{"a reader cancels its reproposal", "TestReproposalOutlastsItsReaders", []sourceEdit{
		{"replication/quorum/reproposal.go", "writeReproposal(c.Lifetime", "writeReproposal(ctx"},
	}},
})

// largeWriteName selects the element of listWrites that stores shard files.
var largeWriteName = fmt.Sprint(shardFileObjectSize, " bytes")

// contestKey leaves a copy onto itself only on disk 1, whose node is isolated, and the write that it skips only on disk 3.
func (s *script) contestKey(write func(*client) bool) {
	s.failSelfCopy(s.delayWrite(write), matchRequests(rpctest.Drop, diskapi.Commit.ID, func(e rpctest.Envelope) bool { return e.From == 4 && e.To != 1 }))
	s.setRules(isolateNodes(1))
}

func TestContestedKeyIsReadableOnFullDisks(t *testing.T) {
	t.Parallel()
	for name, write := range listWrites() {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.contestKey(write)
				// Only the reserve is free.
				for _, m := range s.machines[:4] {
					m.storage.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 924 << 20, AvailBytes: 100 << 20})
				}
				time.Sleep(2 * time.Second)
				if s.tolerant.putContent("other", []byte("refused")) {
					s.test.Error("expected the full disks to refuse a PUT")
				}
				s.strict.listObjects(newListing(100))
				s.strict.getObject(scriptKey)
				s.setRules()
				time.Sleep(3 * time.Second)
				s.waitUntilReady(s.machines[:4]...)
				s.readFromEveryQuorum()
			})
		})
	}
}

// With a disk down, the reproposal encodes a large object again, which takes longer than any reader waits.
func TestReproposalOutlastsItsReaders(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.contestKey(listWrites()[largeWriteName])
		var blockCount, commitCount atomic.Int32
		s.setRules(isolateNodes(1), matchRequests(rpctest.Hold, diskapi.WriteSegment.ID, func(e rpctest.Envelope) bool {
			return e.From == 4 && e.To == 0 && blockCount.Add(1) > 0
		}))
		s.tolerant.timeout = time.Second
		runConcurrently(slices.Repeat([]string{scriptKey}, 8), s.tolerant, func(c *client, key string) { c.getObject(key) })
		if actual := blockCount.Load(); actual != 1 {
			s.test.Errorf("expected the readers to share 1 encoding, actual %d", actual)
		}
		s.setRules(isolateNodes(1), matchRequests(rpctest.Deliver, diskapi.Commit.ID, func(rpctest.Envelope) bool { return commitCount.Add(1) > 0 }))
		if time.Sleep(time.Second); commitCount.Load() == 0 {
			s.test.Error("expected the reproposal to commit after its readers have timed out")
		}
		s.strict.getObject(scriptKey)
	})
}

// contestKeyOnEveryDisk lets healing spread a skipped write, and the promise of a copy that committed nowhere.
func (s *script) contestKeyOnEveryDisk(write func(*client) bool) {
	s.failSelfCopy(s.delayWrite(write), matchRequestsFrom(rpctest.Drop, diskapi.Commit.ID, 4))
	s.setRules()
	time.Sleep(15 * time.Second)
}

func TestPromiseOutlastsItsDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, replaceDisks := range map[string]func(*moveScript){
		"split":     func(s *moveScript) { s.startSplit(); s.waitUntilMoved() },
		"full move": func(s *moveScript) { s.startFullMove(); s.waitUntilMoved() },
		"emptied disks": func(s *moveScript) {
			for node := range 4 {
				s.replaceAndHeal(node, nil)
			}
		},
	} {
		for _, writeName := range []string{"delete", largeWriteName} {
			t.Run(name+","+writeName, func(t *testing.T) {
				settings := newQuietScenario(topology3Plus1)
				settings.settings.Maintenance.PurgeInterval = time.Hour
				runMoveScript(t, settings, func(s *moveScript) {
					s.contestKeyOnEveryDisk(listWrites()[writeName])
					replaceDisks(s)
					if !s.detectReproposal(func() { s.strict.listObjects(newListing(100)) }) {
						s.test.Error("expected a reproposal of the excluded version")
					}
					s.strict.getObject(scriptKey)
				})
			})
		}
	}
}

// After a failed rebuild, healing reads the key by quorum.
func TestFailedRebuildOfAContestedKeyIsRepeated(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.settings.Maintenance.PurgeInterval = time.Hour
	runScript(t, settings, func(s *script) {
		s.contestKeyOnEveryDisk(listWrites()["100 bytes"])
		s.setRules(matchRequestsFrom(rpctest.Drop, diskapi.ReadPayload.ID, 0))
		s.replaceDisk(0, nil)
		time.Sleep(30 * time.Second)
		s.setRules()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

// An object that is lost beyond parity cannot be reproposed, so only the purge ends its promise.
func TestLostContestedObjectIsListedAfterARecovery(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.contestKeyOnEveryDisk(listWrites()[largeWriteName])
		for _, m := range s.machines[:2] {
			s.crash(m)
			s.emptyDisks(m)
		}
		s.recoverSet(0, heal.RecoverOptions{KeepAccessKeys: true})
		time.Sleep(s.scenario.settings.Maintenance.PurgeInterval)
		s.strict.listObjects(newListing(100))
	})
}

// A common prefix depends on a contested key only if no live key precedes it.
func TestDelimitedWalkResolvesOnlyDecisiveKeys(t *testing.T) {
	t.Parallel()
	for liveKey, expectsReproposal := range map[string]bool{"a": true, "kea": false, "kez": true, "z": true} {
		for _, writeName := range []string{"delete", "100 bytes"} {
			t.Run(liveKey+","+writeName, func(t *testing.T) {
				runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
					s.strict.putObject(liveKey)
					s.contestKeyOnEveryDisk(listWrites()[writeName])
					request := newListing(100)
					request.Delimiter, request.ForceWalk = "e", true
					if actual := s.detectReproposal(func() { s.strict.listObjects(request) }); actual != expectsReproposal {
						s.test.Errorf("expected reproposal=%t, actual %t", expectsReproposal, actual)
					}
				})
			})
		}
	}
}

func (s *script) detectReproposal(run func()) bool {
	var inspectionCount atomic.Int32
	s.setRules(matchRequests(rpctest.Deliver, diskapi.InspectKey.ID, func(rpctest.Envelope) bool { return inspectionCount.Add(1) > 0 }))
	run()
	return inspectionCount.Load() > 0
}
