package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/config"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

const restoreCommand = "shardwalk restore --confirm"

func skipWithoutCreationTimes(t *testing.T) {
	if creationTime, _ := drive.NewFS(t.Context(), vfs.Default).ReadCreationTime(t.TempDir()); creationTime.IsZero() {
		t.Skip("the temporary directory's file system records no creation times")
	}
}

// copyDataDirectory stops the five nodes of cluster for the copy, and returns its path.
func copyDataDirectory(t *testing.T, cluster *devcluster.Cluster) string {
	backupPath := filepath.Join(t.TempDir(), "backup")
	stopNodes(cluster, 0, 1, 2, 3, 4)
	requireOutput(t, exec.Command("cp", "-a", filepath.Dir(cluster.ClusterFilePath), backupPath))
	startNodes(t, cluster, 0, 1, 2, 3, 4)
	waitForReadyNodes(t, cluster)
	return backupPath
}

func assertKeyStatus(t *testing.T, endpoint string, key accesskey.Key, expectedStatus int) {
	t.Helper()
	_, err := newClient(t, endpoint, key.ID, key.Secret).ListObjects(t.Context(), s3client.ListRequest{Bucket: testBucket})
	if s3client.GetStatusCode(err) != expectedStatus && (err != nil || expectedStatus != http.StatusOK) {
		t.Errorf("access key %s: expected status %d, actual error %v", key.ID, expectedStatus, err)
	}
}

// The gateway keeps running with the table from after the backup, and the storage nodes lose their state directories.
func TestRestoreInPlaceNeedsTheCommand(t *testing.T) {
	t.Parallel()
	skipWithoutCreationTimes(t)
	cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1, GatewayCount: 1})
	client, path := newRootClient(t, cluster.Info, 0), cluster.ClusterFilePath
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	keys, revoked := putObjects(t, client, 5), runForJSON[accesskey.Key](t, path, "key", "add", "--read-only", testBucket)
	_, err := client.PutObject(t.Context(), testBucket, "uncopied", make([]byte, 1<<20))
	requireNoError(t, err)
	backupPath := copyDataDirectory(t, cluster)
	client.Close()
	requireNoError(t, client.DeleteObject(t.Context(), testBucket, keys[0]))
	runShardwalk(t, "key", "revoke", revoked.ID, "--cluster", path)
	stopNodes(cluster, 0, 1, 2, 3)
	for index, node := range cluster.Info.Nodes[:4] {
		requireNoError(t, errors.Join(os.RemoveAll(node.Disks[0].Path), os.RemoveAll(getStateDirectory(t, cluster, index)),
			os.CopyFS(node.Disks[0].Path, os.DirFS(filepath.Join(backupPath, node.Name, "disk0"))), os.RemoveAll(filepath.Join(node.Disks[0].Path, "shardwalk-shards"))))
	}
	startNodes(t, cluster, 0, 1, 2, 3)
	client.Close()

	assertContains(t, runShardwalk(t, "restore", "--cluster", path), `lost object: results "uncopied"`, "Set 0: 5 objects intact, 1 lost.", "Nothing was changed")
	_, _, err = client.GetObject(t.Context(), testBucket, keys[1])
	assertContains(t, fmt.Sprint(err), "503", restoreCommand)
	assertContains(t, runShardwalk(t, "status", "--cluster", path), "unavailable", restoreCommand)
	for _, check := range []string{"/-/ready", "/-/available"} {
		_, body := fetchUnsigned(t, http.MethodGet, client.Endpoint()+check)
		assertContains(t, body, restoreCommand)
	}
	waitUntil(t, func() error { return exec.Command("grep", "-q", restoreCommand, cluster.GetLogPath(0)).Run() })

	assertContains(t, runShardwalk(t, "restore", "--confirm", "--cluster", path), `lost object: results "uncopied"`, "The cluster is restored.")
	for index, node := range cluster.Info.Nodes {
		assertObjects(t, newRootClient(t, cluster.Info, index), keys)
		assertKeyStatus(t, node.Endpoint, revoked, http.StatusForbidden)
	}
	assertContains(t, runShardwalk(t, "restore", "--confirm", "--cluster", path), "nothing to restore")
}

