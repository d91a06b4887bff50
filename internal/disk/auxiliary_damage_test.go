package disk

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

// damagedEntriesFS fails every lookup of inodePaths, and every listing of blockPaths and lookup in them. The damage moves with a renamed directory.
type damagedEntriesFS struct {
	vfs.FS
	inodePaths, blockPaths []string
}

func (f *damagedEntriesFS) injectError(operation errorfs.Op) error {
	isBelow := func(directory string) bool { return strings.HasPrefix(operation.Path, directory+"/") }
	switch {
	case slices.Contains(f.inodePaths, operation.Path), slices.ContainsFunc(f.inodePaths, isBelow), slices.ContainsFunc(f.blockPaths, isBelow):
		if operation.Kind == errorfs.OpRemove {
			return &fs.PathError{Op: "remove", Path: operation.Path, Err: syscall.EBADMSG}
		}
		return &fs.PathError{Op: "open", Path: operation.Path, Err: syscall.EBADMSG}
	case operation.Kind == errorfs.OpList && slices.Contains(f.blockPaths, operation.Path):
		return &fs.PathError{Op: "readdirent", Path: operation.Path, Err: syscall.EIO}
	}
	return nil
}

func (f *damagedEntriesFS) Rename(oldPath, newPath string) error {
	if err := f.injectError(errorfs.Op{Kind: errorfs.OpRename, Path: newPath}); err != nil {
		return err
	}
	for _, paths := range [][]string{f.inodePaths, f.blockPaths} {
		for index, path := range paths {
			if rest, isMoved := strings.CutPrefix(path+"/", oldPath+"/"); isMoved {
				paths[index] = strings.TrimSuffix(newPath+"/"+rest, "/")
			}
		}
	}
	return f.FS.Rename(oldPath, newPath)
}

// newDamagedEntriesFixture returns a stopped disk with one object. An element of inodeNames or blockNames is a prefix of entries of the disk or its index.
func newDamagedEntriesFixture(t *testing.T, inodeNames, blockNames []string) *hostFixture {
	f, limited := startSmallDriveFixture(t)
	f.write("a", record.KindObject, 1)
	f.countKeys(keyspace.Record)
	f.closeHost()
	findPaths := func(names []string) (paths []string) {
		for _, name := range names {
			if strings.HasPrefix(name, identity.EntryPrefix) {
				paths = append(paths, "/disk/"+name)
			} else {
				paths = append(paths, f.listIndexFiles(name)[0])
			}
		}
		return paths
	}
	damaged := &damagedEntriesFS{FS: limited, inodePaths: findPaths(inodeNames), blockPaths: findPaths(blockNames)}
	f.options.FS, f.options.DiscardsNeedQuorum = errorfs.Wrap(damaged, errorfs.InjectorFunc(damaged.injectError)), true
	return f
}

// checkStableBoot opens the disk in a set with a quorum, and returns an error unless one boot lasts from openTimeout on.
func (f *hostFixture) checkStableBoot(openTimeout time.Duration) error {
	f.openHost()
	f.host.SetQuorumCheck(func(context.Context, layout.SetIndex) error { return nil })
	time.Sleep(openTimeout)
	if err := f.host.GetStatus()[0].Err; err != nil {
		return fmt.Errorf("the disk is offline: %w", err)
	}
	d := f.getDisk()
	time.Sleep(time.Minute)
	return d.guard.GetFailure()
}

func TestDamagedAuxiliaryEntryDoesNotKeepADiskOffline(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		inodeNames, blockNames []string
		keepsRecords           bool
	}{
		"inode of the identity":        {[]string{identity.FileName}, nil, true},
		"inode of its backup":          {[]string{identity.BackupFileName}, nil, true},
		"inode of the ballast":         {[]string{identity.BallastDirectory}, nil, true},
		"block of the ballast":         {nil, []string{identity.BallastDirectory}, true},
		"inode of the format marker":   {[]string{"marker.format-version"}, nil, true},
		"inode of the stop marker":     {[]string{"stopped-"}, nil, false},
		"inode of a journal segment":   {[]string{"journal-"}, nil, false},
		"block of the index directory": {nil, []string{identity.IndexDirectory}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newDamagedEntriesFixture(t, testCase.inodeNames, testCase.blockNames)
				f.requireSuccess(f.checkStableBoot(2 * time.Minute))
				requireEqual(t, "WasComplete", f.getDisk().GetState().WasComplete, testCase.keepsRecords)
				requireEqual(t, "number of small ballast files", f.getDisk().space.CountSmallFiles(), space.SmallBallastCount)
				f.closeHost()
				// No later start waits for what the quarantine has kept.
				f.requireSuccess(f.checkStableBoot(time.Second))
			})
		})
	}
}

func TestUnreadableIdentityFilesAreRestoredOnlyFromAnIntactIndex(t *testing.T) {
	t.Parallel()
	for _, hasIndex := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			stored := f.write("a", record.KindObject, 1)
			f.closeHost()
			damaged := damagefs.New(memory)
			for _, name := range []string{identity.FileName, identity.BackupFileName} {
				f.requireSuccess(damaged.Apply(damagefs.Unreadable, "/disk/"+name, 0, 1))
			}
			if f.options.FS = damaged; hasIndex {
				f.restart()
				f.requireStored(stored)
				return
			}
			f.removeManifest()
			before := memory.String()
			f.requireError(f.checkReopening(0), syscall.EIO)
			requireEqual(t, "files", memory.String(), before)
		})
	}
}

func TestConversionThatSkippedTheFirstIdentityFileIsNoMixOfCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		f.closeHost()
		converted := f.readFile("/disk/" + identity.BackupFileName)
		f.setIdentityVersion(memory, 2)
		f.writeFile("/disk/"+identity.BackupFileName, converted)
		f.restart()
		f.requireRefusalByEarlierReleases()
	})
}

func TestKnownBugDamagedInodesKeepADiskOffline(t *testing.T) {
	t.Parallel()
	for name, inodeNames := range map[string][]string{"index directory": {identity.IndexDirectory}, "both identity files": {identity.FileName, identity.BackupFileName}} {
		t.Run(name, func(t *testing.T) {
			reproduceBug(t, "volumes-3", func(t *testing.T) error {
				return newDamagedEntriesFixture(t, inodeNames, nil).checkStableBoot(2 * time.Minute)
			})
		})
	}
}
