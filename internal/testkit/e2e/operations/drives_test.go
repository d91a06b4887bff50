package operations

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/mounttest"
	"shardwalk/internal/tools/devcluster"
)

func startNodes(t *testing.T, cluster *devcluster.Cluster, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		requireNoError(t, cluster.StartNode(index))
	}
}

func waitForReadyNodes(t *testing.T, cluster *devcluster.Cluster) {
	t.Helper()
	for _, node := range cluster.Info.Nodes {
		waitUntil(t, func() error { return devcluster.CheckReady(t.Context(), http.DefaultClient, node.Endpoint) })
	}
}

// waitForOfflineDisk returns once the disk at path is offline for the cause, and all others are healthy.
func waitForOfflineDisk(t *testing.T, client *s3client.Client, path, cause string) {
	t.Helper()
	waitForStatus(t, client, func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Sets, func(set admin.SetStatus) bool {
			return slices.ContainsFunc(set.Disks, func(disk admin.DiskStatus) bool {
				if disk.Path == path {
					return disk.State != admin.DiskOffline || !strings.Contains(disk.Detail, cause)
				}
				return disk.State != admin.DiskHealthy
			})
		})
	})
}

// At 3+1, node 3 misses some writes, and nodes 0 and 1 lose their write-ahead logs.
func TestDisksWithoutTheirLogsFormNoQuorum(t *testing.T) {
	t.Parallel()
	cluster, client := startSmallCluster(t)
	cluster.StopNode(3, syscall.SIGKILL)
	keys := putObjects(t, client, 5)
	for index := range 3 {
		cluster.StopNode(index, syscall.SIGKILL)
	}
	for _, node := range cluster.Info.Nodes[:2] {
		paths, err := filepath.Glob(filepath.Join(node.Disks[0].Path, "*", "*.log"))
		requireNoError(t, err)
		// A heartbeat before the kill writes the shards to the payload log, from which a recovery would salvage them.
		payloadPaths, err := filepath.Glob(filepath.Join(node.Disks[0].Path, "*", "payloads-*.dat"))
		requireNoError(t, err)
		for _, path := range append(paths, payloadPaths...) {
			requireNoError(t, os.Remove(path))
		}
	}
	startNodes(t, cluster, 0, 1, 2, 3)
	var output []byte
	waitUntil(t, func() (err error) {
		output, err = newCommand(t, "recover", "--set", "0", "--cluster", cluster.ClusterFilePath).CombinedOutput()
		return err
	})
	assertContains(t, string(output), keys...)
	if _, _, err := client.GetObject(t.Context(), testBucket, keys[0]); err == nil || !strings.Contains(err.Error(), "503") {
		t.Errorf("expected status 503, actual error %v", err)
	}
}

func TestUnmountedDriveStaysOffline(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		cluster, client := startSmallCluster(t)
		keys, path := putObjects(t, client, 5), cluster.Info.Nodes[1].Disks[0].Path
		cluster.StopNode(1, syscall.SIGTERM)
		emptyDirectory(t, path)
		mounttest.MountTmpfs(t, path, 64<<20, 1024)
		startNodes(t, cluster, 1)
		waitForReadyNodes(t, cluster)

		cluster.StopNode(1, syscall.SIGTERM)
		mounttest.Unmount(t, path)
		requireNoError(t, os.RemoveAll(cluster.Info.Nodes[1].CacheDir))
		startNodes(t, cluster, 1)
		waitForOfflineDisk(t, client, path, "is not mounted")
		if entries, err := os.ReadDir(path); len(entries) > 0 || err != nil {
			t.Fatalf("the mount point has the entries %v, error=%v", entries, err)
		}

		// A new drive heals without a command, and so does the same one after it is emptied.
		mounttest.MountTmpfs(t, path, 64<<20, 1024)
		waitForReadyNodes(t, cluster)
		cluster.StopNode(1, syscall.SIGKILL)
		emptyDirectory(t, path)
		startNodes(t, cluster, 1)
		waitForReadyNodes(t, cluster)
		cluster.StopNode(2, syscall.SIGKILL)
		assertObjects(t, client, keys)
	})
}

func TestFrozenDriveGoesOfflineAlone(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 2})
		client, node := newRootClient(t, cluster.Info, 0), cluster.Info.Nodes[0]
		requireNoError(t, client.CreateBucket(t.Context(), testBucket))
		volume := mounttest.MountExt4(t, node.Disks[0].Path, 64<<20, 1024)
		waitForReadyNodes(t, cluster)

		thaw := volume.Freeze(t)
		waitForOfflineDisk(t, client, node.Disks[0].Path, "does not respond")
		keys := putObjects(t, client, 20)
		for url, expected := range map[string]int{node.Endpoint + "/-/ready": http.StatusServiceUnavailable, node.MetricsURL: http.StatusOK} {
			if actual, _ := fetchUnsigned(t, http.MethodGet, url); actual != expected {
				t.Errorf("%s: expected status %d, actual %d", url, expected, actual)
			}
		}
		thaw()
		waitForReadyNodes(t, cluster)
		cluster.StopNode(1, syscall.SIGKILL)
		assertObjects(t, client, keys)
	})
}

func TestConnectionsCannotTakeTheFileDescriptorsOfDisks(t *testing.T) {
	t.Parallel()
	const openFileLimit = 300
	cluster, client := startSmallCluster(t)
	node := &cluster.Info.Nodes[1]
	cluster.StopNode(1, syscall.SIGTERM)
	node.Command = append([]string{"/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, openFileLimit), "sh"}, node.Command...)
	startNodes(t, cluster, 1)
	waitForReadyNodes(t, cluster)
	for range openFileLimit + 20 {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.Endpoint, "http://"))
		requireNoError(t, err)
		defer connection.Close()
	}
	// Every write now needs node 1, and a shard file of it.
	cluster.StopNode(2, syscall.SIGKILL)
	for index := range 5 {
		_, err := client.PutObject(t.Context(), testBucket, fmt.Sprint(index), make([]byte, 1<<20))
		requireNoError(t, err)
	}
}
