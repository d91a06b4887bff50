package cli

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/s3client/s3test"
)

const (
	csvHeader     = "key,size,etag,last_modified\n"
	testETag      = "0cc175b9c0f1b6a831c399e269772661"
	textRowSuffix = "\t1\t" + testETag + "\t2027-01-01T00:00:00.000Z\n"
)

var manifestFormats = []string{"text", "csv", "jsonl", "parquet"}

// diffFixture runs commands in an empty directory, with a mock store in the AWS environment.
type diffFixture struct {
	*testing.T
	client   *s3client.Client
	endpoint string
}

func startStore(t *testing.T, bucket string, keys ...string) (client *s3client.Client, endpoint string) {
	store := s3test.NewStore(bucket)
	for _, key := range keys {
		store.Put(bucket, key, []byte(key))
	}
	clients, servers := store.StartEndpoints(t, 1)
	return clients[0], servers[0].URL
}

func newDiffFixture(t *testing.T) diffFixture {
	client, endpoint := startStore(t, "data", "2026/a", "2026/b", "2027/a", "2027/b.bam")
	directory := t.TempDir()
	t.Chdir(directory)
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{"HOME": directory, "AWS_CONFIG_FILE": "config", "AWS_SHARED_CREDENTIALS_FILE": "credentials",
		"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"} {
		t.Setenv(name, value)
	}
	return diffFixture{t, client, endpoint}
}

func (f diffFixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f diffFixture) writeFile(path, content string) {
	f.requireSuccess(os.WriteFile(path, []byte(content), 0o600))
}

func (f diffFixture) readFile(path string) string {
	content, err := os.ReadFile(path)
	f.requireSuccess(err)
	return string(content)
}

func runCommand(command string) (status int, stdout, stderr string) {
	var output, errorOutput strings.Builder
	return Execute(strings.Fields(command), &output, &errorOutput), output.String(), errorOutput.String()
}

// runRedirected runs "command > path".
func (f diffFixture) runRedirected(command, path string) {
	file, err := os.Create(path)
	f.requireSuccess(err)
	Execute(strings.Fields(command), file, io.Discard)
	f.requireSuccess(file.Close())
}

func (f diffFixture) expectOutput(command, expected string) {
	f.Helper()
	if status, stdout, stderr := runCommand(command); status != 0 || stdout != expected {
		f.Errorf("%s: expected %.200q, actual %.200q with status %d and %q", command, expected, stdout, status, stderr)
	}
}

// expectRefusal checks that diff fails, and writes nothing, with each kind of output.
func (f diffFixture) expectRefusal(arguments, expectedMessage string) {
	f.Helper()
	for _, outputFlags := range []string{"", "--json", "--deleted -", "--deleted deleted.list --changed changed.list"} {
		status, stdout, stderr := runCommand("diff " + arguments + " " + outputFlags)
		lists, _ := filepath.Glob("*.list*")
		if status == 0 || stdout != "" || len(lists) > 0 || !strings.Contains(stderr, expectedMessage) {
			f.Fatalf("diff %s %s: expected only an error with %q, actual status %d, output %.100q, files %q and %q", arguments, outputFlags, expectedMessage, status, stdout, lists, stderr)
		}
	}
}

func TestDiffReportsDeletionsInsideTheRecordedScope(t *testing.T) {
	for _, format := range manifestFormats {
		t.Run(format, func(t *testing.T) {
			f, list := newDiffFixture(t), "ls --format "+format
			f.expectOutput(list+" s3://data -o old", "")
			f.expectOutput(list+" s3://data/2027/ --include *.bam -o old-filtered", "")
			f.requireSuccess(f.client.DeleteObject(t.Context(), "data", "2027/b.bam"))
			f.expectOutput(list+" s3://data -o new", "")
			f.expectOutput(list+" s3://data/2027/ --include *.bam -o new-filtered", "")
			f.runRedirected(list+" s3://data", "redirected")
			f.requireSuccess(os.Symlink("new", "link"))
			for _, arguments := range []string{"old new", "old redirected", "old link", "old s3://data", "old-filtered new-filtered --prefix="} {
				f.expectOutput("diff "+arguments, "deleted\t2027/b.bam\n")
			}
			f.expectOutput("diff old-filtered new-filtered", "deleted\tb.bam\n")
			f.requireSuccess(os.Rename("new", "old")) // Any scope file of "old" is now stale.
			f.expectOutput("diff old s3://data", "")
		})
	}
}

