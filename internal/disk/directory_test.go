package disk

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
)

func (f *hostFixture) swapDirectories(first, second string) {
	for _, move := range [][2]string{{first, first + ".moved"}, {second, first}, {first + ".moved", second}} {
		f.requireSuccess(f.options.FS.Rename(move[0], move[1]))
	}
}

func (f *hostFixture) waitForNextBoot(previous *Disk) {
	f.Helper()
	f.waitUntil("the disk has reopened", func() bool {
		d, err := f.host.GetDisk(previous.id)
		return err == nil && d != previous
	})
}

func TestEmptiedDirectoryRejoinsBlankAndAlone(t *testing.T) {
	root := t.TempDir()
	f := newHostFixture(t, vfs.Default, filepath.Join(root, "a"), filepath.Join(root, "b"))
	f.openHost()
	f.startVoting()
	f.write("a", record.KindObject, 1)
	emptied := f.getDisk()
	neighbor, err := f.host.GetDisk(layout.DiskID{Set: 1})
	f.requireSuccess(err)

	f.requireSuccess(os.RemoveAll(emptied.path))
	f.waitUntil("the disk is offline", func() bool { return f.host.GetStatus()[0].Err != nil })
	f.requireError(f.tryWrite(newWrite("a", record.KindObject, 2)), diskapi.ErrOffline)
	f.requireSuccess(os.Mkdir(emptied.path, 0o700))
	f.waitForNextBoot(emptied)
	status := f.host.GetStatus()[0]
	requireEqual(t, "complete, voting or not empty", status.WasComplete || status.IsVoting || status.LiveRecords > 0, false)
	f.requireSuccess(neighbor.Context().Err())
}

func TestVerifyDirectoriesFindsEmptiedDirectoryAtOnce(t *testing.T) {
	root := t.TempDir()
	f := newHostFixture(t, vfs.Default, filepath.Join(root, "a"), filepath.Join(root, "b"))
	f.openHost()
	f.startVoting()
	emptied := f.getDisk()
	f.requireSuccess(os.Rename(filepath.Join(emptied.path, identity.IndexDirectory), filepath.Join(root, "moved")))
	f.host.VerifyDirectories()
	requireEqual(t, "the emptied disk is offline", emptied.Context().Err() != nil, true)
	f.requireSuccess(f.host.GetStatus()[1].Err)
}

func TestSwappedDirectoriesAreServedByIdentity(t *testing.T) {
	root := t.TempDir()
	f := newHostFixture(t, vfs.Default, filepath.Join(root, "a"), filepath.Join(root, "b"))
	f.openHost()
	f.startVoting()
	stored, swapped := f.write("a", record.KindObject, 1), f.getDisk()
	f.swapDirectories(f.options.Paths[0], f.options.Paths[1])
	f.waitForNextBoot(swapped)
	f.startVoting()
	f.requireStored(stored)
	requireEqual(t, "path", f.getDisk().path, f.options.Paths[1])

	// The blank directory takes the identity that is left, not its default.
	f.closeHost()
	f.requireSuccess(os.RemoveAll(f.options.Paths[0]))
	f.requireSuccess(os.Mkdir(f.options.Paths[0], 0o700))
	f.openHost()
	f.startVoting()
	f.requireStored(stored)
	requireEqual(t, "id of the blank directory", f.host.GetStatus()[0].ID, layout.DiskID{Set: 1})
	f.requireSuccess(f.host.GetStatus()[0].Err)
}

func TestForeignDirectoriesAreRefusedAndUnchanged(t *testing.T) {
	t.Parallel()
	for expectedMessage, prepare := range map[string]func(*hostFixture){
		"is a disk of cluster 09": func(f *hostFixture) { f.requireSuccess(Format(f.options.FS, "/disk", [16]byte{9}, layout.DiskID{})) },
		"belongs to another node": func(f *hostFixture) {
			f.requireSuccess(Format(f.options.FS, "/disk", testClusterID, layout.DiskID{Index: 2}))
		},
		"format version 6":        func(f *hostFixture) { f.writeFile("/disk/"+identity.FileName, []byte(`{"format_version": 6}`)) },
		`it contains "notes.txt"`: func(f *hostFixture) { f.writeFile("/disk/notes.txt", nil) },
	} {
		synctest.Test(t, func(t *testing.T) {
			memory := vfs.NewMem()
			f := newHostFixture(t, memory, "/disk")
			f.requireSuccess(memory.RemoveAll("/disk"))
			f.requireSuccess(memory.MkdirAll("/disk", 0o700))
			prepare(f)
			before := memory.String()
			f.openHost()
			time.Sleep(time.Minute)
			err := f.host.GetStatus()[0].Err
			if f.requireError(err, identity.ErrRefused); !strings.Contains(err.Error(), expectedMessage) {
				t.Fatalf("expected %q in the error, actual %q", expectedMessage, err)
			}
			if Format(memory, "/disk", testClusterID, layout.DiskID{}) == nil {
				t.Fatalf("Format accepted a directory that %s", expectedMessage)
			}
			requireEqual(t, "files", memory.String(), before)
		})
	}
}

func TestDamagedIdentityIsRepairedFromItsBackup(t *testing.T) {
	f := newHostFixture(t, vfs.NewMem(), "/disk")
	f.requireError(Format(f.options.FS, "/disk", testClusterID, layout.DiskID{}), fs.ErrExist)
	path := "/disk/" + identity.FileName
	intact := f.readFile(path)
	for offset := 0; offset < len(intact); offset += 3 {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 2
		f.writeFile(path, damaged)
		f.openHost()
		requireEqual(t, "WasComplete", f.getDisk().GetState().WasComplete, true)
		f.closeHost()
		repaired, err := identity.Read(f.options.FS, path)
		f.requireSuccess(err)
		requireEqual(t, "identity", repaired, identity.New(testClusterID, layout.DiskID{}))
	}
}

func TestDiscardedIndexIsKeptUntilTheDiskIsHealed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		written, discarded := newWrite("a", record.KindObject, 1), f.getDisk()
		f.requireSuccess(f.tryWriteLargeObject(written))
		discarded.ReopenBlank(fs.ErrInvalid)
		f.waitForNextBoot(discarded)
		requireEqual(t, "WasComplete", f.getDisk().GetState().WasComplete, false)
		time.Sleep(time.Minute)
		synctest.Wait() // The maintenance pass of this instant must not run between the next two steps.
		f.startVoting()
		f.writeBack(written, 1)
		time.Sleep(time.Minute)
		_, err := memory.Stat("/disk/" + identity.QuarantineDirectory)
		f.requireSuccess(err)

		requireEqual(t, "missing segments", len(mustCall(f, diskapi.StorePayload, written.newPrepare(diskapi.Segment{Size: 4})).MissingSegments), 0)
		time.Sleep(time.Minute)
		requireEqual(t, "segment", f.readSegment(written, 0), "data")
		_, err = memory.Stat("/disk/" + identity.QuarantineDirectory)
		f.requireError(err, fs.ErrNotExist)
	})
}
