package mirror

import (
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/slowtest"
)

// cleanKeys makes the destination treat keys as paths, as MinIO does with a leading slash.
func (f *fixture) cleanKeys() {
	f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
		if strings.HasPrefix(request.URL.Path, "/destination/") {
			request.URL.Path, request.URL.RawPath, request.URL.Opaque = path.Clean(request.URL.Path), "", ""
		}
		return send()
	}
}

func TestKeyThatTheDestinationRewritesFailsAndOverwritesNothing(t *testing.T) {
	runInDirections(t, []string{betweenStores, withinStore}, func(f *fixture) {
		rewritten := contents{"/taken": "1", "a/../taken": "2", "/free": "3"}
		f.source.write(rewritten)
		f.source.write(contents{"plain": "4"})
		f.destination.write(contents{"taken": "unrelated"})
		f.cleanKeys()
		for range 2 {
			f.expectFailure("3 of the keys failed")
			f.expectEvents(Failed, "/taken", "a/../taken", "/free")
			f.destination.expect(contents{"taken": "unrelated", "plain": "4", "free": "3"})
		}

		f.intercept = nil
		f.sync()
		f.expectEvents(Added, "/taken", "a/../taken", "/free")
	})
}

func TestDeleteOfAKeyThatTheDestinationRewritesSparesTheOtherKey(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.source.write(contents{"a": "1", "/a": "2"})
		f.destination.write(contents{"a": "1"})
		f.options.Deletes = true
		f.cleanKeys()
		f.syncFrom(func(source storage.Side) storage.Side {
			defer f.source.remove("/a") // It is among the changes of the listing.
			return exactSide{Side: source, side: f.source, before: f.source.read()}
		})
		f.destination.expect(contents{"a": "1"})
	})
}

func TestNamesThatTheSourceCannotHaveAreDeleted(t *testing.T) {
	runInDirections(t, []string{down, betweenStores}, func(f *fixture) {
		f.source.write(contents{"a": "1"})
		extraName := "b//c"
		if f.destination.path != "" {
			extraName = "latin\xe9"
		}
		f.destination.write(contents{extraName: "1"})
		f.options.Deletes = true
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			switch target := request.URL.Path + "?" + request.URL.Query().Get("prefix"); {
			case !strings.HasPrefix(target, "/source"):
			case !utf8.ValidString(target):
				return newErrorResponse(http.StatusForbidden, "SignatureDoesNotMatch")
			case strings.Contains(target, "//"):
				return newErrorResponse(http.StatusBadRequest, "XMinioInvalidObjectName")
			}
			return send()
		}
		f.sync()
		f.destination.expect(f.source.read())
	})
}

func TestOverlapUnderTwoURLsIsRefusedIfTheInnerPrefixIsEmptyOrBusy(t *testing.T) {
	runInDirection(t, withinStore, func(f *fixture) {
		f.destination.bucket, f.destination.endpoint, f.destination.prefix = "source", "http://alias.invalid", "s1/inner/"
		f.source.write(contents{"a": "1"})
		f.expectFailure("overlap")

		f.destination.write(contents{"quiet": "1"})
		content := ""
		f.intercept = func(_ *http.Request, send sendFunc) (*http.Response, error) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			content += "1"
			f.destination.write(contents{"busy": content})
			return send()
		}
		f.expectFailure("overlap")
	})
	runInDirection(t, betweenStores, func(f *fixture) {
		f.destination.bucket, f.destination.prefix = "source", "s1/inner/"
		f.source.write(contents{"a": "1"})
		f.sync()
		f.expectIdleSync()
	})
}

func TestRevokedAccessKeyOrDeletedBucketEndsTheRun(t *testing.T) {
	for code, status := range map[string]int{"InvalidAccessKeyId": http.StatusForbidden, "ExpiredToken": http.StatusBadRequest, "NoSuchBucket": http.StatusNotFound} {
		runInDirection(t, up, func(f *fixture) {
			f.source.write(generateObjects("", 50))
			f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
				if request.Method == http.MethodPut {
					return newErrorResponse(status, code)
				}
				return send()
			}
			if f.expectFailure(code); len(f.objectRequests) > f.options.Concurrency {
				f.Fatalf("expected at most one request for each worker, actual %d", len(f.objectRequests))
			}
		})
	}
}

func TestMultipartDirectoryMarkerIsADirectory(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.store.PutObject("source", s3test.Object{Key: "s1/empty/", PartSizes: []int{0}})
		f.sync()
		f.destination.expect(contents{"empty/": ""})
	})
}

func TestPrefixWithoutObjectsGivesAWarning(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.store.Put("source", "s1", []byte("an object, not a prefix"))
		f.sync()
		f.expectEvents(Warned, "")
		f.source.write(contents{"a": "1"})
		f.sync()
		f.expectEvents(Warned)
	})
}

// listInDirectoryOrder makes the store list "reads/1" before "reads.txt", in the page that has both.
func (s *testSide) listInDirectoryOrder() {
	s.store.SetHooks(s3test.Hooks{HasClock: true, ChangePage: func(page *s3test.Page) {
		slices.SortFunc(page.Objects, func(first, second s3test.Object) int {
			return slices.Compare(strings.Split(first.Key, "/"), strings.Split(second.Key, "/"))
		})
	}})
}

func TestStoreThatListsInDirectoryOrderIsBackedUpAndRestored(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, otherCount := range []int{0, 1500} { // The second has its first inversion after a page has been delivered.
		runInDirection(t, betweenStores, func(f *fixture) {
			f.source.write(generateObjects("", otherCount))
			f.source.write(contents{"reads/1": "1", "reads.txt": "2"})
			f.destination.listInDirectoryOrder()
			f.options.Deletes = true
			f.sync()
			f.expectIdleSync()
			original := f.source
			f.source, f.destination = f.destination, f.newSide("source", false)
			f.sync()
			f.destination.expect(original.read())
		})
	}
}

func TestUnorderedListingThatRepeatsAKeyFails(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(contents{"a": "1", "b": "2"})
		f.source.store.SetHooks(s3test.Hooks{ChangePage: func(page *s3test.Page) { page.Objects[len(page.Objects)-1] = page.Objects[0] }})
		f.expectFailure("repeated 1 of them")
	})
}
