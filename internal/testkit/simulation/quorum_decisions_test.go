package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/config"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/object"
)

// The tests in this file check I13: no single node's view or clock makes a lasting decision.

var _ = registerMutations([]mutation{
	{"a disk is healthy during its discard", "TestConcurrentReplaceCommandsStayWithinParity", []sourceEdit{
		{"store/heal/disk_supervisor.go", "d.discardCount.Load() == 0", "true"},
	}},
	{"one node retires a disk", "TestNodeWithBadLinksRetiresNothing", []sourceEdit{
		{"store/heal/removal.go", "(voters & m.members).Count() >= m.client.layout.Quorum()", "voters != 0"},
	}},
	{"a retirement counts unhealed disks", "TestRetirementWaitsForHealing", []sourceEdit{
		{"store/heal/removal.go", "return reply.IsHealthy", "return true"},
	}},
	{"a retired disk counts as blank", "TestIntactRetiredDiskRestoresService", []sourceEdit{
		{"disk/catch_up_state.go", "case v.state.IsRetired:", "case false:"},
	}},
	{"one clock expires uploads", "TestWrongClockKeepsUploads", []sourceEdit{
		{"store/object/upload_expiry.go", "s.options.ReadSetClock == nil", "true"},
	}},
	{"a clock sets the bound on write ids", "TestClockJumpDoesNotBlockWrites", []sourceEdit{
		{"store/heal/maintenance.go", "step.ExpiredWriteID, err = s.findLastMark(ctx, index, step.ExpiredWriteID, ", "step.ExpiredWriteID = record.NewWriteID("},
		{"replication/quorum/reserve.go", "c.observeExpiredWrite(reply.ExpiredWriteMillis)", ""},
	}},
	{"older copies count as intact", "TestOlderCopiesFormNoQuorum", []sourceEdit{
		{"disk/catch_up_state.go", "case v.state.IsRestored:", "case false:"},
	}},
})

func newRetiringScenario(setSize, parity int) scenario {
	s := newQuietScenario(topology{nodeCount: setSize, disksPerNode: 1, setSize: setSize, parity: parity})
	s.settings.Maintenance.RetireAfter, s.settings.Maintenance.PurgeInterval = 6*time.Second, 2*time.Second
	return s
}

func (c *cluster) getHealer(node int) *heal.Service { return c.machines[node].process.Load().Heal }

func (s *script) isRetired(node, observer int) bool {
	return diskapi.IsRetiredBoot(s.inspectDisk(observer).State.KnownBoots[node])
}

func TestConcurrentReplaceCommandsStayWithinParity(t *testing.T) {
	t.Parallel()
	for _, commandCount := range []int{3, 8} {
		t.Run(fmt.Sprint("commandCount=", commandCount), func(t *testing.T) {
			runScript(t, newRetiringScenario(8, 2), func(s *script) {
				s.strict.putContent(scriptKey, bytes.Repeat([]byte{1}, 100<<10))
				var acceptedCount atomic.Int32
				var commands sync.WaitGroup
				for node := range commandCount {
					commands.Go(func() {
						err := s.getHealer(node).ReplaceDisk(context.Background(), layout.DiskID{Index: layout.DiskIndex(node)})
						if err == nil {
							acceptedCount.Add(1)
						} else if !errors.Is(err, heal.ErrRefused) {
							s.test.Errorf("expected ErrRefused, actual %v", err)
						}
					})
				}
				commands.Wait()
				if count := acceptedCount.Load(); count < 1 || count > 2 {
					s.test.Fatalf("expected 1 or 2 accepted commands, actual %d", count)
				}
				s.strict.getObject(scriptKey)
				s.waitUntilReady(s.machines...)
				s.strict.getObject(scriptKey)
			})
		})
	}
}

