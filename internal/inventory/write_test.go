package inventory

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/s3client/s3test"
)

const testBucket = "data"

var unusualKeys = []string{"=1+1", "'quoted", `"a"`, "a,b", "a\tb", "a\nb", "a\\b", "a b+c%20", "a<&>", "é\u009b", "\x01\x1b[2J",
	"a\x00\a", "a\r\nb", "a\x7f", "a\u202etxt.exe", "a\u2028", `'"a"`, "\ufeffa", "日本語"}

type fixture struct {
	store   *s3test.Store
	servers []*httptest.Server
	source  *Source
	keys    []string
}

// limitSplitPoints makes a scan cut the bucket into rangeCount ranges.
func limitSplitPoints(rangeCount int, intercept func(http.ResponseWriter, *http.Request) bool) s3test.Hooks {
	return s3test.Hooks{HasSplitPoints: true, Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, fmt.Sprint("count=", scanRangeCount), fmt.Sprint("count=", rangeCount*joinedRangeCount), 1)
		return intercept != nil && intercept(writer, request)
	}}
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	store, keys := s3test.NewStore(testBucket), slices.Clone(unusualKeys)
	for index := range 7000 {
		keys = append(keys, fmt.Sprintf("d%d/e%d/%04d", index%3, index%2, index))
	}
	slices.Sort(keys)
	for _, key := range keys {
		store.Put(testBucket, key, []byte(key))
	}
	store.SetHooks(limitSplitPoints(5, nil))
	clients, servers := store.StartEndpoints(t, 3)
	return &fixture{store, servers, &Source{Location: Location{Bucket: testBucket}, Endpoints: s3client.NewEndpointGroup(clients), Concurrency: 3}, keys}
}

// parseKeys reads a manifest as a user's program would, and checks each size.
func parseKeys(t *testing.T, format Format, content []byte) (keys []string) {
	t.Helper()
	addKey := func(key, size string, err error) {
		if err != nil || size != strconv.Itoa(len(key)) {
			t.Fatalf("format %s: key %q has size %s (%v)", format, key, size, err)
		}
		keys = append(keys, key)
	}
	if format == Parquet {
		rows, err := parquet.Read[parquetRow](bytes.NewReader(content), int64(len(content)))
		for _, row := range rows {
			addKey(row.Key, fmt.Sprint(row.Size), err)
		}
		return keys
	}
	if format == CSV {
		rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
		for _, row := range rows[1:] {
			key := strings.TrimPrefix(row[0], "'")
			if strings.HasPrefix(row[0], `'"`) {
				err = json.Unmarshal([]byte(key), &key)
			}
			addKey(key, row[1], err)
		}
		return keys
	}
	for line := range strings.Lines(string(content)) {
		var entry struct {
			Key  string
			Size json.Number
		}
		switch columns := strings.Split(line, "\t"); {
		case format == JSONLines:
			err := json.Unmarshal([]byte(line), &entry)
			addKey(entry.Key, entry.Size.String(), err)
		case line[0] == '"':
			key, err := strconv.Unquote(columns[0])
			addKey(key, columns[1], err)
		default:
			addKey(columns[0], columns[1], nil)
		}
	}
	return keys
}

func (f *fixture) requireExactManifest(t *testing.T, format Format) []byte {
	t.Helper()
	var output bytes.Buffer
	if _, err := Write(t.Context(), f.source, format, &output); err != nil {
		t.Fatal(err)
	}
	if actual := parseKeys(t, format, output.Bytes()); !slices.Equal(actual, f.keys) {
		t.Fatalf("format %s: the manifest has %d keys and differs from the %d stored", format, len(actual), len(f.keys))
	}
	return output.Bytes()
}

func TestManifestIsExactInEveryFormat(t *testing.T) {
	fixture := newFixture(t)
	fixture.requireExactManifest(t, Parquet)
	if content := fixture.requireExactManifest(t, CSV); !bytes.Contains(content, []byte("\n'=1+1,")) {
		t.Error("the CSV manifest lets a spreadsheet run a key as a formula")
	}
	for format := range lineSyntaxes {
		content := fixture.requireExactManifest(t, format)
		if index := bytes.IndexAny(content, "\x00\a\r\x1b\x7f\u009b\u2028\u202e\ufeff"); index >= 0 {
			t.Errorf("the %s manifest has a raw control character at %.10q", format, content[index:])
		}
	}
}

