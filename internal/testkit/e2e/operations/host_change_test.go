package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// The newer machine has a blank drive, which is mounted after its start.
func TestAddedNodeMovesToAnotherMachineAndReturns(t *testing.T) {
	t.Parallel()
	const addedIndex, formerHost, newerHost = 4, "127.0.0.1", "127.0.0.2"
	cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1, SpareNodeCount: 1})
	client := newRootClient(t, cluster.Info, 0)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	keys := putObjects(t, client, 20)
	runShardwalk(t, "cluster", "add", "--cluster", cluster.ClusterFilePath)
	runShardwalk(t, "cluster", "wait", "--cluster", cluster.ClusterFilePath)
	restartOnHost := func(host string, exchangeFiles func(path string) error) {
		stopNodes(cluster, 0, 1, 2, 3, addedIndex)
		file, _, err := config.LoadWithFile(cluster.ClusterFilePath)
		requireNoError(t, err)
		file.NodeEntries[addedIndex].Host = host
		requireNoError(t, errors.Join(file.ReplaceFile(cluster.ClusterFilePath),
			exchangeFiles(cluster.Info.Nodes[addedIndex].Disks[0].Path), exchangeFiles(getStateDirectory(t, cluster, addedIndex))))
		startNodes(t, cluster, 0, 1, 2, 3, addedIndex)
	}
	waitForHost := func(client *s3client.Client, expected string) {
		t.Helper()
		waitUntil(t, func() error {
			table, err := (&admin.Client{S3: client}).GetTable(t.Context())
			if err == nil && (len(table.Nodes) <= addedIndex || table.Nodes[addedIndex].Host != expected) {
				err = fmt.Errorf("expected node %d on %s, actual nodes %+v", addedIndex, expected, table.Nodes)
			}
			return err
		})
	}
	storage := t.TempDir()
	restartOnHost(newerHost, func(path string) error { return os.Rename(path, filepath.Join(storage, filepath.Base(path))) })
	moved, err := config.Load(cluster.ClusterFilePath)
	requireNoError(t, err)
	waitForHost(newClient(t, moved.GetEndpoint(addedIndex), cluster.Info.AccessKey, cluster.Info.SecretKey), formerHost)
	requireNoError(t, os.Mkdir(cluster.Info.Nodes[addedIndex].Disks[0].Path, 0o700))
	for index := range addedIndex {
		waitForHost(newRootClient(t, cluster.Info, index), newerHost)
	}

	restartOnHost(formerHost, func(path string) error {
		return errors.Join(os.RemoveAll(path), os.Rename(filepath.Join(storage, filepath.Base(path)), path))
	})
	waitForHost(client, formerHost)
	waitForReadyNodes(t, cluster)
	cluster.StopNode(1, syscall.SIGKILL)
	assertObjects(t, client, keys)
}
