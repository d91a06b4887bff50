package mirror

import (
	"context"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/storage"
)

func TestNothingIsDeletedWithoutTheFlagOrIfExcluded(t *testing.T) {
	runInDirections(t, allDirections, func(f *fixture) {
		protected := contents{"a": "1", "logs/x/1": "1", "d/keep.tmp": "1"}
		f.destination.write(protected)
		f.destination.write(contents{"d/extra": "1", "e/f/extra": "1"})
		f.source.write(contents{"a": "1", "new.tmp": "1", "logs/new": "1"})
		f.options.Exclude = []string{"*.tmp", "logs/"}
		if summary := f.sync(); summary.KeptCount != 2 || len(f.events) > 0 {
			f.Fatalf("actual summary %+v and events %v", summary, f.events)
		}
		f.options.Deletes, f.options.Include = true, []string{"d/**"}
		f.sync()
		f.expectEvents(Deleted, "d/extra")
		f.options.Include = nil
		f.sync()
		f.destination.expect(protected)
	})
}

func TestDeleteLimits(t *testing.T) {
	for _, step := range []struct {
		limit                  string
		sourceCount, keptCount int
		expectedMessage        string
	}{
		{"", 1, 101, ""}, {"", 1, 102, "101 of the destination's 102"}, {"", 1080, 1200, ""}, {"", 1079, 1200, "the larger of 100 and 10%"},
		{"", 0, 1, "the source is empty"}, {"100%", 0, 200, ""}, {"3", 7, 10, ""}, {"3", 6, 10, "--max-delete 3"}, {"0", 9, 10, "--max-delete 0"},
		{"20%", 8, 10, ""}, {"20%", 7, 10, "--max-delete 20%"},
	} {
		runInDirection(t, betweenStores, func(f *fixture) {
			if f.options.Deletes = true; step.limit != "" {
				f.options.DeleteLimit, _ = ParseDeleteLimit(step.limit)
			}
			f.source.write(generateObjects("", step.sourceCount))
			f.destination.write(generateObjects("", step.keptCount))
			if step.expectedMessage == "" {
				f.sync()
				f.destination.expect(f.source.read())
				return
			}
			for _, f.options.Mode = range []Mode{DryRun, Write} {
				f.expectFailure(step.expectedMessage)
				f.destination.expect(generateObjects("", step.keptCount))
			}
		})
	}
	for _, text := range []string{"", "-1", "101%", "NaN%", "1.5", "ten"} {
		if _, err := ParseDeleteLimit(text); err == nil {
			t.Errorf("the limit %q was accepted", text)
		}
	}
}

func TestUnreadableSourceDirectoryPreventsAllDeletes(t *testing.T) {
	runInDirections(t, []string{up, local}, func(f *fixture) {
		f.source.write(contents{"locked/a.bam": "1", "new.bam": "1"})
		f.destination.write(contents{"locked/a.bam": "1", "extra.bam": "1"})
		f.options.Deletes, f.options.Include = true, []string{"*.bam"}
		f.options.System = faultySystem{f.options.System, func(operation, name string) error {
			if operation == "list" && name == f.source.path+"/locked" {
				return unix.EACCES
			}
			return nil
		}}
		f.expectFailure("nothing is deleted")
		f.expectEvents(Failed, "locked/")
		f.destination.expect(contents{"locked/a.bam": "1", "extra.bam": "1", "new.bam": "1"})
		f.options.Exclude = []string{"locked/"}
		f.sync()
		f.destination.expect(contents{"locked/a.bam": "1", "new.bam": "1"})
	})
}

// renameDuringListings renames an object between the pages of the first listings, to a name that each has passed.
func (f *fixture) renameDuringListings(names ...string) {
	f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
		if request.URL.Path == "/source" && request.URL.Query().Has("continuation-token") && len(names) > 1 {
			f.source.rename(names[0], names[1])
			names = names[1:]
		}
		return send()
	}
}

func (f *fixture) prepareRename() {
	objects := generateObjects("m", 1000)
	objects["z"] = "the renamed object"
	f.source.write(objects)
	f.destination.write(objects)
	f.options.Deletes = true
}

func TestRenameThatAListingMissesIsCopiedBeforeTheDelete(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.prepareRename()
		f.renameDuringListings("z", "a")
		f.sync()
		if expected := []Event{{Added, "a", 18, nil}, {Deleted, "z", 18, nil}}; !slices.Equal(f.events, expected) {
			f.Fatalf("expected %v, actual %v", expected, f.events)
		}
	})
}

// localSystem trusts the times of any file system that the tests run on.
type localSystem struct{ directory.System }

func (localSystem) IsLocal(int) bool { return true }

