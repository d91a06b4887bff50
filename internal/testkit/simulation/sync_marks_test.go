package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/knownbug"
)

// In these tests only the nodes' sync marks show that disks have lost synced writes (I12).

func newMarkingScenario() scenario {
	s := newQuietScenario(topology3Plus1)
	s.keepsSyncMarks = true
	return s
}

// runWithAndWithoutMarks runs test with and without sync marks. Unless id is empty, it names the open bug that shows without them.
// That is a machine that has lost power, or was rolled back together with its state directory.
func runWithAndWithoutMarks(t *testing.T, id string, test func(*script) (violation error)) {
	for _, keepsSyncMarks := range []bool{true, false} {
		t.Run(fmt.Sprint("keepsSyncMarks=", keepsSyncMarks), func(t *testing.T) {
			settings := newQuietScenario(topology3Plus1)
			settings.keepsSyncMarks = keepsSyncMarks
			var violation error
			runScript(t, settings, func(s *script) { violation = test(s) })
			if !keepsSyncMarks && id != "" {
				knownbug.ReportOutcome(t, id, violation)
			} else if violation != nil {
				t.Error(violation)
			}
		})
	}
}

func (s *script) checkUnavailable() error {
	time.Sleep(10 * time.Second)
	if _, err := s.getProcess(4).Objects.Head(context.Background(), mainBucket, scriptKey); err == nil {
		return errors.New("disks that have lost an acknowledged write have served a read")
	}
	return nil
}

// No peer has a cursor that covers the prepare, and the snapshot keeps every inode.
func TestSnapshotFromJustBeforeAFailedWriteIsNotReady(t *testing.T) {
	t.Parallel()
	runWithAndWithoutMarks(t, "suspects-16", func(s *script) error {
		time.Sleep(10 * time.Second)
		snapshot := s.backUp(0)
		s.commitOnNodeAndCrash(3, newShardFileContent())
		s.crash(s.machines[0])
		s.machines[0].storage = snapshot
		s.start(s.machines[0])
		if time.Sleep(10 * time.Second); s.machines[0].isReady() {
			return errors.New("node 0 is ready without its shard")
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.replaceAndHeal(1, nil)
		s.readFromEveryQuorum()
		return nil
	})
}

// Disk 2 was down since before the backups, so it has no cursor beyond them.
func TestOlderCopiesFormNoQuorumWithAStaleDisk(t *testing.T) {
	t.Parallel()
	runWithAndWithoutMarks(t, "suspects-11", func(s *script) error {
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
			if err := s.checkUnavailable(); err != nil {
				return err
			}
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
		return nil
	})
}

func TestOlderCopiesFormNoQuorumWithAPausedDisk(t *testing.T) {
	t.Parallel()
	runScript(t, newMarkingScenario(), (*script).rollBackBesideAPausedDisk)
}

func TestOlderCopiesFormNoQuorumWithADiskThatWasOnceRolledBack(t *testing.T) {
	t.Parallel()
	runScript(t, newMarkingScenario(), func(s *script) {
		backup := s.backUp(3)
		s.strict.putObject(scriptKey)
		time.Sleep(time.Second)
		s.replaceAndHeal(3, backup)
		s.rollBackBesideAPausedDisk()
	})
}

func (s *script) rollBackBesideAPausedDisk() {
	s.network.Pause(3)
	time.Sleep(5 * time.Second)
	backups := []*vfs.MemFS{s.backUp(0), s.backUp(1), s.backUp(2)}
	s.strict.deleteObject(scriptKey)
	time.Sleep(time.Second)
	for node, backup := range backups {
		s.crash(s.machines[node])
		s.restore(s.machines[node], backup)
	}
	s.crash(s.machines[4])
	s.network.Resume(3)
	s.startAll()
	s.requireNoError(s.checkUnavailable())
	if s.machines[0].isReady() {
		s.test.Error("an older copy is ready")
	}
}

// Nothing tells the rollback of one set from a restore that has not been confirmed.
func TestSetThatIsRolledBackAsAWholeServesOnlyWithoutItsSyncMarks(t *testing.T) {
	t.Parallel()
	runScript(t, newMarkingScenario(), func(s *script) {
		var backups []*vfs.MemFS
		for node, m := range s.getStorageMachines() {
			s.crash(m)
			backups = append(backups, s.backUp(node))
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.requireNoError(putText(context.Background(), s.getProcess(4), copyBucket, "lost in the rollback"))
		for node, m := range s.machines {
			if s.crash(m); node < len(backups) {
				s.restore(m, backups[node])
			}
			s.requireNoError(emptyDirectory(m.storage, cacheDirectory))
		}
		s.startAll()
		s.requireNoError(s.checkUnavailable())
		for _, m := range s.machines {
			s.crash(m)
			m.syncMarks.FS = vfs.NewMem()
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

// Nodes 0 to 2 see the same as in TestOlderCopiesFormNoQuorumWithAStaleDisk without marks, but only one disk is lost.
func TestCurrentCopiesWithoutSyncMarksFormAQuorumWithAStaleDisk(t *testing.T) {
	t.Parallel()
	runScript(t, newMarkingScenario(), func(s *script) {
		s.crash(s.machines[2])
		time.Sleep(5 * time.Second)
		s.crash(s.machines[3])
		for node, m := range s.machines[:2] {
			s.crash(m)
			s.restore(m, s.backUp(node))
			m.syncMarks.FS = vfs.NewMem()
		}
		for _, m := range s.machines[:3] {
			s.start(m)
		}
		s.waitUntilReady(s.machines[:3]...)
		s.strict.getObject(scriptKey)
	})
}

// damageLastWrite crashes the storage nodes after a write, and flips a bit of it in each journal.
func (s *script) damageLastWrite() {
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
}

func TestDamagedLastWriteOnAllDisksNeedsARecovery(t *testing.T) {
	t.Parallel()
	runWithAndWithoutMarks(t, "", func(s *script) error {
		s.damageLastWrite()
		s.startAll()
		if err := s.checkUnavailable(); err != nil {
			return err
		}
		report, err := s.getHealer(0).RecoverSet(context.Background(), 0, heal.RecoverOptions{})
		if s.requireNoError(err); len(report.Survivors) != 4 || !strings.Contains(report.Unknown, "Only 0 disks") {
			s.test.Fatalf("expected 4 survivors that are older copies, actual report %+v", report)
		}
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
		return nil
	})
}

func TestDrivesThatReturnAfterEmptyDirectoriesAreNoOlderCopies(t *testing.T) {
	t.Parallel()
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
