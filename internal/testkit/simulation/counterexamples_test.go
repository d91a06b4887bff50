package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

// Each test in this file is a schedule that breaks a guarantee if one rule of the protocol is removed.
// mutations_test.go removes them. The history of the clients is checked after each script.

// Disk 0 is blank and reads each of disks 1, 2 and 3 while that disk is restored from before a delete.
// At most P = 2 disks are damaged at a time.
func TestCatchUpSpansSeveralRestores(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology5Plus2), func(s *script) {
		backups := []*vfs.MemFS{1: s.backUp(1), 2: s.backUp(2), 3: s.backUp(3)}
		s.setRules(dropWriteBacks(), matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 5, 6))
		s.strict.deleteObject(scriptKey)

		hideDisk4 := matchRequests(rpctest.Drop, diskapi.Register.ID, func(e rpctest.Envelope) bool { return e.From == 0 && e.To == 4 })
		holdScansFrom := func(first layout.NodeIndex) rule {
			return matchRequests(rpctest.Hold, diskapi.Scan.ID, func(e rpctest.Envelope) bool { return e.From == 0 && first <= e.To && e.To <= 3 })
		}
		s.setRules(dropWriteBacks(), hideDisk4, holdScansFrom(1))
		s.replaceDisk(0, nil)
		time.Sleep(time.Second)
		for node := layout.NodeIndex(1); node <= 3; node++ {
			delayCatchUp := matchRequests(rpctest.Hold, diskapi.Register.ID, func(e rpctest.Envelope) bool { return e.From == node })
			s.setRules(dropWriteBacks(), hideDisk4, holdScansFrom(node), delayCatchUp)
			s.replaceDisk(int(node), backups[node])
			s.setRules(dropWriteBacks(), hideDisk4, holdScansFrom(node+1), delayCatchUp)
			time.Sleep(10 * time.Millisecond)
			s.setRules(dropWriteBacks(), hideDisk4, holdScansFrom(node+1))
			s.waitUntilVoting(int(node))
		}
		s.waitUntilVoting(0)

		s.setRules(dropWriteBacks(), isolateNodes(3, 4, 1, 2))
		s.replaceDisk(1, backups[1])
		s.replaceDisk(2, backups[2])
		s.setRules(isolateNodes(3, 4))
		s.waitUntilVoting(1)
		s.waitUntilVoting(2)
		s.strict.getObject(scriptKey)
	})
}

// Disk 0 acknowledges a commit, is wiped and catches up before the commit reaches disks 1 and 2.
func TestAcknowledgementFromSupersededBoot(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		backup := s.backUp(1)
		s.setRules(dropWriteBacks(), matchRequestsTo(rpctest.Hold, diskapi.Commit.ID, 1, 2), matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 3))
		s.tolerant.timeout = 9 * time.Second
		waitForDelete := startTask(func() bool { return s.tolerant.deleteObject(scriptKey) })
		s.replaceAndHeal(0, nil)
		s.setRules(dropWriteBacks())
		waitForDelete()

		s.setRules(isolateNodes(2))
		s.replaceDisk(1, backup)
		s.waitUntilVoting(1)
		s.strict.getObject(scriptKey)
	})
}

// Disk 0 is restored from a copy that holds a partial write which a purge did not observe.
func TestRestoredRecordBelowFloor(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*client, string) bool{"PUT": (*client).putObject, "DELETE": (*client).deleteObject} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newPurgingScenario(), func(s *script) {
				s.setRules(dropWriteBacks(), matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 1, 2, 3))
				write(s.tolerant, scriptKey)
				backup := s.backUp(0)
				s.replaceAndHeal(0, nil)
				s.setRules()
				s.purgeTombstones()
				s.replaceAndHeal(0, backup)
				s.purgeTombstones()
				s.readFromEveryQuorum()
				if expected, actual := s.recorder.Snapshot().Operations[0].Value, s.strict.getObject(scriptKey); actual != expected {
					s.test.Errorf("the write that the purge passed has returned: expected %v, actual %v", expected, actual)
				}
			})
		})
	}
}

