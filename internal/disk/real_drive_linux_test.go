package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/mounttest"
)

const testVolumeBytes = 64 << 20

// runOnVolumes runs body with one voting disk on each kind of file system. fill uses up its blocks or inodes as the superuser.
func runOnVolumes(t *testing.T, inodeCount int, body func(f *hostFixture, fill func(fileSize int))) {
	for _, kind := range []string{"tmpfs", "ext4", "ext4_unprivileged"} {
		t.Run(kind, func(t *testing.T) {
			mounttest.RunInNamespace(t, func(t *testing.T) {
				path, user := t.TempDir(), 0
				if kind == "tmpfs" {
					mounttest.MountTmpfs(t, path, testVolumeBytes, inodeCount)
				} else {
					mounttest.MountExt4(t, path, testVolumeBytes, inodeCount)
				}
				if kind == "ext4_unprivileged" {
					user = 12345
				}
				t.Cleanup(func() { _ = syscall.Seteuid(0) })
				if err := errors.Join(os.Chmod(filepath.Dir(path), 0o755), os.Chown(path, user, user), syscall.Setgroups(nil), syscall.Setegid(user), syscall.Seteuid(user)); err != nil {
					t.Skip(err)
				}
				if _, err := os.Stat(path); err != nil {
					t.Skip(err)
				}
				f := newHostFixture(t, vfs.Default, filepath.Join(path, "disk"))
				f.openHost()
				f.startVoting()
				body(f, func(fileSize int) {
					// Only this thread acts as the superuser.
					runtime.LockOSThread()
					defer runtime.UnlockOSThread()
					f.requireSuccess(syscall.Setfsuid(0))
					fillVolume(f, path, fileSize)
					f.requireSuccess(syscall.Setfsuid(user))
				})
			})
		})
	}
}

// fillVolume creates files until the file system refuses. ext4 returns some blocks after a sync, so it repeats that.
func fillVolume(f *hostFixture, path string, fileSize int) {
	for range 3 {
		var err error
		for err == nil {
			var file *os.File
			if file, err = os.CreateTemp(path, "filler"); err != nil {
				break
			}
			for size := 0; size < fileSize && err == nil; size += 4096 {
				_, err = file.Write(make([]byte, 4096))
			}
			f.requireSuccess(errors.Join(file.Sync(), file.Close()))
		}
		f.requireError(err, syscall.ENOSPC)
		time.Sleep(healthCheckInterval)
	}
}

// tryWriteObject stores a shard of up to 16 KiB as a payload, and a larger one as a file.
func (f *hostFixture) tryWriteObject(counter uint64, shardSize int) (testWrite, error) {
	if shardSize <= 16<<10 {
		written := newSizedWrite(fmt.Sprint(counter), counter, shardSize)
		return written, f.tryWrite(written)
	}
	written := newWrite(fmt.Sprint(counter), record.KindObject, counter)
	if err := f.tryWriteSegment(written, 0, 0, strings.Repeat("x", shardSize)); err != nil {
		return written, err
	}
	return written, f.tryWrite(written, diskapi.Segment{Size: int64(shardSize)})
}

// writeUntilFull goes on after a refusal, because a compaction or the file system may free space again.
func (f *hostFixture) writeUntilFull(shardSize int) (stored []testWrite) {
	counter := uint64(0)
	f.waitUntil("the disk is full", func() bool {
		for {
			counter++
			written, err := f.tryWriteObject(counter, shardSize)
			if err != nil {
				f.requireError(err, diskapi.ErrFull)
				return f.host.GetStatus()[0].IsFull
			}
			stored = append(stored, written)
		}
	})
	return stored
}

