package operations

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"shardwalk/internal/config"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func stopNodes(cluster *devcluster.Cluster, indexes ...int) {
	for _, index := range indexes {
		cluster.StopNode(index, syscall.SIGTERM)
	}
}

func getStateDirectory(t *testing.T, cluster *devcluster.Cluster, index int) string {
	configuration, err := config.Load(cluster.ClusterFilePath)
	requireNoError(t, err)
	return filepath.Join(filepath.Dir(cluster.ClusterFilePath), "state", fmt.Sprintf("%x-%d", configuration.ClusterID, index))
}

// Node 2 has missed the overwrite, and node 3, the only one that still has it, is down.
func TestRolledBackDrivesAreRecognizedAfterACacheLoss(t *testing.T) {
	t.Parallel()
	cluster, client := startSmallCluster(t)
	key, snapshots := putObjects(t, client, 1)[0], []string{t.TempDir(), t.TempDir()}
	stopNodes(cluster, 2, 0, 1)
	for index, snapshot := range snapshots {
		requireNoError(t, os.CopyFS(snapshot, os.DirFS(cluster.Info.Nodes[index].Disks[0].Path)))
	}
	startNodes(t, cluster, 0, 1)
	waitUntil(t, func() error { _, err := client.PutObject(t.Context(), testBucket, key, []byte("later")); return err })
	stopNodes(cluster, 0, 1, 3)
	for index, snapshot := range snapshots {
		node := cluster.Info.Nodes[index]
		requireNoError(t, errors.Join(os.RemoveAll(node.CacheDir), os.RemoveAll(node.Disks[0].Path), os.CopyFS(node.Disks[0].Path, os.DirFS(snapshot))))
	}
	startNodes(t, cluster, 0, 1, 2)
	for index := range snapshots {
		waitUntil(t, func() error {
			log, err := os.ReadFile(cluster.GetLogPath(index))
			if err == nil && !strings.Contains(string(log), "disk lacks writes that it had synced") {
				err = fmt.Errorf("node %d has not found its sync mark", index)
			}
			return err
		})
	}
	if content, _, err := client.GetObject(t.Context(), testBucket, key); err == nil {
		t.Errorf("expected an error, actual content %q", content)
	}
}

func TestCacheDirectoriesHoldOnlyListingBlocks(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1, GatewayCount: 1})
	client := newRootClient(t, cluster.Info, 4)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	putObjects(t, client, 10)
	listKeys(t, client, 1)
	for index, pattern := range map[int]string{0: "synced-*", 4: "placement-*"} {
		waitUntil(t, func() error {
			names, err := fs.Glob(os.DirFS(getStateDirectory(t, cluster, index)), pattern)
			if err == nil && len(names) == 0 {
				err = fmt.Errorf("the state directory of node %d has no file %s", index, pattern)
			}
			return err
		})
	}
	requireNoError(t, cluster.Stop())
	for _, node := range cluster.Info.Nodes {
		entries, _ := os.ReadDir(node.CacheDir) // It may not exist.
		for _, entry := range entries {
			if !strings.Contains(entry.Name(), ".block") {
				t.Errorf("%s has the file %s", node.CacheDir, entry.Name())
			}
		}
	}
}

// The node is renamed at the same time, so only its mount record identifies the directory.
func TestNodeMovesTheStateOfAnEarlierReleaseAtItsStart(t *testing.T) {
	t.Parallel()
	cluster, client := startSmallCluster(t)
	keys, current := putObjects(t, client, 1), getStateDirectory(t, cluster, 1)
	stopNodes(cluster, 1)
	former := filepath.Join(filepath.Dir(current), "former-name")
	requireNoError(t, errors.Join(os.Rename(current, former), os.WriteFile(filepath.Join(former, "sentinel"), nil, 0o600)))
	startNodes(t, cluster, 1)
	waitForReadyNodes(t, cluster)
	_, err := os.Stat(filepath.Join(current, "sentinel"))
	requireNoError(t, err)
	assertObjects(t, client, keys)
}