func TestDiffRefusesDeletionsOutsideTheRecordedScope(t *testing.T) {
	_, otherEndpoint := startStore(t, "other", "2026/a")
	for _, format := range manifestFormats {
		for name, testCase := range map[string]struct{ listArguments, expectedMessage string }{
			"narrower prefix": {"s3://data/2027/", `prefix "2027/"`},
			"mistyped prefix": {"s3://data/2207/", `prefix "2207/"`},
			"include":         {"s3://data --include *.bam", "*.bam"},
			"exclude":         {"s3://data --exclude *.bam", "*.bam"},
			"size":            {"s3://data --min-size 7", "size or time"},
			"time":            {"s3://data --modified-before 1960-01-01", "size or time"},
			"other bucket":    {"s3://other --endpoints " + otherEndpoint, "--allow-other-location"},
		} {
			t.Run(format+" "+name, func(t *testing.T) {
				f := newDiffFixture(t)
				f.expectOutput("ls s3://data -o old", "")
				f.expectOutput("ls -o new --format "+format+" "+testCase.listArguments, "")
				for _, arguments := range []string{"old new", "s3://data new", "old new --assume-complete"} {
					f.expectRefusal(arguments, testCase.expectedMessage)
				}
				f.expectOutput("diff old new --added - --changed -", "")
			})
		}
	}
}

func TestDiffRefusesAMistypedLocation(t *testing.T) {
	f := newDiffFixture(t)
	f.expectRefusal("s3://data/2026/ s3://data/2207/", "may be mistyped")
	f.expectOutput("diff s3://data/2026/ s3://data/2207/ --allow-other-location --deleted -", "a\nb\n")
	f.expectRefusal("s3://data s3://data/2027/", "is only a part of")
	f.expectOutput("ls s3://data/2027/ -o old", "")
	f.expectRefusal("old s3://data/2207/", "no keys could match")
}

func TestDiffRefusesATruncatedManifest(t *testing.T) {
	for _, format := range manifestFormats {
		t.Run(format, func(t *testing.T) {
			f := newDiffFixture(t)
			f.expectOutput("ls s3://data -o old", "")
			f.expectOutput("ls s3://data -o new --format "+format, "")
			content := strings.TrimSuffix(f.readFile("new"), "\n")
			for length := range len(content) {
				if length%19 != 0 && content[length] != '\n' && content[length-1] != '\n' {
					continue
				}
				for _, path := range []string{"new", "copy"} {
					f.writeFile(path, content[:length])
					if status, stdout, _ := runCommand("diff old " + path); status == 0 || stdout != "" {
						t.Fatalf("%s with %d bytes: expected only an error, actual status %d and %q", path, length, status, stdout)
					}
				}
			}
		})
	}
}

func TestDiffRefusesOtherKeysThanTheScopeRecordDescribes(t *testing.T) {
	f := newDiffFixture(t)
	f.expectOutput("ls s3://data -o new", "")
	f.writeFile("new", strings.Replace(f.readFile("new"), "2026/b", "2026/c", 1))
	f.expectRefusal("s3://data new", "does not match its scope record")
}

func TestDiffRefusesAFailedListingThatFollowsAnEmptyOne(t *testing.T) {
	_, emptyEndpoint := startStore(t, "data")
	for _, failingCommand := range []string{"ls --format csv s3://absent", "ls --unknown-flag"} {
		f := newDiffFixture(t)
		f.runRedirected("ls --format csv s3://data --endpoints "+emptyEndpoint, "new")
		f.runRedirected(failingCommand, "new")
		f.requireSuccess(os.Chtimes("new", time.Time{}, time.Now().Add(time.Hour)))
		f.expectRefusal("s3://data new", "scope record")
	}
}

func TestManifestWithoutAScopeRecordNeedsAFlagAsNew(t *testing.T) {
	f := newDiffFixture(t)
	f.writeFile("one", "a"+textRowSuffix)
	f.writeFile("two", "a"+textRowSuffix+"b"+textRowSuffix)
	f.expectRefusal("two one", "--assume-complete")
	f.expectOutput("diff two one --assume-complete", "deleted\tb\n")
	f.expectOutput("diff one two", "added\tb\n")
}