// Node 0, the preferred coordinator, loses links with nodes 1 and 2. Then its own disk is destroyed.
func TestNodeWithBadLinksRetiresNothing(t *testing.T) {
	t.Parallel()
	for name, links := range map[string][][2]layout.NodeIndex{
		"outbound": {{0, 1}, {0, 2}}, "inbound": {{1, 0}, {2, 0}}, "both": {{0, 1}, {0, 2}, {1, 0}, {2, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newRetiringScenario(8, 2), func(s *script) {
				s.strict.putContent(scriptKey, bytes.Repeat([]byte{1}, 100<<10))
				for _, link := range links {
					s.network.Block(link[0], link[1])
				}
				if err := s.getHealer(0).RetireDisk(context.Background(), layout.DiskID{Index: 1}); !errors.Is(err, heal.ErrRefused) {
					s.test.Errorf("expected ErrRefused, actual %v", err)
				}
				if s.hasLogLine("retired a disk") {
					s.test.Fatal("a disk was retired")
				}
				s.purgeTombstones()
				s.waitUntilReady(s.machines...)
				s.destroyDisks(s.machines[0])
				s.strict.getObject(scriptKey)
			})
		})
	}
}

// The set has a quorum of voting disks, but one of them has no payloads yet.
func TestRetirementWaitsForHealing(t *testing.T) {
	t.Parallel()
	runScript(t, newRetiringScenario(4, 1), func(s *script) {
		s.setRules(matchRequestsTo(rpctest.Drop, diskapi.StorePayload.ID, 0))
		s.replaceDisk(0, nil)
		s.waitUntilVoting(0)
		s.crash(s.machines[3])
		if time.Sleep(20 * time.Second); s.isRetired(3, 1) {
			s.test.Error("disk 3 was retired while disk 0 was healing")
		}
		s.setRules()
		s.waitUntil("disk 3 is retired", func() bool { return s.isRetired(3, 1) })
	})
}

// Disk 3 returns intact after its retirement, with keys that the set has since deleted, and disk 0 is destroyed.
func TestIntactRetiredDiskRestoresService(t *testing.T) {
	t.Parallel()
	for _, absence := range []string{"crash", "partition", "partition and restart of the others"} {
		t.Run(absence, func(t *testing.T) {
			runScript(t, newRetiringScenario(4, 1), func(s *script) {
				s.strict.putContent("before", bytes.Repeat([]byte{1}, shardFileObjectSize))
				time.Sleep(time.Second)
				if s.network.Partition([]layout.NodeIndex{3}, []layout.NodeIndex{0, 1, 2, 4}); absence == "crash" {
					s.crash(s.machines[3])
				}
				s.waitUntil("disk 3 is retired", func() bool { return s.isRetired(3, 1) })
				s.strict.putContent("after", bytes.Repeat([]byte{2}, shardFileObjectSize))
				s.strict.deleteObject(scriptKey)
				s.waitUntil("the delete is purged", func() bool { return s.inspectDisk(1).TombstoneCount == 0 })
				s.destroyDisks(s.machines[0])
				if absence == "partition and restart of the others" {
					s.crash(s.machines[1])
					s.crash(s.machines[2])
				}
				s.network.Heal()
				s.startAll()
				s.waitUntilReady(s.machines...)
				s.strict.getObject("before")
				s.strict.getObject("after")
				s.readFromEveryQuorum()
			})
		})
	}
}

