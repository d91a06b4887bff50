package disk

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/indexfs"
)

// Pebble opens tables on demand, and an older index of the disk has intact tables of the same names.
func TestRunningDiskOpensNoTableOfARestoredDirectory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBackupFixture(t)
		f.runBoots(1)
		f.copyTree(f.memory, f.backup)
		f.openHost()
		defer f.closeHost()
		running := f.getDisk()
		synctest.Wait()
		time.Sleep(time.Millisecond) // In memory, only the time of its lock file identifies a directory.
		f.emptyDirectory()
		f.copyTree(f.backup, f.memory)
		names, err := f.memory.List(f.indexPath)
		f.requireSuccess(err)
		tableCount := 0
		for _, name := range names {
			if !strings.HasSuffix(name, indexfs.TableSuffix) {
				continue
			}
			tableCount++
			if file, err := running.guard.Open(f.memory.PathJoin(f.indexPath, name)); err == nil {
				t.Errorf("the running disk has opened the backup's %s (close: %v)", name, file.Close())
			}
		}
		if tableCount == 0 {
			t.Error("the backup has no table")
		}
	})
}
