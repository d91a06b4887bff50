// Package s3test is an in-memory S3 store for tests of S3 clients. It is
// linearizable unless a test's hook makes it misbehave, and checks no signatures.
package s3test

import (
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/google/btree"

	"shardwalk/internal/s3/s3client"
)

// Object is a stored object.
type Object struct {
	Key  string
	ETag string
	Size int
	Body []byte `xml:"-"`
}

// Hooks let a test change the store's behavior. Each is optional.
type Hooks struct {
	// Intercept sees each request first, and returns true if it has answered it.
	Intercept func(writer http.ResponseWriter, request *http.Request) bool
	// ChangePage may edit a page before it is sent.
	ChangePage func(page *Page)
	// HasSplitPoints enables Shardwalk's split points request.
	HasSplitPoints bool
}

// Store holds buckets that any number of endpoints serve.
type Store struct {
	mutex   sync.Mutex // Guards buckets and hooks.
	buckets map[string]*btree.BTreeG[Object]
	hooks   Hooks
}

// NewStore returns a store with the given empty buckets.
func NewStore(buckets ...string) *Store {
	store := &Store{buckets: map[string]*btree.BTreeG[Object]{}}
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
	digest := md5.Sum(body)
	object := Object{Key: key, ETag: `"` + hex.EncodeToString(digest[:]) + `"`, Size: len(body), Body: body}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buckets[bucket].ReplaceOrInsert(object)
	return object
}

// Delete removes a key from an existing bucket.
func (s *Store) Delete(bucket, key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buckets[bucket].Delete(Object{Key: key})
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
	case key != "":
		s.serveObject(writer, request, bucket, key, objects)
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

func (s *Store) serveObject(writer http.ResponseWriter, request *http.Request, bucket, key string, objects *btree.BTreeG[Object]) {
	object, exists := objects.Get(Object{Key: key})
	switch {
	case request.Method == http.MethodPut:
		if body, err := io.ReadAll(request.Body); err == nil {
			writer.Header().Set("ETag", s.Put(bucket, key, body).ETag)
		}
	case request.Method == http.MethodDelete:
		s.Delete(bucket, key)
		writer.WriteHeader(http.StatusNoContent)
	case !exists:
		WriteError(writer, http.StatusNotFound, "NoSuchKey")
	default:
		writer.Header().Set("ETag", object.ETag)
		writer.Header().Set("Content-Length", strconv.Itoa(object.Size))
		_, _ = writer.Write(object.Body)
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
