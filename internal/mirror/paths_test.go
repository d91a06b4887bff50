package mirror

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/storage"
)

func TestKeysThatCannotBeFilesFailAlone(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		valid := contents{"both/a": "1", "both/b": "1", "both-1": "1", "empty/": "", "d/.shardwalk/x": "1", "..a": "1", strings.Repeat("n", 255): "1", `a\b`: "1"}
		invalid := []string{
			"../escape", "d/../../escape", "./a", "d/.", "d/..", "a//b", "/absolute", "/", "nul\x00", strings.Repeat("n", 256), "content/", "both", "",
			".shardwalk", ".shardwalk/lock",
		}
		f.source.write(valid)
		for _, name := range invalid {
			f.source.write(contents{name: "1"})
		}
		f.destination.write(contents{"extra": "1"})
		valid["extra"], f.options.Deletes = "1", true
		for range 2 {
			f.expectFailure("15 of the keys failed, so nothing is deleted")
			f.expectEvents(Failed, invalid...)
			f.destination.expect(valid)
		}
		if siblings, _ := os.ReadDir(filepath.Dir(f.destination.path)); len(siblings) != 1 {
			f.Fatalf("the destination has the siblings %v", siblings)
		}
	})
}

func TestFileNamesThatCannotBeKeysFailAlone(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		long := strings.Repeat(strings.Repeat("n", 204)+"/", 4) + strings.Repeat("n", 202)
		f.source.write(contents{"latin\xe9": "1", long: "1", long[1:]: "1"})
		f.expectFailure("2 of the keys failed")
		f.destination.expect(contents{long[1:]: "1"})
	})
}

func TestOwnDirectoryIsNeitherUploadedNorDeleted(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		f.source.write(contents{".shardwalk/lock": "1", "a": "1"})
		f.destination.write(contents{".shardwalk/key": "1"})
		f.options.Deletes = true
		f.sync()
		f.destination.expect(contents{".shardwalk/key": "1", "a": "1"})
	})
}

func TestSymbolicLinksInTheDestinationAreNotFollowed(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		outside, untouched := f.newSide("outside", true), contents{"file": "outside"}
		outside.write(untouched)
		f.requireSuccess(os.Symlink(outside.path, f.destination.path+"/.shardwalk"))
		f.expectFailure("no symbolic link")
		f.destination.remove(".shardwalk")
		for name, target := range map[string]string{"directory": outside.path, "extra": outside.path, "file": outside.path + "/file"} {
			f.requireSuccess(os.Symlink(target, f.destination.path+"/"+name))
		}
		f.source.write(contents{"directory/file": "1", "directory/new/file": "1", "file": "1"})
		f.expectFailure("2 of the keys failed")
		f.destination.expect(contents{"directory": "-> " + outside.path, "extra": "-> " + outside.path, "file": "1"})
		f.options.Deletes = true
		f.sync()
		f.destination.expect(f.source.read())
		outside.expect(untouched)
	})
}

func TestSpecialFilesInTheSourceFailUnlessExcludedAndProtectTheirNames(t *testing.T) {
	runInDirections(t, []string{up, local}, func(f *fixture) {
		kept := contents{"a": "1", "fifo": "1", "link/x": "1"}
		f.destination.write(kept)
		f.destination.write(contents{"link-1": "1", "link0": "1"})
		before := f.destination.read()
		f.source.write(contents{"a": "1"})
		f.requireSuccess(errors.Join(os.Symlink(f.TempDir(), f.source.path+"/link"), os.Symlink("a", f.source.path+"/alias")))
		f.requireSuccess(unix.Mkfifo(f.source.path+"/fifo", 0o666))
		f.options.Deletes = true
		for _, f.options.Mode = range []Mode{Check, DryRun, Write} {
			f.expectFailure("3 of the keys failed")
			f.expectEvents(Failed, "alias", "fifo", "link")
			f.destination.expect(before)
		}
		f.options.Exclude = []string{"alias", "fifo", "link/"}
		f.sync()
		f.destination.expect(kept)
	})
}

