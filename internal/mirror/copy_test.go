package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/slowtest"
)

var bucketDirections = []string{betweenStores, withinStore}

func TestRandomChangesOfBothSidesConverge(t *testing.T) {
	slowtest.SkipIfShort(t)
	// In byte order, "a-" and "a.b" lie between the file "a" and what is under the directory "a/".
	segments := []string{"a", "a-", "a.b", "a0", "b", "é", " +%&?\n"}
	runInDirections(t, allDirections, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		f.options.Deletes, f.options.DeleteLimit = true, DeleteLimit{text: "100%", percent: 100}
		for range 30 {
			for range 8 {
				side := []*testSide{f.source, f.source, f.destination}[random.IntN(3)]
				name := segments[random.IntN(len(segments))]
				for random.IntN(2) == 0 {
					name = filepath.Join(name, segments[random.IntN(len(segments))])
				}
				for _, other := range slices.Sorted(maps.Keys(side.read())) {
					if strings.HasPrefix(name, other+"/") || strings.HasPrefix(other, name+"/") || random.IntN(12) == 0 {
						side.remove(other)
					}
				}
				side.write(contents{name: fmt.Sprint(random.IntN(20))})
			}
			f.sync()
			f.destination.expect(f.source.read())
			f.expectIdleSync()
		}
	})
}

func TestOverwriteOfTheSameSizeIsCopied(t *testing.T) {
	runInDirections(t, allDirections, func(f *fixture) {
		for _, losesState := range []bool{false, true} {
			for _, side := range []*testSide{f.source, f.destination} {
				f.source.write(contents{"a": "1111", "b": "same"})
				f.sync()
				if side.write(contents{"a": "2222"}); losesState {
					f.removeState()
				}
				f.sync()
				f.expectEvents(Replaced, "a")
				f.destination.expect(f.source.read())
			}
		}
	})
}

func (f *fixture) removeState() {
	f.options.StateDirectory = f.TempDir()
	if f.destination.path != "" {
		f.requireSuccess(os.RemoveAll(filepath.Join(f.destination.path, ".shardwalk")))
	}
}

func TestEditWithARestoredModificationTimeIsCopied(t *testing.T) {
	runInDirections(t, []string{up, down}, func(f *fixture) {
		f.source.write(contents{"a": "1111"})
		f.sync()
		path := filepath.Join(f.source.path+f.destination.path, "a")
		var before, after unix.Stat_t
		f.requireSuccess(unix.Stat(path, &before))
		for after = before; after.Ctim == before.Ctim; f.requireSuccess(unix.Stat(path, &after)) {
			f.requireSuccess(os.WriteFile(path, []byte("2222"), 0o666))
			f.requireSuccess(os.Chtimes(path, time.Time{}, time.Unix(before.Mtim.Unix())))
		}
		f.sync()
		f.expectEvents(Replaced, "a")
	})
}

// frozenTimes is a file system whose clock has not ticked since the last write of any file.
type frozenTimes struct {
	directory.System
	changeTime unix.Timespec
}

func (s frozenTimes) Stat(parent int, name string, stat *unix.Stat_t) error {
	defer func() { stat.Ctim, stat.Mtim = s.changeTime, s.changeTime }()
	return s.System.Stat(parent, name, stat)
}

func (s frozenTimes) StatOpen(descriptor int, stat *unix.Stat_t) error {
	defer func() { stat.Ctim, stat.Mtim = s.changeTime, s.changeTime }()
	return s.System.StatOpen(descriptor, stat)
}

func TestEditInTheClockTickOfTheUploadIsCopied(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		f.options.System = frozenTimes{f.options.System, unix.NsecToTimespec(time.Now().UnixNano())}
		f.source.write(contents{"a": "1111", "b": "same"})
		f.sync()
		f.source.write(contents{"a": "2222"})
		f.sync()
		if expected := []string{"PUT /destination/d1/a"}; !slices.Equal(f.objectRequests, expected) {
			f.Fatalf("expected the requests %q, actual %q", expected, f.objectRequests)
		}
	})
}

func TestEqualSidesNeedNoStateAndNoRequest(t *testing.T) {
	runInDirections(t, allDirections, func(f *fixture) {
		f.destination.write(generateObjects("a/", 5))
		f.source.write(generateObjects("a/", 5))
		f.expectIdleSync()
	})
}

