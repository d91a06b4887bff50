package cli

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/s3/s3client/s3test"
)

func (f diffFixture) expectFailure(command, expectedMessage string) {
	f.Helper()
	if status, stdout, stderr := runCommand(command); status == 0 || stdout != "" || !strings.Contains(stderr, expectedMessage) {
		f.Errorf("%s: expected only an error with %q, actual status %d, output %.100q and %q", command, expectedMessage, status, stdout, stderr)
	}
}

// downgradeScopeRecord converts the record of a manifest to version 1, and gives it the JSON members in extraFields.
func (f diffFixture) downgradeScopeRecord(name, extraFields string) {
	record := strings.Replace(f.readFile("."+name+".scope"), `"version":2`, `"version":1`, 1)
	f.writeFile("."+name+".scope", regexp.MustCompile(`"endpoints":\[.*?\],`).ReplaceAllLiteralString(record, extraFields))
}

func TestDiffRefusesABucketOfTheSameNameOnAnotherStore(t *testing.T) {
	_, emptyEndpoint := startStore(t, "data")
	_, otherEndpoint := startStore(t, "data", "other")
	for _, format := range manifestFormats {
		f := newDiffFixture(t)
		f.expectOutput("ls s3://data -o old --format "+format, "")
		f.expectOutput("ls s3://data -o other --endpoints "+otherEndpoint+" --format "+format, "")
		for _, arguments := range []string{"old other", "s3://data other", "old s3://data --endpoints " + otherEndpoint, "old s3://data --endpoints " + emptyEndpoint,
			"s3://data s3://data --old-endpoints " + f.endpoint + " --endpoints " + emptyEndpoint} {
			f.expectRefusal(arguments, "--allow-other-location")
			f.expectOutput("diff --allow-other-location --deleted - "+arguments, "2026/a\n2026/b\n2027/a\n2027/b.bam\n")
		}
	}
}

func TestScopeRecordOfVersion1KeepsItsMeaning(t *testing.T) {
	f := newDiffFixture(t)
	_, otherEndpoint := startStore(t, "data", "other")
	f.expectOutput("ls s3://data -o old", "")
	f.downgradeScopeRecord("old", "")
	f.requireSuccess(f.client.DeleteObject(t.Context(), "data", "2026/a"))
	f.expectOutput("diff old s3://data", "deleted\t2026/a\n")
	f.expectRefusal("old s3://data --endpoints "+otherEndpoint, "--allow-other-location")

	f.expectOutput("ls s3://data/2027/ -o new", "")
	f.downgradeScopeRecord("new", `"filter":{"include":["2027/a**","2027/b**"]},`)
	_, err := f.client.PutObject(t.Context(), "data", "2027/a/nested", nil)
	f.requireSuccess(err)
	f.expectRefusal("s3://data/2027/ new", "the filter")
}

func TestResumeRefusesACheckpointOfAnotherStore(t *testing.T) {
	f, store := newDiffFixture(t), s3test.NewStore("data")
	for index := range 1500 {
		store.Put("data", fmt.Sprintf("1%04d", index), nil)
	}
	store.SetHooks(s3test.Hooks{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
		isSecondPage := request.URL.Query().Has("continuation-token")
		if isSecondPage {
			s3test.WriteError(writer, http.StatusForbidden, "AccessDenied")
		}
		return isSecondPage
	}})
	_, servers := store.StartEndpoints(t, 1)
	const command = "ls s3://data -o manifest --resume"
	f.expectFailure(command+" --endpoints "+servers[0].URL, "holds the first")
	f.expectFailure(command, "another bucket of this name")
	store.SetHooks(s3test.Hooks{})
	f.expectOutput(command+" --endpoints "+servers[0].URL, "")
	if lineCount := strings.Count(f.readFile("manifest"), "\n"); lineCount != 1500 {
		t.Errorf("expected 1500 lines, actual %d", lineCount)
	}
}

func TestDiffRefusesKeysThatAConversionMisspelled(t *testing.T) {
	f := newDiffFixture(t)
	formatJSONLine := func(key string) string {
		return fmt.Sprintf(`{"key":%q,"size":1,"etag":%q,"last_modified":1798761600000}`+"\n", key, testETag)
	}
	// Each file has the field of the other unchanged, as after a conversion in either direction.
	for _, field := range []string{"'@eaDir/x", `'"Icon\u000d"`, "d\r\ne"} {
		f.writeFile("csv", csvHeader+`"`+strings.ReplaceAll(field, `"`, `""`)+`",1,`+testETag+",2027-01-01T00:00:00Z\n")
		f.writeFile("jsonl", formatJSONLine(field))
		f.expectRefusal("csv jsonl --assume-complete", "compare the original manifest")
		f.expectRefusal("jsonl csv --assume-complete", "compare the original manifest")
		f.expectOutput("diff jsonl jsonl", "")
	}
	_, endpoint := startStore(t, "data", "@eaDir/x")
	f.writeFile("jsonl", formatJSONLine("'@eaDir/x"))
	f.expectRefusal("s3://data/@eaDir/ jsonl --assume-complete --endpoints "+endpoint, "compare the original manifest")
}

