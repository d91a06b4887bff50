package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
)

func startFormattedNodes(t *testing.T, clusterPath string, nodes ...config.Node) {
	for _, node := range nodes {
		runShardwalk(t, "init", "--format", "--cluster", clusterPath, "--node", node.Name)
	}
	startServers(t, clusterPath, nodes...)
}

func startServers(t *testing.T, clusterPath string, nodes ...config.Node) {
	for _, node := range nodes {
		startProcess(t, newCommand(t, "server", "--cluster", clusterPath, "--node", node.Name))
	}
}

// waitForRefusal repeats "cluster create" until its error has the expected text.
func waitForRefusal(t *testing.T, clusterPath, expected string) {
	t.Helper()
	waitUntil(t, func() error {
		output, err := newCommand(t, "cluster", "create", "--wait=2s", "--cluster", clusterPath).CombinedOutput()
		if err == nil {
			t.Fatalf("expected a refusal with %q, actual %s", expected, output)
		} else if !strings.Contains(string(output), expected) {
			return fmt.Errorf("expected %q in %s", expected, output)
		}
		return nil
	})
}

func TestFormattedNodesServeOnlyAfterClusterCreate(t *testing.T) {
	t.Parallel()
	const command = "shardwalk cluster create"
	cluster, clusterPath := writeClusterFiles(t, 1)
	waitForRefusal(t, clusterPath, "start the servers")
	startFormattedNodes(t, clusterPath, cluster.Nodes[:4]...)
	startServers(t, clusterPath, cluster.Nodes[4])

	// The operator's file has an added node, which that of the formatted machines lacks.
	newerPath := filepath.Join(filepath.Dir(clusterPath), "newer.toml")
	added := config.NodeEntry{Name: "added", Host: "127.0.0.1", S3Port: reserveBasePort(t, 1), CacheDir: "added/cache", Disks: []string{"added/disk"}, IsAdded: true}
	added.RPCPort, added.MetricsPort = added.S3Port+1, added.S3Port+2
	content, err := os.ReadFile(clusterPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(newerPath, append(content, added.Format()...), 0o600))
	waitForRefusal(t, newerPath, "added was added to an existing cluster")

	secrets, err := config.LoadSecrets(cluster.SecretsFile)
	requireNoError(t, err)
	for _, index := range []layout.NodeIndex{0, 4} {
		client := newClient(t, cluster.GetEndpoint(index), secrets.RootAccessKey, secrets.RootSecretKey)
		waitUntil(t, func() error {
			if err := client.CreateBucket(t.Context(), testBucket); err == nil || !strings.Contains(err.Error(), command) {
				return fmt.Errorf("expected an error that names %q, actual %w", command, err)
			}
			return nil
		})
		for _, path := range []string{"/-/ready", "/-/available"} {
			if statusCode, body := fetchUnsigned(t, http.MethodGet, cluster.GetEndpoint(index)+path); statusCode != http.StatusServiceUnavailable || !strings.Contains(body, command) {
				t.Errorf("node %d, %s: expected status 503 and %q, actual %d %s", index, path, command, statusCode, body)
			}
		}
	}
	assertContains(t, runShardwalk(t, "status", "--cluster", clusterPath), command, "Cluster:   unavailable")
	assertRefused(t, command, "recover", "--set", "0", "--cluster", clusterPath)
	assertRefused(t, command, "recover", "--set", "0", "--confirm", "--cluster", clusterPath)

	assertContains(t, runShardwalk(t, "cluster", "create", "--cluster", clusterPath), "Created the cluster.")
	client := newClient(t, cluster.GetEndpoint(4), secrets.RootAccessKey, secrets.RootSecretKey)
	waitUntil(t, func() error { return client.CreateBucket(t.Context(), testBucket) })
	keys := putObjects(t, client, 3)
	assertRefused(t, "exists already", "cluster", "create", "--cluster", clusterPath)
	assertObjects(t, client, keys)
}

func TestClusterCreateNamesTheNodesThatASetLacks(t *testing.T) {
	t.Parallel()
	cluster, clusterPath := writeClusterFiles(t, 0)
	startFormattedNodes(t, clusterPath, cluster.Nodes[:2]...)
	waitForRefusal(t, clusterPath, "store2, store3")
}
