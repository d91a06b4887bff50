package bench

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// buildImportResult returns an import of 1 s. Each point has the given number of acknowledged PUTs and one refused PUT.
func buildImportResult(start time.Time, acknowledgedCounts ...int) *Result {
	result := &Result{Name: "import", Start: start, End: start.Add(time.Second)}
	for index, count := range acknowledgedCounts {
		point := result.getPoint(index)
		point.Import = ImportOutcomes{OfferedCount: count + 1, RefusedCount: 1}
		for range count {
			point.Latency.Record(time.Millisecond)
		}
	}
	total := sumPoints(result.Series)
	result.Latency, result.Import = total.Latency, total.Import
	return result
}

func mergeThroughJSON(t *testing.T, results ...*Result) (*Report, error) {
	t.Helper()
	var documents [][]byte
	for index, result := range results {
		var document bytes.Buffer
		if err := NewReport(ClientShare{Index: index, Count: len(results)}, result).WriteJSON(&document); err != nil {
			t.Fatal(err)
		}
		documents = append(documents, document.Bytes())
	}
	return MergeReports(documents)
}

func TestMergedSeriesIsAlignedByStartTime(t *testing.T) {
	start := time.Unix(1000, 0)
	early, late := buildImportResult(start, 1, 2, 3, 4), buildImportResult(start.Add(490*time.Millisecond), 10, 20, 30, 40)
	for _, results := range [][]*Result{{early, late}, {late, early}} {
		report, err := mergeThroughJSON(t, results...)
		if err != nil {
			t.Fatal(err)
		}
		report.AddWindows([]Window{{500 * time.Millisecond, time.Second}})
		if actual := formatMeasures(report.Results[1], rateMeasure, refusedRateMeasure); !slices.Equal(actual, []string{"74", "8"}) {
			t.Errorf("expected 74 acknowledged and 8 refused PUTs a second in the window, actual %v", actual)
		}
		var actual []string
		rows := report.formatSeries(time.Second)
		for _, row := range rows[1:] {
			actual = append(actual, row[slices.Index(rows[0], "requests")], row[slices.Index(rows[0], "refused")])
		}
		if expected := []string{"40", "6", "70", "2"}; !slices.Equal(actual, expected) {
			t.Errorf("expected %v acknowledged and refused in each second, actual %v", expected, actual)
		}
	}
	if _, err := mergeThroughJSON(t, early, buildImportResult(start.AddDate(1, 0, 0), 1)); err == nil {
		t.Error("results that start a year apart were merged")
	}
}

func TestImportRateExcludesWarmUpAndLateAnswers(t *testing.T) {
	result := buildImportResult(time.Unix(1000, 0), 100, 100, 3, 4, 50)
	result.Violations = map[ViolationKind]int{WrongContent: 1}
	rest := result.skipWarmUp(500 * time.Millisecond)
	if result.GetRate() != 207 || rest.GetRate() != 14 || rest.Latency.Count != 57 || rest.CountViolations() != 1 {
		t.Fatalf("expected rates of 207 and 14, 57 PUTs and 1 violation, actual %g, %g, %d and %d", result.GetRate(), rest.GetRate(), rest.Latency.Count, rest.CountViolations())
	}
}

func TestParseWindowRefusesInvalidRanges(t *testing.T) {
	if window, err := ParseWindow("250ms-1m"); err != nil || window != (Window{250 * time.Millisecond, time.Minute}) {
		t.Errorf("expected 250ms to 1m, actual %v, error %v", window, err)
	}
	for _, text := range []string{"", "5s", "5-10", "-1s-5s", "5s-5s", "1s--5s", "100ms-1s"} {
		if _, err := ParseWindow(text); err == nil {
			t.Errorf("window %q was accepted", text)
		}
	}
}
