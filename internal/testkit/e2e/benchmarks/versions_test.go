package benchmarks

import (
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestVersionsScenarioRunsAndRemovesItsBuckets(t *testing.T) {
	devFlag := " --dev-dir " + filepath.Dir(devtest.StartCluster(t, devcluster.Options{}).InfoPath)
	output := requireOutput(t, "bench scenario versions --objects 90 --concurrency 8 --listers 2 --writes-per-second 0 --duration 100ms"+devFlag)
	for _, expected := range []string{"versioned DELETE / plain DELETE", "2 passes of versions", "versioned wave 3 / plain wave 3"} {
		if !strings.Contains(output, expected) {
			t.Errorf("expected %q in:\n%s", expected, output)
		}
	}
	if usage := requireOutput(t, "du --versions"+devFlag); strings.Contains(usage, "temporary") {
		t.Errorf("expected no temporary bucket, actual:\n%s", usage)
	}
}
