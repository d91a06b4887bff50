package disk

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

// lastReleasedVersion is the highest format version that release 0.3.2 opens.
const lastReleasedVersion = 4

func (f *hostFixture) setIdentityVersion(fileSystem vfs.FS, formatVersion int) {
	old := identity.New(f.options.ClusterID, layout.DiskID{})
	old.FormatVersion = formatVersion
	old.Checksum = old.ComputeChecksum()
	f.requireSuccess(identity.Write(fileSystem, "/disk", old))
}

func (f *hostFixture) requireRefusalByEarlierReleases() {
	f.Helper()
	found, err := identity.Inspect(f.options.FS, "/disk", f.options.ClusterID, readIndexIdentity)
	f.requireSuccess(err)
	requireEqual(f, "both identity files have a later version", found.HasBothCopies && found.Identity.FormatVersion > lastReleasedVersion, true)
}

func TestEarlierReleasesRefuseAConvertedDisk(t *testing.T) {
	t.Parallel()
	for release, formatVersion := range map[string]int{"0.3.0": 3, "0.3.2": lastReleasedVersion} {
		checkRefusalAfterConversion(t, release, formatVersion)
	}
}

func checkRefusalAfterConversion(t *testing.T, release string, formatVersion int) {
	for _, isFaulted := range []bool{false, true} {
		options, memory := loadReleaseDisk(t, release, formatVersion)
		synctest.Test(t, func(t *testing.T) {
			f := &hostFixture{TB: t, options: options}
			defer f.closeHost()
			if f.options.FS, f.options.DiscardsNeedQuorum = memory, true; isFaulted {
				f.removeManifest()
			}
			f.openHost()
			requireEqual(t, "the disk is faulted", errors.Is(f.host.GetStatus()[0].Err, errFaulted), isFaulted)
			f.requireRefusalByEarlierReleases()
		})
	}
}

// The drive has only the ballast files that an open needs, and freed blocks go to the superuser.
func TestExhaustedDiskOfVersion3MigratesWithItsLastBallastFiles(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options, memory := loadReleaseDisk(t, "0.3.0", 3)
	survivors := make(chan *vfs.MemFS, 10000)
	openExhaustedDisk := func(fileSystem vfs.FS, prepare func(*hostFixture)) (content string) {
		synctest.Test(t, func(t *testing.T) {
			f, limited := &hostFixture{TB: t, options: options}, damagefs.New(fileSystem)
			defer f.closeHost()
			f.options.FS = limited
			prepare(f)
			f.openHost()
			content = f.describeContent()
			f.requireRefusalByEarlierReleases()
		})
		return content
	}
	expected := openExhaustedDisk(memory.CrashClone(vfs.CrashCloneCfg{}), func(*hostFixture) {})
	actual := openExhaustedDisk(cloneBeforeEachWrite(memory, survivors), func(f *hostFixture) {
		limited := f.options.FS.(*damagefs.FS)
		directory := "/disk/" + identity.BallastDirectory
		f.requireSuccess(errors.Join(limited.RemoveAll(directory), limited.MkdirAll(directory, drive.DirectoryMode)))
		for number := range space.SmallBallastCount / 4 {
			file, err := limited.OpenReadWrite(fmt.Sprintf("%s/%d-%d", directory, space.SmallBallastSize, number), vfs.WriteCategoryUnspecified)
			f.requireSuccess(err)
			f.requireSuccess(errors.Join(file.Preallocate(0, space.SmallBallastSize), file.Close()))
		}
		f.requireSuccess(limited.SetCapacity(smallDriveBytes, -smallDriveBytes))
	})
	requireEqual(t, "the content equals that with free space", actual == expected, true)
	close(survivors)
	for survivor := range survivors {
		requireEqual(t, "the content after a crash is equal", openExhaustedDisk(survivor, func(*hostFixture) {}) == expected, true)
	}
}

// A disk that has lost state is not ready while an absent disk may have committed an interrupted write.
func TestMigrationDoesNotMakeADiskCountAsACopy(t *testing.T) {
	t.Parallel()
	for _, isCopied := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			f.write("a", record.KindObject, 1)
			f.setIdentityVersion(memory, lastReleasedVersion)
			f.mutate(func(b *batch) { b.editState().DirectoryStamp = b.disk.readDirectoryStamp() })
			f.closeHost()
			if time.Sleep(time.Second); isCopied {
				f.setIdentityVersion(memory, lastReleasedVersion)
			}
			time.Sleep(time.Second)
			f.openHost()
			f.closeHost()
			f.openHost()
			f.requireSuccess(f.host.FinishCatchUp(t.Context(), new(f.newStep(nil)), 0, nil))
			requireEqual(t, "HasLostState", f.getDisk().view.Load().state.HasLostState, isCopied)
		})
	}
}

func TestDiskOfVersion3MigratesWithoutRoomInItsJournal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, limited := startSmallDriveFixture(t)
		time.Sleep(time.Second)
		f.mutate(func(b *batch) { b.editState().FormatVersion = 3 })
		f.setIdentityVersion(limited, 3)
		f.requireSuccess(limited.SetCapacity(smallDriveBytes, -smallDriveBytes))
		var err error
		for counter := uint64(0); err == nil; synctest.Wait() {
			counter++
			_, err = f.getDisk().mutate(t.Context(), func(b *batch) error {
				b.setMetadata(newIncompressibleName(counter, 1000), nil)
				return nil
			})
		}
		f.requireError(err, diskapi.ErrFull)
		f.closeHost()
		f.openHost()
		requireEqual(t, "format version of the index", f.getDisk().view.Load().state.FormatVersion, identity.FormatVersion)
		f.requireRefusalByEarlierReleases()
	})
}