func TestOneCommonObjectDoesNotTieAManifestToABucket(t *testing.T) {
	f := newDiffFixture(t)
	f.expectOutput("ls s3://data/2026/a -o common", "")
	f.writeFile("old", f.readFile("common")+"y"+textRowSuffix+"z"+textRowSuffix)
	f.expectRefusal("old s3://data", "--allow-other-location")

	_, otherEndpoint := startStore(t, "data", strings.Fields("2026/a a b c d e f g h i j k")...)
	f.expectOutput("ls s3://data -o other --endpoints "+otherEndpoint, "")
	f.expectRefusal("other s3://data", "--allow-other-location")
}

func TestFailedDiffLeavesNoEarlierList(t *testing.T) {
	f := newDiffFixture(t)
	for _, arguments := range []string{"s3://data s3://absent", "s3://data s3://data --profile absent", "absent s3://data"} {
		f.writeFile("deleted", "2026/a\n")
		f.expectFailure("diff --deleted deleted "+arguments, "absent")
		if _, err := os.Stat("deleted"); err == nil {
			t.Errorf("diff %s left the earlier list", arguments)
		}
	}
	for range 30 { // The lists are opened in the random order of a map.
		f.writeFile("deleted", "2026/a\n")
		f.expectFailure("diff s3://data s3://data --added absent/list --deleted deleted", "absent")
		if _, err := os.Stat("deleted"); err == nil {
			t.Fatal("a list that could not be opened left another list in place")
		}
	}
	f.expectOutput("ls s3://data -o old", "")
	f.expectFailure("diff old s3://data --added ./old", "would replace a manifest")
	f.expectOutput("diff old s3://data", "")
}

func TestOutputFollowsLinksAndRefusesDescriptors(t *testing.T) {
	f := newDiffFixture(t)
	f.requireSuccess(os.Mkdir("shared", 0o700))
	f.requireSuccess(os.Symlink("shared/target", "link"))
	f.writeFile("empty", "")
	f.expectOutput("ls s3://data -o link", "")
	f.expectOutput("diff s3://data shared/target", "")
	f.readFile("shared/.target.scope")
	f.expectOutput("diff empty s3://data/2026/ --added link", "")
	if content := f.readFile("shared/target"); content != "a\nb\n" {
		t.Errorf("the target of the link has %q", content)
	}
	file, err := os.Create("redirected")
	f.requireSuccess(err)
	defer file.Close()
	f.requireSuccess(os.Symlink(fmt.Sprint("/dev/fd/", file.Fd()), "stdout"))
	f.expectFailure("ls s3://data -o stdout", "file descriptor")
	f.expectFailure("diff empty s3://data --added stdout", "file descriptor")
}

func TestDiffRefusesAWiderLocationAndUnrelatedManifests(t *testing.T) {
	f := newDiffFixture(t)
	f.expectRefusal("s3://data/2027/ s3://data", "--allow-other-location")
	f.expectOutput("ls s3://data -o recorded", "")
	f.writeFile("copied", f.readFile("recorded"))
	f.writeFile("unrelated", "other"+textRowSuffix)
	f.writeFile("empty", "")
	for _, older := range []string{"recorded", "copied"} {
		f.expectRefusal(older+" unrelated --assume-complete", "--allow-other-location")
		f.expectOutput("diff "+older+" empty --assume-complete --deleted -", "2026/a\n2026/b\n2027/a\n2027/b.bam\n")
	}
}

func TestChangedListHasAKeyThatWasWrittenAgain(t *testing.T) {
	f := newDiffFixture(t)
	f.expectOutput("ls s3://data -o old", "")
	f.writeFile("old", regexp.MustCompile(`(?m)^(2026/a\t.*\t).*$`).ReplaceAllString(f.readFile("old"), "${1}2001-01-01T00:00:00.000Z"))
	f.writeFile("unrecorded", f.readFile("old"))
	f.expectOutput("ls s3://data -o new.parquet", "")
	f.expectOutput("diff old s3://data --changed -", "2026/a\n")
	f.expectOutput("diff old new.parquet --changed -", "2026/a\n")
	f.expectOutput("diff old s3://data --changed - --times=false", "")
	f.expectOutput("diff unrecorded s3://data --changed -", "")
	f.expectOutput("diff old s3://data", "")
	// The scope record is now stale, as after "mv current old".
	f.writeFile("old", f.readFile("old")+"other"+textRowSuffix)
	f.expectOutput("diff old s3://data --changed -", "2026/a\n")
}

