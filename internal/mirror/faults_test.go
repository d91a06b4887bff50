package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/testkit/slowtest"
)

// faultySystem asks inject before each call.
type faultySystem struct {
	directory.System
	inject func(operation, name string) error
}

func (s faultySystem) run(operation, name string, call func() error) error {
	if err := s.inject(operation, name); err != nil {
		return err
	}
	return call()
}

func (s faultySystem) Open(parent int, name string, flags int, mode uint32) (int, error) {
	if err := s.inject("open", name); err != nil {
		return -1, err
	}
	return s.System.Open(parent, name, flags, mode)
}

func (s faultySystem) Close(descriptor int) error {
	return errors.Join(s.System.Close(descriptor), s.inject("close", ""))
}

func (s faultySystem) Stat(parent int, name string, stat *unix.Stat_t) error {
	return s.run("stat", name, func() error { return s.System.Stat(parent, name, stat) })
}

func (s faultySystem) StatOpen(descriptor int, stat *unix.Stat_t) error {
	return s.run("stat", "", func() error { return s.System.StatOpen(descriptor, stat) })
}

// ReadEntries returns one entry at a time, so that a listing can fail in its middle.
func (s faultySystem) ReadEntries(file *os.File, _ int) ([]os.DirEntry, error) {
	if err := s.inject("list", filepath.Clean(file.Name())); err != nil {
		return nil, err
	}
	return s.System.ReadEntries(file, 1)
}

func (s faultySystem) ReadAt(descriptor int, buffer []byte, offset int64) (int, error) {
	if err := s.inject("read", ""); err != nil {
		return 0, err
	}
	return s.System.ReadAt(descriptor, buffer, offset)
}

// WriteAt writes half of the data, so that a file can be partial.
func (s faultySystem) WriteAt(descriptor int, data []byte, offset int64) (int, error) {
	if err := s.inject("write", ""); err != nil {
		return 0, err
	}
	return s.System.WriteAt(descriptor, data[:min(len(data), max(len(data)/2, 100_000))], offset)
}

func (s faultySystem) SetTime(parent int, name string, modified unix.Timespec) error {
	return s.run("time", name, func() error { return s.System.SetTime(parent, name, modified) })
}

func (s faultySystem) SetMode(parent int, name string, mode uint32) error {
	return s.run("mode", name, func() error { return s.System.SetMode(parent, name, mode) })
}

func (s faultySystem) MakeDirectory(parent int, name string, mode uint32) error {
	return s.run("mkdir", name, func() error { return s.System.MakeDirectory(parent, name, mode) })
}

func (s faultySystem) Rename(oldParent int, oldName string, newParent int, newName string) error {
	return s.run("rename", newName, func() error { return s.System.Rename(oldParent, oldName, newParent, newName) })
}

func (s faultySystem) Unlink(parent int, name string, flags int) error {
	return s.run("unlink", name, func() error { return s.System.Unlink(parent, name, flags) })
}

func (s faultySystem) SyncAll(descriptor int) error {
	return s.run("sync", "", func() error { return s.System.SyncAll(descriptor) })
}

func (s faultySystem) SyncFile(descriptor int) error {
	return s.run("fsync", "", func() error { return s.System.SyncFile(descriptor) })
}

type sendFunc = func() (*http.Response, error)

// flipLastByte damages a body.
func flipLastByte(body io.ReadCloser) io.ReadCloser {
	content, _ := io.ReadAll(body)
	if len(content) > 0 {
		content[len(content)-1] ^= 1
	}
	return io.NopCloser(bytes.NewReader(content))
}

// fault is how one operation fails.
type fault struct {
	// systemErr is nil if the fault applies only to requests.
	systemErr error
	request   func(*http.Request, sendFunc) (*http.Response, error)
	// isKill also ends the run, and fails all later operations.
	isKill bool
	// isMasked means that the run must succeed.
	isMasked bool
}

func loseResponse(_ *http.Request, send sendFunc) (*http.Response, error) {
	_, _ = send()
	return nil, io.ErrUnexpectedEOF
}

