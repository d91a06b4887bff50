package mirror

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/testkit/slowtest"
)

// expectContent requires the destination to have content under any name.
func (f *fixture) expectContent(content string) {
	f.Helper()
	if actual := f.destination.read(); !slices.Contains(slices.Collect(maps.Values(actual)), content) {
		f.Fatalf("expected %q under some name, actual %q; events %v", content, actual, f.events)
	}
}

// interceptSourceReads calls onRead with the last segment of each name that a copy is about to read. Its error fails that read.
func (f *fixture) interceptSourceReads(onRead func(base string) error) {
	f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
		if isObjectRead(request) && onRead(path.Base(request.URL.Path)) != nil {
			return newErrorResponse(http.StatusForbidden, "AccessDenied")
		}
		return send()
	}
	if f.source.path != "" {
		f.options.System = faultySystem{f.options.System, func(operation, name string) error {
			if operation == "open" {
				return onRead(name)
			}
			return nil
		}}
	}
}

var copyingDirections = []string{up, down, betweenStores, local}

func TestSkippedFileKeepsItsFormerName(t *testing.T) {
	runInDirections(t, copyingDirections, func(f *fixture) {
		content, isGrowing := "start, and more", true
		f.destination.write(contents{"incoming/old": "start"})
		f.source.write(contents{"run/new": content})
		f.options.Deletes = true
		f.interceptSourceReads(func(base string) error {
			if base == "new" && isGrowing {
				content += "."
				f.source.write(contents{"run/new": content})
			}
			return nil
		})
		for range 3 {
			f.sync()
			f.expectEvents(Warned, "", "run/new")
			f.destination.expect(contents{"incoming/old": "start"})
		}
		isGrowing = false
		f.sync()
		f.destination.expect(f.source.read())
	})
}

func TestRotatedFileThatStillGrowsKeepsItsFormerName(t *testing.T) {
	for _, backup := range []contents{{}, {"log.1": "older"}} {
		runInDirections(t, []string{up, local}, func(f *fixture) {
			start, unrelated := generateContent(startBytes, 0), generateContent(startBytes, 1)
			content, isGrowing := start+"more", true
			f.destination.write(backup)
			f.destination.write(contents{"log": start, "unrelated": unrelated})
			f.source.write(contents{"log": "new", "log.1": content, "unrelated": "new"})
			f.options.Concurrency = 1
			f.interceptSourceReads(func(base string) error {
				if base == "log.1" && isGrowing {
					content += "."
					f.source.write(contents{"log.1": content})
				}
				return nil
			})
			f.expectFailure("1 of the keys failed")
			f.expectEvents(Failed, "log")
			f.expectEvents(Replaced, "unrelated")
			f.expectContent(start)
			isGrowing = false
			f.sync()
			f.destination.expect(f.source.read())
		})
	}
}

func TestRotatedFileThatHasGrownKeepsItsFormerNameIfItsCopyFails(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		start := generateContent(startBytes, 0)
		f.destination.write(contents{"d/log": start})
		f.source.write(contents{"d/log": "new", "d/log.1": start + "more"})
		time.Sleep(time.Hour)
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, "/log.1") && request.Method == http.MethodPut {
				return newErrorResponse(http.StatusInsufficientStorage, "Failure")
			}
			return send()
		}
		f.expectFailure("2 of the keys failed")
		f.destination.expect(contents{"d/log": start})
	})
}

func TestFileWhoseChangeTimeAloneKeepsChangingFails(t *testing.T) {
	runInDirections(t, []string{up, local}, func(f *fixture) {
		f.source.write(contents{"reads": "1"})
		f.interceptSourceReads(func(base string) error {
			if base != "reads" {
				return nil
			}
			f.waitForKernelClockTick()
			return os.Chmod(f.source.path+"/reads", 0o644)
		})
		f.expectFailure("1 of the keys failed")
	})
}

// Before the run, each generation has moved up by one name. The oldest, or the one in the middle, is then renamed.
func TestRotationDuringARunKeepsEveryGeneration(t *testing.T) {
	for _, renamed := range []string{"log.1", "log.2"} {
		for _, generations := range [][]string{{"a", "bb", "ccc"}, {"a", "b", "c"}} {
			t.Run(fmt.Sprint(renamed, generations), func(t *testing.T) {
				runInDirections(t, copyingDirections, func(f *fixture) {
					f.destination.write(contents{"log": generations[1], "log.1": generations[0]})
					f.source.write(contents{"log": generations[2], "log.1": generations[1], "log.2": generations[0]})
					f.options.Concurrency = 1
					var rename sync.Once
					f.interceptSourceReads(func(base string) error {
						if base == renamed {
							rename.Do(func() { f.source.rename(renamed, "archived") })
						}
						return nil
					})
					f.sync()
					for _, content := range generations {
						f.expectContent(content)
					}
				})
			})
		}
	}
}