// Disk 0 is wiped between the cutoff and the floor of a purge, then receives a delayed commit below the cutoff.
func TestCutoffLostByWipe(t *testing.T) {
	t.Parallel()
	runScript(t, newPurgingScenario(), func(s *script) {
		s.setRules(matchRequestsTo(rpctest.Hold, diskapi.Commit.ID, 0), matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 1, 2, 3))
		s.tolerant.deleteObject(scriptKey)
		holdDelete := matchRequests(rpctest.Hold, diskapi.Commit.ID, func(e rpctest.Envelope) bool {
			var request diskapi.CommitRequest
			_, err := request.UnmarshalMsg(e.Payload)
			return err == nil && request.Key.Name() == scriptKey
		})
		var isFloorHeld, isCommitRefused atomic.Bool
		holdFloor := matchRequests(rpctest.Hold, diskapi.Advance.ID, func(e rpctest.Envelope) bool {
			var request diskapi.AdvanceRequest
			_, err := request.UnmarshalMsg(e.Payload)
			isFloorHeld.CompareAndSwap(false, request.Floor != 0)
			return err == nil && request.Floor != 0
		})
		s.setRules(holdDelete)
		s.strict.deleteObject("other")
		isCutoffRaised := func() bool { return s.inspectDisk(1).CommitCutoff == s.inspectDisk(1).State.Highest }
		s.setRules(holdDelete, holdFloor)
		s.waitUntil("a purge has raised its cutoff and awaits its floor", func() bool { return isFloorHeld.Load() && isCutoffRaised() })
		s.replaceDisk(0, nil)
		s.waitUntilVoting(0)

		s.setRules(holdFloor, func(e rpctest.Envelope) rpctest.Action {
			isCommitRefused.CompareAndSwap(false, e.From == 0 && errors.Is(e.Err, diskapi.ErrCommitTooLate))
			return rpctest.Deliver
		})
		time.Sleep(10 * time.Millisecond)
		if !isCommitRefused.Load() {
			s.test.Error("the wiped disk accepted a commit below the cutoff")
		}
		s.readFromEveryQuorum()
	})
}

// A write reaches disk 0 only. Once a read or a listing has shown it, a quorum without disk 0 must too.
func TestPartialWriteIsWrittenBack(t *testing.T) {
	t.Parallel()
	observers := map[string]func(*client){
		"GET":  func(c *client) { c.getObject(scriptKey) },
		"LIST": func(c *client) { c.listObjects(newListing(100)) },
	}
	for name, observe := range observers {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 1, 2, 3))
				s.tolerant.putObject(scriptKey)
				s.setRules(isolateNodes(3))
				observe(s.strict)
				s.setRules(isolateNodes(0))
				observe(s.strict)
			})
		})
	}
}

// Disk 3 misses the prepare of a 3+1 encoding, and disk 0 is lost right after the acknowledgement.
func TestWriteWithAbsentDiskSurvivesParityLosses(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.settings.Storage.SmallObjectBytes = 0
	runScript(t, settings, func(s *script) {
		s.setRules(isolateNodes(3))
		s.strict.putObject(scriptKey)
		s.setRules()
		s.replaceAndHeal(0, nil)
		s.strict.getObject(scriptKey)
	})
}