// A job that copies the object between the two writes keeps the intermediate content.
func TestChangedListHasAKeyThatChangedBackWithinASecond(t *testing.T) {
	f, store := newDiffFixture(t), s3test.NewStore("data")
	store.Put("data", "key", []byte("original"))
	_, servers := store.StartEndpoints(t, 1)
	t.Setenv("AWS_ENDPOINT_URL", servers[0].URL)
	modifiedTime, err := time.Parse(time.RFC3339, s3test.LastModified)
	f.requireSuccess(err)
	// The store gives every write one time. Its clock, and not the client's, dates the pass.
	for age, expected := range map[time.Duration]string{-time.Hour: "key\n", 0: "key\n", 30 * time.Second: "key\n", 31 * time.Second: ""} {
		store.SetHooks(s3test.Hooks{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
			writer.Header().Set("Date", modifiedTime.Add(age).Format(http.TimeFormat))
			return request.URL.Query().Has(blockapi.VersionParameter)
		}})
		for _, format := range manifestFormats {
			f.expectOutput("ls s3://data -o old --format "+format, "")
			store.Put("data", "key", []byte("intermediate"))
			store.Put("data", "key", []byte("original"))
			f.expectOutput("ls s3://data -o new", "")
			for _, arguments := range []string{"old s3://data", "old new", "old new --times"} {
				f.expectOutput("diff --changed - "+arguments, expected)
			}
			f.expectOutput("diff old new --changed - --times=false", "")
			f.expectOutput("diff old new", "")
		}
	}
}

func TestTwoManifestsNameKeysAsTheirLocationDoes(t *testing.T) {
	for _, format := range manifestFormats {
		for prefix, expected := range map[string]string{"2027/": "b.new\n", "2027/b": "b.new\n", "2027": "2027/b.new\n"} {
			f := newDiffFixture(t)
			f.expectOutput("ls s3://data -o whole --format "+format, "")
			f.expectOutput("ls s3://data/"+prefix+" -o old --format "+format, "")
			_, err := f.client.PutObject(t.Context(), "data", "2027/b.new", nil)
			f.requireSuccess(err)
			f.expectOutput("ls s3://data/"+prefix+" -o new --format "+format, "")
			_, piped, _ := runCommand("ls s3://data/" + prefix)
			f.writeFile("piped", piped)
			for _, arguments := range []string{"old s3://data/" + prefix, "old new", "whole new", "old piped", "whole piped --prefix " + prefix} {
				f.expectOutput("diff --added - "+arguments, expected)
			}
			_, piped, _ = runCommand("ls s3://data")
			f.writeFile("piped", piped)
			if prefix != "2027" {
				f.expectFailure("diff --added - old piped", "pass --prefix")
			}
			f.expectFailure("diff old s3://data --prefix "+prefix, "--prefix is for two manifests")
		}
	}
}

func TestScopeRecordOfAnEarlierReleaseStillAdmitsDeletions(t *testing.T) {
	f := newDiffFixture(t)
	f.expectOutput("ls s3://data -o old", "")
	f.requireSuccess(f.client.DeleteObject(t.Context(), "data", "2026/a"))
	f.expectOutput("ls s3://data -o new", "")
	for _, path := range []string{".old.scope", ".new.scope"} {
		members, _, hasNewMembers := strings.Cut(f.readFile(path), `,"started_at"`)
		if !hasNewMembers {
			t.Fatalf("%s lacks started_at", path)
		}
		f.writeFile(path, members+"}\n")
	}
	f.expectOutput("diff old new --deleted - --changed -", "2026/a\n")
}

func TestDiffReadsTimesAsOtherToolsSaveThem(t *testing.T) {
	f := newDiffFixture(t)
	f.writeFile("new", "a\t1\tetag\t2027-01-09T12:00:00.000Z\n")
	for modified, isKnown := range map[string]bool{
		`"2027-01-09 13:00:00.000+0100"`: true, `"2027-01-09T13:00:00+01"`: true, `"2027-01-09 17:30:00+05:30"`: true, `"2027-01-09T12:00:00.000"`: false, "null": false,
	} {
		f.writeFile("old.jsonl", `{"key":"a","size":1,"etag":"etag","last_modified":`+modified+"}\n")
		f.writeFile("old.csv", "key,size,etag,last_modified\na,1,etag,"+strings.TrimPrefix(modified, "null")+"\n")
		f.writeFile("old.txt", "a\t1\tetag\t"+strings.Trim(strings.TrimPrefix(modified, "null"), `"`)+"\r\n")
		for _, older := range []string{"old.jsonl", "old.csv", "old.txt"} {
			if f.expectOutput("diff "+older+" new", ""); isKnown {
				f.expectOutput("diff --times "+older+" new", "")
			} else {
				f.expectFailure("diff --times "+older+" new", "compare without --times")
			}
		}
	}
}