func TestRotationBetweenTheListingAndTheComparisonKeepsTheFile(t *testing.T) {
	runInDirections(t, []string{up, local}, func(f *fixture) {
		f.destination.write(contents{"latest": "first"})
		f.source.write(contents{"latest": "first"})
		var rotate sync.Once
		f.interceptSourceReads(func(base string) error {
			if base == "latest" {
				rotate.Do(func() {
					f.requireSuccess(os.Rename(f.source.path+"/latest", f.source.path+"/old"))
					f.source.write(contents{"latest": "the second"})
				})
			}
			return nil
		})
		f.sync()
		f.destination.expect(f.source.read())
	})
}

func TestRotationThatAListingMissesIsCopiedBeforeTheReplacement(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.prepareRename()
		f.source.write(contents{"y": "another object"})
		f.destination.write(contents{"y": "another object"})
		time.Sleep(time.Minute)
		names := []string{"z", "y"} // The second listing has the same gap.
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if request.URL.Path == "/source" && request.URL.Query().Has("continuation-token") && len(names) > 0 {
				f.source.rename(names[0], "a"+names[0])
				f.source.write(contents{names[0]: "new"})
				names = names[1:]
			}
			return send()
		}
		f.sync()
		f.expectEvents(Replaced, "z")
		f.expectContent("the renamed object")
		f.expectContent("another object")
		f.sync()
		f.destination.expect(f.source.read())
	})
}

// The second listing is within the second of the rename, so its replacement is skipped.
func TestRenameOntoAnotherKeyDuringAListingKeepsTheObject(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.prepareRename()
		f.source.write(contents{"a": "overwritten"})
		f.destination.write(contents{"a": "overwritten"})
		time.Sleep(time.Minute)
		f.renameDuringListings("z", "a")
		f.sync()
		f.expectContent("the renamed object")
		time.Sleep(time.Minute)
		f.sync()
		f.destination.expect(f.source.read())
	})
}

func TestSmallFileThatIsRewrittenFailsNoOtherReplacement(t *testing.T) {
	for _, content := range []string{"longer", "2"} {
		runInDirection(t, up, func(f *fixture) {
			f.destination.write(contents{"b": "1111"})
			f.source.write(contents{"a": "2222", "b": "has grown", "latin\xe9": "1"}) // A failure prevents a second listing.
			var rewrite sync.Once
			f.interceptSourceReads(func(base string) error {
				if base == "a" {
					rewrite.Do(func() { f.source.write(contents{"a": content}) })
				}
				return nil
			})
			f.expectFailure("1 of the keys failed")
			f.destination.expect(contents{"a": content, "b": "has grown"})
		})
	}
}

func TestReplacementWaitsForABlockedCopyOfItsContent(t *testing.T) {
	for _, newContent := range []string{"the second", "later"} {
		runInDirections(t, []string{down, local}, func(f *fixture) {
			backup := contents{"archive": "a file", "report": "first"}
			f.destination.write(backup)
			f.source.write(contents{"archive/report": "first", "report": newContent, "locked": "1"})
			f.options.Deletes = true
			isLocked := true
			f.interceptSourceReads(func(base string) error {
				if base == "locked" && isLocked {
					return unix.EACCES
				}
				return nil
			})
			f.expectFailure("3 of the keys failed")
			f.destination.expect(backup)
			isLocked = false
			f.sync()
			f.destination.expect(f.source.read())
		})
	}
}

func TestFileThatFailsDoesNotStopAnotherOfItsSize(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		f.destination.write(contents{"a": "1111"})
		f.source.write(contents{"a": "has grown", "latin\xe9": "2222"})
		f.expectFailure("1 of the keys failed")
		f.destination.expect(contents{"a": "has grown"})
	})
}

func TestChainOfReplacementsListsTheDestinationAtMostThreeTimes(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		for index := range 100 {
			f.destination.write(contents{fmt.Sprint(index): strings.Repeat("x", 1+index%5)})
			f.source.write(contents{fmt.Sprint(index): strings.Repeat("x", 2+index%5)})
		}
		var listingCount atomic.Int64
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if query := request.URL.Query(); query.Has("list-type") && query.Get("prefix") == "d1/" {
				listingCount.Add(1)
			}
			return send()
		}
		if f.sync(); listingCount.Load() > 3 {
			f.Fatalf("actual listingCount=%d", listingCount.Load())
		}
		f.destination.expect(f.source.read())
	})
}

