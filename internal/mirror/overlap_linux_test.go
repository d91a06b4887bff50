package mirror

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBucketUnderTwoURLsIsRefused(t *testing.T) {
	runInDirection(t, withinStore, func(f *fixture) {
		f.destination.bucket, f.destination.prefix, f.destination.endpoint = "source", "s1/", "http://alias.invalid"
		f.expectFailure("overlap") // No object shows it yet.
		f.source.write(generateObjects("", 150))
		for _, f.options.Mode = range []Mode{Write, DryRun, Check} {
			f.expectFailure("overlap")
		}
		f.options.Mode = Write
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if request.URL.Query().Has("uploadId") && request.Method == http.MethodGet {
				return newErrorResponse(http.StatusForbidden, "AccessDenied")
			}
			return send()
		}
		if f.expectFailure("overlap"); f.source.store.CountUploads() > 0 {
			f.Fatal("the upload of a probe remains open")
		}
	})
}

func TestReplicaWithTheTimesOfItsOriginalIsNoOverlap(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.destination.bucket, f.destination.prefix = "source", "s1/"
		f.destination.write(generateObjects("", 3))
		f.source.write(generateObjects("", 4))
		f.sync()
		if f.expectEvents(Added, "0003"); f.destination.store.CountUploads() > 0 {
			f.Fatal("the upload of a probe remains open")
		}
	})
}

func TestOverlapThroughANestedMountIsRefused(t *testing.T) {
	runInDirection(t, local, func(f *fixture) {
		f.source.write(contents{"notes": "1", "all inputs/": ""})
		f.destination.write(contents{"raw/reads": "1"})
		mountPoint := f.source.path + "/all inputs"
		if err := unix.Mount(f.destination.path+"/raw", mountPoint, "", unix.MS_BIND, ""); err != nil {
			f.Skip("mount: ", err)
		}
		defer func() { f.requireSuccess(unix.Unmount(mountPoint, 0)) }()
		f.options.Deletes = true
		for range 2 {
			for _, f.options.Exclude = range [][]string{nil, {"all inputs/"}} {
				before := f.destination.read()
				f.expectFailure("overlap")
				f.destination.expect(before)
			}
			f.source, f.destination = f.destination, f.source
		}
	})
}

// aliasSystem shows target also at mountPoint, with another device number, as a FUSE or a network mount does.
type aliasSystem struct {
	bindingSystem
	// aliases has the descriptors that were opened through mountPoint.
	aliases *sync.Map
}

func (aliasSystem) IsLocal(int) bool { return false }

func (s aliasSystem) Open(parent int, name string, flags int, mode uint32) (int, error) {
	descriptor, err := s.bindingSystem.Open(parent, name, flags, mode)
	isAlias, _ := s.aliases.Load(parent)
	s.aliases.Store(descriptor, name == s.mountPoint || isAlias == true)
	return descriptor, err
}

func (s aliasSystem) StatOpen(descriptor int, stat *unix.Stat_t) error {
	err := s.System.StatOpen(descriptor, stat)
	if isAlias, _ := s.aliases.Load(descriptor); isAlias == true {
		stat.Dev++
	}
	return err
}

func TestOverlapUnderOtherInodeNumbersIsRefused(t *testing.T) {
	for _, name := range []string{"", "/inner"} {
		for _, isSourceMounted := range []bool{true, false} {
			runInDirection(t, local, func(f *fixture) {
				outer, mounted := f.destination, f.source
				if !isSourceMounted {
					outer, mounted = mounted, outer
				}
				files := contents{"inner/a": "1", "other": "2"}
				outer.write(files)
				mountPoint, err := filepath.EvalSymlinks(mounted.path)
				f.requireSuccess(err)
				f.options.Deletes, f.options.System = true, aliasSystem{bindingSystem{f.options.System, mountPoint, outer.path + name}, new(sync.Map)}
				if !isSourceMounted { // The state is opened by its path.
					f.requireSuccess(os.Mkdir(mountPoint+"/.shardwalk", 0o700))
				}
				f.expectFailure("overlap")
				f.requireSuccess(os.RemoveAll(outer.path + name + "/.shardwalk"))
				outer.expect(files)
			})
		}
	}
}

// cachingAliasSystem is a mount that does not show the entries that are created behind it.
type cachingAliasSystem struct{ aliasSystem }

func (s cachingAliasSystem) Stat(parent int, name string, stat *unix.Stat_t) error {
	if strings.Contains(name, "-probe-") {
		return unix.ENOENT
	}
	return s.aliasSystem.Stat(parent, name, stat)
}

func TestOverlapThatHidesItsProbesDeletesNothing(t *testing.T) {
	runInDirection(t, local, func(f *fixture) {
		f.destination.write(contents{"inner/a": "1"})
		mountPoint, err := filepath.EvalSymlinks(f.source.path)
		f.requireSuccess(err)
		system := f.options.System
		f.options.Deletes, f.options.System = true, cachingAliasSystem{aliasSystem{bindingSystem{system, mountPoint, f.destination.path + "/inner"}, new(sync.Map)}}
		_, _ = f.trySync(f.Context()) // Its probes change the source, so it may defer the delete.
		f.expectFailure("appear to overlap")
		f.destination.expect(contents{"a": "1", "inner/a": "1"})
	})
}

func TestFileThatMovesUpOnARemoteMountIsNoOverlap(t *testing.T) {
	runInDirection(t, local, func(f *fixture) {
		f.source.write(contents{"inner/a": "1"})
		f.options.Deletes, f.options.System = true, remoteSystem{faultySystem{f.options.System, func(string, string) error { return nil }}}
		f.sync()
		f.waitForKernelClockTick()
		f.requireSuccess(os.Rename(f.source.path+"/inner/a", f.source.path+"/a"))
		f.sync()
		f.expectEvents(Deleted, "inner/a")
	})
}

func TestEqualPreciseTimesShowAnOverlapInOneBranchOfAUnion(t *testing.T) {
	runInDirection(t, local, func(f *fixture) {
		f.source.write(contents{"a": "1", "b": "2", "c": "3"})
		f.destination.write(contents{"inner/a": "1"})
		changeTime := unix.NsecToTimespec(time.Now().Add(-time.Hour).Truncate(time.Second).UnixNano() + 1)
		f.options.Deletes, f.options.System = true, remoteSystem{faultySystem{frozenTimes{f.options.System, changeTime}, func(string, string) error { return nil }}}
		f.expectFailure("appear to overlap")
		f.requireSuccess(os.Link(f.destination.path+"/inner/a", f.TempDir()+"/link"))
		f.expectFailure("appear to overlap")
	})
}

func TestFileTimesShowAnOverlapOnlyUnderTheEntriesOfTheSource(t *testing.T) {
	for _, isWholeSource := range []bool{false, true} {
		runInDirection(t, local, func(f *fixture) {
			f.source.write(contents{"a": "1", "b": "2"})
			f.destination.write(contents{"inner/a": "1"})
			changeTime := unix.NsecToTimespec(time.Now().Add(-time.Hour).Truncate(time.Second).UnixNano())
			f.options.Deletes, f.options.System = true, remoteSystem{faultySystem{frozenTimes{f.options.System, changeTime}, func(string, string) error { return nil }}}
			if isWholeSource {
				f.destination.write(contents{"inner/b": "2"})
				f.expectFailure("appear to overlap")
				return
			}
			f.sync()
			f.expectEvents(Deleted, "inner/a")
		})
	}
}
