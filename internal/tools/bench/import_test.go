package bench

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/s3client/s3test"
)

// getTestImportOptions returns an open loop of 30 PUTs.
func getTestImportOptions() ImportOptions {
	return ImportOptions{Name: "import", Duration: 30 * time.Millisecond, WritesPerSecond: 1000, PutsPerNode: 1, MaxPutsPerNode: 100}
}

func (f *fixture) runImport(t *testing.T, options ImportOptions) *Result {
	t.Helper()
	result, err := RunImport(t.Context(), f.target, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// interceptImportedPuts passes each PUT of an import to intercept, which returns true if it has answered it.
func (f *fixture) interceptImportedPuts(intercept func(http.ResponseWriter, *http.Request) bool) {
	f.store.SetHooks(s3test.Hooks{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
		return request.Method == http.MethodPut && strings.Contains(request.URL.Path, ImportPrefix) && intercept(writer, request)
	}})
}

func (f *fixture) findEndpointIndex(request *http.Request) int {
	return slices.IndexFunc(f.target.Clients, func(client *s3client.Client) bool { return client.Endpoint() == "http://"+request.Host })
}

func TestOpenLoopCountsEachOutcomeAndRetriesNothing(t *testing.T) {
	fixture := newFixture(t)
	var requestCount atomic.Int64
	fixture.interceptImportedPuts(func(writer http.ResponseWriter, _ *http.Request) bool {
		switch count := requestCount.Add(1); {
		case count <= 7:
			s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
		case count <= 10:
			s3test.WriteError(writer, http.StatusInternalServerError, "InternalError")
		default:
			return false
		}
		return true
	})
	result := fixture.runImport(t, getTestImportOptions())
	requireValid(t, result)
	series := sumPoints(result.Series)
	for name, total := range map[string]SeriesPoint{"result": {Latency: result.Latency, Import: result.Import}, "series": series} {
		actual := []int{total.Import.OfferedCount, total.Latency.Count, total.Import.RefusedCount, total.Import.FailedCount, total.Import.AnswerLatency.Count}
		if expected := []int{30, 20, 7, 3, 30}; !slices.Equal(actual, expected) {
			t.Errorf("%s: expected %v offered, acknowledged, refused, failed and answered, actual %v", name, expected, actual)
		}
	}
	if newCount := fixture.store.CountObjects() - fixture.dataset.ObjectCount; requestCount.Load() != 30 || newCount != 20 {
		t.Errorf("expected 30 requests and 20 new objects, actual %d and %d", requestCount.Load(), newCount)
	}
}

func TestOpenLoopBoundsPutsInFlightAndTimesThemFromTheSchedule(t *testing.T) {
	fixture, options := newFixture(t), getTestImportOptions()
	options.MaxPutsPerNode, options.Share = 4, ClientShare{Index: 1, Count: 2}
	released := make(chan struct{})
	fixture.interceptImportedPuts(func(http.ResponseWriter, *http.Request) bool {
		<-released
		return false
	})
	run, err := newImporter(fixture.target, options)
	if err != nil {
		t.Fatal(err)
	}
	result, scheduleEnd := run.recorder.result, time.Now().Add(-time.Hour)
	run.route, result.Start = route{EndpointGroup: fixture.target.EndpointGroup}, time.Now()
	run.runOpenLoop(t.Context(), scheduleEnd.Add(-options.Duration), scheduleEnd)
	close(released)
	run.group.Wait()
	if result.Import.OfferedCount != 15 || result.Latency.Count != 6 || result.Import.UnsentCount != 9 || result.Latency.GetQuantile(0) < time.Hour {
		t.Fatalf("expected 15 PUTs, of which 2 for each of 3 endpoints are sent an hour late, actual %+v", result.Import)
	}
}

func TestWorkerKeepsItsEndpointUnlessItRotates(t *testing.T) {
	for shouldRotate, expected := range map[bool][]int{false: {1, 1, 1, 1}, true: {1, 2, 0, 1}} {
		fixture, options := newFixture(t), getTestImportOptions()
		options.WritesPerSecond, options.Duration, options.Rotate, options.Share = 0, time.Hour, shouldRotate, ClientShare{Index: 1, Count: 3}
		ctx, cancel := context.WithCancel(t.Context())
		var mutex sync.Mutex
		var actual []int
		fixture.interceptImportedPuts(func(writer http.ResponseWriter, request *http.Request) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if actual = append(actual, fixture.findEndpointIndex(request)); len(actual) == len(expected) {
				cancel()
			}
			isRefused := len(actual) == 2
			if isRefused {
				s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
			}
			return isRefused
		})
		result, err := RunImport(ctx, fixture.target, options)
		mutex.Lock()
		if !errors.Is(err, context.Canceled) || result.Concurrency != 1 || !slices.Equal(actual, expected) {
			t.Errorf("rotate=%t: expected one worker on endpoints %v, actual %v, error %v", shouldRotate, expected, actual, err)
		}
		mutex.Unlock()
	}
}

