package mirror

import (
	"net/http"
	"strings"
	"testing"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client/s3test"
)

// unencryptedSide is a source whose ETags are known to be MD5 digests.
type unencryptedSide struct{ storage.Side }

func (unencryptedSide) HasOnlyMD5ETags() bool { return true }

func TestVanishedObjectKeepsOnlyThoseThatMayHaveItsContent(t *testing.T) {
	runInDirections(t, []string{down, betweenStores}, func(f *fixture) {
		f.source.write(contents{"stays": "1", "vanishes-1": "moved", "vanishes-2": "was multipart"})
		f.source.store.PutObject("source", s3test.Object{Key: "s1/vanishes-3", Body: []byte("is multipart"), PartSizes: []int{12}})
		expected := contents{"stays": "1", "old-1": "moved", "old-2": "was multipart", "old-3": "is multipart"}
		f.destination.write(expected)
		f.destination.write(contents{"same-size": "other"})
		if f.destination.path == "" {
			f.destination.store.PutObject("destination", s3test.Object{Key: "d1/old-2", Body: []byte("was multipart"), PartSizes: []int{13}})
		}
		f.options.Deletes = true
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if name, isInSource := strings.CutPrefix(request.URL.Path, "/source/s1/"); isInSource && name != "stays" {
				f.source.remove(name)
			}
			return send()
		}
		f.syncFrom(func(source storage.Side) storage.Side { return unencryptedSide{source} })
		f.destination.expect(expected)
	})
}
