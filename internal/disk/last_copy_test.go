package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/restore"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

// runKilledBoots leaves the files of a process that was killed in the last boot, whose journal has addedSegmentCount more
// segments after the checkpoint. It returns the writes of that boot.
func (f *backupFixture) runKilledBoots(bootCount, addedSegmentCount int) (writes []testWrite) {
	f.runBoots(bootCount - 1)
	time.Sleep(time.Second)
	f.openHost()
	f.startVoting()
	for index := range addedSegmentCount + 1 {
		if index > 0 {
			f.mutate(func(b *batch) { f.requireSuccess(b.journal.AddSegment(b.sequence, minSegmentSize)) })
		}
		f.counter += 2
		writes = append(writes, f.write(fmt.Sprint("key", f.counter), record.KindObject, f.counter))
	}
	f.closeHost()
	f.removeIndexFiles(f.memory, restore.FileListName, "stopped-")
	time.Sleep(time.Second)
	return writes
}

// restoreRefreshedBackup restores a backup that has the files of a replaced drive below those of its killed successor.
func restoreRefreshedBackup(t *testing.T, bootCount, addedSegmentCount int) (f *backupFixture, replacedWrites, writes []testWrite) {
	f = newBackupFixture(t)
	replacedWrites = f.runKilledBoots(3, 5)
	f.copyTree(f.memory, f.backup)
	f.emptyDirectory()
	writes = f.runKilledBoots(bootCount, addedSegmentCount)
	f.copyTree(f.memory, f.backup)
	f.emptyDirectory()
	f.copyTree(f.backup, f.memory)
	return f, replacedWrites, writes
}

func (f *backupFixture) requireLastCopy(replacedWrites, writes []testWrite) {
	f.Helper()
	f.openHost()
	f.restart()
	for _, written := range writes {
		f.requireStored(written)
	}
	for _, written := range replacedWrites {
		f.requireStored(testWrite{key: written.key})
	}
	f.closeHost()
}

func TestBackupThatWasRefreshedAfterAReplacementAndAKillOpens(t *testing.T) {
	t.Parallel()
	for bootCount := 1; bootCount <= 6; bootCount++ {
		for _, addedSegmentCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("%d boots, %d segments", bootCount, addedSegmentCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f, replacedWrites, writes := restoreRefreshedBackup(t, bootCount, addedSegmentCount)
					f.requireLastCopy(replacedWrites, writes)
				})
			})
		}
	}
}

func TestSelectionOfTheLastCopySurvivesACrashAtEveryOperation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, replacedWrites, writes := restoreRefreshedBackup(t, 1, 2)
		memory, survivors := f.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), make(chan *vfs.MemFS, 10000)
		time.Sleep(time.Second)
		f.options.FS = cloneBeforeEachWrite(memory, survivors)
		f.openHost()
		f.requireSuccess(f.host.GetStatus()[0].Err)
		f.closeHost()
		close(survivors)
		for survivor := range survivors {
			time.Sleep(time.Second)
			f.options.FS = survivor
			f.requireLastCopy(replacedWrites, writes)
		}
	})
}

// Pebble would select the index of the replaced drive.
func TestTwoCopiesAreRefusedWhileTheManifestTailIsUnreadable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, replacedWrites, writes := restoreRefreshedBackup(t, 1, 0)
		damaged := damagefs.New(f.memory)
		f.requireSuccess(damaged.Apply(damagefs.Unreadable, f.memory.PathJoin(f.indexPath, indexfs.ManifestTailName), 0, 1))
		f.options.FS, f.options.DiscardsNeedQuorum = damaged, true
		f.requireRefusal()
		f.options.FS = f.memory
		f.requireLastCopy(replacedWrites, writes)
	})
}

func TestTwoCopiesWithoutAManifestTailAreHealed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, replacedWrites, _ := restoreRefreshedBackup(t, 1, 0)
		f.writeFile(f.memory.PathJoin(f.indexPath, indexfs.ManifestTailName), []byte("damage"))
		f.openHost()
		defer f.closeHost()
		time.Sleep(4 * time.Second)
		requireEqual(f, "WasComplete", f.getDisk().GetState().WasComplete, false)
		f.startVoting()
		f.requireStored(testWrite{key: replacedWrites[0].key})
	})
}

