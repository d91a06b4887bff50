package disk

import (
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/drive"
)

func TestPowerLossRestoresNoMarkWithoutABootNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		cache, cursor := vfs.NewCrashableMem(), f.getDisk().view.Load().getCursor()
		f.closeHost()
		f.options.SyncMarks = SyncMarkDirectory{FS: cache, Path: "/"}
		f.openHost()
		path := f.getDisk().getSyncMarkPath()
		f.closeHost()
		time.Sleep(time.Second)
		file, err := cache.Create(path, vfs.WriteCategoryUnspecified)
		f.requireSuccess(err)
		content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, cursor.BootID), cursor.Sequence)
		_, err = file.Write(binary.BigEndian.AppendUint64(content, xxh3.Hash(content)))
		f.requireSuccess(errors.Join(err, file.Sync(), file.Close(), drive.SyncDirectory(cache, "/")))

		f.openHost()
		f.startVoting()
		time.Sleep(time.Second)
		info, err := cache.CrashClone(vfs.CrashCloneCfg{}).Stat(path)
		f.requireSuccess(err)
		f.closeHost()
		time.Sleep(time.Second)
		requireEqual(t, "size of the mark", info.Size(), int64(syncMarkSize))
	})
}