func TestRenameDuringTheWalkOfADirectoryIsCopiedBeforeTheDelete(t *testing.T) {
	runWithRealClock(t, []string{up, local}, func(f *fixture) {
		objects := contents{"a/stays": "1", "z/stays": "1", "z/old": "the renamed file"}
		f.source.write(objects)
		f.destination.write(objects)
		f.options.Deletes, f.options.System = true, localSystem{f.options.System}
		for !f.sync().IsExact { // The directories have to age.
			time.Sleep(100 * time.Millisecond)
		}
		var rename sync.Once
		f.options.System = faultySystem{f.options.System, func(operation, name string) (err error) {
			if operation == "list" && name == f.source.path+"/z" {
				rename.Do(func() { err = os.Rename(f.source.path+"/z/old", f.source.path+"/a/new") })
			}
			return err
		}}
		f.sync()
		if expected := []Event{{Added, "a/new", 16, nil}, {Deleted, "z/old", 16, nil}}; !slices.Equal(f.events, expected) {
			f.Fatalf("expected %v, actual %v", expected, f.events)
		}
	})
}

func TestOnlyWhatEveryListingLacksIsDeleted(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.prepareRename()
		f.destination.write(contents{"extra": "1"})
		listingCount := 0
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if request.URL.Path == "/source" && request.URL.Query().Has("continuation-token") {
				if listingCount++; listingCount == 2 {
					f.source.rename("z", "a")
				}
			}
			return send()
		}
		f.sync()
		f.expectEvents(Deleted, "extra")
	})
}

func TestObjectThatVanishesBeforeItsCopyKeepsThoseOfItsSize(t *testing.T) {
	runInDirections(t, []string{down, betweenStores, withinStore}, func(f *fixture) {
		f.source.write(contents{"a": "moved", "stays": "1"})
		f.destination.write(contents{"z": "moved", "other": "another size"})
		f.options.Deletes = true
		// The object is renamed again whenever a sync reaches for it.
		name := "a"
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if f.mutex.Lock(); strings.HasSuffix(request.URL.Path, "1/"+name) {
				f.source.rename(name, name+"a")
				name += "a"
			}
			f.mutex.Unlock()
			return send()
		}
		f.sync()
		f.destination.expect(contents{"z": "moved", "stays": "1", "other": "another size"})
		for range 2 { // No listing is conclusive, so the second run deletes.
			f.sync()
			f.destination.expect(contents{"z": "moved", "stays": "1"})
		}
		f.intercept = nil
		f.sync()
		f.destination.expect(f.source.read())
	})
}

func TestKeyThatReturnsAfterTheListingsIsNotDeleted(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.source.write(contents{"a": "1"})
		f.destination.write(contents{"a": "1", "b": "1"})
		f.options.Deletes = true
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, "/b") {
				f.source.write(contents{"b": "1"})
			}
			return send()
		}
		f.sync()
		f.destination.expect(f.source.read())
	})
}

func TestOverwriteAfterTheListingIsCopiedWhole(t *testing.T) {
	runInDirections(t, []string{down, betweenStores, withinStore}, func(f *fixture) {
		f.source.write(contents{"a": "listed"})
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, "/a") {
				f.source.write(contents{"a": "a later version"})
			}
			return send()
		}
		f.sync()
		f.destination.expect(f.source.read())
	})
}

// exactSide makes the listings of a side exact, by comparing it with a snapshot from before the run.
type exactSide struct {
	storage.Side
	side   *testSide
	before contents
	// rewritten has names that are reported as changed although their final state is that of before.
	rewritten          contents
	keepsListedEntries bool
}

type exactListing struct {
	storage.Listing
	exactSide
	listed map[string]*inventory.Entry
}

func (s exactSide) NewListing(bool) storage.Listing {
	return exactListing{s.Side.NewListing(false), s, map[string]*inventory.Entry{}}
}

func (l exactListing) VisitEntries(ctx context.Context, visit func(*inventory.Entry) error) error {
	return l.Listing.VisitEntries(ctx, func(entry *inventory.Entry) error {
		l.listed[string(entry.Key)] = &inventory.Entry{Size: entry.Size, ETag: slices.Clone(entry.ETag), ModifiedMillis: entry.ModifiedMillis}
		return visit(entry)
	})
}

func (l exactListing) GetEnd() storage.ListingEnd {
	after, all := l.side.read(), maps.Clone(l.before)
	maps.Copy(all, after)
	maps.Copy(all, l.rewritten)
	end := storage.ListingEnd{IsExact: true, Close: func() {}, Changes: func(yield func(*inventory.KeyChange, error) bool) {
		for _, name := range slices.Sorted(maps.Keys(all)) {
			change := &inventory.KeyChange{State: inventory.KeyAbsent}
			if _, isRewritten := l.rewritten[name]; !isRewritten && l.before[name] == after[name] {
				continue
			} else if object, err := l.FindListed(l.side.Context(), name); err == nil {
				change = &inventory.KeyChange{Entry: *toEntry(object), State: inventory.KeyPresent}
			}
			if change.Key = []byte(l.side.prefix + name); !yield(change, nil) {
				return
			}
		}
	}}
	if l.keepsListedEntries {
		end.FindListedEntry = func(key []byte) (*inventory.Entry, error) { return l.listed[string(key)], nil }
	}
	return end
}

