package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"shardwalk/internal/disk/record"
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

func TestRestoredFilesSurviveAPowerLossAfterTheOpen(t *testing.T) {
	for name, testCase := range map[string]struct {
		objectCount   int
		keepsIdentity bool
	}{"few_files": {3, false}, "many_files": {200, false}, "unchanged_identity": {3, true}} {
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
				f.countKeys(keyspaceRecord)
				f.closeHost()

				f.requireSuccess(os.CopyFS(backupPath, os.DirFS(path)))
				if testCase.keepsIdentity {
					for _, name := range []string{identityFile, identityBackupFile} {
						f.requireSuccess(os.Remove(filepath.Join(backupPath, name)))
					}
					f.requireSuccess(errors.Join(os.RemoveAll(filepath.Join(path, indexDirectory)), os.RemoveAll(filepath.Join(path, shardDirectory)), os.RemoveAll(filepath.Join(path, ballastDirectory))))
				} else {
					f.requireSuccess(os.RemoveAll(path))
				}
				f.requireSuccess(os.CopyFS(path, os.DirFS(backupPath)))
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
