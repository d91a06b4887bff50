package simulation

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/damagefs"
)

// In these tests only the nodes' sync marks show that disks have lost synced writes (I12).

func newMarkingScenario() scenario {
	s := newQuietScenario(topology3Plus1)
	s.keepsSyncMarks = true
	return s
}

func (s *script) requireUnavailable() {
	s.test.Helper()
	time.Sleep(10 * time.Second)
	if _, err := s.getProcess(4).Objects.Head(context.Background(), mainBucket, scriptKey); err == nil {
		s.test.Fatal("disks that have lost a write have served its key")
	}
}

// No peer has a cursor that covers the prepare, and the snapshot keeps every inode.
func TestSnapshotFromJustBeforeAFailedWriteIsNotReady(t *testing.T) {
	runForPayloadKinds(t, newMarkingScenario(), func(s *script, content []byte) {
		time.Sleep(10 * time.Second)
		snapshot := s.backUp(0)
		s.commitOnNodeAndCrash(3, content)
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

// Disk 2 was down since before the backups, so it has no cursor beyond them.
func TestOlderCopiesFormNoQuorumWithAStaleDisk(t *testing.T) {
	runScript(t, newMarkingScenario(), func(s *script) {
		s.crash(s.machines[2])
		time.Sleep(5 * time.Second)
		backups := []*vfs.MemFS{s.backUp(0), s.backUp(1)}
		s.strict.deleteObject(scriptKey)
		time.Sleep(time.Second)
		s.crash(s.machines[3])
		for node, backup := range backups {
			s.crash(s.machines[node])
			s.restore(s.machines[node], backup)
		}
		for range 2 {
			for _, m := range s.machines[:3] {
				s.crash(m)
				s.start(m)
			}
			s.requireUnavailable()
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

func TestSetThatIsRestoredAsAWholeServesDespiteItsSyncMarks(t *testing.T) {
	runScript(t, newMarkingScenario(), func(s *script) {
		var backups []*vfs.MemFS
		for node, m := range s.getStorageMachines() {
			s.crash(m)
			backups = append(backups, s.backUp(node))
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		for node, m := range s.machines {
			if s.crash(m); node < len(backups) {
				s.restore(m, backups[node])
			}
			s.requireNoError(emptyDirectory(m.storage, cacheDirectory))
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

func TestDamagedLastWriteOnAllDisksNeedsARecovery(t *testing.T) {
	runScript(t, newMarkingScenario(), func(s *script) {
		const lastKey = "key of the last write"
		time.Sleep(5 * time.Second)
		_, err := s.getProcess(4).s3.PutObject(context.Background(), copyBucket, lastKey, nil)
		s.requireNoError(err)
		time.Sleep(20 * time.Millisecond)
		for _, m := range s.getStorageMachines() {
			s.crash(m)
			for _, path := range listFiles(m.storage, m.paths[0]) {
				content, _ := m.storage.UnsafeGetFileDataBuffer(path) // Each listed file exists.
				if offset := bytes.LastIndex(content, []byte(lastKey)); offset >= 0 && strings.Contains(path, "journal-") {
					s.requireNoError(damagefs.New(m.storage).Apply(damagefs.FlipBit, path, int64(offset), 1))
				}
			}
		}
		s.startAll()
		s.requireUnavailable()
		report, err := s.getHealer(0).RecoverSet(context.Background(), 0, heal.RecoverOptions{})
		if s.requireNoError(err); len(report.Survivors) != 4 || !strings.Contains(report.Unknown, "Only 0 disks") {
			s.test.Fatalf("expected 4 survivors that are older copies, actual report %+v", report)
		}
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

func TestDrivesThatReturnAfterEmptyDirectoriesAreNoOlderCopies(t *testing.T) {
	runScript(t, newMarkingScenario(), func(s *script) {
		s.crash(s.machines[3])
		for node, m := range s.machines[:3] {
			s.crash(m)
			drive := s.backUp(node)
			s.emptyDisks(m)
			s.start(m)
			time.Sleep(time.Second)
			s.crash(m)
			m.storage = drive
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}
