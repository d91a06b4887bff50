package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/slowtest"
)

// contents maps names to bytes. It is the model of a side.
type contents map[string]string

// testSide is a directory if path is set, and otherwise a prefix of a bucket.
type testSide struct {
	*fixture
	path                     string
	store                    *s3test.Store
	endpoint, bucket, prefix string
}

// fixture is two sides, usually under a fake clock.
type fixture struct {
	*testing.T
	source, destination *testSide
	options             Options
	// intercept, if set, may replace send, which serves a request.
	intercept func(request *http.Request, send func() (*http.Response, error)) (*http.Response, error)

	mutex sync.Mutex // guards the fields below
	// objectRequests has the method and the path of each request for an object in the last run.
	objectRequests []string
	events         []Event
}

const (
	up            = "up"
	down          = "down"
	betweenStores = "between stores"
	withinStore   = "within a store"
	local         = "local"
)

var allDirections = []string{up, down, betweenStores, withinStore, local}

func runInDirections(t *testing.T, directions []string, test func(*fixture)) {
	for _, direction := range directions {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			runInDirection(t, direction, test)
		})
	}
}

func runInDirection(t *testing.T, direction string, test func(*fixture)) {
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realTime.Add(time.Hour))) // Every file counts as settled.
		test(newFixture(t, direction))
	})
}

// runWithRealClock is for tests with parts of 5 MiB. Their hashers have a global pool of channels, which synctest forbids.
func runWithRealClock(t *testing.T, directions []string, test func(*fixture)) {
	slowtest.SkipIfShort(t)
	for _, direction := range directions {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, direction))
		})
	}
}

func newFixture(t *testing.T, direction string) *fixture {
	f := &fixture{T: t, options: Options{Concurrency: 4, RetryTimeout: time.Minute, StateDirectory: t.TempDir(), System: unsyncedSystem{directory.Kernel}}}
	f.source, f.destination = f.newSide("source", direction == up || direction == local), f.newSide("destination", direction == down || direction == local)
	if direction == withinStore {
		f.destination.store, f.destination.endpoint = f.source.store, f.source.endpoint
	}
	return f
}

// unsyncedSystem spares the tests the writes of other programs to the same file system.
type unsyncedSystem struct{ directory.System }

func (unsyncedSystem) SyncAll(int) error { return nil }

func (unsyncedSystem) SyncFile(int) error { return nil }

func (unsyncedSystem) FlushWrites(int) bool { return true }

// GetFileSystemType returns that of ext4, wherever TMPDIR is.
func (unsyncedSystem) GetFileSystemType(int) uint32 { return 0xef53 }

func (f *fixture) newSide(name string, isDirectory bool) *testSide {
	if isDirectory {
		path := filepath.Join(f.TempDir(), name)
		f.requireSuccess(os.Mkdir(path, 0o777))
		return &testSide{fixture: f, path: path}
	}
	store := s3test.NewStore("source", "destination")
	store.SetHooks(s3test.Hooks{HasClock: true})
	return &testSide{fixture: f, store: store, endpoint: "http://" + name + ".invalid", bucket: name, prefix: name[:1] + "1/"}
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// RoundTrip serves a request in the caller's goroutine, without a socket.
func (s *testSide) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.Count(request.URL.Path, "/") > 1 {
		s.mutex.Lock()
		s.objectRequests = append(s.objectRequests, request.Method+" "+request.URL.Path)
		s.mutex.Unlock()
	}
	send := func() (*http.Response, error) {
		if request.Context().Err() != nil {
			return nil, context.Cause(request.Context())
		}
		served, recorder := request.Clone(request.Context()), httptest.NewRecorder()
		served.Body = cmp.Or[io.ReadCloser](request.Body, http.NoBody)
		s.store.ServeHTTP(recorder, served)
		return recorder.Result(), nil
	}
	if s.intercept != nil {
		return s.intercept(request, send)
	}
	return send()
}

func newErrorResponse(status int, code string) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s3test.WriteError(recorder, status, code)
	return recorder.Result(), nil
}

func (s *testSide) getLocation() Location {
	if s.path != "" {
		return Location{Path: s.path}
	}
	client, err := s3client.New(s3client.Config{Endpoint: s.endpoint, AccessKey: "test", SecretKey: "test", Transport: s})
	s.requireSuccess(err)
	location := inventory.Location{Bucket: s.bucket, Prefix: strings.TrimSuffix(s.prefix, "/")}
	return Location{Bucket: &inventory.Source{Location: location, Endpoints: s3client.NewEndpointGroup([]*s3client.Client{client}), Concurrency: 1}}
}

