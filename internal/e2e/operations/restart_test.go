package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"shardwalk/internal/devcluster"
	"shardwalk/internal/devcluster/devtest"
)

// The wave exits with an error if a pass fails or is inexact.
func TestRollingRestartFailsNoPass(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{})
	directory := filepath.Dir(cluster.ManifestPath)
	runShardwalk(t, "bench", "load", "--dev-dir", directory, "--objects", "3000")
	var output bytes.Buffer
	wave := newCommand(t, "bench", "wave", "--dev-dir", directory, "--listers", "8", "--writes-per-second", "50", "--duration", "6s")
	wave.Stdout, wave.Stderr = &output, &output
	requireNoError(t, wave.Start())
	finished := make(chan error, 1)
	go func() { finished <- wave.Wait() }()
	waitUntil(t, func() error {
		if _, metrics := fetchUnsigned(t, http.MethodGet, cluster.Manifest.Nodes[0].MetricsURL); strings.Contains(metrics, `shardwalk_list_pages_total{source="cache"} 0`) {
			return fmt.Errorf("the wave has not started")
		}
		return nil
	})
	restartCount := 0
	for ; len(finished) == 0; restartCount++ {
		index := restartCount % len(cluster.Manifest.Nodes)
		cluster.StopNode(index, syscall.SIGTERM)
		requireNoError(t, cluster.StartNode(index))
		requireNoError(t, cluster.WaitUntilReady(t.Context()))
	}
	t.Logf("%d restarts:\n%s", restartCount, &output)
	requireNoError(t, <-finished)
}