func TestLinkToADirectoryFailsIfAPatternMaySelectANameInIt(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		f.source.write(contents{"p1/a.bam": "1", "p2/a.bam": "1"})
		f.requireSuccess(errors.Join(os.Symlink(f.TempDir(), f.source.path+"/p2/run"), os.Symlink("a.bam", f.source.path+"/p2/latest")))
		for _, pattern := range []string{"*.bam", "p2/run/lane1/*.bam", "p?/**/*.bam"} {
			f.options.Include = []string{pattern}
			f.expectFailure("1 of the keys failed")
			f.expectEvents(Failed, "p2/run")
		}
		f.options.Include = []string{"p1/*.bam"}
		f.sync()
		f.options.Include, f.options.Exclude = []string{"*.bam"}, []string{"p2/run"}
		f.sync()
	})
}

func TestStateOfASubdirectoryIsNeitherCopiedNorDeleted(t *testing.T) {
	runInDirections(t, []string{up, local}, func(f *fixture) {
		f.source.write(contents{"p1/a": "1", "p1/.shardwalk/lock": "", "p1/.shardwalk/v1-0000000000000000.run": "1", "p1/.shardwalk/staging/0/1": "1", "p1/.shardwalk/notes": "1"})
		f.destination.write(contents{"p2/.shardwalk/lock": ""})
		f.options.Deletes = true
		f.sync()
		f.destination.expect(contents{"p1/a": "1", "p1/.shardwalk/notes": "1", "p2/.shardwalk/lock": ""})

		before := f.destination.read()
		f.options.System = faultySystem{f.options.System, func(operation, name string) error {
			if operation == "list" && filepath.Base(name) == directory.OwnName { // It is that of another user.
				return unix.EACCES
			}
			return nil
		}}
		f.sync()
		f.destination.expect(before)
	})
}

// plainSystem has no extended attributes.
type plainSystem struct{ directory.System }

func (plainSystem) GetAttribute(int, string) (bool, error) { return false, unix.ENOTSUP }

func (plainSystem) SetAttribute(int, string, bool) error { return unix.ENOTSUP }

// readOnlyAttributeSystem is a mount that refuses to write extended attributes.
type readOnlyAttributeSystem struct{ directory.System }

func (readOnlyAttributeSystem) SetAttribute(int, string, bool) error { return unix.EACCES }

func TestMarkerIsADirectoryWhereAttributesAreRefused(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(contents{"marked/": "", "marked/a": "1"})
		f.options.System = readOnlyAttributeSystem{f.options.System}
		f.sync()
		for _, f.options.Mode = range []Mode{Write, Check} {
			f.expectIdleSync()
		}
	})
}

func TestRestoreHasTheMarkersOfDirectoriesWithEntries(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		if err := unix.Setxattr(f.destination.path, "user.test", []byte("1"), 0); err != nil || runtime.GOOS != "linux" {
			f.Skip("no extended attributes: ", err)
		}
		original, backup := f.source, f.destination
		expectRestore := func() {
			f.Helper()
			for _, f.destination = range []*testSide{backup, f.newSide("second", true), f.newSide("destination", false)} {
				f.sync()
				f.expectIdleSync()
				f.source = f.destination
			}
			f.destination.expect(original.read())
			f.source = original
		}
		f.options.Deletes = true
		backup.write(contents{"old/a": "1"})
		original.write(contents{"empty/": "", "marked/": "", "marked/a": "1", "plain/a": "1", "old/": "", "old/a": "1", "gone/": "", "gone/d/": "", "gone/d/a": "1"})
		expectRestore()
		original.remove("marked/", "gone/", "gone/d/", "gone/d/a")
		original.write(contents{"empty/a": "1"})
		expectRestore()
	})
}