func (s *testSide) write(objects contents) {
	for name, content := range objects {
		if s.path == "" {
			s.store.Put(s.bucket, s.prefix+name, []byte(content))
			continue
		}
		path := s.path + "/" + name
		if s.requireSuccess(os.MkdirAll(filepath.Dir(path), 0o777)); !strings.HasSuffix(name, "/") {
			// The fake clock says that the file is settled, so a write within the kernel's tick needs another time.
			time.Sleep(time.Millisecond)
			s.requireSuccess(errors.Join(os.WriteFile(path, []byte(content), 0o666), os.Chtimes(path, time.Now(), time.Now())))
		}
	}
}

// remove also removes the directories that it empties.
func (s *testSide) remove(names ...string) {
	for _, name := range names {
		if s.path == "" {
			s.store.Delete(s.bucket, s.prefix+name)
			continue
		}
		s.requireSuccess(os.Remove(filepath.Join(s.path, name)))
		for path := filepath.Dir(filepath.Join(s.path, name)); path != s.path && os.Remove(path) == nil; {
			path = filepath.Dir(path)
		}
	}
}

func (s *testSide) rename(oldName, newName string) {
	s.write(contents{newName: s.read()[oldName]})
	s.remove(oldName)
}

// read has an empty directory as a name with a slash, and a symbolic link as its target after "-> ".
func (s *testSide) read() contents {
	result := contents{}
	if s.path == "" {
		for _, object := range s.store.GetObjects(s.bucket) {
			if name, isInside := strings.CutPrefix(object.Key, s.prefix); isInside {
				result[name] = string(object.Body)
			}
		}
		return result
	}
	s.requireSuccess(filepath.WalkDir(s.path, func(path string, entry fs.DirEntry, err error) error {
		name := strings.TrimPrefix(path, s.path+"/")
		switch {
		case err != nil || path == s.path:
			return err
		case name == directory.OwnName:
			return fs.SkipDir
		case entry.IsDir():
			if children, err := os.ReadDir(path); len(children) > 0 || err != nil {
				return err
			}
			result[name+"/"] = ""
		case entry.Type() == fs.ModeSymlink:
			target, _ := os.Readlink(path)
			result[name] = "-> " + target
		default:
			content, err := os.ReadFile(path)
			result[name] = string(content)
			return err
		}
		return nil
	}))
	return result
}

func (s *testSide) expect(expected contents) {
	s.Helper()
	if actual := s.read(); !maps.Equal(expected, actual) {
		s.Fatalf("expected %.60q, actual %.60q; events %v", expected, actual, s.events)
	}
}

func (f *fixture) getOptions() Options {
	f.objectRequests, f.events = nil, nil
	options := f.options
	options.OnEvent = func(event Event) { f.events = append(f.events, event) }
	return options
}

func (f *fixture) trySync(ctx context.Context) (*Summary, error) {
	return Run(ctx, f.source.getLocation(), f.destination.getLocation(), f.getOptions())
}

func (f *fixture) sync() Summary {
	f.Helper()
	summary, err := f.trySync(f.Context())
	if err != nil {
		f.Fatalf("%v; events %v", err, f.events)
	}
	return *summary
}

func (f *fixture) expectFailure(expectedMessage string) {
	f.Helper()
	if _, err := f.trySync(f.Context()); err == nil || !strings.Contains(err.Error(), expectedMessage) {
		f.Fatalf("expected an error with %q, actual %v; events %v", expectedMessage, err, f.events)
	}
}

// expectEvents compares the names of the last run's events of one kind, in any order.
func (f *fixture) expectEvents(kind EventKind, expectedNames ...string) {
	f.Helper()
	var names []string
	for _, event := range f.events {
		if event.Kind == kind {
			names = append(names, event.Name)
		}
	}
	if slices.Sort(names); !slices.Equal(names, slices.Sorted(slices.Values(expectedNames))) {
		f.Fatalf("expected events of kind %d for %q, actual %q; events %v", kind, expectedNames, names, f.events)
	}
}

// expectIdleSync requires a run that finds nothing to do, without a request for any object.
func (f *fixture) expectIdleSync() {
	f.Helper()
	if f.sync(); len(f.events) > 0 || len(f.objectRequests) > 0 {
		f.Fatalf("expected an idle run, actual events %v and requests %q", f.events, f.objectRequests)
	}
}

func generateObjects(prefix string, count int) contents {
	objects := contents{}
	for index := range count {
		objects[fmt.Sprintf("%s%04d", prefix, index)] = fmt.Sprint(prefix, index)
	}
	return objects
}

func generateContent(size int, seed byte) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return string(content)
}