// Disk 3 has healed from a restore. While it is cut off, the restore of disk 1 brings back a cursor into the log that disk 3 has lost.
func TestRetiredDiskIsNoOlderCopyBecauseOfAHealedLoss(t *testing.T) {
	t.Parallel()
	runScript(t, newRetiringScenario(4, 1), func(s *script) {
		backup := s.backUp(3)
		s.strict.putObject(scriptKey)
		time.Sleep(5 * time.Second)
		peerBackup := s.backUp(1)
		s.replaceAndHeal(3, backup)
		time.Sleep(5 * time.Second)
		s.network.Partition([]layout.NodeIndex{3}, []layout.NodeIndex{0, 1, 2, 4})
		s.waitUntil("disk 3 is retired", func() bool { return s.isRetired(3, 1) })
		s.replaceAndHeal(1, peerBackup)
		s.destroyDisks(s.machines[0])
		s.network.Heal()
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

func TestClockJumpDoesNotBlockWrites(t *testing.T) {
	t.Parallel()
	for _, wrongCount := range []int{1, 4} {
		t.Run(fmt.Sprint("wrongCount=", wrongCount), func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 0, 1, 2, 3))
				s.tolerant.putObject("abandoned")
				s.setRules()
				s.waitUntil("the write is marked", func() bool { return s.inspectDisk(0).OrphanMarkDigest != 0 })
				for _, offset := range []time.Duration{365 * 24 * time.Hour, 0} {
					for _, m := range s.machines[:wrongCount] {
						m.clockOffset.Store(int64(offset))
					}
					time.Sleep(130 * time.Second)
				}
				s.strict.putObject("new")
				s.strict.deleteObject(scriptKey)
			})
		})
	}
}

// Node 0 expires the set's uploads, and node 4 starts one.
func TestWrongClockKeepsUploads(t *testing.T) {
	t.Parallel()
	const skew = 8 * 24 * time.Hour
	for node, offset := range map[int]time.Duration{0: skew, 4: -skew} {
		t.Run(fmt.Sprint("node=", node), func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				ctx, objects := context.Background(), s.machines[4].process.Load().Objects
				s.machines[node].clockOffset.Store(int64(offset))
				uploadID, err := objects.CreateUpload(ctx, mainBucket, "upload", object.UploadOptions{})
				s.requireNoError(err)
				for _, expected := range []error{nil, object.ErrNoSuchUpload} {
					s.requireNoError(s.machines[0].process.Load().Objects.ExpireUploads(ctx, 0))
					if _, err := objects.GetUpload(ctx, mainBucket, "upload", uploadID); !errors.Is(err, expected) {
						s.test.Fatalf("expected error %v, actual %v", expected, err)
					}
					for _, m := range s.machines {
						m.clockOffset.Store(int64(skew))
					}
				}
			})
		})
	}
}

func TestNodesExpireUploadsWithoutACommand(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		started := s.strict.startUpload(scriptKey)
		s.skippedTime.Store(int64(8 * day))
		time.Sleep(time.Minute)
		s.strict.requireUploadEnded(started)
	})
}

func TestIntactDisksAreNotHealingBeyondParity(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.crash(s.machines[2])
		s.crash(s.machines[3])
		time.Sleep(10 * time.Second)
		for node := range 2 {
			if phase := s.getHealer(node).GetStatus()[0].Phase; phase != heal.PhaseNoQuorum {
				s.test.Errorf("disk %d: expected phase %s, actual %s", node, heal.PhaseNoQuorum, phase)
			}
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
	})
}

func TestDiskThatIsBeingRebuiltReportsThatItIsCutOff(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.settings.Maintenance.RebuildBytesPerSecond = 8 * config.KiB
	runScript(t, scenario, func(s *script) {
		for index := range 8 {
			s.strict.putContent(s.keys[index%len(s.keys)], newShardFileContent())
		}
		s.crash(s.machines[0])
		s.emptyDisks(s.machines[0])
		s.start(s.machines[0])
		s.waitUntil("the disk votes", func() bool { return s.getHealer(0).GetStatus()[0].Phase == heal.PhaseHealing })
		s.crash(s.machines[2])
		s.crash(s.machines[3])
		time.Sleep(10 * time.Second)
		if status := s.getHealer(0).GetStatus()[0]; status.Phase != heal.PhaseHealing || !status.IsCutOff {
			s.test.Errorf("expected a healing disk that is cut off, actual %+v", status)
		}
		s.startAll()
	})
}