func TestManifestWithoutAScopeRecordNeedsACommonObjectAsOld(t *testing.T) {
	f := newDiffFixture(t)
	f.expectOutput("ls s3://data -o new", "")
	rows, deletedRow := f.readFile("new"), "z"+textRowSuffix
	f.writeFile("old", rows+deletedRow)
	f.expectOutput("diff old s3://data", "deleted\tz\n")
	f.expectOutput("diff old new", "deleted\tz\n")

	_, emptyEndpoint := startStore(t, "empty")
	f.expectRefusal("old s3://empty --endpoints "+emptyEndpoint, "--allow-other-location")
	for name, content := range map[string]string{
		"other keys":    "",
		"other content": "2026/a\t6\t" + testETag + "\t" + s3test.LastModified + "\n",
		"copies":        strings.ReplaceAll(rows, s3test.LastModified, "2026-01-01T00:00:00.000Z"),
	} {
		t.Run(name, func(t *testing.T) {
			f := diffFixture{t, f.client, f.endpoint}
			// The second file has the stale scope record of the bucket "data".
			f.expectOutput("ls s3://data -o replaced", "")
			for _, path := range []string{"old", "replaced"} {
				f.writeFile(path, content+deletedRow)
				for _, newer := range []string{"s3://data", "new", "new --assume-complete"} {
					f.expectRefusal(path+" "+newer, "--allow-other-location")
					f.expectOutput("diff "+path+" "+newer+" --allow-other-location --deleted -", "z\n")
				}
			}
		})
	}
}

func TestDiffPrintsNothingBeforeTheLastRowIsChecked(t *testing.T) {
	f := newDiffFixture(t)
	var rows, expected strings.Builder
	for index := 0; expected.Len() < 2<<20; index++ { // More than the buffer of standard output.
		fmt.Fprintf(&rows, "%01000d%s", index, textRowSuffix)
		fmt.Fprintf(&expected, "deleted\t%01000d\n", index)
	}
	f.writeFile("old", rows.String()+"z"+textRowSuffix)
	f.writeFile("unsorted", "z"+textRowSuffix+rows.String())
	f.expectRefusal("old unsorted", "follows")
	f.expectRefusal("old unsorted --assume-complete", "follows")
	f.writeFile("new", "z"+textRowSuffix)
	f.expectOutput("diff old new --assume-complete", expected.String())
}

func encodeParquet[Row any](t *testing.T, rows ...Row) string {
	var content bytes.Buffer
	if err := parquet.Write(&content, rows); err != nil {
		t.Fatal(err)
	}
	return content.String()
}

func compressGzip(t *testing.T, text string) string {
	var content bytes.Buffer
	writer := gzip.NewWriter(&content)
	if _, err := io.WriteString(writer, text); err != nil || writer.Close() != nil {
		t.Fatal("cannot compress the manifest:", err)
	}
	return content.String()
}

type inventoryRow struct {
	Key            string `parquet:"key"`
	IsLatest       bool   `parquet:"is_latest"`
	IsDeleteMarker bool   `parquet:"is_delete_marker"`
	Size           *int64 `parquet:"size"`
	ModifiedMicros int64  `parquet:"last_modified_date,timestamp(microsecond)"`
	ETag           string `parquet:"e_tag,optional"`
}