func TestImportIsInvalidAfterAWrongETagOrIfEveryPutFails(t *testing.T) {
	for statusCode, expected := range map[int]string{http.StatusOK: "30 violations", http.StatusForbidden: "all 30 PUTs"} {
		fixture := newFixture(t)
		fixture.interceptImportedPuts(func(writer http.ResponseWriter, _ *http.Request) bool {
			writer.WriteHeader(statusCode)
			return true
		})
		if err := fixture.runImport(t, getTestImportOptions()).Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("status=%d: expected an error with %q, actual %v", statusCode, expected, err)
		}
	}
}

func TestWaveAcceptsImportedKeysOnlyInOrder(t *testing.T) {
	fixture, options := newFixture(t), getTestWaveOptions()
	fixture.runImport(t, getTestImportOptions())
	for _, options.API = range []ListAPI{APIV2, APIV1, APIStartAfter, APIDirectories} {
		requireValid(t, fixture.runWave(t, options))
	}
	options.API, options.WritesPerSecond = APIV2, 0
	for expected, change := range map[ViolationKind]func([]s3test.Object) []s3test.Object{
		RepeatedKey: func(objects []s3test.Object) []s3test.Object { return append(objects, objects[len(objects)-2]) },
		MissingKey:  func(objects []s3test.Object) []s3test.Object { return slices.Delete(objects, 499, 500) }, // The dataset's last key.
		UnknownKey:  func(objects []s3test.Object) []s3test.Object { return append(objects, s3test.Object{Key: "zzz"}) },
	} {
		fixture.store.SetHooks(s3test.Hooks{ChangePage: func(page *s3test.Page) {
			if !page.IsTruncated {
				page.Objects = change(page.Objects)
			}
		}})
		if result := fixture.runWave(t, options); result.Violations[expected] != options.ListerCount || len(result.Violations) != 1 {
			t.Errorf("expected one violation of kind %s in each pass, actual %v", expected, result.Violations)
		}
	}
}

func TestImportedKeysAreNotTakenForADataset(t *testing.T) {
	fixture := newFixture(t)
	fixture.target.Bucket = "imported"
	fixture.runImport(t, getTestImportOptions())
	if _, err := DiscoverDataset(t.Context(), fixture.target); !errors.Is(err, errEmptyBucket) {
		t.Fatalf("expected %v, actual %v", errEmptyBucket, err)
	}
}

func TestOnlyTheWritersUseTheirAccessKey(t *testing.T) {
	fixture, options := newFixture(t), getTestWaveOptions()
	for _, server := range fixture.servers {
		client, err := s3client.New(s3client.Config{Endpoint: server.URL, AccessKey: "writer", SecretKey: "test"})
		if err != nil {
			t.Fatal(err)
		}
		options.WriterClients = append(options.WriterClients, client)
	}
	fixture.store.SetHooks(s3test.Hooks{Intercept: func(_ http.ResponseWriter, request *http.Request) bool {
		if authorization := request.Header.Get("Authorization"); strings.Contains(authorization, "=writer/") == (request.Method == http.MethodGet) {
			t.Errorf("%s has the wrong access key: %s", request.Method, authorization)
		}
		return false
	}})
	requireValid(t, fixture.runWave(t, options))
}

func TestLoadStopsAtItsRateLimit(t *testing.T) {
	store := s3test.NewStore()
	clients, _ := store.StartEndpoints(t, 1)
	// The limiter refuses to wait past the deadline, and the second PUT is due after 1,000,000 s.
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	_, err := Load(ctx, NewTarget(clients, testBucket), buildDataset(t, 1, 10), LoadOptions{Concurrency: 1, WritesPerSecond: 1e-6})
	if err == nil || store.CountObjects() != 1 {
		t.Fatalf("expected an error after 1 object, actual %v after %d", err, store.CountObjects())
	}
}
