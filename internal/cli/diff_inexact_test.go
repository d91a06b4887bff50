package cli

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"shardwalk/internal/s3/s3client/s3test"
)

// The object moves from the end of the bucket to its start once the first page has been read. Pages cannot show that.
func TestPassOverPagesSaysThatItIsNotExact(t *testing.T) {
	f, store := newDiffFixture(t), s3test.NewStore("data")
	for index := range 1500 {
		store.Put("data", fmt.Sprintf("filler/%04d", index), nil)
	}
	store.Put("data", "source", nil)
	_, servers := store.StartEndpoints(t, 1)
	t.Setenv("AWS_ENDPOINT_URL", servers[0].URL)
	f.expectOutput("ls s3://data -o old", "")
	if record := f.readFile(".old.scope"); !strings.Contains(record, `"exact":false,"reason":"the block API`) {
		t.Errorf("the scope record does not say that the pass is not exact: %s", record)
	}
	moveObject := sync.OnceFunc(func() {
		store.Put("data", "destination", nil)
		store.Delete("data", "source")
	})
	store.SetHooks(s3test.Hooks{Intercept: func(_ http.ResponseWriter, request *http.Request) bool {
		// The store answers from a snapshot that precedes this hook.
		if request.URL.Query().Has("list-type") {
			moveObject()
		}
		return false
	}})
	if status, stdout, stderr := runCommand("diff old s3://data"); status != 0 || stdout != "deleted\tsource\n" || !strings.Contains(stderr, "NEW is not exact") {
		t.Errorf("expected the deletion with a note, actual status %d, %q and %q", status, stdout, stderr)
	}
}

func TestScopeFlagGivesAPipedManifestItsRecord(t *testing.T) {
	f := newDiffFixture(t)
	f.expectOutput("ls s3://data -o old", "")
	f.requireSuccess(f.client.DeleteObject(t.Context(), "data", "2026/a"))
	_, piped, _ := runCommand("ls s3://data --scope .new.scope")
	f.writeFile("new", piped)
	f.expectOutput("diff old new", "deleted\t2026/a\n")
	f.expectFailure("ls s3://data -o old --scope ./old", "both name")
	f.expectFailure("ls s3://absent --scope .new.scope", "absent")
	f.expectRefusal("old new", "no scope record")
}

func TestScopeFlagDoesNotReplaceTheRedirectedManifest(t *testing.T) {
	f := newDiffFixture(t)
	f.runRedirected("ls s3://data --scope manifest", "manifest")
	if content := f.readFile("manifest"); content != "" {
		t.Errorf("expected a refusal without output, actual %q", content)
	}
}

func TestDiffWarnsIfOldWasRenamedWithoutItsScopeRecord(t *testing.T) {
	f := newDiffFixture(t)
	f.expectOutput("ls s3://data -o current", "")
	f.requireSuccess(os.Rename("current", "previous"))
	f.expectOutput("ls s3://data -o current", "")
	for expectsWarning, arguments := range map[bool]string{true: "previous current", false: "current current"} {
		if status, _, stderr := runCommand("diff " + arguments); status != 0 || strings.Contains(stderr, "OLD has no scope record") != expectsWarning {
			t.Errorf("diff %s: expectsWarning=%t, actual status %d and %q", arguments, expectsWarning, status, stderr)
		}
	}
}

// Either comparison would find no key, and a job that copies the lists would succeed without a copy.
func TestDiffRefusesAPrefixThatNewCannotContain(t *testing.T) {
	f := newDiffFixture(t)
	f.expectOutput("ls s3://data -o whole", "")
	f.expectOutput("ls s3://data/2027/ -o part", "")
	f.expectFailure("diff whole whole --added - --prefix s3://data/2027/", "without s3://BUCKET/")
	f.expectFailure("diff part part --added - --prefix 2026/", `NEW lists the prefix "2027/"`)
	for _, prefix := range []string{"", "20", "2027/", "2027/absent"} {
		f.expectOutput("diff part part --prefix="+prefix, "")
	}
}

func TestEveryOutputSaysThatItsPassIsNotExact(t *testing.T) {
	f := newDiffFixture(t)
	f.expectOutput("ls s3://data -o old", "")
	for _, command := range []string{"ls s3://data --apply-changes", "ls s3://data --scope scope", "ls s3://data --format parquet", "diff old s3://data"} {
		if status, _, stderr := runCommand(command); status != 0 || !strings.Contains(stderr, "is not exact") {
			t.Errorf("%s: expected a note, actual status %d and %q", command, status, stderr)
		}
	}
}

func TestManifestAppearsOnlyAfterItsScopeRecord(t *testing.T) {
	f := newDiffFixture(t)
	f.requireSuccess(os.Mkdir(".new.scope", 0o700)) // No file can replace it.
	f.expectFailure("ls s3://data -o new", ".new.scope")
	if _, err := os.Stat("new"); err == nil {
		t.Error("the manifest has appeared without its scope record")
	}
}

func TestDiffHonorsTheLogicalTypesOfParquet(t *testing.T) {
	type localRow struct {
		Key  string `parquet:"key"`
		Size uint32 `parquet:"size"`
		ETag string `parquet:"e_tag"`
		Time int64  `parquet:"last_modified_date,timestamp(millisecond:local)"`
	}
	type decimalRow struct {
		Key  string `parquet:"key"`
		Size int64  `parquet:"size,decimal(3:18)"`
		ETag string `parquet:"e_tag"`
		Time int64  `parquet:"last_modified_date,timestamp(millisecond)"`
	}
	f := newDiffFixture(t)
	f.writeFile("text", "a\t3221225472\t"+testETag+"\t2027-01-01T00:00:00.000Z\n")
	f.writeFile("local", encodeParquet(t, localRow{"a", 3 << 30, testETag, 0}))
	f.writeFile("decimal", encodeParquet(t, decimalRow{"a", 3000 << 30, testETag, 0}))
	f.expectOutput("diff text local", "")
	f.expectRefusal("text local --times", "time zone")
	f.expectRefusal("text decimal", "decimal")
}
