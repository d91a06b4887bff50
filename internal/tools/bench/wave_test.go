package bench

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/slowtest"
)

const testBucket = "bench"

type fixture struct {
	store   *s3test.Store
	servers []*httptest.Server
	target  *Target
	dataset *Dataset
}

// newFixture returns an in-memory store with three endpoints that holds a dataset of three pages.
func newFixture(t *testing.T) *fixture {
	t.Helper()
	store, dataset := s3test.NewStore(testBucket), buildDataset(t, 5, 2500)
	for cursor := dataset.newCursor(0); len(cursor.key) > 0; cursor.advance() {
		store.Put(testBucket, string(cursor.key), dataset.contents.getBody(cursor.content))
	}
	clients, servers := store.StartEndpoints(t, 3)
	return &fixture{store, servers, NewTarget(clients, testBucket), dataset}
}

func getTestWaveOptions() WaveOptions {
	return WaveOptions{Name: "wave", ListerCount: 4, WritesPerSecond: 200, API: APIV2}
}

func (f *fixture) runWave(t *testing.T, options WaveOptions) *Result {
	t.Helper()
	result, err := RunWave(t.Context(), f.target, f.dataset, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func requireValid(t *testing.T, result *Result) {
	t.Helper()
	if err := result.Validate(); err != nil {
		t.Fatalf("%v; examples: %v", err, result.ViolationExamples)
	}
}

func TestRepeatedWavesAreValidAndRestoreTheBucket(t *testing.T) {
	fixture := newFixture(t)
	for _, api := range []ListAPI{APIV2, APIV1, APIStartAfter, APIDirectories} {
		options := getTestWaveOptions()
		options.API, options.Rotate, options.Stagger = api, true, 200*time.Millisecond
		result := fixture.runWave(t, options)
		requireValid(t, result)
		if result.Passes.Count != options.ListerCount || result.FreshnessCheckCount == 0 || result.WriteLatency.Count == 0 {
			t.Errorf("api=%s: %d passes, %d freshness checks, %d writes", api, result.Passes.Count, result.FreshnessCheckCount, result.WriteLatency.Count)
		}
		if count := fixture.store.CountObjects(); count != fixture.dataset.ObjectCount {
			t.Errorf("api=%s: the bucket has %d objects after the wave, expected %d", api, count, fixture.dataset.ObjectCount)
		}
	}
}

func TestDurationCutsPassesShort(t *testing.T) {
	options := getTestWaveOptions()
	options.Duration = time.Nanosecond
	result := newFixture(t).runWave(t, options)
	requireValid(t, result)
	if result.CutPassCount != options.ListerCount || result.Passes.Count != 0 {
		t.Fatalf("expected %d cut passes and no complete one, actual %d and %d", options.ListerCount, result.CutPassCount, result.Passes.Count)
	}
}

// acknowledgeWithoutWriting answers the writes to transient keys that shouldDrop selects, and does not apply them.
func acknowledgeWithoutWriting(shouldDrop func(request *http.Request) bool) s3test.Hooks {
	return s3test.Hooks{Intercept: func(_ http.ResponseWriter, request *http.Request) bool {
		return strings.ContainsRune(request.URL.Path, transientSeparator) && shouldDrop(request)
	}}
}

func changeFullPages(change func(page *s3test.Page)) s3test.Hooks {
	return s3test.Hooks{ChangePage: func(page *s3test.Page) {
		if page.IsTruncated {
			change(page)
		}
	}}
}

func TestWaveDetectsEachKindOfViolation(t *testing.T) {
	slowtest.SkipIfShort(t)
	var writtenPaths sync.Map
	for name, testCase := range map[string]struct {
		expected ViolationKind
		hooks    s3test.Hooks
	}{
		"skipped keys":  {MissingKey, changeFullPages(func(page *s3test.Page) { page.Objects = page.Objects[:900] })},
		"early end":     {MissingKey, changeFullPages(func(page *s3test.Page) { page.IsTruncated = false })},
		"overlap":       {RepeatedKey, changeFullPages(func(page *s3test.Page) { page.NextMarker = page.Objects[998].Key })},
		"restart":       {RepeatedKey, changeFullPages(func(page *s3test.Page) { page.NextMarker = "!" })},
		"wrong order":   {RepeatedKey, changeFullPages(func(page *s3test.Page) { slices.Reverse(page.Objects[10:12]) })},
		"foreign key":   {UnknownKey, changeFullPages(func(page *s3test.Page) { page.Objects = slices.Insert(page.Objects, 0, s3test.Object{Key: "!"}) })},
		"wrong ETag":    {WrongContent, changeFullPages(func(page *s3test.Page) { page.Objects[5].ETag = `"0"` })},
		"lost creation": {MissingKey, acknowledgeWithoutWriting(func(request *http.Request) bool { return request.Method == http.MethodPut })},
		"lost delete":   {DeletedKey, acknowledgeWithoutWriting(func(request *http.Request) bool { return request.Method == http.MethodDelete })},
		"lost overwrite": {WrongContent, acknowledgeWithoutWriting(func(request *http.Request) bool {
			_, exists := writtenPaths.LoadOrStore(request.URL.Path, true)
			return exists && request.Method == http.MethodPut
		})},
		"refused token": {RejectedToken, s3test.Hooks{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
			hasToken := request.URL.Query().Has("continuation-token")
			if hasToken {
				s3test.WriteError(writer, http.StatusBadRequest, "InvalidArgument")
			}
			return hasToken
		}}},
		"empty prefix": {EmptyPrefix, s3test.Hooks{ChangePage: func(page *s3test.Page) {
			if len(page.CommonPrefixes) > 0 && strings.Count(page.CommonPrefixes[0], "/") == 1 {
				page.CommonPrefixes = append(page.CommonPrefixes, "zzz/")
			}
		}}},
	} {
		t.Run(name, func(t *testing.T) {
			fixture, options := newFixture(t), getTestWaveOptions()
			fixture.store.SetHooks(testCase.hooks)
			if testCase.expected == EmptyPrefix {
				options.API = APIDirectories
			}
			if result := fixture.runWave(t, options); result.Violations[testCase.expected] == 0 || result.Validate() == nil {
				t.Fatalf("expected a violation of kind %s, actual %v", testCase.expected, result.Violations)
			}
		})
	}
}

func TestWaveFailsOverAndAttributesErrors(t *testing.T) {
	fixture := newFixture(t)
	fixture.servers[1].Close()
	options := getTestWaveOptions()
	options.WritesPerSecond = 0
	result := fixture.runWave(t, options)
	requireValid(t, result)
	if failed := result.Endpoints[1]; failed.ErrorCount == 0 || failed.ErrorCount != result.ErrorCount || result.Passes.Count != options.ListerCount {
		t.Fatalf("%d passes with %d errors, %d of them at the stopped endpoint", result.Passes.Count, result.ErrorCount, failed.ErrorCount)
	}
}

func TestRefusedWritesInvalidateTheRun(t *testing.T) {
	fixture := newFixture(t)
	fixture.store.SetHooks(s3test.Hooks{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodDelete {
			s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
		}
		return request.Method == http.MethodDelete
	}})
	options := getTestWaveOptions()
	options.Duration = 300 * time.Millisecond
	result := fixture.runWave(t, options)
	if err := result.Validate(); err == nil || result.CountViolations() > 0 || !strings.Contains(err.Error(), "acknowledged") {
		t.Fatalf("expected too few acknowledged writes and no violation, actual %v", err)
	}
	expectedCount := result.OfferedWriteCount - result.WriteLatency.Count
	for cause, count := range result.WriteFailures {
		if strings.HasPrefix(cause, "HTTP 503 SlowDown") && count == expectedCount {
			return
		}
	}
	t.Fatalf("expected %d write failures with the cause SlowDown, actual %v", expectedCount, result.WriteFailures)
}