// A block's scans are answered, every key is overwritten, and a second pass takes its epoch before the walk ends.
func TestBlockWalkedBeforeAPassDoesNotServeIt(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		overwriteKeys := func() { runConcurrently(s.keys, s.strict, func(c *client, key string) { c.putObject(key) }) }
		overwriteKeys()
		gateway := s.strict.gateways[0]
		var holdsScans atomic.Bool
		s.setRules(func(e rpctest.Envelope) rpctest.Action {
			if e.Method == diskapi.Scan.ID && e.IsReply && holdsScans.Load() {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		startPass := func(holdsSecondPage bool) (wait func() bool) {
			lister, request := s.newStrictClient(gateway), newListing(1)
			pass := newPass(&request)
			lister.listPage(gateway, &request, &pass)
			holdsScans.Store(holdsSecondPage)
			defer holdsScans.Store(false)
			return startTask(func() bool {
				_, isListed := lister.listPage(gateway, &request, &pass)
				s.recorder.AddPass(pass)
				return isListed
			})
		}
		waitForFirstPass := startPass(true)
		overwriteKeys()
		waitForSecondPass := startPass(false)
		s.setRules()
		waitForFirstPass()
		waitForSecondPass()
	})
}

// Disk 0 is restored from a copy that holds a key whose tombstone has since been purged.
func TestPurgedKeyDoesNotReturnFromABackup(t *testing.T) {
	t.Parallel()
	runScript(t, newPurgingScenario(), func(s *script) {
		backup := s.backUp(0)
		s.strict.deleteObject(scriptKey)
		s.purgeTombstones()
		s.replaceAndHeal(0, backup)
		s.readFromEveryQuorum()
	})
}

// A gateway pauses between prepare and commit while two disks are replaced in turn. They rebuild the committed
// payloads but cannot list their peers' prepares, so the write loses its shards. Only the refusal of its
// commit protects the acknowledged version.
func TestCommitAfterItsPreparesWereLost(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		dropOrphanLists := matchRequestsTo(rpctest.Drop, diskapi.ListOrphans.ID, 0, 1, 2, 3)
		s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Prepare.ID, 3), matchRequestsTo(rpctest.Hold, diskapi.Commit.ID, 0, 1, 2, 3), dropOrphanLists)
		s.tolerant.putObject(scriptKey)
		for _, node := range []int{1, 2} {
			s.replaceDisk(node, nil)
			s.waitUntilVoting(node)
			s.waitUntil("the committed payloads are rebuilt", func() bool { return s.inspectDisk(node).MissingPayloadCount == 0 })
		}
		s.setRules(dropOrphanLists)
		time.Sleep(10 * time.Millisecond)
		s.readFromEveryQuorum()
	})
}

// A replaced disk cannot reach one of the k remaining shards. It is not healed until it has.
func TestUnreachableShardIsNotGivenUp(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.settings.Storage.SmallObjectBytes = 0
	runScript(t, settings, func(s *script) {
		s.setRules(matchRequestsTo(rpctest.Drop, diskapi.ReadPayload.ID, 3))
		s.replaceDisk(0, nil)
		s.waitUntilVoting(0)
		time.Sleep(time.Minute)
		s.setRules()
		s.waitUntilReady(s.machines[0])
		s.replaceAndHeal(1, nil)
		s.readFromEveryQuorum()
	})
}

// A gateway's marker write has lost its commits. Later passes on that gateway must not wait for it.
func TestPassDoesNotWaitForAStuckMarkerWrite(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.putObject("other")
		s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 0, 1))
		s.tolerant.listObjects(newListing(1))
		s.setRules()
		s.strict.listObjects(newListing(1))
	})
}

// The harness depends on the write category of the journal to slow down commits, without which no crash would meet unsynced data.
func TestCommitsTakeSimulatedTime(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.maxSyncDelay = 100 * time.Millisecond
	runScript(t, settings, func(s *script) {
		if syncCount := s.machines[0].process.Load().fileSystem.syncCount.Load(); syncCount == 0 {
			s.test.Error("no sync was delayed")
		}
	})
}