func TestOnlyCopyIsNotReplacedWhileItsNewNameCannotBeCopied(t *testing.T) {
	for _, isRenamed := range []bool{false, true} {
		runInDirections(t, copyingDirections, func(f *fixture) {
			f.destination.write(contents{"latest": "first", "unrelated": "1"})
			f.source.write(contents{"latest": "the second", "old": "first", "unrelated": "2"})
			name := "old"
			f.options.Concurrency = 1
			f.interceptSourceReads(func(base string) error {
				if base == name && !isRenamed {
					return unix.EACCES
				} else if base == name {
					f.source.rename(name, name+"+")
					name += "+"
				}
				return nil
			})
			f.expectFailure("of the keys failed")
			f.destination.expect(contents{"latest": "first", "unrelated": "2"})
		})
	}
}

func TestSwapAndBusySourceOfOneSizeAreCopied(t *testing.T) {
	runInDirections(t, copyingDirections, func(f *fixture) {
		f.destination.write(contents{"a": "1", "b": "2", "c": "3"})
		f.source.write(contents{"a": "2", "b": "1", "c": "4", "tmp": "5"})
		name := "tmp"
		f.options.Concurrency = 1
		f.interceptSourceReads(func(base string) error {
			if base == name {
				f.source.rename(name, name+"+")
				name += "+"
			}
			return nil
		})
		f.sync()
		f.destination.expect(contents{"a": "2", "b": "1", "c": "4"})
	})
}

// The object is renamed twice during each listing, which misses it.
func TestListingsOfABusySourceDeleteNothingBeforeTheNextRun(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.prepareRename()
		f.source.write(contents{"m-more": "1"})
		listingCount := 0
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if query := request.URL.Query(); request.URL.Path == "/source" && query.Has("continuation-token") {
				f.source.rename("z", "a")
				listingCount++
				f.source.write(contents{fmt.Sprint("new-", listingCount): "1"})
				defer f.source.rename("a", "z")
			}
			return send()
		}
		f.destination.write(contents{"y": "the renamed object"})
		f.destination.remove("z")
		f.sync()
		f.expectContent("the renamed object")
		f.intercept = nil
		f.sync()
		f.destination.expect(f.source.read())
	})
}

// inexactSide is a Shardwalk bucket whose change feeds have a gap.
type inexactSide struct{ storage.Side }

func (inexactSide) HasBlockAPI() bool { return true }

func TestInexactListingsOfAStoreWithTheBlockAPIDeleteNothingInOneRun(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(contents{"a": "1"})
		f.destination.write(contents{"extra": "2"})
		f.options.Deletes = true
		f.syncFrom(func(source storage.Side) storage.Side { return inexactSide{source} })
		f.destination.expect(contents{"a": "1", "extra": "2"})
	})
}

// Each walk has the same names, and only the times of the directories show the renames.
func TestFileThatEachWalkMissesIsNotDeleted(t *testing.T) {
	runInDirections(t, []string{up, local}, func(f *fixture) {
		f.source.write(contents{"a/stays": "1", "z/stays": "1", "z/file": "renamed"})
		f.destination.write(contents{"former": "renamed"})
		f.options.Deletes = true
		f.options.System = remoteSystem{faultySystem{f.options.System, func(operation, name string) error {
			if oldName := map[string]string{f.source.path + "/a": "/a/file", f.source.path + "/z": "/z/file"}[name]; operation == "list" && oldName != "" {
				f.waitForKernelClockTick()
				_ = os.Rename(f.source.path+oldName, f.source.path+map[string]string{"/a/file": "/z/file", "/z/file": "/a/file"}[oldName])
			}
			return nil
		}}}
		f.sync()
		f.expectContent("renamed")
	})
}

// remoteSystem gives no exact listing.
type remoteSystem struct{ faultySystem }

func (remoteSystem) IsLocal(int) bool { return false }

func TestFileInTheWayOfACopySurvivesAKillAtEveryOperation(t *testing.T) {
	slowtest.SkipIfShort(t)
	for faultIndex, isInjected := int64(0), true; isInjected && !t.Failed(); faultIndex++ {
		runInDirection(t, down, func(f *fixture) {
			f.source.write(contents{"a/b": "first", "c": "second"})
			f.destination.write(contents{"a": "first", "c/d": "second"})
			f.options.Deletes, f.options.Concurrency = true, 1
			isInjected, _ = f.syncWithFault(faults["kill"], faultIndex)
			f.expectContent("first")
			f.expectContent("second")
			f.sync()
			f.destination.expect(f.source.read())
		})
	}
}