var faults = map[string]fault{
	"refusal": {systemErr: unix.EIO, request: func(*http.Request, sendFunc) (*http.Response, error) {
		return newErrorResponse(http.StatusForbidden, "AccessDenied")
	}},
	"kill":          {systemErr: unix.EIO, request: loseResponse, isKill: true},
	"lost response": {request: loseResponse},
	"stall": {request: func(request *http.Request, _ sendFunc) (*http.Response, error) {
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	}},
	"cut body": {isMasked: true, request: func(request *http.Request, send sendFunc) (*http.Response, error) {
		response, err := send()
		if err == nil && isObjectRead(request) {
			response.Body = io.NopCloser(io.LimitReader(response.Body, response.ContentLength/2))
		}
		return response, err
	}},
	"corruption": {isMasked: true, request: func(request *http.Request, send sendFunc) (*http.Response, error) {
		if request.Method == http.MethodPut && request.Body != nil {
			request.Body = flipLastByte(request.Body)
		}
		response, err := send()
		if err == nil && isObjectRead(request) {
			response.Body = flipLastByte(response.Body)
		}
		return response, err
	}},
}

func isObjectRead(request *http.Request) bool {
	return request.Method == http.MethodGet && request.URL.RawQuery == ""
}

// syncWithFault fails the operation with this index, and reports whether the run had that many.
func (f *fixture) syncWithFault(fault fault, faultIndex int64) (isInjected bool, err error) {
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	var operationCount atomic.Int64
	isFaulty := func() bool {
		index := operationCount.Add(1) - 1
		if index == faultIndex && fault.isKill {
			defer cancel()
		}
		return index == faultIndex || index > faultIndex && fault.isKill
	}
	system := f.options.System
	defer func() { f.intercept, f.options.System = nil, system }()
	f.options.System = faultySystem{system, func(string, string) error {
		if fault.systemErr != nil && isFaulty() {
			return fault.systemErr
		}
		return nil
	}}
	f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
		switch isFirst := operationCount.Load() <= faultIndex; {
		case !isFaulty():
			return send()
		case !isFirst && fault.isKill:
			return nil, io.ErrUnexpectedEOF
		}
		return fault.request(request, func() (*http.Response, error) {
			*request = *request.WithContext(context.WithoutCancel(request.Context()))
			return send()
		})
	}
	_, err = f.trySync(ctx)
	return operationCount.Load() > faultIndex, err
}

func checkFault(f *fixture, fault fault, faultIndex int64) (isInjected bool) {
	before := contents{"changed": "1111", "d/same": "same", "d/e/deleted": "gone", "z/renamed": "moved"}
	f.destination.write(before)
	f.source.write(contents{"a/renamed": "moved", "changed": "2222", "d/same": "same", "streamed": generateContent(257<<10, 0)})
	if f.source.store != nil {
		f.source.store.PutObject("source", s3test.Object{Key: "s1/parts", Body: []byte("one part"), PartSizes: []int{8}})
	}
	expected := f.source.read()
	f.options.Deletes, f.options.Concurrency = true, 1
	isInjected, err := f.syncWithFault(fault, faultIndex)

	actual := f.destination.read()
	for name, content := range actual {
		if !strings.HasSuffix(name, "/") && (content == "" || content != before[name] && content != expected[name]) {
			f.Fatalf("operation %d: %q has the content %.20q", faultIndex, name, content)
		}
	}
	hasDeleted := actual["z/renamed"] == "" || actual["d/e/deleted"] == ""
	for name, content := range expected {
		if actual[name] != content && (err == nil || hasDeleted || before[name] == content) {
			f.Fatalf("operation %d: %q differs, with err=%v and hasDeleted=%t", faultIndex, name, err, hasDeleted)
		}
	}
	if err == nil && !maps.Equal(expected, actual) || err != nil && (fault.isMasked || !isInjected) {
		f.Fatalf("operation %d: err=%v, events %v, contents %.20q", faultIndex, err, f.events, actual)
	}
	f.sync()
	f.destination.expect(expected)
	f.source.expect(expected)
	f.expectIdleSync()
	if staged, _ := filepath.Glob(f.destination.path + "/.shardwalk/staging"); len(staged) > 0 {
		f.Fatalf("operation %d: %q remains", faultIndex, staged)
	}
	if store := f.destination.store; store != nil && store.CountUploads() > 0 {
		f.Fatalf("operation %d: an upload remains open", faultIndex)
	}
	return isInjected
}

func TestEveryOperationFailsInTurn(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, fault := range faults {
		for _, direction := range allDirections {
			t.Run(name+"/"+direction, func(t *testing.T) {
				t.Parallel()
				for faultIndex, isInjected := int64(0), true; isInjected && !t.Failed(); faultIndex++ {
					runInDirection(t, direction, func(f *fixture) { isInjected = checkFault(f, fault, faultIndex) })
				}
			})
		}
	}
}

