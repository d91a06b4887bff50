package bench

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/slowtest"
)

func getTestScenarioOptions() ScenarioOptions {
	options := ScenarioOptions{Wave: getTestWaveOptions(), Concurrency: 8, ObjectCount: 5000, LargeObjectBytes: patternBytes + 1000}
	options.Wave.Duration = 50 * time.Millisecond
	options.Import = ImportOptions{PutsPerNode: 1, MaxPutsPerNode: 2, IsTiny: true}
	return options
}

func findScenario(name string) Scenario {
	scenarios := ListScenarios()
	return scenarios[slices.IndexFunc(scenarios, func(scenario Scenario) bool { return scenario.Name == name })]
}

// The scenarios that need processes are tested through the command, in package e2e/benchmarks.
func TestScenariosReportTheirRunsAndRemoveTemporaryBuckets(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, expectedRuns := range map[string][]string{
		"own-prefixes": {"own prefixes"},
		"rotate":       {"same node", "rotating"},
		"markers":      {"v2", "v1", "start-after"},
		"import": {
			"quiet wave", "import alone", "quiet V1 wave", "wave beside other bucket, V1", "other bucket, V1",
			"wave beside other bucket", "other bucket", "wave beside listed bucket", "listed bucket",
		},
		"burst": {
			"quiet wave", "import alone", "wave beside 1.3x", "1.3x", "wave during 1.3x", "wave after 1.3x", "wave beside 3x", "3x", "wave during 3x", "wave after 3x",
		},
		"amplification":    {"first page", "last page", "tenth", "full"},
		"directories":      {"directory walk", "max-keys=1"},
		"root-listing":     {"tenth", "full"},
		"after-delete":     {"before", "deleted", "purged"},
		"queue":            {`no deletes, delimiter=""`, `no deletes, delimiter="/"`, `behind deletes, delimiter=""`, `behind deletes, delimiter="/"`},
		"small-buckets":    {"burst"},
		"long-keys":        {"passes"},
		"many-directories": {"first pass", "second pass", "third pass"},
		"small-pages":      {"two pages"},
		"small-objects":    {"PUT", "GET", "HEAD", "DELETE"},
		"large-object":     {"PUT", "GET"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := newFixture(t)
			report, err := findScenario(name).Run(t.Context(), fixture.target, getTestScenarioOptions())
			if err != nil {
				t.Fatal(err)
			}
			var actualRuns []string
			for _, result := range report.Results {
				requireValid(t, result)
				actualRuns = append(actualRuns, result.Name)
			}
			if count := fixture.store.CountObjects(); !slices.Equal(actualRuns, expectedRuns) || count != fixture.dataset.ObjectCount {
				t.Errorf("expected runs %q and %d objects, actual %q and %d", expectedRuns, fixture.dataset.ObjectCount, actualRuns, count)
			}
		})
	}
}

func TestLoadCurveWritesARowForEachLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := getTestScenarioOptions()
	options.CurvePath = filepath.Join(t.TempDir(), "curve.csv")
	report, runErr := findScenario("load-curve").Run(t.Context(), newFixture(t).target, options)
	content, readErr := os.ReadFile(options.CurvePath)
	rows, parseErr := csv.NewReader(bytes.NewReader(content)).ReadAll()
	if err := errors.Join(runErr, report.Validate(), readErr, parseErr); err != nil || len(rows) != 1+len(curveLoadFactors) {
		t.Fatalf("expected a header and %d rows, actual %q, error %v", len(curveLoadFactors), rows, err)
	}
	capacity := max(report.Results[1].GetRate(), 1)
	for index, loadFactor := range curveLoadFactors {
		row, wave, burst := rows[1+index], report.Results[2+2*index], report.Results[3+2*index]
		expected := []string{fmt.Sprint(loadFactor), formatNumber(burst.GetRate()), formatNumber(wave.GetRate())}
		actual := []string{row[0], row[slices.Index(rows[0], "acknowledged_per_second")], row[slices.Index(rows[0], "pages_per_second")]}
		if !slices.Equal(actual, expected) {
			t.Errorf("expected the cells %q, actual %q", expected, actual)
		}
		if expectedCount := loadFactor * capacity * burst.GetSeconds(); math.Abs(float64(burst.Import.OfferedCount)-expectedCount) > 1.001 {
			t.Errorf("load_factor=%g: expected %g offered PUTs, actual %d", loadFactor, expectedCount, burst.Import.OfferedCount)
		}
	}
}

func TestObjectScenariosDetectWrongContent(t *testing.T) {
	for _, name := range []string{"small-objects", "large-object"} {
		fixture, options := newFixture(t), getTestScenarioOptions()
		options.ObjectCount = 10
		fixture.store.SetHooks(s3test.Hooks{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
			isObjectRead := request.Method == http.MethodGet && request.URL.RawQuery == ""
			if isObjectRead {
				fmt.Fprint(writer, "wrong content")
			}
			return isObjectRead
		}})
		report, err := findScenario(name).Run(t.Context(), fixture.target, options)
		var table bytes.Buffer
		if err := errors.Join(err, report.WriteTable(&table)); err != nil {
			t.Fatal(err)
		}
		if report.Validate() == nil || !strings.Contains(table.String(), "GET: VIOLATION wrong_content") {
			t.Errorf("%s: expected a wrong_content violation, actual:\n%s", name, table.String())
		}
	}
}
