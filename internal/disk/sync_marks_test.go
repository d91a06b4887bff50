package disk

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
)

// The node of a child's disk has no mark of the parent, so the exported state must carry the evidence.
func TestCopyOfARolledBackDiskIsAnOlderCopy(t *testing.T) {
	t.Parallel()
	for _, hasCaughtUp := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			f.closeHost()
			snapshot := vfs.NewMem()
			_, err := vfs.Clone(memory, snapshot, "/disk", "/disk")
			f.requireSuccess(err)
			f.options.SyncMarks = SyncMarkDirectory{FS: vfs.NewMem(), Path: "/cache"}
			f.openHost()
			f.startVoting()
			f.writeObjects(1, 100)
			time.Sleep(time.Second)
			f.closeHost()

			f.options.FS = snapshot
			if f.openHost(); hasCaughtUp {
				own := f.getDisk().inspectRecovery()
				f.requireSuccess(f.host.FinishCatchUp(t.Context(), &diskapi.AdvanceRequest{BootID: own.Head.BootID, KnownBoots: own.State.KnownBoots}, 0, nil))
			}
			f.requireSuccess(f.getDisk().Seal(t.Context(), 0))
			var exported protocolState
			f.requireSuccess(json.Unmarshal(mustCall(f, diskapi.ExportState, diskapi.ExportStateRequest{Header: diskapi.ExportHeader{Child: 1}}).ProtocolState, &exported))
			f.closeHost()
			time.Sleep(time.Second)
			requireEqual(t, "IsRestored", exported.IsRestored, !hasCaughtUp)
		})
	}
}

func TestFormattedDiskIgnoresTheMarkOfItsPredecessor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		marks := SyncMarkDirectory{FS: vfs.NewMem(), Path: "/cache"}
		for range 2 {
			f := newHostFixture(t, vfs.NewMem(), "/disk")
			f.options.SyncMarks = marks
			for _, votes := range []bool{false, true} {
				f.openHost()
				if f.getDisk().inspectRecovery().IsRolledBack {
					t.Error("a disk that has never voted counts as rolled back")
				}
				if votes {
					f.startVoting()
				}
				time.Sleep(time.Second)
				f.closeHost()
			}
		}
		time.Sleep(time.Second)
	})
}

// The log of the replacement starts again, so its mark has a lower sequence number than the old drive.
func TestReplacedDriveWithManyBootsIsAnOlderCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		f.options.SyncMarks = SyncMarkDirectory{FS: vfs.NewMem(), Path: "/cache"}
		f.restart()
		outdatedMark := f.getDisk().view.Load().getCursor()
		restartWithMark := func(mark diskapi.Cursor) (isRolledBack bool) {
			stopped := f.getDisk()
			f.closeHost()
			time.Sleep(time.Second)
			f.requireSuccess(writeSyncMark(stopped, mark))
			f.restart()
			return f.getDisk().inspectRecovery().IsRolledBack
		}
		for range maxPastBoots + 6 {
			requireEqual(t, "IsRolledBack for a mark that cannot be updated", restartWithMark(outdatedMark), false)
		}
		requireEqual(t, "IsRolledBack for the mark of a replacement", restartWithMark(diskapi.Cursor{BootID: 1, Sequence: 3}), true)
		f.closeHost()
		time.Sleep(time.Second)
	})
}

// Each mark names a boot that the disk does not know: one that it has evicted, or one of a discarded index.
func TestOutdatedMarkIsNoEvidenceOfARollback(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		recovery     uint64
		boot         uint32
		isRolledBack bool
	}{{5, 8, false}, {4, 12, false}, {5, 12, true}, {6, 2, true}} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := startVotingFixture(t)
			f.options.SyncMarks = SyncMarkDirectory{FS: vfs.NewMem(), Path: "/cache"}
			f.closeHost()
			f.openHost()
			f.mutate(func(b *batch) {
				b.editState().FinishedRecovery, b.editState().VotedBoot = testCase.recovery, testCase.boot
			})
			f.requireSuccess(writeSyncMark(f.getDisk(), diskapi.Cursor{BootID: 1, Sequence: 1000}))
			f.mutate(func(b *batch) { b.editState().FinishedRecovery, b.editState().VotedBoot = 5, 10 })
			f.closeHost()
			f.openHost()
			if actual := f.getDisk().inspectRecovery().IsRolledBack; actual != testCase.isRolledBack {
				t.Errorf("expected %+v, actual isRolledBack=%t", testCase, actual)
			}
			f.closeHost()
			time.Sleep(time.Second)
		})
	}
}

func writeSyncMark(d *Disk, cursor diskapi.Cursor) error {
	file := d.syncMarks.newSyncMarkFile()
	defer file.Close()
	return file.Write(d.view.Load().state.newSyncMark(cursor))
}
