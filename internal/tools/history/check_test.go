package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// parseHistory builds a history from lines such as "put a=1 0 10 failed" and
// "list a=1,b/ 20 30 complete". Times are seconds. "next" continues a pass.
func parseHistory(t *testing.T, script string) *History {
	t.Helper()
	var recorder Recorder
	var passes []Pass
	for line := range strings.SplitSeq(script, ";") {
		var verb, subject string
		var start, end int
		if _, err := fmt.Sscan(line, &verb, &subject, &start, &end); err != nil {
			t.Fatalf("line %q: %v", line, err)
		}
		options := map[string]string{}
		for _, option := range strings.Fields(line)[4:] {
			name, value, _ := strings.Cut(option, "=")
			options[name] = value
		}
		hasOption := func(name string) bool { _, found := options[name]; return found }
		request := Request{Call: time.Duration(start) * time.Second, Return: time.Duration(end) * time.Second}
		for name, status := range map[string]int{"failed": 503, "refused": 400, "expired": 400, "internal": 500, "unsent": 0} {
			if hasOption(name) {
				request.Error, request.Status = name, status
			}
		}
		switch verb {
		case "phase":
			recorder.AddPhase(Phase{Start: request.Call, End: request.Return,
				Expectation: Expectation(subject), SkewedClocks: hasOption("skewed")})
		case "list":
			passes = append(passes, Pass{Prefix: options["prefix"], Delimiter: options["delimiter"],
				StartAfter: options["after"], NextMarker: options["marker"]})
			fallthrough
		case "next":
			pass := &passes[len(passes)-1]
			pass.Complete = hasOption("complete")
			pass.Pages = append(pass.Pages, Page{Request: request, CorruptedToken: hasOption("corrupted"),
				EntryIndexes: recorder.InternEntries(parseEntries(subject))})
		default:
			key, etag, _ := strings.Cut(subject, "=")
			operation := Operation{Request: request, Kind: Kind(verb), Key: key, Value: Value{ETag: etag},
				Unsent: hasOption("unsent"), IsRewrite: hasOption("rewrite"), Corruption: options["corruption"]}
			if hasOption("delayed") {
				operation.CloseDelay = 2 * time.Second
			}
			recorder.AddOperation(operation)
		}
	}
	history := recorder.Snapshot()
	history.Passes = passes
	return history
}

func parseEntries(text string) (entries []Entry) {
	for item := range strings.SplitSeq(text, ",") {
		if name, etag, isKey := strings.Cut(item, "="); item != "-" {
			entries = append(entries, Entry{Name: name, Value: Value{ETag: etag}, IsPrefix: !isKey})
		}
	}
	return entries
}

