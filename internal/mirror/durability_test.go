package mirror

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/directory"
)

// A write call sets the times at its start. The second write stands for the rest of that call.
func TestFileThatALongWriteMayStillChangeIsHashedAgain(t *testing.T) {
	runInDirections(t, []string{up, local}, func(f *fixture) {
		const fileBytes = 900_000
		f.source.write(contents{"a": generateContent(fileBytes, 0)})
		changeTime := unix.NsecToTimespec(time.Now().Add(-2100 * time.Millisecond).UnixNano())
		f.options.System = frozenTimes{f.options.System, changeTime}
		f.sync()
		f.source.write(contents{"a": generateContent(fileBytes, 1)})
		f.sync()
		f.expectEvents(Replaced, "a")
	})
}

// flushingSystem flushes the writes of a file as the kernel does.
type flushingSystem struct{ directory.System }

func (flushingSystem) FlushWrites(descriptor int) bool {
	return directory.Kernel.FlushWrites(descriptor)
}

func (flushingSystem) GetFileSystemType(descriptor int) uint32 {
	return directory.Kernel.GetFileSystemType(descriptor)
}

func TestOverwriteThroughAMemoryMappingIsCopied(t *testing.T) {
	for name, parent := range map[string]string{"TMPDIR": os.TempDir(), "tmpfs": "/dev/shm"} {
		t.Run(name, func(t *testing.T) {
			path, err := os.MkdirTemp(parent, "") //nolint:usetesting // The file system matters.
			if err != nil {
				t.Skip(err)
			}
			t.Cleanup(func() { _ = os.RemoveAll(path) })
			checkMappedOverwrite(t, path)
		})
	}
}

// checkMappedOverwrite syncs from the empty directory path.
func checkMappedOverwrite(t *testing.T, path string) {
	runInDirection(t, up, func(f *fixture) {
		f.source.path, f.options.System = path, flushingSystem{f.options.System}
		f.source.write(contents{"a": "0000"})
		file, err := os.OpenFile(path+"/a", os.O_RDWR, 0)
		f.requireSuccess(err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		f.requireSuccess(errors.Join(err, file.Close()))
		for _, content := range []string{"1111", "2222"} {
			copy(mapping, content)
			f.sync()
			f.destination.expect(contents{"a": content})
			f.waitForKernelClockTick()
		}
		f.requireSuccess(unix.Munmap(mapping))
	})
}

// waitForKernelClockTick gives the next write another change time, which the fake clock cannot.
func (f *fixture) waitForKernelClockTick() {
	path := f.TempDir()
	var before, after unix.Stat_t
	f.requireSuccess(unix.Stat(path, &before))
	for after = before; after.Ctim == before.Ctim; f.requireSuccess(unix.Stat(path, &after)) {
		f.requireSuccess(os.Chmod(path, 0o700))
	}
}

// fuseSystem ignores SyncAll. It tracks the inodes whose content or entries have changed since their own sync.
type fuseSystem struct {
	directory.System
	fixture       *fixture
	unsyncedNodes *sync.Map
}

func (fuseSystem) IsLocal(int) bool { return false }

func (s fuseSystem) getInode(descriptor int) uint64 {
	var stat unix.Stat_t
	s.fixture.requireSuccess(s.StatOpen(descriptor, &stat))
	return stat.Ino
}

func (s fuseSystem) WriteAt(descriptor int, data []byte, offset int64) (int, error) {
	s.unsyncedNodes.Store(s.getInode(descriptor), "a written file")
	return s.System.WriteAt(descriptor, data, offset)
}

func (s fuseSystem) Rename(oldParent int, oldName string, newParent int, newName string) error {
	var stat unix.Stat_t
	s.fixture.requireSuccess(s.Stat(oldParent, oldName, &stat))
	if _, isUnsynced := s.unsyncedNodes.Swap(stat.Ino, "the renamed file "+newName); isUnsynced {
		s.fixture.Errorf("%s is renamed before its content is durable", newName)
	}
	s.unsyncedNodes.Store(s.getInode(newParent), "the directory of "+newName)
	return s.System.Rename(oldParent, oldName, newParent, newName)
}

func (s fuseSystem) Unlink(parent int, name string, flags int) error {
	s.expectAllSynced()
	s.unsyncedNodes.Store(s.getInode(parent), "the directory of the deleted "+name)
	return s.System.Unlink(parent, name, flags)
}

func (s fuseSystem) SyncFile(descriptor int) error {
	s.unsyncedNodes.Delete(s.getInode(descriptor))
	return nil
}

func (s fuseSystem) expectAllSynced() {
	for _, description := range s.unsyncedNodes.Range {
		s.fixture.Errorf("%s is not durable", description)
	}
}

func TestEachFileIsSyncedWhereTheSyncOfTheFileSystemMayDoNothing(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.destination.write(contents{"replaced": "1", "old": "2"})
		f.source.write(contents{"replaced": "3", "d/e/new": "2"})
		system := fuseSystem{f.options.System, f, new(sync.Map)}
		f.options.System, f.options.Deletes = system, true
		f.sync()
		f.destination.expect(f.source.read())
		system.expectAllSynced()
	})
}

