// Package devtest starts local clusters of real node processes for tests. It builds the binary once for
// each test process.
package devtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/testkit/slowtest"
	"shardwalk/internal/tools/devcluster"
)

const startTimeout = 2 * time.Minute

// buildExecutable writes to the checkout's ignored bin directory, which needs no clean-up. The go command
// skips the link if the file is current, and the lock serializes concurrent test processes.
var buildExecutable = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	directory := filepath.Join(filepath.Dir(string(moduleFile)), "bin", "test")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(directory, "shardwalk")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "shardwalk/cmd/shardwalk").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// BuildExecutable returns the path of a shardwalk binary built from this checkout. Under -short it skips the test.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	slowtest.SkipIfShort(t)
	path, err := buildExecutable()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// StartCluster starts a ready cluster and stops it when the test ends. Unless options say otherwise, it uses
// a temporary directory and free ports. If the test fails, the nodes' logs are printed.
func StartCluster(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	options.Executable = BuildExecutable(t)
	if options.DataDir == "" {
		options.DataDir = t.TempDir()
	}
	options.ReservesPorts = true
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			printLogs(t, cluster)
		}
	})
	return cluster
}

func printLogs(t testing.TB, cluster *devcluster.Cluster) {
	const printedByteCount = 4096
	for index, node := range cluster.Info.Nodes {
		if content, err := os.ReadFile(cluster.GetLogPath(index)); err == nil {
			t.Logf("end of the log of %s:\n%s", node.Name, content[max(0, len(content)-printedByteCount):])
		}
	}
}