func TestDirectoryMarkersSurviveARoundTrip(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.options.System = plainSystem{f.options.System}
		objects := contents{"": "", "empty/": "", "marked/": "", "marked/a": "1", "plain/a": "1", "top": "1"}
		f.source.write(objects)
		f.options.Deletes = true
		f.sync()
		f.destination.expect(contents{"empty/": "", "marked/a": "1", "plain/a": "1", "top": "1"})
		f.expectIdleSync()
		f.source, f.destination = f.destination, f.source
		f.expectIdleSync()
		f.source, f.destination = f.destination, f.source

		f.source.remove("empty/", "marked/a", "plain/a")
		f.sync()
		f.destination.expect(contents{"marked/": "", "top": "1"})
		f.source.remove("marked/")
		f.source.write(contents{"marked/b": "1"})
		f.sync()
		f.expectEvents(Deleted)
	})
}

func TestReplacedFileStaysPrivate(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.destination.write(contents{"a": "1"})
		f.source.write(contents{"a": "2"})
		f.requireSuccess(os.Chmod(f.destination.path+"/a", 0o600))
		f.sync()
		if info, err := os.Stat(f.destination.path + "/a"); err != nil || info.Mode() != 0o600 {
			f.Fatalf("actual file %v, error %v", info, err)
		}
	})
}

// foldingSystem ignores letter case and normalization, and preserves the first spelling of a name.
type foldingSystem struct{ directory.System }

func (s foldingSystem) resolveName(parent int, name string) string {
	descriptor, _ := s.System.Open(parent, ".", unix.O_RDONLY, 0)
	file := os.NewFile(uintptr(descriptor), "")
	defer file.Close()
	names, _ := file.Readdirnames(0)
	if index := slices.IndexFunc(names, func(other string) bool { return storage.FoldName(other) == storage.FoldName(name) }); index >= 0 {
		return names[index]
	}
	return name
}

func (s foldingSystem) Open(parent int, name string, flags int, mode uint32) (int, error) {
	return s.System.Open(parent, s.resolveName(parent, name), flags, mode)
}

func (s foldingSystem) Stat(parent int, name string, stat *unix.Stat_t) error {
	return s.System.Stat(parent, s.resolveName(parent, name), stat)
}

func (s foldingSystem) Rename(oldParent int, oldName string, newParent int, newName string) error {
	return s.System.Rename(oldParent, oldName, newParent, s.resolveName(newParent, newName))
}

func (s foldingSystem) Unlink(parent int, name string, flags int) error {
	return s.System.Unlink(parent, s.resolveName(parent, name), flags)
}

func TestNamesThatTheFileSystemTakesForOneDoNotOverwriteEachOther(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		first, second := contents{"A": "1", "Dir/a": "1", "e\u0301": "1"}, contents{"a": "2", "dir/b": "2", "\u00e9": "2"}
		f.options.System, f.options.Concurrency = foldingSystem{f.options.System}, 1
		f.source.write(first)
		f.source.write(second)
		f.source.write(contents{".SHARDWALK/lock": "1"})
		for _, f.options.Deletes = range []bool{false, true} {
			f.expectFailure("4 of the keys failed")
			f.destination.expect(first)
		}
		f.source.remove(append(slices.Collect(maps.Keys(first)), ".SHARDWALK/lock")...)
		f.sync()
		f.destination.expect(second)
	})
}

func TestCopyOfAPrivateDirectoryIsPrivate(t *testing.T) {
	runInDirection(t, local, func(f *fixture) {
		f.source.write(contents{"private/a": "1", "public/a": "1"})
		f.requireSuccess(errors.Join(os.Chmod(f.source.path, 0o700), os.Chmod(f.source.path+"/private", 0o700)))
		f.destination.path += "/new"
		f.sync()
		for _, name := range []string{"", "/private", "/public"} {
			expected, expectedErr := os.Stat(f.source.path + name)
			actual, actualErr := os.Stat(f.destination.path + name)
			if f.requireSuccess(errors.Join(expectedErr, actualErr)); expected.Mode() != actual.Mode() {
				f.Errorf("directory %q: expected the mode %v, actual %v", name, expected.Mode(), actual.Mode())
			}
		}
	})
}

