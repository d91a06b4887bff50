package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/subprocess"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/ports"
)

func startDev(t *testing.T, directory string, flags ...string) (clusterInfo *devcluster.Info, stop func() error) {
	t.Helper()
	stop = startProcess(t, newCommand(t, append([]string{"dev", "--data-dir", directory}, flags...)...))
	waitUntil(t, func() (err error) {
		clusterInfo, err = devcluster.ReadInfo(filepath.Join(directory, devcluster.InfoFileName))
		return err
	})
	return clusterInfo, stop
}

// reserveBasePort returns the first of the ports of nodeCount nodes, which stay reserved until the test ends.
func reserveBasePort(t *testing.T, nodeCount int) int {
	t.Helper()
	reservation, err := ports.Reserve(devcluster.PortsPerNode * nodeCount)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, reservation.Close()) })
	return reservation.FirstPort
}

func TestDevLifecycle(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "data {1..2} with spaces")
	flags := []string{"--nodes", "4", "--disks-per-node", "2", "--set-size", "4", "--parity", "1", "--base-port", strconv.Itoa(reserveBasePort(t, 4))}
	clusterInfo, stop := startDev(t, directory, flags...)
	info, err := os.Stat(filepath.Join(directory, devcluster.InfoFileName))
	requireNoError(t, err)
	if info.Mode().Perm() != 0o600 || clusterInfo.Parity != 1 || len(clusterInfo.Nodes) != 4 || clusterInfo.Nodes[3].Disks[1].Set != 1 {
		t.Errorf("unexpected dev.json with mode %v: %+v", info.Mode(), clusterInfo.Nodes)
	}
	client := newRootClient(t, clusterInfo, 0)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	keys := putObjects(t, client, 20)
	assertRefused(t, "is in use", "dev", "--data-dir", directory)

	// A killed node is reaped and stays down. Its command restarts it, and its emptied disk heals.
	killed := clusterInfo.Nodes[1]
	requireNoError(t, syscall.Kill(killed.PID, syscall.SIGKILL))
	waitUntil(t, func() error {
		if syscall.Kill(killed.PID, 0) == nil {
			return errors.New("the killed process still exists")
		}
		return nil
	})
	emptyDirectory(t, killed.Disks[0].Path)
	restarted := subprocess.NewCommand(t, killed.Command[0], killed.Command[1:]...)
	restarted.Env = []string{}
	startProcess(t, restarted)
	waitUntil(t, func() error { return devcluster.CheckReady(t.Context(), http.DefaultClient, killed.Endpoint) })

	requireNoError(t, stop())
	for _, node := range clusterInfo.Nodes {
		if err := devcluster.CheckReady(t.Context(), http.DefaultClient, node.Endpoint); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("node %s: expected a refused connection after the stop, actual %v", node.Name, err)
		}
	}
	for flag, value := range map[string]string{"--nodes": "8", "--disks-per-node": "1", "--set-size": "8", "--parity": "0"} {
		assertRefused(t, fmt.Sprintf("%s %s conflicts", flag, value), "dev", "--data-dir", directory, flag, value)
	}
	for _, reopenFlags := range [][]string{nil, flags} {
		reopened, stop := startDev(t, directory, reopenFlags...)
		if reopened.SecretKey != clusterInfo.SecretKey || reopened.Nodes[2].Endpoint != clusterInfo.Nodes[2].Endpoint {
			t.Errorf("flags %q: the credentials or the ports changed", reopenFlags)
		}
		assertObjects(t, newRootClient(t, reopened, 2), keys)
		requireNoError(t, stop())
	}

	// Without its cluster file, the directory is not taken for a new one.
	requireNoError(t, os.Remove(filepath.Join(directory, "cluster.toml")))
	requireNoError(t, os.Remove(filepath.Join(directory, "secrets.toml")))
	assertRefused(t, "no disk was formatted", append([]string{"dev", "--data-dir", directory}, flags...)...)
}

func TestDevRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	for expected, flags := range map[string][]string{
		"set size 6 with parity at most 1": {"--nodes", "6", "--disks-per-node", "1", "--set-size", "6", "--parity", "2"},
		"outside 1 to 992":                 {"--nodes", "993"},
		"expected at least 1":              {"--nodes", "0"},
		"port 65536 is outside":            {"--base-port", "65528"},
		"is not a size":                    {"--listing-memory-cache-bytes", "much"},
	} {
		assertRefused(t, expected, append([]string{"dev"}, flags...)...)
	}
}

func TestDevServesTLSThroughGateway(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, DisksPerNode: 1, GatewayCount: 1, TLS: new(true)})
	assertContains(t, cluster.Info.Nodes[1].Endpoint, "https://")
	assertContains(t, runShardwalk(t, "status", "--check", "--cluster", cluster.ClusterFilePath), "2 of 2 ready")
}