func TestSeveralClientsLoadListAndMerge(t *testing.T) {
	store, dataset := s3test.NewStore(), buildDataset(t, 9, 1200)
	clients, _ := store.StartEndpoints(t, 2)
	target := NewTarget(clients, testBucket)
	for index := range 2 {
		if _, err := Load(t.Context(), target, dataset, LoadOptions{Concurrency: 8, Share: ClientShare{Index: index, Count: 2}}); err != nil {
			t.Fatal(err)
		}
	}
	discovered, err := DiscoverDataset(t.Context(), target)
	if err != nil {
		t.Fatal(err)
	}
	documents := make([][]byte, 2)
	err = runConcurrently(t.Context(), 2, 2, func(ctx context.Context, index int) error {
		options := getTestWaveOptions()
		options.Share = ClientShare{Index: index, Count: 2}
		result, err := RunWave(ctx, target, discovered, options)
		if err != nil {
			return err
		}
		var document bytes.Buffer
		err = NewReport(options.Share, result).WriteJSON(&document)
		documents[index] = document.Bytes()
		return err
	})
	merged, mergeErr := MergeReports(documents)
	if err != nil || mergeErr != nil {
		t.Fatal(err, mergeErr)
	}
	requireValid(t, merged.Results[0])
	if result := merged.Results[0]; result.Passes.Count != 4 || result.Latency.Count != 8 || len(result.Endpoints) != 2 {
		t.Errorf("expected 4 passes of 2 pages on 2 endpoints, actual %d passes, %d pages, %d endpoints", result.Passes.Count, result.Latency.Count, len(result.Endpoints))
	}
	for _, incomplete := range [][][]byte{documents[:1], {documents[0], documents[0]}} {
		if _, err := MergeReports(incomplete); err == nil {
			t.Error("a merge without client 1 succeeded")
		}
	}
}

func TestLoadRefusesABucketWithOtherObjects(t *testing.T) {
	fixture := newFixture(t)
	for _, expected := range []string{"--seed 5 --objects 2500", `holds "a.txt"`} {
		_, err := Load(t.Context(), fixture.target, buildDataset(t, 6, 10), LoadOptions{Concurrency: 1})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
		fixture.store.Put(testBucket, "a.txt", []byte("user data"))
	}
}

func TestCeilingRepeatsABoundedSetOfPages(t *testing.T) {
	handler, err := NewCeilingHandler(t.Context(), CeilingSpec{Seed: 1, ObjectCount: 9000, MaxPageCount: 3, Gzip: true})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(handler)
	defer server.Close()
	clients, err := s3client.NewClients(s3client.Config{}, []string{server.URL})
	if err != nil {
		t.Fatal(err)
	}
	target := NewTarget(clients, "ceiling")
	target.MetricsURLs = []string{server.URL + CeilingMetricsPath}
	for index, api := range []ListAPI{APIV2, APIV1, APIStartAfter} {
		result, err := RunCeilingWave(t.Context(), target, WaveOptions{ListerCount: 2, API: api, Gzip: index == 1})
		if err != nil {
			t.Fatal(err)
		}
		requireValid(t, result)
		if result.Latency.Count != 18 || result.Passes.Count != 2 || !strings.Contains(result.Note, "3 distinct pages") || result.Server == nil {
			t.Errorf("api=%s: %d pages in %d passes, note %q", api, result.Latency.Count, result.Passes.Count, result.Note)
		}
	}
}