func TestTwoCopiesWithAManifestTailThatStaysUnreadableAreHealed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, replacedWrites, _ := restoreRefreshedBackup(t, 1, 0)
		damaged := damagefs.New(f.memory)
		f.requireSuccess(damaged.Apply(damagefs.Unreadable, f.memory.PathJoin(f.indexPath, indexfs.ManifestTailName), 0, 1))
		f.options.FS, f.options.DiscardsNeedQuorum = damaged, true
		f.openHost()
		defer f.closeHost()
		f.host.SetQuorumCheck(func(context.Context, layout.SetIndex) error { return nil })
		time.Sleep(readErrorTimeout - time.Second)
		f.requireError(f.host.GetStatus()[0].Err, errFaulted)
		time.Sleep(2 * readErrorTimeout)
		requireEqual(f, "WasComplete", f.getDisk().GetState().WasComplete, false)
		f.startVoting()
		f.requireStored(testWrite{key: replacedWrites[0].key})
	})
}

// The replaced drive ran a release before 0.3.0, which wrote no bound. Pebble would select its index.
func TestCopiesWithoutAMarkerBoundOrAManifestTailAreFaulted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _, _ := restoreRefreshedBackup(t, 1, 0)
		f.removeIndexFiles(f.memory, restore.MarkerBoundPrefix, indexfs.ManifestTailName)
		f.options.DiscardsNeedQuorum = true
		f.openHost()
		defer f.closeHost()
		if err := f.host.GetStatus()[0].Err; !errors.Is(err, errFaulted) || !strings.Contains(err.Error(), "two copies") {
			t.Errorf("expected the disk to be faulted before it opens either index, actual %v", err)
		}
	})
}

// Releases before 0.3.0 wrote no bound, so only the tail shows that the markers belong to two indexes.
func TestCopiesWithoutAMarkerBoundWaitForTheManifestTail(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, replacedWrites, writes := restoreRefreshedBackup(t, 1, 0)
		names, err := f.memory.List(f.indexPath)
		f.requireSuccess(err)
		for _, name := range names {
			if strings.HasPrefix(name, restore.MarkerBoundPrefix) {
				f.requireSuccess(f.memory.Remove(f.memory.PathJoin(f.indexPath, name)))
			}
		}
		damaged := damagefs.New(f.memory)
		f.requireSuccess(damaged.Apply(damagefs.Unreadable, f.memory.PathJoin(f.indexPath, indexfs.ManifestTailName), 0, 1))
		f.options.FS, f.options.DiscardsNeedQuorum = damaged, true
		f.openHost()
		time.Sleep(4 * time.Second)
		if status := fmt.Sprintf("%+v", f.host.GetStatus()); !strings.Contains(status, indexfs.ManifestTailName) {
			t.Errorf("expected the disk to wait for its %s instead of opening an index, actual %s", indexfs.ManifestTailName, status)
		}
		f.closeHost()
		f.options.FS = f.memory
		f.requireLastCopy(replacedWrites, writes)
	})
}

func TestMarkerTimesShowABackupOfAnEarlierReleaseOverItsOriginal(t *testing.T) {
	const earlierName, lastName = "marker.manifest.000001.MANIFEST-000001", "marker.manifest.000002.MANIFEST-000005"
	backupTimes := map[string]time.Time{earlierName: time.Unix(1000, 0), lastName: time.Unix(2000, 0)}
	type creation struct {
		name   string
		isCopy bool
	}
	for name, testCase := range map[string]struct {
		creations []creation
		expected  error
	}{
		"extracted over its original":   {[]creation{{lastName, false}, {earlierName, true}}, identity.ErrRefused},
		"a crash":                       {[]creation{{earlierName, false}, {lastName, false}}, nil},
		"a crash after a restore":       {[]creation{{earlierName, true}, {lastName, false}}, nil},
		"refreshed in place":            {[]creation{{lastName, true}, {earlierName, true}}, nil},
		"refreshed, and times not kept": {[]creation{{lastName, false}, {earlierName, false}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f, directory := &hostFixture{TB: t}, t.TempDir()
			indexPath := filepath.Join(directory, identity.IndexDirectory)
			f.requireSuccess(os.Mkdir(indexPath, drive.DirectoryMode))
			var previous restore.FileTimes
			for _, created := range testCase.creations {
				path := filepath.Join(indexPath, created.name)
				f.waitUntil("the file system's clock has advanced", func() bool {
					f.requireSuccess(errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, fs.ModePerm)))
					times, err := restore.ReadFileTimes(vfs.Default, path)
					f.requireSuccess(err)
					return times.Creation.After(previous.Creation) && times.Creation.After(previous.Modification)
				})
				if created.isCopy {
					f.requireSuccess(os.Chtimes(path, time.Time{}, backupTimes[created.name]))
				}
				var err error
				previous, err = restore.ReadFileTimes(vfs.Default, path)
				f.requireSuccess(err)
			}
			for _, formatVersion := range []int{1, 2} {
				f.requireError(restore.CheckIdentityVersion(vfs.Default, directory, &identity.Identity{FormatVersion: formatVersion}), testCase.expected)
			}
		})
	}
}