func (f *fixture) syncExactly() *run {
	return f.syncFrom(func(source storage.Side) storage.Side {
		return exactSide{Side: source, side: f.source, before: f.source.read()}
	})
}

// syncFrom runs a sync from the result of wrapSource.
func (f *fixture) syncFrom(wrapSource func(storage.Side) storage.Side) *run {
	opened := &pair{options: f.getOptions(), filter: new(nameFilter)}
	opened.options.Progress = new(Progress)
	defer opened.release()
	f.requireSuccess(opened.open(f.Context(), f.source.getLocation(), f.destination.getLocation()))
	opened.source = wrapSource(opened.source)
	run := newRun(opened)
	f.requireSuccess(run.execute(f.Context()))
	return run
}

func TestExactListingAppliesItsChangesAndIsNotRepeated(t *testing.T) {
	for _, mode := range []Mode{Write, Check} {
		runInDirection(t, betweenStores, func(f *fixture) {
			f.prepareRename()
			f.source.write(contents{"listed-and-deleted": "1"})
			f.destination.write(contents{"b-returns": "1"})
			f.options.Mode = mode
			f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
				if request.URL.Path == "/source" && request.URL.Query().Has("continuation-token") {
					f.source.rename("z", "a")
					f.source.write(contents{"b-returns": "1", "m0001": "overwritten"})
					f.source.remove("listed-and-deleted", "m0002")
				}
				return send()
			}
			if run := f.syncExactly(); run.listingCount != 1 || !run.summary.IsExact {
				f.Fatalf("actual listingCount=%d and summary %+v", run.listingCount, run.summary)
			}
			f.expectEvents(Added, "a")
			f.expectEvents(Replaced, "m0001")
			f.expectEvents(Deleted, "m0002", "z")
		})
	}
}

func TestFileIsDeletedOnlyOnceTheCopyThatNeedsItsNameIsStaged(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(contents{"a/b": "renamed", "c": "renamed too", "d/": ""})
		f.destination.write(contents{"a": "renamed", "c/d": "renamed too", "d": "1"})
		f.options.Deletes = true
		var hasDeleted atomic.Bool
		f.options.System = faultySystem{f.options.System, func(operation, name string) error {
			hasDeleted.CompareAndSwap(false, operation == "unlink" && (name == "a" || name == "d"))
			return nil
		}}
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if hasDeleted.Load() && request.Method == http.MethodGet {
				return newErrorResponse(http.StatusForbidden, "AccessDenied")
			}
			return send()
		}
		f.sync()
		f.destination.expect(f.source.read())
		f.intercept = nil
		f.expectIdleSync()
	})
}

func TestNothingIsDeletedForACopyWhoseNameCannotBeFreed(t *testing.T) {
	for _, excludedName := range []string{"a/x.tmp", "a/logs/x"} {
		runInDirections(t, []string{down, local}, func(f *fixture) {
			backup := contents{"a/data": "renamed", excludedName: "1"}
			f.source.write(contents{"a": "renamed"})
			f.destination.write(backup)
			f.options.Deletes, f.options.Exclude = true, []string{"*.tmp", "logs/"}
			_, err := f.trySync(f.Context())
			if f.destination.expect(backup); err == nil || !strings.Contains(err.Error(), "nothing is deleted") {
				f.Fatalf("expected a refusal, actual %v", err)
			}
			f.expectEvents(Failed, "a")
		})
	}
}

func TestNameInAnotherCaseDoesNotBlockACopy(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(contents{"A/b": "1", "a/b": "2"})
		f.destination.write(contents{"a": "2"})
		if _, err := os.Stat(f.destination.path + "/A"); err == nil {
			f.Skip("the file system ignores letter case")
		}
		f.options.Deletes = true
		f.sync()
		f.destination.expect(f.source.read())
	})
}

func TestCopiesDoNotRaiseTheDeleteLimit(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.source.write(generateObjects("other", 20))
		f.destination.write(generateObjects("backup", 10))
		f.options.Deletes = true
		f.options.DeleteLimit, _ = ParseDeleteLimit("50%")
		for _, f.options.Mode = range []Mode{DryRun, Write} {
			f.expectFailure("10 of the destination's 10")
		}
	})
}