func TestContentThatIsAlwaysCorruptIsNeverPublished(t *testing.T) {
	runWithRealClock(t, []string{down, betweenStores}, func(f *fixture) {
		f.source.write(contents{"small": "1", "streamed": generateContent(300<<10, 0), "ranges": generateContent(16<<20+1, 0)})
		f.source.store.PutObject("source", s3test.Object{Key: "s1/parts", Body: []byte("one part"), PartSizes: []int{8}})
		f.source.store.PutObject("source", s3test.Object{Key: "s1/checksum", Body: []byte("123456789"), Header: http.Header{
			"X-Amz-Server-Side-Encryption": {"aws:kms"}, "X-Amz-Checksum-Crc32": {"y/Q5Jg=="},
		}})
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if isObjectRead(request) {
				return faults["corruption"].request(request, send)
			}
			return send()
		}
		f.expectFailure("5 of the keys failed")
		f.destination.expect(contents{})
		f.intercept = nil
		f.sync()
		f.destination.expect(f.source.read())
	})
}

func TestObjectThatIsListedButNotServedFails(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(contents{"a": "1"})
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, "/a") {
				return newErrorResponse(http.StatusNotFound, "NoSuchKey")
			}
			return send()
		}
		f.expectFailure("1 of the keys failed")
	})
}

func TestFilesAreSyncedBeforeTheirRenameAndBeforeDeletes(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.destination.write(contents{"old": "1"})
		f.source.write(contents{"a": "1", "b": "2"})
		time.Sleep(time.Minute)
		var operations []string
		f.options.Deletes, f.options.Concurrency = true, 1
		f.options.System = faultySystem{f.options.System, func(operation, _ string) error {
			if f.mutex.Lock(); slices.Contains([]string{"write", "sync", "rename", "unlink"}, operation) {
				operations = append(operations, operation)
			}
			f.mutex.Unlock()
			return nil
		}}
		f.sync()
		if actual := strings.Join(slices.Compact(operations), " "); actual != "write sync rename sync unlink sync" {
			f.Fatalf("actual operations %q", operations)
		}
	})
}

func TestNoFileIsPublishedAfterAFailedSync(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(contents{"first": "1", "second": "2"})
		var syncCount atomic.Int64
		f.options.System = faultySystem{f.options.System, func(operation, _ string) error {
			// The second file is staged during the sync that reports the loss of its data, and the next sync succeeds.
			if operation == "sync" && syncCount.Add(1) == 1 {
				time.Sleep(10 * time.Second)
				return unix.EIO
			}
			return nil
		}}
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, "/second") {
				time.Sleep(5 * time.Second)
			}
			return send()
		}
		f.expectFailure("input/output error")
		f.destination.expect(contents{})
	})
}

func TestTimeoutsOnASlowLinkLowerTheConcurrency(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		f.source.write(generateObjects("", 200))
		f.options.Concurrency, f.options.RetryTimeout = 64, 4*s3client.DefaultAttemptTimeout
		var activeCount atomic.Int64
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			activeCount.Add(1)
			defer activeCount.Add(-1)
			// The link completes 20 requests in one timeout, and is shared equally.
			for share := 0.0; share < s3client.DefaultAttemptTimeout.Seconds()/20 && timing.Sleep(request.Context(), time.Second); {
				share += 1 / float64(activeCount.Load())
			}
			return send()
		}
		f.sync()
	})
}

func TestSlowDownLowersTheConcurrency(t *testing.T) {
	runInDirection(t, up, func(f *fixture) {
		const capacity, objectCount = 5, 1000
		var activeCount, refusalCount atomic.Int64
		f.source.write(generateObjects("", objectCount))
		f.options.Concurrency = 64
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			defer activeCount.Add(-1)
			if activeCount.Add(1) > capacity {
				refusalCount.Add(1)
				return newErrorResponse(http.StatusServiceUnavailable, "SlowDown")
			}
			time.Sleep(time.Second) // The run outlasts the retry timeout.
			return send()
		}
		if f.sync(); refusalCount.Load() > objectCount {
			f.Fatalf("%d requests were refused for %d objects", refusalCount.Load(), objectCount)
		}
	})
}

// The response to a HEAD has no body, so its SlowDown is a bare 503.
func TestRefusedHeadsLowerTheConcurrency(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		const capacity, objectCount = 5, 500
		var activeCount, refusalCount atomic.Int64
		f.source.write(generateObjects("", objectCount))
		f.destination.write(generateObjects("", objectCount))
		f.options.Concurrency, f.options.ComparesHeaders = 64, true
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			defer activeCount.Add(-1)
			if activeCount.Add(1) > capacity && request.Method == http.MethodHead {
				refusalCount.Add(1)
				return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
			}
			time.Sleep(time.Second)
			return send()
		}
		if f.sync(); refusalCount.Load() > 2*objectCount {
			f.Fatalf("%d requests were refused for %d objects", refusalCount.Load(), objectCount)
		}
	})
}

