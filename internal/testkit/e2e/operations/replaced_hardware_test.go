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
	"shardwalk/internal/testkit/devcluster"
	"shardwalk/internal/testkit/devcluster/devtest"
	"shardwalk/internal/testkit/mounttest"
)

const addedIndex = 4

// growCluster adds the spare node of cluster, and returns a client of node 0 and the keys that it has stored before.
func growCluster(t *testing.T, cluster *devcluster.Cluster) (*s3client.Client, []string) {
	client := newRootClient(t, cluster.Info, 0)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	keys := putObjects(t, client, 20)
	runShardwalk(t, "cluster", "add", "--cluster", cluster.ClusterFilePath)
	runShardwalk(t, "cluster", "wait", "--cluster", cluster.ClusterFilePath)
	return client, keys
}

// The newer machine has a blank drive, which is mounted after its start.
func TestAddedNodeMovesToAnotherMachineAndReturns(t *testing.T) {
	t.Parallel()
	const formerHost, newerHost = "127.0.0.1", "127.0.0.2"
	cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1, SpareNodeCount: 1})
	client, keys := growCluster(t, cluster)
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

// After a move, the drive's disks are subdirectories, which only the tasks of moves create. Those block on the hung drive.
func TestSuccessorOfAHungDriveGetsItsMovedDisks(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1, SpareNodeCount: 1})
		path := cluster.Info.Nodes[addedIndex].Disks[0].Path
		stopNodes(cluster, addedIndex)
		// The volumes have their own mount points, because a covered one cannot be thawed.
		hungPath, newPath := t.TempDir(), t.TempDir()
		volume := mounttest.MountExt4(t, hungPath, 256<<20, 4096)
		mounttest.MountTmpfs(t, newPath, 256<<20, 4096)
		requireNoError(t, errors.Join(os.RemoveAll(path), os.Symlink(hungPath, path)))
		startNodes(t, cluster, addedIndex)
		waitForReadyNodes(t, cluster)
		client, keys := growCluster(t, cluster)
		defer volume.Freeze(t)()
		waitForStatus(t, client, func(status *admin.Status) bool {
			for _, set := range status.Sets {
				for _, disk := range set.Disks {
					if disk.Node == cluster.Info.Nodes[addedIndex].Name && disk.State != admin.DiskOffline {
						return false
					}
				}
			}
			return true
		})
		requireNoError(t, errors.Join(os.Remove(path), os.Symlink(newPath, path)))
		waitForReadyNodes(t, cluster)
		cluster.StopNode(1, syscall.SIGKILL)
		assertObjects(t, client, keys)
	})
}
