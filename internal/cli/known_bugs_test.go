package cli

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/knownbug"
)

// The object moves from the end of the bucket to its start once the first page has been read. It exists at all times.
func TestKnownBugDiffMissesAMovedObjectUnderBothNames(t *testing.T) {
	f, store := newDiffFixture(t), s3test.NewStore("data")
	for index := range 1500 {
		store.Put("data", fmt.Sprintf("filler/%04d", index), nil)
	}
	store.Put("data", "source", nil)
	_, servers := store.StartEndpoints(t, 1)
	f.expectOutput("ls s3://data -o old --endpoints "+servers[0].URL, "")
	moveObject := sync.OnceFunc(func() {
		store.Put("data", "destination", nil)
		store.Delete("data", "source")
	})
	store.SetHooks(s3test.Hooks{Intercept: func(_ http.ResponseWriter, request *http.Request) bool {
		// The store answers from a snapshot that precedes this hook.
		if request.URL.Query().Has("list-type") {
			moveObject()
		}
		return false
	}})
	var violation error
	status, stdout, _ := runCommand("diff old s3://data --endpoints " + servers[0].URL)
	if status == 0 && strings.Contains(stdout, "deleted\tsource") && !strings.Contains(stdout, "destination") {
		violation = errors.New("diff reports the old name of a moved object as deleted, and omits its new name")
	}
	knownbug.ReportOutcome(t, "W5", violation)
}
