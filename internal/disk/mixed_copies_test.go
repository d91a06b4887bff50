package disk

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/record"
)

func TestBackupThatIsExtractedOverItsOriginalIsRefused(t *testing.T) {
	for _, original := range []string{"stopped", "crashed", "stopped by an earlier release"} {
		t.Run(original, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			path, indexPath := f.getDisk().path, f.getDisk().getIndexPath()
			backedUp := f.write("key", record.KindObject, 2)
			f.closeHost()
			backup := vfs.NewMem()
			copyTree := func(source, target vfs.FS) {
				_, err := vfs.Clone(source, target, path, path, vfs.CloneSync)
				f.requireSuccess(err)
			}
			copyTree(memory, backup)
			f.openHost()
			f.startVoting()
			f.write("key", record.KindTombstone, 4)
			f.closeHost()

			removeFiles := func(fileSystem vfs.FS, prefix string) {
				names, err := fileSystem.List(indexPath)
				f.requireSuccess(err)
				for _, name := range names {
					if strings.HasPrefix(name, prefix) {
						f.requireSuccess(fileSystem.Remove(fileSystem.PathJoin(indexPath, name)))
					}
				}
			}
			if original == "crashed" {
				removeFiles(memory, "stopped-")
			} else if original != "stopped" {
				removeFiles(memory, "min-marker-")
				removeFiles(backup, "min-marker-")
			}
			copyTree(backup, memory)
			f.openHost()
			err := f.host.GetStatus()[0].Err
			f.requireError(err, ErrRefused)
			requireEqual(t, "names the cause", strings.Contains(fmt.Sprint(err), "two copies"), true)

			f.closeHost()
			f.requireSuccess(memory.RemoveAll(path))
			copyTree(backup, memory)
			f.openHost()
			f.startVoting()
			f.requireStored(backedUp)
		})
	}
}

func TestBackupThatWasRefreshedInPlaceOpens(t *testing.T) {
	f, memory := startVotingFixture(t)
	path, backup := f.getDisk().path, vfs.NewMem()
	var newest testWrite
	for round := range uint64(3) {
		newest = f.write("key", record.KindObject, 2+2*round)
		f.closeHost()
		_, err := vfs.Clone(memory, backup, path, path)
		f.requireSuccess(err)
		f.openHost()
		f.startVoting()
	}
	f.closeHost()
	f.requireSuccess(memory.RemoveAll(path))
	_, err := vfs.Clone(backup, memory, path, path, vfs.CloneSync)
	f.requireSuccess(err)
	f.openHost()
	f.restart()
	f.startVoting()
	f.requireStored(newest)
}
