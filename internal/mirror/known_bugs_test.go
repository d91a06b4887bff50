package mirror

import (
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
