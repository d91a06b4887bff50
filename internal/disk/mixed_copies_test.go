package disk

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/journal"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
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
			f.requireError(err, identity.ErrRefused)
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

// backupFixture has a disk, and a backup that is never emptied.
type backupFixture struct {
	*hostFixture
	memory, backup  *vfs.MemFS
	path, indexPath string
	counter         uint64
}

func newBackupFixture(t *testing.T) *backupFixture {
	f, memory := startVotingFixture(t)
	defer f.closeHost()
	return &backupFixture{hostFixture: f, memory: memory, backup: vfs.NewMem(), path: f.getDisk().path, indexPath: f.getDisk().getIndexPath()}
}

// runBoots returns the last of one write in each boot.
func (f *backupFixture) runBoots(count int) (newest testWrite) {
	for range count {
		f.openHost()
		f.startVoting()
		f.counter += 2
		newest = f.write("key", record.KindObject, f.counter)
		f.countKeys(keyspace.Record) // It flushes the record into a table.
		f.closeHost()
	}
	return newest
}

func (f *backupFixture) copyTree(source, target vfs.FS, options ...vfs.CloneOption) {
	_, err := vfs.Clone(source, target, f.path, f.path, append(options, vfs.CloneSync)...)
	f.requireSuccess(err)
}

func (f *backupFixture) emptyDirectory() {
	f.requireSuccess(errors.Join(f.memory.RemoveAll(f.path), f.memory.MkdirAll(f.path, drive.DirectoryMode)))
}

func (f *backupFixture) removeIndexFiles(fileSystem vfs.FS, prefixes ...string) {
	names, err := fileSystem.List(f.indexPath)
	f.requireSuccess(err)
	for _, name := range names {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			f.requireSuccess(fileSystem.Remove(fileSystem.PathJoin(f.indexPath, name)))
		}
	}
}

func (f *backupFixture) requireRefusal() {
	for range 2 {
		f.openHost()
		f.requireError(f.host.GetStatus()[0].Err, identity.ErrRefused)
		f.closeHost()
	}
}

// The replaced drive has later journal segments, and manifest numbers on either side of its successor's.
func TestBackupThatWasRefreshedAfterAReplacementOpens(t *testing.T) {
	for bootCount := 1; bootCount <= 6; bootCount++ {
		f := newBackupFixture(t)
		f.runBoots(2)
		longer, err := journal.Create(journal.Directory{FS: f.memory, Path: f.indexPath}, 0, 0)
		f.requireSuccess(err)
		for range 10 {
			f.requireSuccess(longer.AddSegment(0, 0))
			_, err := longer.Append([]byte("entry"))
			f.requireSuccess(err)
		}
		f.requireSuccess(longer.Close())
		f.copyTree(f.memory, f.backup)
		f.emptyDirectory()
		newest := f.runBoots(bootCount)
		f.copyTree(f.memory, f.backup)
		f.emptyDirectory()
		f.copyTree(f.backup, f.memory)
		f.openHost()
		f.requireSuccess(f.host.GetStatus()[0].Err)
		f.restart()
		f.startVoting()
		f.requireStored(newest)
	}
}

// The disk is killed before the refresh, so the backup has the file list of its first copy.
func TestOutdatedFileListSelectsNoCopy(t *testing.T) {
	f := newBackupFixture(t)
	f.runBoots(1)
	f.copyTree(f.memory, f.backup)
	newest := f.runBoots(1)
	f.removeIndexFiles(f.memory, "file-list", "stopped-")
	f.copyTree(f.memory, f.backup)
	f.emptyDirectory()
	f.copyTree(f.backup, f.memory)
	f.openHost()
	f.startVoting()
	f.requireStored(newest)
}

func TestBackupOverOtherFilesIsRefused(t *testing.T) {
	for name, restoreBackup := range map[string]func(*backupFixture){
		"existing files are skipped": func(f *backupFixture) {
			f.copyTree(f.backup, f.memory, vfs.CloneSkip(func(path string) bool {
				info, err := f.memory.Stat(path)
				return err == nil && !info.IsDir()
			}))
		},
		"an earlier release was killed": func(f *backupFixture) {
			f.removeIndexFiles(f.memory, "stopped-")
			f.copyTree(f.backup, f.memory)
			f.removeIndexFiles(f.memory, "min-marker-", "opened-", "file-list")
		},
		"the backup has version 2, and an earlier release has converted the disk": func(f *backupFixture) {
			old := identity.New(testClusterID, layout.DiskID{})
			old.FormatVersion = 2
			old.Checksum = old.ComputeChecksum()
			f.requireSuccess(identity.Write(f.backup, f.path, old))
			f.removeIndexFiles(f.backup, "manifest-tail")
			f.copyTree(f.backup, f.memory)
			f.removeIndexFiles(f.memory, "min-marker-", "opened-", "file-list")
		},
		"the replaced drive had as many boots": func(f *backupFixture) {
			f.emptyDirectory()
			f.runBoots(2)
			f.copyTree(f.backup, f.memory)
		},
		"the drive was replaced": func(f *backupFixture) {
			f.emptyDirectory()
			f.runBoots(1)
			f.copyTree(f.backup, f.memory)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBackupFixture(t)
			f.runBoots(1)
			f.copyTree(f.memory, f.backup)
			f.runBoots(1)
			restoreBackup(f)
			f.requireRefusal()
		})
	}
}

func subtractNames(names, excludedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excludedNames, name) })
}