// A retired disk rejoins while the coordinator still waits for a heartbeat that the partition lost.
func TestRejoinedDiskIsNotRetiredAgain(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.settings.Maintenance.RetireAfter = time.Second
	runScript(t, settings, func(s *script) {
		getBoot := func() uint32 { return s.inspectDisk(0).State.KnownBoots[3] }
		for node := range layout.NodeIndex(3) {
			s.network.Block(node, 3)
		}
		s.waitUntil("the disk is retired", func() bool { return diskapi.IsRetiredBoot(getBoot()) })
		s.network.Heal()
		// The disk's own heartbeats were lost too, so without this it would learn of its retirement only after the coordinator's timeout.
		retired, err := s.machines[3].process.Load().Disks.GetDisk(layout.DiskID{Index: 3})
		s.requireNoError(err)
		retired.Reopen(errors.New("the test reopens the disk"))
		s.waitUntil("the disk has rejoined", func() bool { return !diskapi.IsRetiredBoot(getBoot()) })
		expected := getBoot()
		time.Sleep(20 * time.Second)
		if actual := getBoot(); actual != expected {
			s.test.Errorf("expected boot %d of the rejoined disk, actual %d", expected, actual)
		}
	})
}

// Only disk 6 has committed a failed write, and it is absent while five other disks are replaced and healed
// in turn. The write wins when the disk returns, so it must still have its shards.
func TestPartialWriteOnAnAbsentDiskKeepsItsShards(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 1000, shardFileObjectSize} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			runScript(t, newQuietScenario(topology5Plus2), func(s *script) {
				s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 0, 1, 2, 3, 4, 5))
				s.tolerant.putContent(scriptKey, bytes.Repeat([]byte{1}, size))
				s.crash(s.machines[6])
				s.setRules()
				for node := range 5 {
					// A later periodic retry could also rebuild the shard, and a few shards are enough for the read.
					if s.replaceAndHeal(node, nil); s.inspectDisk(node).MayLackPrepares {
						s.test.Errorf("node %d is ready before it has rebuilt its prepares", node)
					}
				}
				s.start(s.machines[6])
				s.waitUntilReady(s.machines...)
				s.readFromEveryQuorum()
				if actual := s.strict.getObject(scriptKey); actual.Size != int64(size) {
					s.test.Errorf("expected the partial write of %d bytes to win, actual %v", size, actual)
				}
			})
		})
	}
}

// Only the absent disk 3 has committed a write that needs 3 shards. Disk 0 loses its shard and cannot rebuild it.
// If it reported itself healed, the next loss would be within parity and leave the key unreadable.
func TestRestoredDiskWaitsForTheShardsOfAPartialWrite(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		backup := s.backUp(0)
		s.strict.putObject("other")
		time.Sleep(5 * time.Second)
		s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 0, 1, 2))
		s.tolerant.putContent(scriptKey, bytes.Repeat([]byte{1}, 100<<10))
		s.crash(s.machines[3])
		s.setRules()
		s.replaceDisk(0, backup)
		for restartCount := range 2 {
			if time.Sleep(10 * time.Second); s.machines[0].isReady() {
				s.test.Errorf("restartCount=%d: node 0 is ready without its shard", restartCount)
			}
			s.crash(s.machines[0])
			s.start(s.machines[0])
		}
		s.start(s.machines[3])
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

// A write has reached too few disks to commit, and one of them is absent. It must not keep a replaced disk from healing.
func TestAbandonedPrepareDoesNotBlockHealing(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology5Plus2), func(s *script) {
		s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Prepare.ID, 1, 2, 3))
		s.tolerant.putObject(scriptKey)
		s.crash(s.machines[6])
		s.setRules()
		s.replaceAndHeal(0, nil)
	})
}

// Two disks of a 3+1 object lose their shard files. Each one's failed rebuild reports the other's as damaged.
func TestLostObjectCausesNoMessageStorm(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.uploadObject(scriptKey)
		for _, m := range s.machines[:2] {
			s.requireNoError(m.storage.RemoveAll(m.paths[0] + "/shardwalk-shards"))
		}
		s.tolerant.getObject(scriptKey)
		time.Sleep(time.Second)
		if messageCount := s.network.CountMessages(); messageCount > 2000 {
			s.test.Fatalf("%d messages were sent, expected a few rebuild passes", messageCount)
		}
		s.waitUntilReady(s.machines...)
	})
}
