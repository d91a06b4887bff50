package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/tools/devcluster"
)

func TestInitSingleMachine(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	clusterPath := filepath.Join(directory, "etc", "cluster.toml")
	flags := []string{"init", "--disks", directory + "/disk{1..4}", "--cache-dir", directory + "/cache", "--base-port", fmt.Sprint(reserveBasePort(t, 1))}
	assertContains(t, runShardwalk(t, append(flags, "--cluster", clusterPath)...), "1 x (3 data + 1 parity)", "Formatted 4 disks")
	assertRefused(t, "already exists", append(flags, "--cluster", clusterPath)...)
	assertRefused(t, "no disk was formatted", append(flags, "--cluster", filepath.Join(directory, "other", "cluster.toml"))...)

	cluster, err := config.Load(clusterPath)
	requireNoError(t, err)
	stop := startProcess(t, newCommand(t, "server", "--cluster", clusterPath))
	waitUntil(t, func() error { return devcluster.CheckReady(t.Context(), http.DefaultClient, cluster.GetEndpoint(0)) })
	secrets, err := config.LoadSecrets(cluster.SecretsFile)
	requireNoError(t, err)
	assertRefused(t, "exists already", "cluster", "create", "--cluster", clusterPath)
	client := newClient(t, cluster.GetEndpoint(0), secrets.RootAccessKey, secrets.RootSecretKey)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	assertContains(t, fmt.Sprint(injectFault(t, client, "clock-offset=1h")), "without --allow-fault-injection")
	requireNoError(t, stop())

	// A lost set cannot be formatted into an empty one.
	for _, path := range cluster.Nodes[0].Disks {
		emptyDirectory(t, path)
	}
	assertRefused(t, "was formatted before", "init", "--format", "--cluster", clusterPath)
}

// writeClusterFiles describes one 3+1 set on 4 nodes, and gatewayCount gateways. It formats no disk.
func writeClusterFiles(t *testing.T, gatewayCount int) (cluster *config.Cluster, clusterPath string) {
	const storageNodeCount = 4
	basePort := reserveBasePort(t, storageNodeCount+gatewayCount)
	var entries []config.NodeEntry
	for index := range storageNodeCount + gatewayCount {
		name, port := fmt.Sprint("store", index), basePort+3*index
		entry := config.NodeEntry{Name: name, Host: "127.0.0.1", S3Port: port, RPCPort: port + 1, MetricsPort: port + 2, CacheDir: name + "/cache"}
		if index < storageNodeCount {
			entry.Disks = []string{name + "/disk"}
		}
		entries = append(entries, entry)
	}
	clusterPath = filepath.Join(t.TempDir(), "cluster.toml")
	cluster, err := config.NewFile(storageNodeCount, 1, entries).CreateFiles(clusterPath, func(*config.Cluster) error { return nil })
	requireNoError(t, err)
	return cluster, clusterPath
}

func TestInitFormatsEachNodeOfExistingFile(t *testing.T) {
	t.Parallel()
	cluster, clusterPath := writeClusterFiles(t, 0)
	assertRefused(t, "pass --node NAME", "init", "--format", "--cluster", clusterPath)
	for _, node := range cluster.Nodes {
		runShardwalk(t, "init", "--format", "--cluster", clusterPath, "--node", node.Name)
	}
	for _, node := range cluster.Nodes[1:] {
		startProcess(t, newCommand(t, "server", "--cluster", clusterPath, "--node", node.Name))
	}
	assertContains(t, runShardwalk(t, "cluster", "create", "--cluster", clusterPath), "Created the cluster", "store0")
	waitUntil(t, func() error {
		return devcluster.CheckReady(t.Context(), http.DefaultClient, cluster.GetEndpoint(layout.NodeIndex(1)))
	})

	// A reinstalled machine has neither disks nor a marker, but its peers show that the cluster is in use.
	emptyDirectory(t, cluster.Nodes[0].Disks[0])
	requireNoError(t, os.Remove(filepath.Join(filepath.Dir(clusterPath), fmt.Sprintf("formatted-%x-store0", cluster.ClusterID[:4]))))
	assertRefused(t, "is running, so the cluster may hold data", "init", "--format", "--cluster", clusterPath, "--node", "store0")
}

func TestInitWithHostsServesTLS(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	clusterPath, plainPath := filepath.Join(directory, "etc", "cluster.toml"), filepath.Join(directory, "plain", "cluster.toml")
	port := fmt.Sprint(reserveBasePort(t, 1))
	flags := []string{"init", "--hosts", "127.0.0.1", "--domains", "S3.example.test", "--disks", directory + "/disk", "--cache-dir", directory + "/cache", "--base-port", port}
	runShardwalk(t, append(flags, "--plain-http", "--cluster", plainPath)...)
	plain, err := config.Load(plainPath)
	requireNoError(t, err)
	assertContains(t, plain.GetEndpoint(0), "http://")

	assertContains(t, runShardwalk(t, append(flags, "--cluster", clusterPath)...), "https://127.0.0.1:"+port, "AWS_CA_BUNDLE")
	runShardwalk(t, "init", "--format", "--cluster", clusterPath)
	startProcess(t, newCommand(t, "server", "--cluster", clusterPath))
	runShardwalk(t, "cluster", "create", "--cluster", clusterPath)
	printedPath := filepath.Join(directory, "printed.crt")
	requireNoError(t, os.WriteFile(printedPath, []byte(runShardwalk(t, "certificate", "--cluster", clusterPath)), 0o600))
	for serverName, path := range map[string]string{"": filepath.Join(directory, "etc", "ca.crt"), "results.s3.example.test": printedPath} {
		tlsConfig, err := config.NewClientTLSConfig(path)
		requireNoError(t, err)
		tlsConfig.ServerName = serverName
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
		waitUntil(t, func() error { return devcluster.CheckReady(t.Context(), client, "https://127.0.0.1:"+port) })
	}
	assertContains(t, runShardwalk(t, "key", "add", "--admin", "--cluster", clusterPath), "AWS_SECRET_ACCESS_KEY")
}
