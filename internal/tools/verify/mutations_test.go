package verify

import (
	"flag"
	"strings"
	"testing"

	"shardwalk/internal/testkit/overlay"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/workload"
)

// earlyExpiry ends a scenario with an error, because no history records it.
const earlyExpiry history.Guarantee = "I28"

var runsMutations = flag.Bool("mutations", false, "build broken variants of the server, and check that a scenario catches each")

// TestMutations shows that scenarios fail on real processes. Without -mutations, it checks only that each variant applies.
func TestMutations(t *testing.T) {
	for _, variant := range []struct {
		name, scenario              string
		expected                    history.Guarantee
		file, original, replacement string
	}{
		{"a lease stands in for the barrier", "shared-barrier", history.G4, "listing/listcache/barrier.go",
			"if epoch != 0 || !held", "if time.Since(held.refreshTime) < 100*time.Millisecond || epoch != 0 || !held"},
		{"a direct barrier drops its changes", "proxy-node-faults", history.G4, "listing/blockclient/barrier.go",
			"c.directBarrierCount.Add(1)", "for index := range queries { groupResults[0][index].Changes = nil }"},
		{"a condition is checked only before the body", "shared-barrier", history.G1, "replication/quorum/write.go",
			"case isFirstCommit && w.target.IsConditional():", "case false:"},
		{"a small version is replaced without its archive", "versions", history.I26, "store/object/version_write.go",
			"if source.Kind != record.KindObject {", "if source.Kind != record.KindObject || source.Size%4 == 1 {"},
		{"a slow gateway dates its objects", "lifecycle", earlyExpiry, "replication/quorum/set_clock.go", "return medianMillis", "return 0"},
	} {
		t.Run(variant.name, func(t *testing.T) {
			sources := overlay.Sources{}
			if err := sources.ReplaceText("../../"+variant.file, variant.original, variant.replacement); err != nil {
				t.Fatal(err)
			}
			if !*runsMutations {
				t.Skip("the variant needs a build; pass -mutations")
			}
			t.Parallel()
			result := runOnVariant(t, sources, variant.scenario)
			t.Log("violations:", result.Report.ViolationCounts)
			if result.Report.ViolationCounts[variant.expected] == 0 && !strings.Contains(result.Error, string(variant.expected)+": 0 objects remain") {
				t.Errorf("expected a violation of %s, actual:\n%s", variant.expected, formatTable(t, result))
			}
		})
	}
}

func runOnVariant(t *testing.T, sources overlay.Sources, scenarioName string) *Result {
	executable, err := sources.Build(t.Context(), t.TempDir(), "", "shardwalk/cmd/shardwalk", "build", "-buildvcs=false", "-ldflags=-s -w")
	if err != nil {
		t.Fatal(err)
	}
	scenarios, err := SelectScenarios([]string{scenarioName})
	if err != nil {
		t.Fatal(err)
	}
	load := workload.GetDefaultConfig()
	load.Seed, load.StableKeyCount, load.OperationsPerSecond, load.PagesPerSecond = 1, 2000, 100, 10
	cluster := devcluster.Options{Executable: executable, DataDir: t.TempDir(), NodeCount: 4, DisksPerNode: 1, SetSize: 4, Parity: new(1)}
	result, err := scenarios[0].RunOnNewCluster(t.Context(), cluster, Options{Load: load})
	if err != nil {
		t.Fatal(err)
	}
	return result
}
