package disk

import (
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/restore"
)

func (f *hostFixture) writeLegacyMark(path string, cursor diskapi.Cursor) {
	cache := f.options.SyncMarks.FS
	file, err := cache.Create(path, vfs.WriteCategoryUnspecified)
	f.requireSuccess(err)
	content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, cursor.BootID), cursor.Sequence)
	_, err = file.Write(binary.BigEndian.AppendUint64(content, xxh3.Hash(content)))
	f.requireSuccess(errors.Join(err, file.Sync(), file.Close(), drive.SyncDirectory(cache, "/")))
}

// The mark names a boot of a discarded index, and returns after every stop, as if its successor had never been synced.
func TestMarkWithoutABootNumberCountsOnlyUntilTheFirstVote(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		f.closeHost()
		f.options.SyncMarks = SyncMarkDirectory{FS: vfs.NewMem(), Path: "/"}
		f.openHost()
		path := f.getDisk().syncMarks.newSyncMarkFile().GetPath()
		restartWithLegacyMark := func() (isRolledBack bool) {
			f.closeHost()
			time.Sleep(time.Second)
			f.writeLegacyMark(path, diskapi.Cursor{BootID: 1, Sequence: 1000})
			f.openHost()
			return f.getDisk().inspectRecovery().IsRolledBack
		}
		for range 2 {
			requireEqual(t, "IsRolledBack before the first vote", restartWithLegacyMark(), true)
		}
		f.requireSuccess(f.host.FinishCatchUp(t.Context(), new(f.newStep(nil)), 0, nil))
		isRolledBack := restartWithLegacyMark()
		f.closeHost()
		time.Sleep(time.Second)
		requireEqual(t, "IsRolledBack after the first vote", isRolledBack, false)
	})
}

func TestPowerLossRestoresNoMarkWithoutABootNumber(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		cache, cursor := vfs.NewCrashableMem(), f.getDisk().view.Load().getCursor()
		f.closeHost()
		f.options.SyncMarks = SyncMarkDirectory{FS: cache, Path: "/"}
		f.openHost()
		path := f.getDisk().syncMarks.newSyncMarkFile().GetPath()
		f.closeHost()
		time.Sleep(time.Second)
		f.writeLegacyMark(path, cursor)

		f.openHost()
		f.startVoting()
		time.Sleep(time.Second)
		info, err := cache.CrashClone(vfs.CrashCloneCfg{}).Stat(path)
		f.requireSuccess(err)
		f.closeHost()
		time.Sleep(time.Second)
		requireEqual(t, "size of the mark", info.Size(), int64(restore.SyncMarkSize))
	})
}
