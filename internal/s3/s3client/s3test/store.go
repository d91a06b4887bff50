// Package s3test is an in-memory S3 store for tests of S3 clients. It is
// linearizable unless a test's hook makes it misbehave, and checks no signatures.
package s3test

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/btree"

	"shardwalk/internal/s3/s3client"
)

// Object is a stored object.
type Object struct {
	Key  string
	ETag string
	Size int
	Body []byte `xml:"-"`
	// Header has the headers that were stored with the object. PartSizes is nil unless it is a multipart object.
	Header    http.Header `xml:"-"`
	PartSizes []int       `xml:"-"`
	// Modified is zero unless the hook HasClock is set.
	Modified time.Time `xml:"-"`
}

// Hooks let a test change the store's behavior. Each is optional.
type Hooks struct {
	// Intercept sees each request first, and returns true if it has answered it.
	Intercept func(writer http.ResponseWriter, request *http.Request) bool
	// ChangePage may edit a page before it is sent.
	ChangePage func(page *Page)
	// HasSplitPoints enables Shardwalk's split points request.
	HasSplitPoints bool
	// HasClock gives each object the time of its write, instead of LastModified.
	HasClock bool
	// IgnoresPartNumber answers a read of a part with the whole object.
	IgnoresPartNumber bool
	// ChangeObject may edit an object before it is stored. It must not call the store.
	ChangeObject func(object *Object)
}

// Store holds buckets that any number of endpoints serve.
type Store struct {
	mutex   sync.Mutex // Guards the fields below.
	buckets map[string]*btree.BTreeG[Object]
	hooks   Hooks
	uploads map[string]*upload
}

// NewStore returns a store with the given empty buckets.
func NewStore(buckets ...string) *Store {
	store := &Store{buckets: map[string]*btree.BTreeG[Object]{}, uploads: map[string]*upload{}}
	for _, bucket := range buckets {
		store.createBucket(bucket)
	}
	return store
}

// StartEndpoints serves the store on endpointCount loopback ports until the test ends.
func (s *Store) StartEndpoints(t testing.TB, endpointCount int) (clients []*s3client.Client, servers []*httptest.Server) {
	t.Helper()
	for range endpointCount {
		server := httptest.NewServer(s)
		t.Cleanup(server.Close)
		client, err := s3client.New(s3client.Config{Endpoint: server.URL, AccessKey: "test", SecretKey: "test"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(client.Close)
		clients, servers = append(clients, client), append(servers, server)
	}
	return clients, servers
}

// SetHooks replaces the hooks for later requests.
func (s *Store) SetHooks(hooks Hooks) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hooks = hooks
}

// Put stores an object in an existing bucket.
func (s *Store) Put(bucket, key string, body []byte) Object {
	return s.PutObject(bucket, Object{Key: key, Body: body})
}

// PutObject is Put for an object with headers or parts. It sets Size, ETag and Modified.
func (s *Store) PutObject(bucket string, object Object) Object {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.putLocked(bucket, object)
}

func (s *Store) putLocked(bucket string, object Object) Object {
	object.Size, object.ETag = len(object.Body), computeETag(object.Body, object.PartSizes)
	if s.hooks.HasClock {
		object.Modified = time.Now().UTC().Truncate(time.Second)
	}
	if s.hooks.ChangeObject != nil {
		s.hooks.ChangeObject(&object)
	}
	s.buckets[bucket].ReplaceOrInsert(object)
	return object
}

// Delete removes a key from an existing bucket.
func (s *Store) Delete(bucket, key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buckets[bucket].Delete(Object{Key: key})
}

// GetObjects returns the objects of an existing bucket, in key order.
func (s *Store) GetObjects(bucket string) (all []Object) {
	objects, _ := s.getSnapshot(bucket)
	objects.Ascend(func(object Object) bool {
		all = append(all, object)
		return true
	})
	return all
}

// CountObjects returns the number of objects in all buckets.
func (s *Store) CountObjects() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for _, objects := range s.buckets {
		count += objects.Len()
	}
	return count
}

func (s *Store) createBucket(bucket string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buckets[bucket] == nil {
		s.buckets[bucket] = btree.NewG(32, func(a, b Object) bool { return a.Key < b.Key })
	}
}

// getSnapshot returns nil objects for an absent bucket.
func (s *Store) getSnapshot(bucket string) (objects *btree.BTreeG[Object], hooks Hooks) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.buckets[bucket]; current != nil {
		objects = current.Clone()
	}
	return objects, s.hooks
}

// WriteError sends an S3 error response.
func WriteError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, http.StatusText(status))
}

// ServeHTTP implements http.Handler.
func (s *Store) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	bucket, key, _ := strings.Cut(request.URL.Path[1:], "/")
	objects, hooks := s.getSnapshot(bucket)
	switch {
	case hooks.Intercept != nil && hooks.Intercept(writer, request):
	case key == "" && request.Method == http.MethodPut:
		s.createBucket(bucket)
	case objects == nil:
		WriteError(writer, http.StatusNotFound, "NoSuchBucket")
	case request.URL.Query().Has("uploads") || request.URL.Query().Has("uploadId"):
		s.serveUpload(writer, request, bucket, key)
	case key != "":
		s.serveObject(writer, request, bucket, key)
	case request.Method == http.MethodPost:
		s.serveDeleteObjects(writer, request, bucket)
	case request.Method == http.MethodDelete && objects.Len() > 0:
		WriteError(writer, http.StatusConflict, "BucketNotEmpty")
	case request.Method == http.MethodDelete:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.buckets, bucket)
	case hooks.HasSplitPoints && request.URL.Query().Has("shardwalk-splits"):
		serveSplitPoints(writer, request.URL.Query(), objects)
	default:
		serveListing(writer, request.URL.Query(), objects, hooks)
	}
}

func (s *Store) serveDeleteObjects(writer http.ResponseWriter, request *http.Request, bucket string) {
	var input struct {
		Keys []string `xml:"Object>Key"`
	}
	if err := xml.NewDecoder(request.Body).Decode(&input); err != nil {
		WriteError(writer, http.StatusBadRequest, "MalformedXML")
		return
	}
	for _, key := range input.Keys {
		s.Delete(bucket, key)
	}
	fmt.Fprint(writer, "<DeleteResult/>")
}