// requireDeletesFreeSpace deletes three of every four objects of a full disk, across a restart.
func (f *hostFixture) requireDeletesFreeSpace(stored []testWrite, fill func()) {
	const firstDeleteCounter = 1 << 20
	fill()
	f.write(stored[1].key.Name(), record.KindTombstone, firstDeleteCounter)
	f.closeHost()
	fill()
	f.restart()
	names, _ := f.scanNames(newFullScan())
	requireEqual(f, "listed records", len(names), len(stored))
	d := f.getDisk()
	for index, written := range stored {
		if index%4 != 0 {
			f.write(written.key.Name(), record.KindTombstone, firstDeleteCounter+uint64(index))
		}
	}
	f.waitUntil("the disk has space again", func() bool {
		for _, written := range stored {
			d.shards.ShortenDeadlines([]diskapi.Change{{Record: written.record}}, time.Now().Add(-time.Hour))
		}
		return f.tryWrite(newWrite("new", record.KindObject, 2*firstDeleteCounter)) == nil
	})
	for index := 0; index < len(stored); index += 4 {
		f.requireStored(stored[index])
	}
	f.requireSuccess(d.guard.GetFailure())
}

func TestDeletesFreeSpaceAfterAnotherProgramTookTheReserve(t *testing.T) {
	t.Parallel()
	for _, shardSize := range []int{10 << 10, 200 << 10} {
		t.Run(fmt.Sprint(shardSize), func(t *testing.T) {
			runOnVolumes(t, 4096, func(f *hostFixture, fill func(int)) {
				f.requireDeletesFreeSpace(f.writeUntilFull(shardSize), func() { fill(testVolumeBytes) })
			})
		})
	}
}

// The objects are empty and have long keys, so that only a purge and a compaction free their space.
func TestFullDiskCompactsItsIndex(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		path, counter := t.TempDir(), uint64(0)
		mounttest.MountTmpfs(t, path, 32<<20, 1024)
		f := newHostFixture(t, vfs.Default, filepath.Join(path, "disk"))
		f.openHost()
		f.startVoting()
		var names []string
		for len(names) < 4000 {
			var name strings.Builder
			for name.Len() < 900 {
				name.WriteString(rand.Text())
			}
			counter, names = counter+1, append(names, name.String())
			// During a compaction, the ballast is sized for its input and its output, so the disk may be full for a moment.
			written := newWrite(name.String(), record.KindObject, counter)
			f.waitUntil("the disk takes a write", func() bool {
				err := f.tryWrite(written)
				if err != nil {
					f.requireError(err, diskapi.ErrFull)
				}
				return err == nil
			})
		}
		d := f.getDisk()
		f.waitUntil("the ballast covers a compaction", func() bool { return d.space.CountLargeFiles() >= 9 })
		fillVolume(f, path, testVolumeBytes)
		for index, name := range names {
			counter++
			f.waitUntil("the disk takes a delete", func() bool {
				err := f.tryWrite(newWrite(name, record.KindTombstone, counter))
				if err != nil || index == len(names)-1 {
					// A refused purge is repeated.
					_, _ = d.mutate(t.Context(), func(b *batch) error { return b.applyStep(&diskapi.AdvanceRequest{Floor: counter - 1}) })
					_, _ = d.dropTombstones(t.Context(), 0)
				}
				return err == nil
			})
		}
		f.waitUntil("the tables are small", func() bool {
			_, err := d.dropTombstones(t.Context(), 0)
			return err == nil && f.measureFiles(indexfs.TableSuffix) < 2<<20
		})
		f.requireSuccess(d.guard.GetFailure())
	})
}

func TestDiskWithoutInodesIsFull(t *testing.T) {
	t.Parallel()
	runOnVolumes(t, 1280, func(f *hostFixture, fill func(int)) {
		stored := f.writeUntilFull(17 << 10)
		if usage := f.getDisk().space.GetUsage(); usage.AvailableBytes < 2*space.ComputeReserve(usage.TotalBytes) || usage.AvailableInodes == 0 {
			f.Fatalf("expected free bytes and only the reserved inodes, actual %+v", usage)
		}
		f.requireDeletesFreeSpace(stored, func() { fill(0) })
	})
}