func TestManifestIsExactForAnySplitPoints(t *testing.T) {
	fixture := newFixture(t)
	var absentKeys strings.Builder
	for _, start := range []string{"%01", "d1", "d1%20", "d1/e1/3", "%F0%9F%98%80"} {
		for index := range joinedRangeCount {
			fmt.Fprintf(&absentKeys, "<Key>%s%%01%02d</Key>", start, index)
		}
	}
	respond := func(status int, body string) s3test.Hooks {
		return s3test.Hooks{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
			if !request.URL.Query().Has("shardwalk-splits") {
				return false
			}
			writer.WriteHeader(status)
			fmt.Fprint(writer, body)
			return true
		}}
	}
	for name, hooks := range map[string]s3test.Hooks{
		"request ignored":         {},
		"request not implemented": respond(http.StatusNotImplemented, ""),
		"request invalid":         respond(http.StatusBadRequest, ""),
		"absent keys":             respond(http.StatusOK, "<SplitPoints>"+absentKeys.String()+"</SplitPoints>"),
		"many ranges":             limitSplitPoints(40, nil),
	} {
		t.Run(name, func(t *testing.T) {
			fixture.store.SetHooks(hooks)
			fixture.requireExactManifest(t, Text)
		})
	}
}

func TestManifestSurvivesFailuresAndRefusedTokens(t *testing.T) {
	fixture := newFixture(t)
	fixture.servers[0].Close()
	var requestCount atomic.Int64
	fixture.store.SetHooks(limitSplitPoints(2, func(writer http.ResponseWriter, request *http.Request) bool {
		switch count := requestCount.Add(1); {
		case count%4 == 0:
			s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
		case count%5 == 0:
			panic(http.ErrAbortHandler)
		case count%3 == 0 && request.URL.Query().Has("continuation-token"):
			s3test.WriteError(writer, http.StatusBadRequest, "InvalidArgument")
		default:
			return false
		}
		return true
	}))
	fixture.requireExactManifest(t, Text)
}

func TestGzipIsAcceptedOnlyOnRequest(t *testing.T) {
	fixture := newFixture(t)
	fixture.store.SetHooks(limitSplitPoints(2, func(_ http.ResponseWriter, request *http.Request) bool {
		if encoding := request.Header.Get("Accept-Encoding"); request.URL.Query().Has("list-type") && (encoding == "gzip") != fixture.source.Gzip {
			t.Errorf("Accept-Encoding=%q with Gzip=%t", encoding, fixture.source.Gzip)
		}
		return false
	}))
	fixture.requireExactManifest(t, Text)
	fixture.source.Gzip = true
	fixture.requireExactManifest(t, Text)
}

func TestUnorderedListingIsSortedOrIsAnError(t *testing.T) {
	fixture := newFixture(t)
	fixture.store.SetHooks(s3test.Hooks{ChangePage: func(page *s3test.Page) { slices.Reverse(page.Objects[:2]) }})
	fixture.requireExactManifest(t, Text)

	fixture.store.SetHooks(s3test.Hooks{ChangePage: func(page *s3test.Page) {
		if page.Objects[0].Key > "d1" { // Earlier pages have been written.
			slices.Reverse(page.Objects[:2])
		}
	}})
	if _, err := Write(t.Context(), fixture.source, Text, new(bytes.Buffer)); err == nil || !strings.Contains(err.Error(), "out of order") {
		t.Fatalf("expected an error about the order, actual %v", err)
	}
}

