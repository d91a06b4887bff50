package simulation

import (
	"bytes"
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/object"
)

// The tests in this file take shards from a disk whose index stays intact (I11, I12).

var _ = registerMutations([]mutation{
	{"deleted shard files await the scrub", "TestDeletedShardFilesAreRebuilt", []sourceEdit{
		{"disk/repair.go", "if !d.shards.HasFiles(", "if false && !d.shards.HasFiles("},
	}},
	{"a disk without its file is a witness", "TestDeletedShardFileIsNoEvidenceAgainstAFailedWrite", []sourceEdit{
		{"store/heal/rebuild_prepares.go", "witnesses&write.unprepared", "witnesses"},
	}},
	{"no cursor covers a prepare", "TestRolledBackSnapshotWaitsForTheAbsentDisk", []sourceEdit{
		{"store/heal/session.go", "|| s.hasUnstoredPrepare(&update.statuses)", ""},
	}},
	{"a disk drops a write that has won on it", "TestOnlyHolderKeepsAWriteThatWonDuringItsAbort", []sourceEdit{
		{"store/heal/catchup_copy.go", "!c.registered.byDisk[index].WasSuperseded", "false"},
	}},
	{"the mark of an abort drops the shard", "TestInterruptedAbortKeepsTheShards", []sourceEdit{
		{"disk/catch_up_state.go", "mark = writeAborted", "mark, _ = writeAborted, b.dropPrepare(added.WriteID)"},
	}},
})

const shardDirectory = "/disk0/shardwalk-shards"

// shardFileObjectSize is a size that is not stored inline.
const shardFileObjectSize = object.MaxInlineSize + 44<<10

func newShardFileContent() []byte { return bytes.Repeat([]byte{1}, shardFileObjectSize) }

func (s *script) deleteShardFiles(node int) {
	storage := s.machines[node].storage
	for _, path := range listFiles(storage, shardDirectory) {
		s.requireNoError(storage.Remove(path))
	}
}

// No client reads the object while one disk after another loses its shard file.
func TestDeletedShardFilesAreRebuilt(t *testing.T) {
	t.Parallel()
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprint("isStopped=", isStopped), func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.strict.putContent(scriptKey, newShardFileContent())
				for node, m := range s.getStorageMachines() {
					if isStopped {
						s.kill(m)
					}
					if s.deleteShardFiles(node); !isStopped {
						time.Sleep(3 * time.Second)
					}
					s.start(m)
					s.waitUntilReady(s.machines...)
				}
				s.readFromEveryQuorum()
			})
		})
	}
}

// Only the absent disk 6 has committed a write that needs 5 shards. Disk 1 has lost its file, and disk 0 is replaced.
func TestDeletedShardFileIsNoEvidenceAgainstAFailedWrite(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology5Plus2), func(s *script) {
		s.commitOnNodeAndCrash(6, newShardFileContent())
		// Disk 1 cannot verify its own payload, so it does not learn of the loss.
		s.setRules(matchRequests(rpctest.Drop, diskapi.ReadPayload.ID, func(e rpctest.Envelope) bool { return e.From == 1 }))
		s.deleteShardFiles(1)
		s.replaceDisk(0, nil)
		if time.Sleep(10 * time.Second); s.machines[0].isReady() {
			s.test.Error("node 0 is ready without its shard")
		}
		s.setRules()
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.replaceAndHeal(2, nil)
		s.strict.getObject(scriptKey)
	})
}