func TestStateWithinTheSourceIsNotUploaded(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		f.source.write(contents{"a": "1", "[cache]/b": "1"})
		f.options.StateDirectory = f.source.path + "/[cache]"
		f.sync()
		f.expectIdleSync()
		f.destination.expect(contents{"a": "1", "[cache]/b": "1"})
	})
}

// bindingSystem opens target in place of the directory mountPoint, as a bind mount does.
type bindingSystem struct {
	directory.System
	mountPoint, target string
}

func (s bindingSystem) Open(parent int, name string, flags int, mode uint32) (int, error) {
	if name == s.mountPoint {
		name = s.target
	}
	return s.System.Open(parent, name, flags, mode)
}

func TestOverlapThroughABindMountIsRefused(t *testing.T) {
	runInDirection(t, local, func(f *fixture) {
		f.destination.write(contents{"inner/a": "1"})
		mountPoint, err := filepath.EvalSymlinks(f.source.path)
		f.requireSuccess(err)
		f.options.Deletes, f.options.System = true, bindingSystem{f.options.System, mountPoint, f.destination.path + "/inner"}
		f.expectFailure("overlap")
		f.destination.expect(contents{"inner/a": "1"})
		f.source, f.destination = f.destination, f.source
		f.options.Mode = DryRun
		f.expectFailure("overlap")
	})
}

func TestCopyOfAFileWithoutPermissionsHasNone(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can read such a file")
	}
	runInDirection(t, local, func(f *fixture) {
		f.source.write(contents{"shadow": "1"})
		f.requireSuccess(os.Chmod(f.source.path+"/shadow", 0))
		f.sync()
		info, err := os.Stat(f.destination.path + "/shadow")
		if f.requireSuccess(err); info.Mode() != 0 {
			f.Fatalf("expected the mode 0, actual %v", info.Mode())
		}
	})
}

// replaceTopOnce replaces the directory of side by an empty one during the first listing, and returns the moved one.
func (f *fixture) replaceTopOnce(side *testSide, replace func(moved *testSide)) *testSide {
	var once sync.Once
	moved := &testSide{fixture: f, path: side.path + ".old"}
	f.options.System = faultySystem{f.options.System, func(operation, _ string) error {
		if operation == "list" {
			once.Do(func() {
				if err := errors.Join(os.Rename(side.path, moved.path), os.Mkdir(side.path, 0o777)); err != nil {
					f.Error(err)
				}
				replace(moved)
			})
		}
		return nil
	}}
	return moved
}

func TestReplacedSourceDirectoryCausesNoDelete(t *testing.T) {
	runInDirections(t, []string{up, local}, func(f *fixture) {
		files := contents{"a": "1", "b": "1"}
		f.source.write(files)
		f.options.Deletes = true
		f.sync()
		f.replaceTopOnce(f.source, func(moved *testSide) {
			f.requireSuccess(os.Rename(moved.path+"/b", f.source.path+"/b"))
		})
		_, err := f.trySync(f.Context())
		if f.destination.expect(files); err == nil || !strings.Contains(err.Error(), "moved, replaced or unmounted") {
			f.Fatalf("expected a failure, actual %v", err)
		}
	})
}

func TestReplacedDestinationDirectoryFailsTheRun(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		backup := contents{"a": "old", "extra": "1"}
		f.source.write(contents{"a": "1"})
		f.destination.write(backup)
		f.options.Deletes = true
		rotated := f.replaceTopOnce(f.destination, func(*testSide) {})
		f.expectFailure("moved, replaced or unmounted")
		rotated.expect(backup)
	})
}

func TestRenameToAnotherCaseInASourceThatIgnoresItDeletesTheOldName(t *testing.T) {
	runInDirections(t, []string{up, local}, func(f *fixture) {
		f.options.System, f.options.Deletes = foldingSystem{f.options.System}, true
		f.destination.write(contents{"Readme": "1", "Dir/a": "1", "same": "1"})
		f.source.write(contents{"README": "1", "dir/a": "1", "same": "1"})
		f.sync()
		f.destination.expect(f.source.read())
	})
}