func TestStagedFilesAndTheStateArePrivate(t *testing.T) {
	defer unix.Umask(unix.Umask(0o022))
	for _, hasOldState := range []bool{false, true} {
		runInDirection(t, down, func(f *fixture) {
			ownPath := filepath.Join(f.destination.path, directory.OwnName)
			if hasOldState {
				f.requireSuccess(errors.Join(os.Mkdir(ownPath, 0o755), os.Chmod(ownPath, 0o755|fs.ModeSetgid)))
			}
			f.source.write(contents{"a": "1"})
			var modes []fs.FileMode
			f.options.System = faultySystem{f.options.System, func(operation, _ string) error {
				for _, path := range []string{ownPath, ownPath + "/staging"} {
					if info, err := os.Stat(path); operation == "write" && err == nil {
						modes = append(modes, info.Mode().Perm())
					}
				}
				return nil
			}}
			if f.sync(); !slices.Equal(modes, []fs.FileMode{0o700, 0o700}) {
				f.Errorf("hasOldState=%t: expected the mode 0700 for the state and the staged files, actual %v", hasOldState, modes)
			}
			if info, err := os.Stat(ownPath); err != nil || hasOldState && info.Mode()&fs.ModeSetgid == 0 {
				f.Errorf("expected the set-group-ID bit, actual %v and error %v", info, err)
			}
		})
	}
}

func TestFileTimesOutsideTheRangeOfNanosecondsAreCopied(t *testing.T) {
	for _, seconds := range []int64{-86400, 10413792000} {
		runInDirection(t, local, func(f *fixture) {
			f.source.write(contents{"a": "1"})
			f.requireSuccess(unix.UtimesNano(f.source.path+"/a", []unix.Timespec{{Sec: seconds}, {Sec: seconds}}))
			f.sync()
			expected, expectedErr := os.Stat(f.source.path + "/a")
			actual, actualErr := os.Stat(f.destination.path + "/a")
			if f.requireSuccess(errors.Join(expectedErr, actualErr)); !expected.ModTime().Equal(actual.ModTime()) {
				f.Errorf("expected the time %v, actual %v", expected.ModTime(), actual.ModTime())
			}
		})
	}
}

func TestStatus200WithoutAWriteIsNoCopy(t *testing.T) {
	for body, header := range map[string]http.Header{"<Error><Code>InternalError</Code></Error>": {"Etag": {`"1"`}}, "<html></html>": {}, "": {}} {
		runInDirection(t, up, func(f *fixture) {
			f.source.write(contents{"new": "renamed"})
			f.destination.write(contents{"old": "renamed"})
			f.options.Deletes = true
			f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
				if request.Method == http.MethodPut {
					return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader(body))}, nil
				}
				return send()
			}
			f.expectFailure("1 of the keys failed")
			f.expectEvents(Added)
			f.destination.expect(contents{"old": "renamed"})
		})
	}
}