// Only the absent disk 6 has committed a write. Disk 0 is replaced while disks 1 and 2 cannot read their shard files.
func TestReadErrorIsNoEvidenceAgainstAFailedWrite(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology5Plus2), func(s *script) {
		s.commitOnNodeAndCrash(6, newShardFileContent())
		s.failFileOperations(s.machines[1:3], syscall.EIO, isShardFileOpen)
		s.replaceDisk(0, nil)
		if time.Sleep(10 * time.Second); s.machines[0].isReady() {
			s.test.Error("node 0 is ready without its shard")
		}
		s.endFileFaults()
		s.waitUntilReady(s.machines[0])
		s.replaceAndHeal(1, nil)
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

// Three disks in turn have damage in their shard of a write that only the absent disk 6 has committed.
func TestScrubRepairsUncommittedShards(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology5Plus2)
	settings.settings.Maintenance.ScrubInterval = 2 * time.Second
	runScript(t, settings, func(s *script) {
		s.commitOnNodeAndCrash(6, newShardFileContent())
		for _, m := range s.machines[:3] {
			s.corruptFiles(m, shardDirectory, 1)
			s.waitForScrub(m)
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.strict.getObject(scriptKey)
	})
}

// The rollback of a snapshot keeps every inode, and disk 0 has committed nothing since it was taken.
func TestRolledBackSnapshotWaitsForTheAbsentDisk(t *testing.T) {
	t.Parallel()
	runForPayloadKinds(t, newQuietScenario(topology3Plus1), func(s *script, content []byte) {
		time.Sleep(10 * time.Second)
		snapshot := s.backUp(0)
		s.commitOnNodeAndCrash(3, content)
		time.Sleep(3 * time.Second)
		s.crash(s.machines[0])
		s.machines[0].storage = snapshot
		s.start(s.machines[0])
		if time.Sleep(10 * time.Second); s.machines[0].isReady() {
			s.test.Error("node 0 is ready without its shard")
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.replaceAndHeal(1, nil)
		s.readFromEveryQuorum()
	})
}

// Disks 0 and 1 stop right after a failed write and are rolled back, which nothing can tell from a restart.
func TestReplaceCommandWaitsForAnUndecidedWrite(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology5Plus2), func(s *script) {
		time.Sleep(10 * time.Second)
		first, second := s.backUp(0), s.backUp(1)
		s.commitOnNodeAndCrash(6, newShardFileContent())
		s.crash(s.machines[0])
		s.crash(s.machines[1])
		s.machines[0].storage, s.machines[1].storage = first, second
		s.start(s.machines[0])
		s.start(s.machines[1])
		time.Sleep(10 * time.Second)
		s.expectError(s.getHealer(2).ReplaceDisk(context.Background(), layout.DiskID{Index: 2}), heal.ErrRefused)
		time.Sleep(time.Minute)
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.strict.getObject(scriptKey)
	})
}

// As in TestCopyThatReturnsDuringAnAbort, a write wins on the restored disk 3 although disk 1 has aborted it.
// Disk 2 then restarts, and learns of the abort before it learns of the record.
func TestInterruptedAbortKeepsTheShards(t *testing.T) {
	t.Parallel()
	runForPayloadKinds(t, newQuietScenario(topology3Plus1), func(s *script, content []byte) {
		dropAborts := s.restoreDuringAnAbort(content, dropWriteBacks())
		s.setRules(dropAborts, isolateNodes(3))
		s.restartTogether(2)
		s.setRules()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

// The write that has won on the restored disk 3 is written back to disk 0 only, which drops its shard of the older
// version. Both disks then restart and learn of the abort.
func TestOnlyHolderKeepsAWriteThatWonDuringItsAbort(t *testing.T) {
	t.Parallel()
	runForPayloadKinds(t, newQuietScenario(topology3Plus1), func(s *script, content []byte) {
		s.strict.putContent(scriptKey, append([]byte("older"), content...))
		time.Sleep(4 * time.Second) // The disks would keep the payloads of a contended key in memory.
		dropOtherWriteBacks := matchRequestsTo(rpctest.Drop, diskapi.WriteBack.ID, 1, 2)
		dropAborts := s.restoreDuringAnAbort(content, dropOtherWriteBacks)
		s.tolerant.getObject(scriptKey)
		s.crash(s.machines[3])
		s.setRules(dropAborts, dropOtherWriteBacks)
		s.restartTogether(0)
		s.setRules()
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}