func (s *testSide) getObjects() (objects []s3test.Object) {
	for _, object := range s.store.GetObjects(s.bucket) {
		object.Key, object.Modified = strings.TrimPrefix(object.Key, s.prefix), time.Time{}
		objects = append(objects, object)
	}
	return objects
}

func (f *fixture) expectSameObjects() {
	f.Helper()
	for index, expected := range f.source.getObjects() {
		actual := f.destination.getObjects()[index]
		if expected.Key != actual.Key || expected.ETag != actual.ETag || !maps.EqualFunc(expected.Header, actual.Header, slices.Equal) {
			f.Fatalf("expected %s %s %v, actual %s %s %v", expected.Key, expected.ETag, expected.Header, actual.Key, actual.ETag, actual.Header)
		}
	}
}

func (s *testSide) writeWithOwner(owner string) {
	s.store.PutObject(s.bucket, s3test.Object{Key: s.prefix + "a", Body: []byte("same"), Header: http.Header{"X-Amz-Meta-Owner": {owner}, "Content-Type": {"text/x-vcf"}}})
}

func TestChangeOfHeadersAloneIsCopied(t *testing.T) {
	runInDirections(t, bucketDirections, func(f *fixture) {
		for _, owner := range []string{"first", "second", "third"} { // No time passes but that of the syncs.
			f.source.writeWithOwner(owner)
			f.sync()
			f.expectSameObjects()
		}
		f.expectIdleSync()
		time.Sleep(time.Minute)
		f.destination.writeWithOwner("edited")
		f.sync()
		f.expectSameObjects()

		f.source.writeWithOwner("third")
		f.sync()
		f.expectEvents(Replaced)
		f.expectIdleSync()

		f.source.writeWithOwner("without state")
		f.removeState()
		f.expectIdleSync()
		f.options.ComparesHeaders = true
		f.sync()
		f.expectSameObjects()
	})
}

func TestHeadersAreComparedInAnyFormThatAStoreReturns(t *testing.T) {
	for _, testCase := range []struct {
		name, sourceValue, destinationValue string
		isEqual                             bool
	}{
		{"X-Amz-Meta-Author", "Müller", "=?UTF-8?b?TcO8bGxlcg==?=", true}, {"X-Amz-Meta-Author", "M\xfcller", "=?ISO-8859-1?b?TfxsbGVy?=", true},
		{"Content-Encoding", "gzip, aws-chunked", "gzip", true}, {"Cache-Control", "", "absent", true},
		{"X-Amz-Meta-Author", "Möller", "=?UTF-8?b?TcO8bGxlcg==?=", false}, {"X-Amz-Meta-Author", "", "absent", false},
	} {
		runInDirection(t, betweenStores, func(f *fixture) {
			f.source.write(contents{"a": "1"})
			f.destination.write(contents{"a": "1"})
			f.options.Mode, f.options.ComparesHeaders = Check, true
			f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
				response, err := send()
				if value := map[string]string{"/source/s1/a": testCase.sourceValue, "/destination/d1/a": testCase.destinationValue}[request.URL.Path]; value != "absent" {
					response.Header.Set(testCase.name, value)
				}
				return response, err
			}
			if f.sync(); (len(f.events) == 0) != testCase.isEqual {
				f.Errorf("%+v: actual events %v", testCase, f.events)
			}
		})
	}
}

// The removal of a version makes the one before it current, with its own time.
func TestOlderVersionThatReturnsInTheDestinationGetsTheSourcesHeaders(t *testing.T) {
	runInDirections(t, bucketDirections, func(f *fixture) {
		f.source.writeWithOwner("first")
		f.sync()
		older := f.destination.store.GetObjects("destination")[0]
		time.Sleep(5 * time.Second)
		f.source.writeWithOwner("second")
		f.sync()
		f.expectIdleSync()
		f.destination.store.SetHooks(s3test.Hooks{ChangeObject: func(object *s3test.Object) { object.Modified = older.Modified }})
		f.destination.writeWithOwner("first")
		f.destination.store.SetHooks(s3test.Hooks{HasClock: true})
		f.sync()
		f.expectSameObjects()
		f.expectIdleSync()
	})
}

