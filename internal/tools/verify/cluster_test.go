package verify

import (
	"path/filepath"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/workload"
)

func TestQuickScenario(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 4, DisksPerNode: 2, SetSize: 4, Parity: new(1)})
	scenarios, err := SelectScenarios([]string{"quick"})
	if err != nil {
		t.Fatal(err)
	}
	load := workload.GetDefaultConfig()
	load.Seed, load.StableKeyCount, load.OperationsPerSecond, load.PagesPerSecond = 1, 17000, 150, 40
	result, err := scenarios[0].Run(t.Context(), filepath.Dir(cluster.InfoPath), Options{Load: load})
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + formatTable(t, result))
	if result.GetVerdict() != "PASS" {
		t.Errorf("expected the verdict PASS, actual %s", result.GetVerdict())
	}
}
