package inventory

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func collectChanges(t *testing.T, older, newer Listing) (changes []string, err error) {
	err = Diff(t.Context(), older, newer, DiffOptions{}, func(change Change, name []byte) error {
		changes = append(changes, fmt.Sprintf("%s %s", change, name))
		return nil
	})
	return changes, err
}

func saveManifest(t *testing.T, content []byte) *ManifestFile {
	t.Helper()
	path := filepath.Join(t.TempDir(), "manifest")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return &ManifestFile{Path: path}
}

func TestDiffOfASavedManifestInEveryFormat(t *testing.T) {
	fixture, manifests := newFixture(t), map[string][]byte{}
	manifests["parquet"] = fixture.requireExactManifest(t, Parquet)
	for format := range lineSyntaxes {
		content := fixture.requireExactManifest(t, format)
		manifests[string(format)] = content
		manifests[string(format)+" with a BOM and CRLF"] = append([]byte("\ufeff"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...)
		manifests[string(format)+" in UTF-16"], _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(content)
	}
	fixture.store.Put(testBucket, "\x01", nil)
	fixture.store.Put(testBucket, "a\nb", []byte("new"))
	fixture.store.Put(testBucket, "d1/new", nil)
	for _, key := range []string{"d0/e0/0000", "\ufeffa"} {
		if err := fixture.source.Endpoints.Clients[0].DeleteObject(t.Context(), testBucket, key); err != nil {
			t.Fatal(err)
		}
	}
	expected := []string{"added \x01", "changed a\nb", "deleted d0/e0/0000", "added d1/new", "deleted \ufeffa"}
	for name, content := range manifests {
		if actual, err := collectChanges(t, saveManifest(t, content), fixture.source); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: expected %q, actual %.20q (%v)", name, expected, actual, err)
		}
	}
}

func TestEmptyManifestIsReadInEveryFormat(t *testing.T) {
	fixture := newFixture(t)
	fixture.source.Prefix, fixture.keys = "absent/", nil
	for _, format := range []Format{Text, CSV, JSONLines, Parquet} {
		changes, err := collectChanges(t, saveManifest(t, fixture.requireExactManifest(t, format)), saveManifest(t, []byte("a\t1\te\t2027-01-01T00:00:00Z\n")))
		if err != nil || !slices.Equal(changes, []string{"added a"}) {
			t.Errorf("%s: expected one added key, actual %q (%v)", format, changes, err)
		}
	}
}

func TestDiffComparesNamesBelowThePrefixes(t *testing.T) {
	fixture := newFixture(t)
	for key, body := range map[string]string{"x/same": "1", "copy/x/same": "1", "x/other": "1", "copy/x/other": "2", "x/old": "", "copy/x/": ""} {
		fixture.store.Put(testBucket, key, []byte(body))
	}
	older, newer := *fixture.source, *fixture.source
	older.Prefix, newer.Prefix = "x/", "copy/x/"
	expected := []string{"added ", "deleted old", "changed other"}
	if actual, err := collectChanges(t, &older, &newer); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("expected %q, actual %q (%v)", expected, actual, err)
	}
	newer.Prefix = "copy/x"
	if _, err := collectChanges(t, &older, &newer); err == nil || !strings.Contains(err.Error(), "end both with a slash") {
		t.Errorf("expected a refusal of the prefixes, actual %v", err)
	}
}

func TestDamagedManifestIsAnErrorAndNoChange(t *testing.T) {
	intact := saveManifest(t, []byte("a\t1\te\t2027-01-01T00:00:00Z\nb\t1\te\t2027-01-01T00:00:00Z\nc\t1\te\t2027-01-01T00:00:00Z\n"))
	for content, expected := range map[string]string{
		"a\t1\te\t2027-01-01T00:00:00Z\nb\t1":                            "line 2: expected 4 tab-separated columns",
		"a\t1\te\t2027-01-01T00:00:00Z\na\t1\te\t2027-01-01T00:00:00Z\n": `key "a" follows "a"`,
		"key;size;etag\n":                  "comma-separated header",
		"key,size,etag,time\ra,1,e,time\r": "lines end in CR",
		"ETag, Key, Size,last_modified\ne,a,1,2027-01-01T00:00:00Z\ne,b,1.2E+10,\n": `line 3: size "1.2E+10"`,
		`{"key":"a","size":1}`:    "expected the fields",
		"PAR1\x15 truncated file": "magic footer",
	} {
		damaged := saveManifest(t, []byte(content))
		for _, pair := range [][2]Listing{{damaged, intact}, {intact, damaged}} {
			if changes, err := collectChanges(t, pair[0], pair[1]); len(changes) > 0 || err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("manifest %q: expected an error with %q and no change, actual %v and %q", content, expected, err, changes)
			}
		}
	}
}

func TestRcloneLines(t *testing.T) {
	for name, expected := range map[string]string{
		"a/b c": "a/b c\n", "#a": "/#a\n", ";a": "/;a\n", " a ": "/ a /\n", "a\nb\x7f": "a␊b␡\n", "a␊": "a‛␊\n",
		"a␀": "a␀\n", "a\x00": "", "a/": "", "/a": "", "a//b": "", "a/../b": "", "": "",
	} {
		if actual, ok := AppendRcloneLine(nil, []byte(name)); string(actual) != expected || ok != (expected != "") {
			t.Errorf("name %q: expected %q, actual %q and %t", name, expected, actual, ok)
		}
	}
}

func TestTimesAreComparedOnRequestInWholeSeconds(t *testing.T) {
	first, sameSecond, later := &Entry{ModifiedMillis: 1000}, &Entry{ModifiedMillis: 1999}, &Entry{ModifiedMillis: 2000}
	isChanged := func(newer *Entry, comparesTimes bool) bool {
		result, err := hasChanged(first, newer, comparesTimes)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	if isChanged(later, false) || isChanged(sameSecond, true) || !isChanged(later, true) {
		t.Error("expected a change only for another second, and only if times are compared")
	}
}

// A manifest of release 0.1.0 has milliseconds, and later listings have whole seconds.
func TestSameObjectNeedsOnlyEqualSecondsIfNewLacksMilliseconds(t *testing.T) {
	for olderMillis, expected := range map[int64]bool{1000: true, 1999: true, 999: false, 2000: false, unknownValue: false} {
		if actual := isSameObject(&Entry{ModifiedMillis: olderMillis}, &Entry{ModifiedMillis: 1000}); actual != expected {
			t.Errorf("olderMillis=%d: expected %t, actual %t", olderMillis, expected, actual)
		}
	}
}

func TestSameObjectNeedsEqualMillisecondsIfOldHasThem(t *testing.T) {
	for olderMillis, expected := range map[int64]bool{1500: true, 1000: true, 1499: false, 2000: false, unknownValue: false} {
		if actual := isSameObject(&Entry{ModifiedMillis: olderMillis}, &Entry{ModifiedMillis: 1500}); actual != expected {
			t.Errorf("olderMillis=%d: expected %t, actual %t", olderMillis, expected, actual)
		}
	}
}