func TestInterruptedFileIsNotPublishedAndResumes(t *testing.T) {
	fixture, path := newFixture(t), filepath.Join(t.TempDir(), "manifest.csv")
	expected := fixture.requireExactManifest(t, CSV)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	fixture.source.Concurrency, fixture.source.OnProgress = 1, func(progress Progress) {
		if progress.ObjectCount > 2000 {
			cancel()
		}
	}
	interrupted, err := WriteFile(ctx, fixture.source, CSV, path, true)
	if _, statErr := os.Stat(path); !errors.Is(err, context.Canceled) || !errors.Is(statErr, fs.ErrNotExist) {
		t.Fatalf("expected a cancellation and no file, actual %v and %v", err, statErr)
	}
	// A crash can leave bytes beyond the checkpoint.
	if err := os.Truncate(path+PartialSuffix, interrupted.Offset+10); err != nil {
		t.Fatal(err)
	}
	if _, err := WriteFile(t.Context(), fixture.source, Text, path, true); err == nil || !strings.Contains(err.Error(), "belongs to a csv manifest") {
		t.Fatalf("expected a refusal to resume in another format, actual %v", err)
	}

	var last Progress
	fixture.source.OnProgress = func(progress Progress) { last = progress }
	position, err := WriteFile(t.Context(), fixture.source, CSV, path, true)
	actual, readErr := os.ReadFile(path)
	if err != nil || readErr != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the resumed manifest has %d bytes, expected %d (%v, %v)", len(actual), len(expected), err, readErr)
	}
	if position.ObjectCount != len(fixture.keys) || last.ObjectCount != len(fixture.keys)-interrupted.ObjectCount {
		t.Errorf("resuming after %d objects listed %d more, for a total of %d", interrupted.ObjectCount, last.ObjectCount, position.ObjectCount)
	}
	if remaining, _ := filepath.Glob(path + "*"); len(remaining) != 1 {
		t.Errorf("expected only the manifest, actual %v", remaining)
	}
}

func TestFailureKeepsThePreviousManifest(t *testing.T) {
	fixture, path := newFixture(t), filepath.Join(t.TempDir(), "manifest")
	if err := os.WriteFile(path, []byte("previous"), 0o600); err != nil {
		t.Fatal(err)
	}
	fixture.source.Bucket = "absent"
	_, err := WriteFile(t.Context(), fixture.source, Text, path, false)
	content, _ := os.ReadFile(path)
	if remaining, _ := filepath.Glob(path + "*"); s3client.GetErrorCode(err) != "NoSuchBucket" || string(content) != "previous" || len(remaining) != 1 {
		t.Fatalf("expected NoSuchBucket and the previous manifest only, actual %v, %q and %v", err, content, remaining)
	}
}

func TestUsageMatchesDirectSums(t *testing.T) {
	fixture := newFixture(t)
	for _, key := range []string{"d1/", "d1//x", "d1/a", "d1/e0", "d1/z", "d1-x/y"} {
		fixture.store.Put(testBucket, key, []byte(key))
		fixture.keys = append(fixture.keys, key)
	}
	for _, testCase := range []struct {
		prefix   string
		depth    int
		expected []string
	}{
		{"", 0, []string{""}},
		{"", 1, []string{"d0/", "d1-x/", "d1/", "d2/", ""}},
		{"d1", 2, []string{"d1-x/", "d1//", "d1/e0/", "d1/e1/", "d1/", "d1"}},
		{"absent/", 1, []string{"absent/"}},
	} {
		fixture.source.Prefix = testCase.prefix
		var actual []string
		err := SumUsage(t.Context(), fixture.source, testCase.depth, func(usage Usage) error {
			expected := Usage{Prefix: usage.Prefix}
			for _, key := range fixture.keys {
				if strings.HasPrefix(key, usage.Prefix) {
					expected.ObjectCount, expected.ByteCount = expected.ObjectCount+1, expected.ByteCount+int64(len(key))
				}
			}
			if actual = append(actual, usage.Prefix); usage != expected {
				t.Errorf("expected %+v, actual %+v", expected, usage)
			}
			return nil
		})
		if err != nil || !slices.Equal(actual, testCase.expected) {
			t.Errorf("prefix=%q depth=%d: expected %q, actual %q (%v)", testCase.prefix, testCase.depth, testCase.expected, actual, err)
		}
	}
}
