package benchmarks

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestScenariosOfOverloadAndBackgroundWork(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{})
	var follower sync.WaitGroup
	follower.Go(func() { cluster.FollowChanges(t.Context()) })
	t.Cleanup(follower.Wait)
	devFlag := " --dev-dir " + filepath.Dir(cluster.InfoPath)
	requireOutput(t, "bench load --objects 200 --concurrency 8"+devFlag)
	flags := devFlag + " --tiny --puts-per-node 1 --max-puts-per-node 2 --listers 2 --writes-per-second 0 --duration 500ms"
	for _, test := range []struct{ scenario, expectedFigure string }{
		{"lockout --route proxied", "wave beside writes at the same proxy / wave beside writes at another proxy"},
		{"churn", "peak disk use: last quarter / second quarter"},
		{"catch-up", "wave during the catch-up / quiet wave"},
		{"rebuild", "wave during the rebuild / quiet wave"},
		{"move", "wave during the move / quiet wave"},
	} {
		if output := requireOutput(t, "bench scenario "+test.scenario+flags); !strings.Contains(output, test.expectedFigure) {
			t.Errorf("%s: expected the figure %q, actual:\n%s", test.scenario, test.expectedFigure, output)
		}
	}
	if total := requireOutput(t, "du s3://bench --depth 0 --json"+devFlag); !strings.Contains(total, `"objects":200,`) {
		t.Errorf("expected the 200 loaded objects, actual %s", total)
	}
}