// The original keeps running, on the ports in the copy's cluster file.
func TestRestoreOfACopiedDataDirectory(t *testing.T) {
	t.Parallel()
	skipWithoutCreationTimes(t)
	for _, keepsKeys := range []bool{false, true} {
		t.Run(fmt.Sprint("keepsKeys=", keepsKeys), func(t *testing.T) {
			t.Parallel()
			original := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1, GatewayCount: 1})
			client := newRootClient(t, original.Info, 0)
			requireNoError(t, client.CreateBucket(t.Context(), testBucket))
			keys, key := putObjects(t, client, 5), runForJSON[accesskey.Key](t, original.ClusterFilePath, "key", "add", "--read-only", testBucket)
			backupPath := copyDataDirectory(t, original)
			client.Close()
			requireNoError(t, client.DeleteObject(t.Context(), testBucket, keys[0]))

			output := runShardwalk(t, "restore", "--confirm", "--data-dir", backupPath, fmt.Sprint("--keep-access-keys=", keepsKeys))
			restored := devtest.StartCluster(t, devcluster.Options{DataDir: backupPath, GatewayCount: 1})
			assertObjects(t, newRootClient(t, restored.Info, 4), keys)
			if !keepsKeys {
				assertContains(t, output, "access key "+key.ID+": disabled")
				assertKeyStatus(t, restored.Info.Nodes[4].Endpoint, key, http.StatusForbidden)
				assertKeyStatus(t, client.Endpoint(), key, http.StatusOK)
				key = runForJSON[accesskey.Key](t, restored.ClusterFilePath, "key", "rotate", key.ID)
			}
			assertKeyStatus(t, restored.Info.Nodes[4].Endpoint, key, http.StatusOK)
			if actual := listKeys(t, client, 10); !slices.Equal(actual, keys[1:]) {
				t.Errorf("the original: expected keys %q, actual %q", keys[1:], actual)
			}
		})
	}
}

func TestKilledClusterWithNewOwnersNeedsNoRestore(t *testing.T) {
	t.Parallel()
	cluster, client := startSmallCluster(t)
	keys := putObjects(t, client, 5)
	for index, node := range cluster.Info.Nodes {
		cluster.StopNode(index, syscall.SIGKILL)
		requireOutput(t, exec.Command("chown", "-R", fmt.Sprint(os.Getuid(), ":", os.Getgid()), node.Disks[0].Path))
	}
	startNodes(t, cluster, 0, 1, 2, 3)
	waitForReadyNodes(t, cluster)
	client.Close()
	assertObjects(t, client, keys)
}

// An extracted fixture is a backup without creation stamps, on new machines.
func TestBackupOfEachReleaseRestores(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/release-*.zip")
	requireNoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory, index := extractFixture(t, path)
			clusterInfo, _ := startDev(t, directory, "--base-port", strconv.Itoa(reserveBasePort(t, 4)))
			assertContains(t, runShardwalk(t, "restore", "--confirm", "--data-dir", directory), " 0 lost.", "The cluster is restored.")
			assertFixtureContent(t, newRootClient(t, clusterInfo, 3), &index)
			if index.Version5 != nil {
				assertVersionedBucket(t, newRootClient(t, clusterInfo, 3), index.Version5)
			}
			assertKeyStatus(t, clusterInfo.Nodes[3].Endpoint, index.ReadOnlyKey, http.StatusForbidden)
			rotated := runForJSON[accesskey.Key](t, filepath.Join(directory, config.ClusterFileName), "key", "rotate", index.ReadOnlyKey.ID)
			assertKeyStatus(t, clusterInfo.Nodes[3].Endpoint, rotated, http.StatusOK)
		})
	}
}
