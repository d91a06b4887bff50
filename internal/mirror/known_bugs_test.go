package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"sync/atomic"
	"testing"

	"shardwalk/internal/testkit/knownbug"
)

// TestUnavailableKeysFailAlone has fewer adjacent keys, and TestManyUnreadableObjectsDoNotEndTheRun has them in the source.
func TestKnownBugAdjacentUnavailableKeysEndTheRun(t *testing.T) {
	var violation error
	runInDirection(t, betweenStores, func(f *fixture) {
		const lastName = "0019"
		f.source.write(generateObjects("", 20))
		f.options.Concurrency = 1
		var hasReachedLastKey atomic.Bool
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			name := path.Base(request.URL.Path)
			if request.Method == http.MethodPut && name >= "0001" && name <= "0010" {
				return newErrorResponse(http.StatusServiceUnavailable, "ServiceUnavailable")
			}
			hasReachedLastKey.CompareAndSwap(false, name == lastName)
			return send()
		}
		if f.expectFailure(""); !hasReachedLastKey.Load() {
			violation = fmt.Errorf("the run has ended before the available key %q", lastName)
		}
	})
	knownbug.ReportOutcome(t, "sync-adjacent-keys", violation)
}

// The object moves behind each listing, and back before the next, so the source looks idle.
func TestKnownBugObjectThatEveryListingMissesIsDeleted(t *testing.T) {
	var violation error
	runInDirection(t, betweenStores, func(f *fixture) {
		f.prepareRename()
		f.destination.rename("z", "y")
		f.source.write(contents{"m-more": "1"})
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if request.URL.Path == "/source" && request.URL.Query().Has("continuation-token") {
				f.source.rename("z", "a")
				defer f.source.rename("a", "z")
			}
			return send()
		}
		if f.sync(); f.destination.read()["y"] == "" {
			violation = errors.New("the only copy of the renamed object is deleted")
		}
	})
	knownbug.ReportOutcome(t, "sync-missed-rename", violation)
}

func TestKnownBugSmallRotatedLogThatGrowsIsReplaced(t *testing.T) {
	var violation error
	runInDirection(t, up, func(f *fixture) {
		content := "start, and more"
		f.destination.write(contents{"log": "start"})
		f.source.write(contents{"log": "new", "log.1": content})
		f.interceptSourceReads(func(base string) error {
			if base == "log.1" {
				content += "."
				f.source.write(contents{"log.1": content})
			}
			return nil
		})
		if _, _ = f.trySync(f.Context()); f.destination.read()["log"] != "start" {
			violation = errors.New("the only copy of the rotated log is replaced")
		}
	})
	knownbug.ReportOutcome(t, "sync-changed-rotation", violation)
}
