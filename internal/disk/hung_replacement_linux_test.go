package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/mounttest"
)

func TestNewDriveIsOpenedInPlaceOfAHungOne(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		path := t.TempDir()
		volume := mounttest.MountExt4(t, path, testVolumeBytes, 1024)
		f := newHostFixture(t, vfs.Default, path)
		f.options.StateDirectory = filepath.Join(t.TempDir(), "state")
		f.openHost()
		defer f.closeHost()
		hung, thaw := f.getDisk().directory, volume.Freeze(t)
		// A task of a move is blocked while it holds a subdirectory's slot.
		subdirectoryID, replaced := layout.DiskID{Set: 1}, f.host.GetReplacementSignal(0)
		blocked := f.host.subdirectories.acquire(subdirectoryID)
		blocked.root.Store(hung)
		defer blocked.release()
		f.waitUntil("the drive counts as hung", func() bool { return hung.checkResponsive() != nil })
		mounttest.MountTmpfs(t, path, testVolumeBytes, 1024)
		f.waitUntil("the new drive is online", func() bool { return f.host.listDirectories()[0] != hung && f.host.GetStatus()[0].Err == nil })
		requireEqual(t, "WasComplete", f.getDisk().GetState().WasComplete, false)
		<-replaced
		requireEqual(t, "the subdirectory's slot is abandoned", f.host.subdirectories.list()[subdirectoryID], nil)
		f.startVoting()
		f.requireStored(f.write("a", record.KindObject, 1))
		if err := hung.fileSystem.Remove(filepath.Join(path, identity.FileName)); err == nil {
			t.Error("the boot of the hung drive removed a file of the new one")
		}
		f.closeHost()
		mounttest.Unmount(t, path)
		thaw()
		<-hung.stopped
	})
}

// The root directory makes no call that hangs, so it is opened on the new drive like after any other replacement.
func TestNewDriveIsOpenedInPlaceOfOneThatHangsOnlyInASubdirectory(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		path, pipePath := t.TempDir(), filepath.Join(t.TempDir(), "pipe")
		mounttest.MountTmpfs(t, path, testVolumeBytes, 1024)
		f := newHostFixture(t, vfs.Default, path)
		f.options.StateDirectory = filepath.Join(t.TempDir(), "state")
		f.openHost()
		defer f.closeHost()
		table := f.options.Layout.GetPlacement().NewSuccessor()
		child := layout.Set{ID: 1, Range: table.Sets[0].Range, Disks: slices.Clone(table.Sets[0].Disks)}
		child.Disks[0].Origin = child.ID
		table.NextSet, table.Moves = 2, []layout.Move{{Parent: table.Sets[0], Children: []layout.Set{child}}}
		f.requireSuccess(errors.Join(f.options.Layout.AdoptTable(table), syscall.Mkfifo(pipePath, 0o600)))
		openMovedDisk := func() (moved *Disk) {
			f.waitUntil("the moved disk is open", func() bool {
				moved, _ = f.host.OpenStoredDisk(layout.DiskID{Set: child.ID})
				return moved != nil
			})
			return moved
		}
		hung, replaced := openMovedDisk(), f.host.GetReplacementSignal(0)
		hung.tasks.startTask(func(error) {
			if pipe, err := hung.fileSystem.Open(pipePath); err == nil { // It blocks until the pipe has a writer.
				_ = pipe.Close()
			}
		})
		f.waitUntil("the subdirectory counts as hung", func() bool { return hung.directory.checkResponsive() != nil })
		mounttest.MountTmpfs(t, path, testVolumeBytes, 1024)
		moved := openMovedDisk()
		<-replaced
		requireEqual(t, "the disk is a new one", moved != hung, true)
		f.requireSuccess(os.WriteFile(pipePath, nil, 0o600))
		<-hung.directory.stopped
		f.requireSuccess(moved.verifyDirectory())
	})
}

func TestSymbolicLinkIsFollowedFromAHungDriveToANewOne(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		hungPath, newPath, link := filepath.Join(t.TempDir(), "hung"), t.TempDir(), filepath.Join(t.TempDir(), "disk")
		if err := errors.Join(os.Mkdir(hungPath, drive.DirectoryMode), os.Symlink(hungPath, link)); err != nil {
			t.Fatal(err)
		}
		volume := mounttest.MountExt4(t, hungPath, testVolumeBytes, 1024)
		mounttest.MountTmpfs(t, newPath, testVolumeBytes, 1024)
		f := newHostFixture(t, vfs.Default, link)
		f.options.StateDirectory = filepath.Join(t.TempDir(), "state")
		f.openHost()
		defer f.closeHost()
		hung, thaw := f.getDisk().directory, volume.Freeze(t)
		f.waitUntil("the drive counts as hung", func() bool { return hung.checkResponsive() != nil })
		f.requireSuccess(errors.Join(os.Remove(link), os.Symlink(newPath, link)))
		f.waitUntil("the new drive is online", func() bool { return f.host.listDirectories()[0] != hung && f.host.GetStatus()[0].Err == nil })
		f.startVoting()
		f.requireStored(f.write("a", record.KindObject, 1))
		f.closeHost()
		thaw()
		<-hung.stopped
	})
}