func TestScrubFindsDamageUnderThePageCache(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		path := t.TempDir()
		volume := mounttest.MountExt4(t, path, testVolumeBytes, 1024)
		f := newHostFixture(t, vfs.Default, path)
		f.openHost()
		f.startVoting()
		small, large := newSizedWrite("text of a table", 1, 1<<10), newWrite("large", record.KindObject, 2)
		f.requireSuccess(f.tryWriteSegment(large, 0, 0, "text of a file"))
		f.requireSuccess(errors.Join(f.tryWrite(small), f.tryWrite(large, diskapi.Segment{Size: 14})))
		f.countKeys(keyspace.Record)
		damageAndVerify := func(text string) (damage string) {
			content, err := os.ReadFile(volume.ImagePath)
			f.requireSuccess(err)
			device, err := os.OpenFile(volume.ImagePath, os.O_WRONLY, 0)
			f.requireSuccess(err)
			defer device.Close()
			for end := bytes.LastIndex(content, []byte(text)); end >= 0; end = bytes.LastIndex(content[:end], []byte(text)) {
				_, err = device.WriteAt([]byte("?"), int64(end))
				f.requireSuccess(err)
			}
			damage, err = f.host.VerifyIndex(t.Context(), layout.DiskID{}, skipThrottle)
			f.requireSuccess(err)
			return damage
		}
		requireEqual(t, "damage of the index", damageAndVerify("shard 1shard")+damageAndVerify("text of a file"), "")
		requireEqual(t, "first byte of the payload", mustCall(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: small.getID()}).Shard[0], '?')
		requireEqual(t, "shard file", f.readSegment(large, 0), "?ext")
		if damageAndVerify("text of a table") == "" {
			t.Error("the scrub missed the damaged table")
		}
	})
}

func TestUnmountedDriveWithoutARecordStaysOffline(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		root, err := filepath.EvalSymlinks(t.TempDir())
		path, fstab := filepath.Join(root, "drive 1"), filepath.Join(root, "fstab")
		f := newHostFixture(t, vfs.NewMem(), path)
		f.options.FS, f.options.StateDirectory = vfs.Default, filepath.Join(root, "state")
		content := fmt.Sprintf("#/dev/sdb %s ext4\n/dev/sdc %[1]s/drive\\0401/ ext4 nofail 0 2\n", root)
		f.requireSuccess(errors.Join(err, os.Mkdir(path, drive.DirectoryMode), os.WriteFile(fstab, []byte(content), 0o600)))
		if err := syscall.Mount(fstab, fstabPath, "", syscall.MS_BIND, ""); err != nil {
			t.Skip(err)
		}
		f.openHost()
		defer f.closeHost()
		f.requireError(f.host.GetStatus()[0].Err, identity.ErrRefused)
		mounttest.MountTmpfs(t, path, testVolumeBytes, 1024)
		f.waitUntil("the disk is online", func() bool { return f.host.GetStatus()[0].Err == nil })
	})
}

func TestDirectoryUnderAnUnmountedDriveIsNeitherFormattedNorOpened(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		root, err := filepath.EvalSymlinks(t.TempDir())
		path, fstab := filepath.Join(root, "drive"), filepath.Join(root, "fstab")
		f := newHostFixture(t, vfs.Default, path)
		f.options.StateDirectory = filepath.Join(root, "state")
		f.requireSuccess(errors.Join(err, os.WriteFile(fstab, fmt.Appendf(nil, "/dev/sdc %s/other ext4 nofail 0 2\n", root), 0o600)))
		if err := syscall.Mount(fstab, fstabPath, "", syscall.MS_BIND, ""); err != nil {
			t.Skip(err)
		}
		f.requireError(Format(vfs.Default, filepath.Join(root, "other", "disk"), testClusterID, layout.DiskID{}), identity.ErrRefused)

		mounttest.MountTmpfs(t, path, testVolumeBytes, 1024)
		f.openHost()
		f.requireSuccess(f.host.GetStatus()[0].Err)
		f.waitUntil("the mount point is recorded", func() bool {
			recorded, _ := f.host.readMountRecord(f.host.directories[0])
			return recorded == path
		})
		f.closeHost()
		mounttest.Unmount(t, path)
		f.openHost()
		f.requireError(f.host.GetStatus()[0].Err, identity.ErrRefused)
	})
}
