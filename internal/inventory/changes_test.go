package inventory

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/listing/blockapi"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func formatChanges(t *testing.T, end *PassEnd) (lines []string) {
	for change, err := range end.Changes() {
		requireSuccess(t, err)
		lines = append(lines, fmt.Sprintf("%s %d %d %t", change.Key, change.State, change.Size, change.IsUndecided))
	}
	return lines
}

func TestSorterKeepsTheFinalStateOfEachKeyAcrossRuns(t *testing.T) {
	defer func(original int) { maxPendingChangeBytes = original }(maxPendingChangeBytes)
	maxPendingChangeBytes = 20 * pendingChangeOverhead
	random, sorter, expected := rand.New(rand.NewPCG(1, 2)), newChangeSorter(&Filter{MinSize: 10}), map[string]KeyChange{}
	for step := range 1000 {
		isFinal, addChanges := step >= 800, sorter.AddChanges
		if isFinal {
			addChanges = sorter.AddFinalChanges
		}
		change := blockapi.Change{Name: fmt.Sprintf("%03d\n\"é", random.IntN(400)), IsDeleted: random.IntN(3) == 0, Size: random.Int64N(100)}
		requireSuccess(t, addChanges([]blockapi.Change{change}))
		state := expected[change.Name]
		if !change.IsDeleted && change.Size >= 10 {
			state.State, state.Size = KeyPresent, change.Size
		} else if !isFinal {
			state.State, state.Size = KeyAbsent, 0
		}
		state.hasRejectedObject = state.hasRejectedObject || isFinal && !change.IsDeleted && change.Size < 10
		state.Key, state.IsUndecided = []byte(change.Name), isFinal && (state.State != KeyAbsent || state.hasRejectedObject)
		expected[change.Name] = state
	}
	var expectedEnd, sorted, decoded PassEnd
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		requireSuccess(t, expectedEnd.appendChange(new(expected[key])))
	}
	requireSuccess(t, sorter.visitSorted(sorted.appendChange))
	if actual := formatChanges(t, &sorted); len(sorter.runs) < 10 || !slices.Equal(actual, formatChanges(t, &expectedEnd)) {
		t.Errorf("%d runs give %q", len(sorter.runs), actual)
	}

	// A tool may reorder and indent the members of a scope file.
	var document bytes.Buffer
	var members map[string]any
	requireSuccess(t, writeScopeDocument(&document, []byte(`{"version":2}`), &sorted))
	requireSuccess(t, json.Unmarshal(document.Bytes(), &members))
	reordered, err := json.MarshalIndent(members, "", " ")
	requireSuccess(t, err)
	_, err = decodeScopeRecord(bytes.NewReader(reordered), &decoded)
	if actual := formatChanges(t, &decoded); err != nil || !slices.Equal(actual, formatChanges(t, &sorted)) {
		t.Errorf("the scope document gives %q (%v)", actual, err)
	}
}

func TestDamagedChangesInvalidateTheScopeRecord(t *testing.T) {
	for changes, expected := range map[string]string{
		`[{"key":"b"},{"key":"a"}]}`: "follows",
		`[{"key":"a"}`:               "",
		`[{"key":"a","other":1}]}`:   "unknown field",
		`null}`:                      "expected",
		`[{"key":"` + strings.Repeat("a", maxScopeRecordBytes) + `"}]}`: "EOF",
	} {
		if _, err := decodeScopeRecord(strings.NewReader(`{"version":2,"changes":`+changes), new(PassEnd)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("changes %.40s: expected an error with %q, actual %v", changes, expected, err)
		}
	}
}

// memoryListing is an exact pass over ETags by their keys.
type memoryListing struct {
	Source
	rows, final map[string]string
}

