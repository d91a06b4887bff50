package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/mounttest"
)

// cutPower stops the ext4 at path without any further write, and returns the mount point of what its device then has.
func cutPower(t *testing.T, path string, volume mounttest.Ext4) string {
	const shutdownRequest, noLogFlush = 0x8004587D, 2
	root, err := os.Open(path)
	if err == nil {
		err = errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, noLogFlush), root.Close())
	}
	if err != nil {
		t.Skip(err)
	}
	imageDirectory, survivorPath := t.TempDir(), t.TempDir()
	mounttest.MountTmpfs(t, imageDirectory, 2*testVolumeBytes, 16)
	imagePath := filepath.Join(imageDirectory, "image")
	if err := vfs.Copy(vfs.Default, volume.ImagePath, imagePath); err != nil {
		t.Fatal(err)
	}
	mounttest.Mount(t, survivorPath, "-o", "loop", imagePath)
	return survivorPath
}

func restoreIntoEmptyDirectory(f *hostFixture, backupPath, path string) {
	f.requireSuccess(errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(backupPath))))
}

func restoreSubdirectories(f *hostFixture, backupPath, path string, names ...string) {
	for _, name := range names {
		restoreIntoEmptyDirectory(f, filepath.Join(backupPath, name), filepath.Join(path, name))
	}
}

func restoreWithoutIdentity(f *hostFixture, backupPath, path string) {
	restoreSubdirectories(f, backupPath, path, identity.IndexDirectory, identity.ShardDirectory, identity.BallastDirectory)
}

// restoreInPlace undoes a later boot, and keeps the inodes of the identity and of the index files that both states have.
func restoreInPlace(f *hostFixture, backupPath, path string) {
	f.restart()
	f.closeHost()
	restoreSubdirectories(f, backupPath, path, identity.ShardDirectory)
	sourcePath, indexPath := filepath.Join(backupPath, identity.IndexDirectory), filepath.Join(path, identity.IndexDirectory)
	names, sourceErr := vfs.Default.List(sourcePath)
	laterNames, err := vfs.Default.List(indexPath)
	f.requireSuccess(errors.Join(sourceErr, err))
	for _, name := range subtractNames(laterNames, names) {
		f.requireSuccess(os.Remove(filepath.Join(indexPath, name)))
	}
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(sourcePath, name))
		f.requireSuccess(errors.Join(err, os.WriteFile(filepath.Join(indexPath, name), content, 0o600)))
	}
}

func restoreShardFiles(f *hostFixture, backupPath, path string) {
	restoreSubdirectories(f, backupPath, path, identity.ShardDirectory)
}

func TestRestoredFilesSurviveAPowerLossAfterTheOpen(t *testing.T) {
	for name, testCase := range map[string]struct {
		objectCount int
		restore     func(f *hostFixture, backupPath, path string)
	}{
		"few_files": {3, restoreIntoEmptyDirectory}, "many_files": {200, restoreIntoEmptyDirectory}, "unchanged_identity": {3, restoreWithoutIdentity},
		"in_place": {3, restoreInPlace}, "only_shard_files": {3, restoreShardFiles},
	} {
		t.Run(name, func(t *testing.T) {
			mounttest.RunInNamespace(t, func(t *testing.T) {
				mountPoint, backupPath := t.TempDir(), t.TempDir()
				volume, path := mounttest.MountExt4(t, mountPoint, testVolumeBytes, 8192), filepath.Join(mountPoint, "disk")
				mounttest.MountTmpfs(t, backupPath, testVolumeBytes, 8192)
				f := newHostFixture(t, vfs.Default, path)
				f.openHost()
				f.startVoting()
				var writes []testWrite
				writeObjects := func(count int) {
					for range count {
						written := newWrite(fmt.Sprint(len(writes)), record.KindObject, uint64(1+len(writes)))
						f.requireSuccess(f.tryWriteLargeObject(written))
						writes = append(writes, written)
					}
				}
				writeObjects(testCase.objectCount)
				f.countKeys(keyspace.Record)
				f.closeHost()

				f.requireSuccess(os.CopyFS(backupPath, os.DirFS(path)))
				testCase.restore(f, backupPath, path)
				f.restart()
				writeObjects(1)

				survivorPath := cutPower(t, mountPoint, volume)
				f.closeHost()
				f.options.Paths = []string{filepath.Join(survivorPath, "disk")}
				f.restart()
				defer f.closeHost()
				for _, written := range writes {
					f.requireStored(written)
					requireEqual(t, "segment", f.readSegment(written, 0), "data")
				}
			})
		})
	}
}

func TestShardFileRestoredInPlaceSurvivesAPowerLoss(t *testing.T) {
	for name, subdirectory := range map[string]string{"whole_file_system": "", "subdirectory": "disk"} {
		t.Run(name, func(t *testing.T) {
			mounttest.RunInNamespace(t, func(t *testing.T) { requireEqual(t, "segment", readAfterInPlaceRestore(t, subdirectory), "data") })
		})
	}
}

// readAfterInPlaceRestore overwrites a shard file of a stopped disk in subdirectory of an ext4, starts the disk, cuts the
// power and returns the segment. No directory and no index file shows the write.
func readAfterInPlaceRestore(t *testing.T, subdirectory string) string {
	path := t.TempDir()
	volume := mounttest.MountExt4(t, path, testVolumeBytes, 8192)
	f := newHostFixture(t, vfs.Default, filepath.Join(path, subdirectory))
	f.openHost()
	f.startVoting()
	written := newWrite("key", record.KindObject, 1)
	f.requireSuccess(f.tryWriteLargeObject(written))
	shardPath := f.getDisk().shards.GetPath(0, written.getID(), 0)
	f.restart()
	f.closeHost()

	shardFile, err := os.OpenFile(shardPath, os.O_WRONLY|os.O_TRUNC, 0)
	f.requireSuccess(errors.Join(err, shardFile.Sync(), shardFile.Close()))
	shardFile, err = os.OpenFile(shardPath, os.O_WRONLY, 0)
	f.requireSuccess(err)
	_, err = shardFile.WriteString("data")
	f.requireSuccess(errors.Join(err, shardFile.Close()))
	f.restart()

	survivorPath := cutPower(t, path, volume)
	f.closeHost()
	f.options.Paths = []string{filepath.Join(survivorPath, subdirectory)}
	f.restart()
	defer f.closeHost()
	return f.readSegment(written, 0)
}

// A sync of a shared file system would delay each start by the writeback of other programs.
func TestOwnFilesDoNotCountAsCopied(t *testing.T) {
	f := newHostFixture(t, vfs.Default, filepath.Join(t.TempDir(), "disk"))
	f.openHost()
	f.startVoting()
	f.requireSuccess(f.tryWriteLargeObject(newWrite("key", record.KindObject, 1)))
	closed := f.getDisk()
	f.closeHost()
	names, err := vfs.Default.List(closed.getIndexPath())
	f.requireSuccess(err)
	requireEqual(t, "wasOpenedHere", closed.copies.WasOpenedHere(names), true)
	requireEqual(t, "SyncPaths of the changed paths", closed.fileSystem.SyncPaths(closed.copies.ListChangedPaths(names, closed.shards.ListGenerationPaths())), nil)
}