// cachingSystem ignores letter case, and repeats the success of a lookup for cacheDuration, as FUSE does.
type cachingSystem struct {
	foldingSystem
	cacheDuration time.Duration
	lookupTimes   *sync.Map
}

func (s cachingSystem) Stat(parent int, name string, stat *unix.Stat_t) error {
	err := s.foldingSystem.Stat(parent, name, stat)
	if err == nil {
		s.lookupTimes.Store(name, time.Now())
	} else if lookupTime, isCached := s.lookupTimes.Load(name); isCached && time.Since(lookupTime.(time.Time)) < s.cacheDuration {
		stat.Mode = unix.S_IFREG
		return nil
	}
	return err
}

func TestRenameToAnotherCaseSurvivesACachedLookup(t *testing.T) {
	for _, cacheDuration := range []time.Duration{time.Second, time.Minute} {
		runInDirection(t, down, func(f *fixture) {
			f.source.write(contents{"Note": "renamed"})
			f.destination.write(contents{"note": "renamed"})
			f.options.Deletes, f.options.System = true, cachingSystem{foldingSystem{f.options.System}, cacheDuration, new(sync.Map)}
			if _, err := f.trySync(context.Background()); (err == nil) != (cacheDuration == time.Second) {
				f.Fatalf("cacheDuration=%v: actual error %v", cacheDuration, err)
			} else if f.expectContent("renamed"); err != nil {
				time.Sleep(cacheDuration)
				f.sync()
			}
			f.destination.expect(f.source.read())
		})
	}
}

func TestKeyThatTheDestinationStoresUnderAnotherNameFails(t *testing.T) {
	for _, otherCount := range []int{0, 20} { // Lookups confirm a few copies, and a listing more.
		for name, rewrite := range map[string]func(string) string{`a\b`: strings.NewReplacer(`\`, "/").Replace, "A/b": strings.ToLower} {
			runInDirections(t, []string{up, betweenStores}, func(f *fixture) {
				expected := generateObjects("", otherCount)
				f.source.write(expected)
				f.source.write(contents{name: "rewritten", "new-" + name: "rewritten", "a/b": "original"})
				f.destination.write(contents{"a/b": "original", "extra": "1"})
				maps.Copy(expected, contents{"a/b": "original", "extra": "1", "new-a/b": "rewritten"})
				f.options.Deletes = true
				f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
					if strings.HasPrefix(request.URL.Path, "/destination/") {
						request.URL.Path, request.URL.RawPath, request.URL.Opaque = rewrite(request.URL.Path), "", ""
					}
					return send()
				}
				for range 2 {
					f.expectFailure("2 of the keys failed")
					f.expectEvents(Failed, name, "new-"+name)
					f.destination.expect(expected)
				}
			})
		}
	}
}

func TestWriteThatTheDestinationAcknowledgesAndDropsFails(t *testing.T) {
	for _, otherCount := range []int{0, 20} {
		runInDirections(t, []string{up, betweenStores}, func(f *fixture) {
			f.source.write(generateObjects("", otherCount))
			f.source.write(contents{"dropped-new": "renamed", "dropped-overwrite": "2"})
			f.destination.write(contents{"old": "renamed", "dropped-overwrite": "1"})
			f.options.Deletes = true
			var dropCount atomic.Int64
			f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
				if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "dropped") {
					request.URL.Path, request.URL.RawPath, request.URL.Opaque = fmt.Sprint("/destination/elsewhere/", dropCount.Add(1)), "", ""
				}
				return send()
			}
			summary, _ := f.trySync(f.Context())
			f.expectEvents(Failed, "dropped-new", "dropped-overwrite")
			if f.expectContent("renamed"); summary.CopiedCount != int64(otherCount) {
				f.Fatalf("expected %d copies, actual %+v", otherCount, summary)
			}
			f.intercept = nil
			f.sync()
			f.destination.expect(f.source.read())
		})
	}
}

func TestFileThatBecomesADirectoryIsCopiedToAStoreThatHidesKeysUnderAnObject(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		f.source.write(contents{"a/b": "renamed"})
		f.destination.write(contents{"a": "renamed"})
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if objects := f.destination.read(); request.URL.Path == "/destination" && len(objects) == 2 {
				f.destination.remove("a/b")
				defer f.destination.write(contents{"a/b": objects["a/b"]})
			}
			return send()
		}
		for _, f.options.Deletes = range []bool{false, true} {
			f.sync()
		}
		f.destination.expect(f.source.read())
	})
}
