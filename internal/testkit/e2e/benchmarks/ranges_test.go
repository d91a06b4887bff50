package benchmarks

import (
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestRangedReadsScenarioRunsAndRemovesItsBucket(t *testing.T) {
	devFlag := " --dev-dir " + filepath.Dir(devtest.StartCluster(t, devcluster.Options{}).InfoPath)
	output := requireOutput(t, "bench scenario ranged-reads --objects 8 --large-object-bytes 11000000 --concurrency 4 --duration 100ms"+devFlag)
	for _, expected := range []string{"64 KiB of multipart", "PUT 257 KiB", "GET 512 KiB", "64 KiB of 513 KiB", "between nodes (KiB/request)"} {
		if !strings.Contains(output, expected) {
			t.Errorf("expected %q in:\n%s", expected, output)
		}
	}
	if usage := requireOutput(t, "du"+devFlag); strings.Contains(usage, "temporary") {
		t.Errorf("expected no temporary bucket, actual:\n%s", usage)
	}
}