func TestChangeOfHeadersIsCopiedAfterAKillLostTheRecord(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.source.writeWithOwner("first")
		f.sync()
		runPaths, err := filepath.Glob(f.options.StateDirectory + "/*/*.run")
		f.requireSuccess(errors.Join(err, os.Remove(runPaths[0])))
		f.source.writeWithOwner("second")
		f.sync()
		f.expectSameObjects()
	})
}

func TestLargeObjectsKeepTheirPartsAndETags(t *testing.T) {
	const mebibyte = 1 << 20
	runWithRealClock(t, []string{down, betweenStores, withinStore}, func(f *fixture) {
		for seed := range byte(2) {
			for name, partSizes := range map[string][]int{"uneven": {5*mebibyte + 1, 6 * mebibyte, 7}, "empty-end": {5 * mebibyte, 0}, "one": {9}, "whole": nil} {
				size := 0
				for _, partSize := range partSizes {
					size += partSize
				}
				body := []byte(generateContent(cmp.Or(size, 17*mebibyte), seed))
				f.source.store.PutObject("source", s3test.Object{Key: "s1/" + name, Body: body, PartSizes: partSizes, Header: http.Header{"Cache-Control": {name}, "Content-Type": {"a/b"}}})
			}
			f.sync()
			if f.destination.expect(f.source.read()); f.destination.path == "" {
				f.expectSameObjects()
			}
			f.expectIdleSync()
		}
		f.removeState()
		if summary := f.sync(); summary.UnchangedCount != 4 {
			f.Fatalf("without state: expected 4 unchanged objects, actual %+v", summary)
		}
	})
}

func TestHugePartIsDownloadedInRanges(t *testing.T) {
	runWithRealClock(t, []string{down}, func(f *fixture) {
		f.source.store.PutObject("source", s3test.Object{Key: "s1/a", Body: []byte(generateContent(70<<20, 0)), PartSizes: []int{5 << 20, 65 << 20}})
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if strings.HasSuffix(request.Header.Get("Range"), fmt.Sprint("-", 70<<20-1)) {
				return faults["corruption"].request(request, send)
			}
			return send()
		}
		f.expectFailure("1 of the keys failed")
		f.destination.expect(contents{})
		f.intercept = nil
		if f.sync(); strings.Count(fmt.Sprint(f.objectRequests), "GET") != 6 {
			f.Fatalf("expected 6 ranges, actual requests %q", f.objectRequests)
		}
		f.destination.expect(f.source.read())
	})
}

func TestLargeFileIsUploadedInParts(t *testing.T) {
	runWithRealClock(t, []string{up}, func(f *fixture) {
		f.source.write(contents{"large": generateContent(16<<20+1, 0), "streamed.json": generateContent(300<<10, 0)})
		f.sync()
		f.destination.expect(f.source.read())
		if objects := f.destination.getObjects(); !reflect.DeepEqual(objects[0].PartSizes, []int{16 << 20, 1}) || objects[1].Header.Get("Content-Type") != "application/json" {
			f.Fatalf("actual parts %v and header %v", objects[0].PartSizes, objects[1].Header)
		}
		f.removeState()
		f.expectIdleSync()
	})
}

func TestPartsAreGuessedIfTheStoreHidesThem(t *testing.T) {
	runWithRealClock(t, []string{betweenStores}, func(f *fixture) {
		f.source.store.SetHooks(s3test.Hooks{IgnoresPartNumber: true})
		body := []byte(generateContent(9<<20, 0))
		f.source.store.PutObject("source", s3test.Object{Key: "s1/common", Body: body, PartSizes: []int{8 << 20, 1 << 20}})
		f.sync()
		f.expectSameObjects()
		f.source.store.PutObject("source", s3test.Object{Key: "s1/rare", Body: body, PartSizes: []int{6 << 20, 3 << 20}})
		f.sync()
		f.destination.expect(f.source.read())
		f.expectIdleSync()
	})
}

