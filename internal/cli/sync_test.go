package cli

import (
	"fmt"
	"strings"
	"testing"

	"shardwalk/internal/testkit/slowtest"
)

func newSyncFixture(t *testing.T) diffFixture {
	f := newDiffFixture(t)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	return f
}

func (f diffFixture) expectSync(arguments string, expectedStatus int, expectedOutput, expectedMessage string) {
	f.Helper()
	status, stdout, stderr := runCommand("sync " + arguments)
	if status != expectedStatus || !strings.HasPrefix(stdout, expectedOutput) || expectedOutput == "" && stdout != "" || !strings.Contains(stderr, expectedMessage) {
		f.Fatalf("sync %s: expected status %d, %q and %q; actual %d, %q and %q", arguments, expectedStatus, expectedOutput, expectedMessage, status, stdout, stderr)
	}
}

func TestSyncOutput(t *testing.T) {
	slowtest.SkipIfShort(t) // It syncs the file system.
	f := newSyncFixture(t)
	f.expectSync("s3://data/2026 out --dry-run", 0, "copy\ta\ncopy\tb\n", "would copy 2 objects (12 B), would delete 0, 0 unchanged")
	f.expectSync("s3://data/2026 out --exclude b --bandwidth-limit 10MB/s", 0, "", "copied 1 objects (6 B), deleted 0")
	f.writeFile("out/a", "edited")
	f.writeFile("out/c\n", "")
	f.expectSync("s3://data/2026 out --check", 1, "different\ta\nmissing\tb\nextra\t\"c\\n\"\n", "differ in 3 of the keys")
	f.expectSync("s3://data/2026 out", 0, "", "1 kept that the source lacks")
	f.expectSync("s3://data/2026 out --check --delete=false", 0, "", "2 unchanged")
	f.expectSync("s3://data/2026 out --delete --max-delete 0", 1, "", "exceeds --max-delete 0")
	f.expectSync("s3://data/2026 out --delete --json", 0, `{"action":"delete","key":"c\u000a","size":0,"reason":"extra"}
{"action":"summary","unchanged":2,"copied":0,"copied_bytes":0,"deleted":1,"kept":0,"skipped":0,"failed":0,"exact":false,"inexact_reason":"the block API did not serve the whole pass","seconds":`, "deleted 1")

	_, err := f.client.PutObject(t.Context(), "data", "2026/x//\x1b", nil)
	f.requireSuccess(err)
	f.expectSync("s3://data/2026 out", 1, "", `error: "x//\x1b": the key cannot be a file name`)
}

func TestSyncRefusesBadArguments(t *testing.T) {
	f := newSyncFixture(t)
	for arguments, expectedMessage := range map[string]string{
		"missing s3://data":                          "does not exist",
		"s3://missing out --every 1h":                "NoSuchBucket",
		"s3://data s3://missing":                     "NoSuchBucket",
		"s3://data s3:/data":                         "must have the form s3://",
		"s3://data gs://data":                        "must have the form s3://",
		"s3://data s3://data/2026":                   "overlap",
		"s3://data out --max-delete 5":               "needs --delete",
		"s3://data out --delete --max-delete 200%":   "from 0% to 100%",
		"s3://data out --concurrency 0":              "--concurrency 0",
		"s3://data out --every 0s":                   "must be positive",
		"s3://data out --bandwidth-limit fast":       "expected a size",
		"s3://data out --exclude /logs":              "must not start with",
		"s3://data out --include [":                  "unfinished",
		"s3://data out --compare-headers":            "needs two buckets",
		"s3://data out --destination-profile other":  "need an s3:// location",
		"s3://data s3://data --destination-profile=": "is empty",
	} {
		f.expectSync(arguments, 1, "", expectedMessage)
	}
}

func TestSyncConnectsEachSideToItsStore(t *testing.T) {
	f := newSyncFixture(t)
	_, otherEndpoint := startStore(t, "data", "2026/other")
	f.writeFile("config", fmt.Sprintf("[profile other]\nendpoint_url = %s\naws_access_key_id = a\naws_secret_access_key = b\n", otherEndpoint))
	for _, flags := range []string{"--source-profile other", "--source-profile other --endpoints " + f.endpoint, "--source-endpoints " + otherEndpoint,
		"--profile other --destination-endpoints " + f.endpoint} {
		f.expectSync("s3://data/2026 s3://data/2026 --dry-run "+flags, 0, "copy\tother\n", "would copy 1")
	}
	f.expectSync("s3://data/2026 s3://data/2026 --dry-run --destination-profile other", 0, "copy\ta\ncopy\tb\n", "would copy 2")
}

func TestSyncNeedsOnlyAnExplicitStateDirectory(t *testing.T) {
	f := newSyncFixture(t)
	f.writeFile("file", "")
	t.Setenv("XDG_CACHE_HOME", "/dev/null")
	f.expectSync("s3://data/2026 s3://data/copy --state-dir file", 1, "", "not a directory")
	f.expectSync("s3://data/2026 s3://data/copy", 0, "", "continuing without state")
}