func (m *memoryListing) VisitEntries(_ context.Context, visit func(*Entry) error) error {
	m.end, m.isWatched = &PassEnd{IsExact: true}, true
	for _, key := range slices.Sorted(maps.Keys(m.rows)) {
		if err := visit(&Entry{Key: []byte(key), ETag: []byte(m.rows[key])}); err != nil {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(m.final)) {
		change := KeyChange{Entry: Entry{Key: []byte(key), ETag: []byte(m.final[key])}, State: KeyPresent}
		if m.final[key] == "" {
			change.State = KeyAbsent
		}
		if err := m.end.appendChange(&change); err != nil {
			return err
		}
	}
	return nil
}

func TestDiffAppliesTheChangesOfBothSides(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	sides := [2]*memoryListing{{Source: Source{Location: Location{Prefix: "x/"}}}, {Source: Source{Location: Location{Prefix: "copy/x/"}}}}
	for _, side := range sides {
		side.rows, side.final = map[string]string{}, map[string]string{}
	}
	var expected []string
	for index := range 5000 {
		var etags [2]string
		name, choices := fmt.Sprintf("%04d", index), []string{"", "a", "a", "A", "b"}
		for sideIndex, side := range sides {
			if etags[sideIndex] = choices[random.IntN(len(choices))]; etags[sideIndex] != "" {
				side.rows[side.Prefix+name] = etags[sideIndex]
			}
			if random.IntN(4) == 0 {
				etags[sideIndex] = choices[random.IntN(len(choices))]
				side.final[side.Prefix+name] = etags[sideIndex]
			}
		}
		switch {
		case strings.EqualFold(etags[0], etags[1]):
		case etags[0] == "":
			expected = append(expected, "added "+name)
		case etags[1] == "":
			expected = append(expected, "deleted "+name)
		default:
			expected = append(expected, "changed "+name)
		}
	}
	if actual, err := collectChanges(t, sides[0], sides[1]); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("expected %d changes, actual %d others (%v)", len(expected), len(actual), err)
	}
}

func TestDiffWithoutTemporarySpaceComparesTheRows(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	rows := map[string]string{}
	for index := range 80_000 {
		rows[fmt.Sprint(index)] = "etag"
	}
	newer := &memoryListing{rows: rows, final: map[string]string{"1": "etag"}}
	actual, err := collectChanges(t, &memoryListing{rows: rows}, newer)
	if end := newer.GetPassEnd(); err != nil || len(actual) > 0 || end.IsExact || !strings.Contains(end.Reason, "TMPDIR") {
		t.Errorf("expected no change and a pass that is not exact, actual %q and the reason %q (%v)", actual, end.Reason, err)
	}
}

// The next comparison would apply the changes to its older side, and so never report them.
func TestDiffWithoutTemporarySpaceDropsNoChangesOfAManifest(t *testing.T) {
	directory := t.TempDir()
	for name, counts := range map[string]struct{ rowCount, changeCount int }{"many rows": {80_000, 1}, "many changes": {1, 80_000}} {
		listing, path := &memoryListing{rows: map[string]string{}, final: map[string]string{}}, filepath.Join(directory, name)
		for index := range counts.rowCount {
			listing.rows[fmt.Sprint(index)] = "etag"
		}
		for index := range counts.changeCount {
			listing.final[fmt.Sprintf("added/%040d", index)] = "etag"
		}
		var rows []byte
		var keys keySummary
		t.Setenv("TMPDIR", directory)
		err := listing.VisitEntries(t.Context(), func(entry *Entry) error {
			keys.addEntry(entry)
			rows = fmt.Appendf(rows, "%s\t0\t%s\t2027-01-01T00:00:00.000Z\n", entry.Key, entry.ETag)
			return nil
		})
		if err := errors.Join(err, os.WriteFile(path, rows, 0o600), listing.writeScopeFile(path, path, keys)); err != nil {
			t.Fatal(err)
		}
		listing.end.Close()
		older := &memoryListing{rows: listing.rows}
		if actual, err := collectChanges(t, older, &ManifestFile{Path: path}); err != nil || len(actual) != counts.changeCount {
			t.Fatalf("%s: expected %d changes, actual %d (%v)", name, counts.changeCount, len(actual), err)
		}
		t.Setenv("TMPDIR", filepath.Join(directory, "absent"))
		if _, err := collectChanges(t, &ManifestFile{Path: path}, older); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
			t.Errorf("%s: expected an error that names TMPDIR, actual %v", name, err)
		}
	}
}
