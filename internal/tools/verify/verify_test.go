package verify

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/workload"
)

// maxDetectionRounds bounds the runs that a defect may survive. Each doubles the
// duration, so that a slow machine still sends the requests that expose it.
const maxDetectionRounds = 6

func runOnFakeStore(t *testing.T, store *fakeStore, duration time.Duration) *Result {
	t.Helper()
	server := httptest.NewServer(store)
	defer server.Close()
	clients, err := s3client.NewClients(s3client.Config{AccessKey: "access", SecretKey: "secret"}, []string{server.URL, server.URL})
	if err != nil {
		t.Fatal(err)
	}
	load := workload.GetDefaultConfig()
	load.Seed, load.StableKeyCount, load.OperationsPerSecond, load.PagesPerSecond = 1, 300, 2000, 1000
	result, err := RunLoad(t.Context(), clients, duration, false, Options{Load: load})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func formatTable(t *testing.T, result *Result) string {
	t.Helper()
	var table strings.Builder
	if err := result.WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	return table.String()
}

func TestCorrectStorePassesAndIsLeftEmpty(t *testing.T) {
	store := newFakeStore(noDefect)
	result := runOnFakeStore(t, store, 2*time.Second)
	total := result.Report.Total
	if !result.Passed() || result.Report.CompletePassCount == 0 || total.Reads.Failed+total.Writes.Failed+total.Pages.Failed > 0 {
		t.Fatalf("expected a pass with no failed request, actual:\n%s", formatTable(t, result))
	}
	if len(store.buckets) != 0 {
		t.Errorf("expected no bucket after the run, actual %d", len(store.buckets))
	}
}

func TestEachDefectIsDetected(t *testing.T) {
	for defect, expected := range map[defect]history.Guarantee{
		losesWrites: history.G1, corruptsBodies: history.G1,
		ignoresIfMatch: history.G1, ignoresIfNoneMatch: history.G1, appliesRejectedWrites: history.G1, rejectsEveryIfMatch: history.G1,
		deletesFullBuckets: history.G2, skipsKeys: history.G2,
		repeatsKeys:      history.G3,
		listsDeletedKeys: history.G4, listsStaleETags: history.G4, listsEmptyPrefixes: history.G4,
		refusesValidTokens: history.G5, acceptsInvalidTokens: history.G5,
	} {
		t.Run(string(defect), func(t *testing.T) {
			var result *Result
			for round := range maxDetectionRounds {
				result = runOnFakeStore(t, newFakeStore(defect), 250*time.Millisecond<<round)
				if result.Report.ViolationCounts[expected] > 0 && !result.Passed() {
					return
				}
			}
			t.Errorf("expected a violation of %s, actual:\n%s", expected, formatTable(t, result))
		})
	}
}

func TestSavedHistoryGivesTheSameReport(t *testing.T) {
	result := runOnFakeStore(t, newFakeStore(corruptsBodies), 200*time.Millisecond)
	path := filepath.Join(t.TempDir(), "history.json.gz")
	if err := result.SaveHistory(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := CheckFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if loaded.Passed() || !reflect.DeepEqual(loaded.Report, result.Report) {
		t.Errorf("expected:\n%s\nactual:\n%s", formatTable(t, result), formatTable(t, loaded))
	}
	if err := os.Truncate(path, 1000); err != nil {
		t.Fatal(err)
	}
	if _, err := CheckFile(path); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("truncated file: expected an error that names %s, actual %v", path, err)
	}
}

func TestSelectScenarios(t *testing.T) {
	selected, err := SelectScenarios([]string{"quick", "all"})
	if err != nil || selected[0].Name != "quick" || len(selected) != len(GetScenarios())-1 {
		t.Errorf("expected every scenario except token-real-clock, actual %d (%v)", len(selected), err)
	}
	if _, err := SelectScenarios([]string{"kil"}); err == nil || !strings.Contains(err.Error(), "kill-all") {
		t.Errorf("expected an error that lists the scenarios, actual %v", err)
	}
}