func TestCheckClassifiesHistories(t *testing.T) {
	const skewedPass = "phase available 0 9 skewed; put a=1 0 1; read a=1 2 3; list a=1 2 3; "
	const threeKeys = "put a=1 0 1; put b=1 0 1; put c=1 0 1; "
	for _, test := range []struct {
		name, script string
		expected     Guarantee
	}{
		{"read after write", "put a=1 0 1; read a=1 2 3; delete a 4 5; read a 6 7", ""},
		{"lost write", "put a=1 0 1; read a 2 3", G1},
		{"stale read", "put a=1 0 1; put a=2 2 3; read a=1 4 5", G1},
		{"deleted key returns", "put a=1 0 1; delete a 2 3; read a=1 4 5", G1},
		{"unknown value", "read a=1 4 5", G1},
		{"corrupt body", "put a=1 0 1; read a=1 2 3 corruption=byte", G1},
		{"failed put takes effect late", "put a=1 0 1 failed; read a 4 5; read a=1 6 7", ""},
		{"failed put replaces a concurrent one", "put a=1 0 2 failed; put a=2 1 3; read a=2 4 5; read a=1 6 7", ""},
		{"failed put replaces a later put", "put a=1 0 1 failed; put a=2 2 3; read a=1 4 5", G1},
		{"failed put replaces a later delete", "put a=1 0 1 failed; delete a 2 3; read a=1 4 5", G1},
		{"failed put replaces a later failed put", "put a=1 0 1 failed; put a=2 2 3 failed; read a=2 4 5; read a=1 6 7", G1},
		{"superseded failed put is listed", "put a=1 0 1 failed; put a=2 2 3; list a=1 4 5 complete", G4},
		{"close of a failed put arrives late", "put a=1 0 1 failed delayed; put a=2 2 3; read a=1 4 5", ""},
		{"failed put is rolled back", "put a=1 0 1 failed; read a=1 2 3; read a 4 5", G1},
		{"unsent put is visible", "put a=1 0 1 unsent; read a=1 2 3", G1},
		{"failed delete takes effect late", "put a=1 0 1; delete a 2 3 failed; read a=1 4 5; read a 6 7", ""},
		{"failed delete replaces a later put", "delete a 0 1 failed; put a=1 2 3; read a 4 5", G1},
		{"failed delete takes effect twice", "delete a 0 9 failed; put a=1 2 3; read a 4 5; put a=2 6 7; read a 8 9", G1},
		{"failed put replaces a later rewrite", "put a=1 0 1; put a=2 2 3 failed; read a=1 4 5 rewrite; read a=2 6 7", G1},
		{"failed delete replaces a later rewrite", "put a=1 0 1; delete a 2 3 failed; read a=1 4 5 rewrite; read a 6 7", G1},
		{"rewrite skips a failed delete", "put a=1 0 1; delete a 2 3 failed; read a=1 4 5 rewrite; read a=1 6 7", ""},
		{"rewrite copies a failed put", "put a=1 0 1 failed; read a=1 4 5 rewrite; read a=1 6 7", ""},
		{"failed put replaces a concurrent rewrite", "put a=1 0 1; put a=2 2 4 failed; read a=1 3 5 rewrite; read a=2 6 7", ""},
		{"exact pass", threeKeys + "list a=1 2 3; next - 4 5 failed; next b=1,c=1 6 7 complete", ""},
		{"skipped key", threeKeys + "list a=1 2 3; next c=1 4 5 complete", G2},
		{"silent truncation", threeKeys + "list a=1,b=1 2 3 complete", G2},
		{"marker skips a key", threeKeys + "list a=1 2 3 marker=b", G2},
		{"overwritten key is skipped", threeKeys + "list a=1 2 3; put b=2 4 7; next c=1 5 6 complete", G2},
		{"key deleted during the pass", threeKeys + "list a=1 2 3; delete b 4 5; next b=1,c=1 6 7 complete", ""},
		{"key created during the pass", threeKeys + "list a=1 2 3; put d=1 4 5; next b=1,c=1 6 7 complete", ""},
		{"repeated key", threeKeys + "list a=1,b=1 2 3; next b=1,c=1 4 5 complete", G3},
		{"start-after is inclusive", threeKeys + "list b=1,c=1 2 3 after=b complete", G3},
		{"marker moves backwards", threeKeys + "list a=1,b=1 2 3 marker=a", G3},
		{"key outside the prefix", threeKeys + "list a=1,b=1 2 3 prefix=a complete", G3},
		{"ungrouped key", "put d/x=1 0 1; list d/x=1 2 3 delimiter=/", G3},
		{"stale ETag", "put a=1 0 1; put a=2 2 3; list a=1 4 5 complete", G4},
		{"deleted key is listed", "put a=1 0 1; delete a 2 3; list a=1 4 5 complete", G4},
		{"unknown key is listed", "list a=1 4 5 complete", G4},
		{"listed write is rolled back", "put a=1 0 1 failed; list a=1 2 3 complete; read a 4 5", G4},
		{"live prefix", "put d/x=1 0 1; put d/y=1 0 1; delete d/x 2 3; list d/ 4 5 delimiter=/ complete", ""},
		{"prefix before start-after", "put d/y=1 0 1; list - 4 5 delimiter=/ after=d/x complete", ""},
		{"empty prefix", "put d/x=1 0 1; delete d/x 2 3; list d/ 4 5 delimiter=/ complete", G4},
		{"missing prefix", "put d/x=1 0 1; list - 4 5 delimiter=/ complete", G2},
		{"valid token is refused", threeKeys + "list a=1 2 3; next - 840 841 refused", G5},
		{"token refused under clock skew", threeKeys + "phase none 0 9 skewed; list a=1 2 3; next - 4 5 refused", ""},
		{"expired token is refused", threeKeys + "list a=1 2 3; next - 970 971 refused", ""},
		{"expired token is accepted", threeKeys + "list a=1 2 3; next b=1 970 971", G5},
		{"corrupted token is accepted", threeKeys + "list a=1 2 3; next a=1 4 5 corrupted", G5},
		{"refusal beyond parity", "phase all-refused 0 9; list - 2 3 failed; read a 2 3 failed", ""},
		{"refusal only after the outage", "phase all-refused 0 9; phase none 9 20; list - 2 10 failed", Availability},
		{"listing refused only after the outage", "phase listings-refused 0 9; list - 2 10 failed", Availability},
		{"listing beyond parity", "phase listings-refused 0 9; list - 2 3 failed; list - 2 3 complete", G1},
		{"500 beyond parity", "phase all-refused 0 9; list - 2 3 failed; read a 2 3 internal", G1},
		{"read succeeds on retry", "phase readable 0 9; put a=1 0 1; read a 2 3 failed; read a=1 4 5", ""},
		{"unreadable key", "phase readable 0 9; put a=1 0 1; read a 2 3 failed", G1},
		{"available", "phase available 0 9; put a=1 0 1; read a=1 2 3; list a=1 2 3", ""},
		{"token expires under clock skew", skewedPass + "next - 4 5 expired", ""},
		{"token is refused for another reason", skewedPass + "next - 4 5 refused", Availability},
		{"first page is refused under clock skew", skewedPass + "list - 4 5 expired", Availability},
		{"writes fail", "phase available 0 9; put a=1 0 1 failed; read a 2 3; list - 2 3", Availability},
		{"no listing finishes", "phase available 0 9; put a=1 0 1; read a=1 2 3", Availability},
	} {
		t.Run(test.name, func(t *testing.T) {
			report, err := Check(parseHistory(t, test.script))
			if err != nil {
				t.Fatal(err)
			}
			var expected []Guarantee
			if test.expected != "" {
				expected = append(expected, test.expected)
			}
			if actual := slices.Sorted(maps.Keys(report.ViolationCounts)); !slices.Equal(actual, expected) {
				t.Errorf("expected violations %v, actual %v", expected, report.Violations)
			}
		})
	}
}

func TestCheckRejectsMalformedHistories(t *testing.T) {
	for name, history := range map[string]*History{
		"repeated value": parseHistory(t, "put a=1 0 1; put a=1 2 3"),
		"unknown kind":   parseHistory(t, "append a=1 0 1"),
		"entry index":    {Passes: []Pass{{Pages: []Page{{EntryIndexes: []uint32{0}}}}}},
	} {
		if _, err := Check(history); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