func TestStateCoversETagsThatAreNoDigests(t *testing.T) {
	for name, format := range map[string]string{"other form": `"v%d"`, "encrypted": `"%032x"`} {
		t.Run(name, func(t *testing.T) {
			runInDirections(t, []string{up, down, betweenStores}, func(f *fixture) {
				version := 0
				cmp.Or(f.source.store, f.destination.store).SetHooks(s3test.Hooks{HasClock: true, ChangeObject: func(object *s3test.Object) {
					version++
					object.ETag, object.Header = fmt.Sprintf(format, version), http.Header{"X-Amz-Server-Side-Encryption": {"aws:kms"}}
				}})
				for _, content := range []string{"1111", "2222"} {
					f.source.write(contents{"a": content})
					f.sync()
					f.destination.expect(contents{"a": content})
					f.expectIdleSync()
				}
			})
		})
	}
}

func TestPrefixIsADirectory(t *testing.T) {
	runInDirections(t, bucketDirections, func(f *fixture) {
		f.options.Deletes = true
		f.source.write(contents{"": "", "a": "1", "empty/": ""})
		f.source.store.Put("source", "s10/x", []byte("outside"))
		f.destination.store.Put("destination", "d10/x", []byte("outside"))
		f.destination.store.Put("destination", "d1", []byte("outside"))
		f.sync()
		f.destination.prefix = ""
		f.destination.expect(contents{"d1": "outside", "d1/": "", "d1/a": "1", "d1/empty/": "", "d10/x": "outside"})
		f.options.Deletes = false
		f.sync() // The bucket's top has no marker.
		f.expectEvents(Added, "a", "empty/")
	})
}

func TestOverlappingSidesAreRefused(t *testing.T) {
	runInDirection(t, withinStore, func(f *fixture) {
		f.destination.bucket = "source"
		f.source.write(contents{"inner/a": "1"})
		for _, f.destination.prefix = range []string{"", "s1/", "s1/inner/"} {
			f.expectFailure("overlap")
		}
		f.destination.endpoint = "http://alias.invalid"
		f.expectFailure("overlap")
		f.destination.endpoint, f.destination.prefix = f.source.endpoint, "s10/"
		f.sync()
	})
	runInDirection(t, local, func(f *fixture) {
		link := f.destination.path + "/link"
		f.requireSuccess(os.Symlink(f.source.path, link))
		for _, f.destination.path = range []string{link, link + "/new/deeper", link + "/.."} {
			f.expectFailure("overlap")
		}
		f.source.expect(contents{})
	})
}

func TestDryRunAndCheckWriteNothing(t *testing.T) {
	runInDirections(t, allDirections, func(f *fixture) {
		before := contents{"changed": "1", "extra": "1", "same": "1"}
		f.destination.write(before)
		f.source.write(contents{"changed": "2", "missing": "1", "same": "1"})
		f.options.Deletes = true
		for _, f.options.Mode = range []Mode{DryRun, Check} {
			f.sync()
			if expected := []Event{{Replaced, "changed", 1, nil}, {Added, "missing", 1, nil}, {Deleted, "extra", 1, nil}}; !slices.Equal(f.events, expected) {
				f.Fatalf("expected %v, actual %v", expected, f.events)
			}
			f.destination.expect(before)
			ownPaths, _ := filepath.Glob(f.destination.path + "/.shardwalk")
			if statePaths, _ := filepath.Glob(f.options.StateDirectory + "/*"); len(statePaths)+len(ownPaths) > 0 {
				f.Fatalf("the run has created %q and %q", statePaths, ownPaths)
			}
		}
	})
}

func TestSecondSyncWithTheSameStateIsRefused(t *testing.T) {
	runInDirections(t, []string{down, betweenStores}, func(f *fixture) {
		first := &pair{options: f.getOptions(), filter: new(nameFilter)}
		defer first.release()
		f.requireSuccess(first.open(context.Background(), f.source.getLocation(), f.destination.getLocation()))
		f.expectFailure("another sync is running")
		f.options.Mode = Check
		f.sync()
	})
}

func TestBandwidthLimitDelaysTheCopies(t *testing.T) {
	runInDirections(t, allDirections, func(f *fixture) {
		f.source.write(contents{"streamed": generateContent(900_000, 0), "small": generateContent(100_000, 0)})
		f.options.BytesPerSecond = 10_000
		time.Sleep(time.Minute)
		startTime := time.Now()
		if f.sync(); time.Since(startTime).Round(5*time.Second) != 100*time.Second {
			f.Fatalf("expected 100 s of the fake clock, actual %v", time.Since(startTime))
		}
	})
}