func TestEquivalentManifestsHaveNoDifferences(t *testing.T) {
	micros := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	current := inventoryRow{"é", true, false, new(int64(1)), micros, testETag}
	for name, content := range map[string]string{
		"text with a quoted ETag":    "é\t1\t\"" + testETag + "\"\t2027-01-01T00:00:00Z\n",
		"CSV with a quoted ETag":     csvHeader + `é,1,"""` + testETag + `""",2027-01-01T00:00:00Z`,
		"JSON with a quoted ETag":    `{"key":"é","size":1,"etag":"\"` + testETag + `\"","last_modified":"2027-01-01T00:00:00Z"}`,
		"Parquet with a quoted ETag": encodeParquet(t, inventoryRow{"é", true, false, new(int64(1)), micros, `"` + testETag + `"`}),
		"CSV with a null size":       csvHeader + "é,," + testETag + ",2027-01-01T00:00:00Z",
		"JSON with a null size":      `{"key":"é","size":null,"etag":"` + testETag + `","last_modified":"2027-01-01T00:00:00Z"}`,
		"Parquet with a null size":   encodeParquet(t, inventoryRow{"é", true, false, nil, micros, testETag}),
		"CSV with versions": "key,size,etag,last_modified,IsLatest,is_delete_marker\na,,,2027-01-01T00:00:00Z,True,True\n" +
			"é,1," + testETag + ",2027-01-01T00:00:00Z,TRUE,FALSE\né,2,0a,2026-01-01T00:00:00Z,false,false\n",
		"JSON with a delete marker": `{"key":"a","size":0,"etag":"","last_modified":"2027-01-01T00:00:00Z","is_delete_marker":true}` + "\n" +
			`{"key":"é","size":1,"etag":"` + testETag + `","last_modified":"2027-01-01T00:00:00Z"}`,
		"Parquet with versions": encodeParquet(t, inventoryRow{"a", true, true, nil, micros, ""}, inventoryRow{"b", false, false, new(int64(2)), micros, "0a"}, current),
		"CSV of pandas":         ",key,size,etag,last_modified\n0,é,1.0," + testETag + ",2027-01-01 00:00:00+00:00\n",
		"CSV of DuckDB":         "bucket,key,size,last_modified_date,e_tag\ndata,é,1,2027-01-01 01:00:00+01," + testETag + "\n",
		"CSV with empty rows":   csvHeader + " \né,1," + testETag + ",2027-01-01T00:00:00.000+0000\n,,,\n",
		"gzip":                  compressGzip(t, "é"+textRowSuffix),
	} {
		t.Run(name, func(t *testing.T) {
			f := newDiffFixture(t)
			f.writeFile("reference", "é"+textRowSuffix)
			f.writeFile("variant", content)
			f.expectOutput("diff --times reference variant", "")
			f.expectOutput("diff --times variant reference", "")
		})
	}
}

func TestAmbiguousManifestIsRefusedOnEitherSide(t *testing.T) {
	compressed := compressGzip(t, "é"+textRowSuffix)
	for name, testCase := range map[string]struct{ content, expectedMessage string }{
		"Latin-1 text":            {"\xe9" + textRowSuffix, "not valid UTF-8"},
		"Latin-1 quoted text":     {"\"\xe9\"" + textRowSuffix, "not valid UTF-8"},
		"Latin-1 after a BOM":     {"\ufeff\xe9" + textRowSuffix, "not valid UTF-8"},
		"Latin-1 CSV":             {csvHeader + "\xe9,1,0a,2027-01-01T00:00:00Z\n", "not valid UTF-8"},
		"Latin-1 JSON":            {`{"key":"` + "\xe9" + `","size":1,"etag":"0a","last_modified":"2027-01-01T00:00:00Z"}`, "not valid UTF-8"},
		"Latin-1 Parquet":         {encodeParquet(t, inventoryRow{Key: "\xe9", IsLatest: true, ETag: "0a"}), "not valid UTF-8"},
		"null ETag":               {csvHeader + "é,1,,2027-01-01T00:00:00Z\n", "missing or truncated"},
		"truncated ETag":          {"key,size,last_modified,etag\né,1,2027-01-01T00:00:00Z," + testETag[:9], "missing or truncated"},
		"ETag as a number":        {csvHeader + "é,1,1.23457E+31,2027-01-01T00:00:00Z\n", "converted to the number"},
		"unlabeled delete marker": {encodeParquet(t, inventoryRow{Key: "é", IsLatest: true}), "neither a size nor an ETag"},
		"time without a zone":     {csvHeader + "é,1," + testETag + ",2027-01-01 01:00:00\n", "time zone"},
		"S3 Inventory CSV":        {`"data","%C3%A9","1","2027-01-01T00:00:00.000Z","0a"`, "S3 Inventory"},
		"truncated gzip":          {compressed[:len(compressed)-1], "gzip stream is truncated"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDiffFixture(t)
			f.writeFile("reference", "é"+textRowSuffix)
			f.writeFile("variant", testCase.content)
			f.expectRefusal("--times reference variant", testCase.expectedMessage)
			f.expectRefusal("--times variant reference", testCase.expectedMessage)
		})
	}
}