func TestOutageEndsTheRunEarly(t *testing.T) {
	for status, expectedMessage := range map[int]string{http.StatusServiceUnavailable: "no request has succeeded", http.StatusInsufficientStorage: "507"} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			runInDirection(t, betweenStores, func(f *fixture) {
				f.source.write(generateObjects("", 500))
				f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
					if request.Method == http.MethodPut {
						return newErrorResponse(status, "Failure")
					}
					return send()
				}
				if f.expectFailure(expectedMessage); len(f.events) > 2*maxNoSpaceCount {
					f.Fatalf("%d objects were tried", len(f.events))
				}
			})
		})
	}
}

// No other request is in progress while those of the unavailable keys are repeated.
func TestUnavailableKeysFailAlone(t *testing.T) {
	for _, concurrency := range []int{1, 4} {
		t.Run(fmt.Sprint("concurrency=", concurrency), func(t *testing.T) {
			runInDirection(t, betweenStores, func(f *fixture) {
				objects, unavailableNames := generateObjects("", 20), []string{"0001", "0002", "0003", "0004", "0019"}
				f.source.write(objects)
				f.options.Concurrency = concurrency
				f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
					if slices.Contains(unavailableNames, path.Base(request.URL.Path)) {
						return newErrorResponse(http.StatusServiceUnavailable, "ServiceUnavailable")
					}
					return send()
				}
				f.expectFailure("5 of the keys failed")
				f.expectEvents(Failed, unavailableNames...)
				for _, name := range unavailableNames {
					delete(objects, name)
				}
				f.destination.expect(objects)
			})
		})
	}
}

// As in an incremental run, only the unreadable objects and a new one have tasks.
func TestManyUnreadableObjectsDoNotEndTheRun(t *testing.T) {
	runInDirections(t, []string{down, betweenStores, withinStore}, func(f *fixture) {
		f.source.write(generateObjects("lost", 200))
		f.source.write(contents{"new": "1"})
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if strings.Contains(request.URL.Path, "/lost") {
				return newErrorResponse(http.StatusServiceUnavailable, "ServiceUnavailable")
			}
			return send()
		}
		f.expectFailure("200 of the keys failed")
		if f.destination.expect(contents{"new": "1"}); len(f.objectRequests) > 200*10 {
			f.Fatalf("expected few attempts for most objects, actual %d requests", len(f.objectRequests))
		}
	})
}

func TestOutageOfTheSourceEndsTheRunEarly(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(generateObjects("", 200))
		var hasFailed atomic.Bool
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if hasFailed.CompareAndSwap(false, isObjectRead(request)); hasFailed.Load() {
				return newErrorResponse(http.StatusServiceUnavailable, "ServiceUnavailable")
			}
			return send()
		}
		if f.expectFailure("no request has succeeded"); len(f.events) > 4*f.options.Concurrency {
			f.Fatalf("%d objects were tried", len(f.events))
		}
	})
}

func TestUploadThatCannotBeRecordedDoesNotStayOpen(t *testing.T) {
	for _, method := range []string{http.MethodHead, http.MethodPost} {
		runInDirection(t, betweenStores, func(f *fixture) {
			f.source.store.PutObject("source", s3test.Object{Key: "s1/parts", Body: []byte("one part"), PartSizes: []int{8}})
			f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
				if request.Method == method && strings.HasSuffix(request.URL.Path, "/parts") {
					f.requireSuccess(os.RemoveAll(f.options.StateDirectory))
				}
				return send()
			}
			f.expectFailure("1 of the keys failed")
			if uploadCount := f.destination.store.CountUploads(); uploadCount > 0 || !strings.Contains(fmt.Sprint(f.events), "record the upload") {
				f.Fatalf("method=%s: actual uploadCount=%d and events %v", method, uploadCount, f.events)
			}
		})
	}
}

func TestDamagedStateIsReplaced(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(generateObjects("", 10))
		f.sync()
		paths, err := filepath.Glob(f.destination.path + "/.shardwalk/*.run")
		f.requireSuccess(errors.Join(err, os.Truncate(paths[0], 100)))
		f.destination.write(contents{"0001": "X"})
		f.sync()
		f.expectEvents(Warned, "")
		f.expectEvents(Replaced, "0001")
		f.expectIdleSync()
	})
}
