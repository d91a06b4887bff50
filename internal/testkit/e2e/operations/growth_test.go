package operations

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"testing"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// waitForRemoval returns the info file once it marks the first count nodes as removed.
func waitForRemoval(t *testing.T, clusterInfoPath string, count int) (clusterInfo *devcluster.Info) {
	t.Helper()
	waitUntil(t, func() (err error) {
		clusterInfo, err = devcluster.ReadInfo(clusterInfoPath)
		if err == nil && slices.ContainsFunc(clusterInfo.Nodes[:count], func(node devcluster.Node) bool { return !node.IsRemoved }) {
			err = fmt.Errorf("expected %d removed nodes in %+v", count, clusterInfo.Nodes)
		}
		return err
	})
	return clusterInfo
}

func TestFirstReleaseMovesToNewNodes(t *testing.T) {
	t.Parallel()
	directory, index := extractFixture(t, "testdata/release-0.1.0.zip")
	cluster := devtest.StartCluster(t, devcluster.Options{DataDir: directory})
	var follower sync.WaitGroup
	follower.Go(func() { cluster.FollowChanges(t.Context()) })
	t.Cleanup(follower.Wait)
	assertRefused(t, "refused", "dev", "remove", "--data-dir", directory, "node0")
	runShardwalk(t, "dev", "add", "--data-dir", directory, "--nodes", "4")
	runShardwalk(t, "cluster", "wait", "--dev-dir", directory)
	runShardwalk(t, "dev", "remove", "--data-dir", directory, "node{0..3}")
	assertContains(t, runShardwalk(t, "cluster", "wait", "--dev-dir", directory), "node0", "node3")

	clusterInfo := waitForRemoval(t, cluster.InfoPath, 4)
	for _, node := range clusterInfo.Nodes[:5] {
		requireNoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	assertFixtureContent(t, newClient(t, clusterInfo.Nodes[7].Endpoint, index.ReadOnlyKey.ID, index.ReadOnlyKey.Secret), &index)
}

// Release 0.2.0 wrote the fixtures while it added a fifth node to its release fixture. In "copy", node3 was down, so
// no set could switch. In "handoff", the new node was killed at the switch, which left two sets without a quorum.
func TestMoveOfAnEarlierReleaseFinishes(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"copy", "handoff"} {
		t.Run(step, func(t *testing.T) {
			directory, index := extractFixture(t, "testdata/move-0.2.0-"+step+".zip")
			cluster := devtest.StartCluster(t, devcluster.Options{DataDir: directory, SpareNodeCount: 1})
			runShardwalk(t, "cluster", "wait", "--cluster", cluster.ClusterFilePath)
			assertContains(t, runShardwalk(t, "status", "--cluster", cluster.ClusterFilePath), "5 x (3 data + 1 parity)", "no data remains to move")
			cluster.StopNode(0, syscall.SIGKILL)
			assertFixtureContent(t, newClient(t, cluster.Info.Nodes[4].Endpoint, index.ReadOnlyKey.ID, index.ReadOnlyKey.Secret), &index)
		})
	}
}

func TestRequestsInProgressOutlastAMove(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1, SpareNodeCount: 4})
	ctx, path, client := t.Context(), cluster.ClusterFilePath, newRootClient(t, cluster.Info, 0)
	requireNoError(t, client.CreateBucket(ctx, testBucket))
	keys := putObjects(t, client, 20)
	// The size exceeds what socket buffers and readahead hold.
	content := generateContent("stream", 40<<20)
	_, err := client.PutObject(ctx, testBucket, "stream/download", content)
	requireNoError(t, err)
	upload, err := client.CreateMultipartUpload(ctx, testBucket, "stream/multipart")
	requireNoError(t, err)
	part, err := client.UploadPart(ctx, upload, 1, content)
	requireNoError(t, err)
	firstPage, err := client.ListObjects(ctx, s3client.ListRequest{Bucket: testBucket, Prefix: "object", MaxKeys: 5})
	requireNoError(t, err)

	cluster.StopNode(3, syscall.SIGKILL)
	runShardwalk(t, "cluster", "add", "--cluster", path)
	runShardwalk(t, "cluster", "pause", "--cluster", path)
	assertContains(t, runShardwalk(t, "status", "--cluster", path), "paused; copied", "on node3: its node does not answer")
	assertWaitCanBeInterrupted(t, path)
	requireNoError(t, cluster.StartNode(3))
	requireNoError(t, cluster.WaitUntilReady(ctx))

	download, _, err := client.OpenObject(ctx, testBucket, "stream/download")
	requireNoError(t, err)
	defer download.Close()
	runShardwalk(t, "cluster", "remove", "--cluster", path, "node{0..3}")
	var downloaded bytes.Buffer
	waitForStatus(t, client, func(status *admin.Status) bool {
		_, err := io.CopyN(&downloaded, download, 16<<10)
		requireNoError(t, err)
		return status.Move.Stage == rebalance.StageDeleting || status.Move.Stage == rebalance.StageIdle
	})
	if _, err := io.Copy(&downloaded, download); err != nil || !bytes.Equal(downloaded.Bytes(), content) {
		t.Errorf("downloaded %d bytes, expected the %d that were stored: error=%v", downloaded.Len(), len(content), err)
	}
	_, err = client.CompleteMultipartUpload(ctx, upload, []s3client.Part{part})
	requireNoError(t, err)
	if actual, _, err := client.GetObject(ctx, testBucket, "stream/multipart"); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("the completed upload has %d bytes, expected the %d of its part: error=%v", len(actual), len(content), err)
	}
	lastPage, err := client.ListObjects(ctx, s3client.ListRequest{Bucket: testBucket, Prefix: "object", ContinuationToken: firstPage.NextContinuationToken})
	requireNoError(t, err)
	if len(lastPage.Objects) != len(keys)-5 {
		t.Errorf("the token continued with %d keys, expected %d", len(lastPage.Objects), len(keys)-5)
	}
}

func assertWaitCanBeInterrupted(t *testing.T, clusterPath string) {
	t.Helper()
	command := newCommand(t, "cluster", "wait", "--cluster", clusterPath)
	pipe, err := command.StderrPipe()
	requireNoError(t, err)
	startProcess(t, command)
	stderr := bufio.NewReader(pipe)
	_, err = stderr.ReadString('\n')
	requireNoError(t, err)
	requireNoError(t, command.Process.Signal(syscall.SIGTERM))
	message, err := io.ReadAll(stderr)
	requireNoError(t, err)
	assertContains(t, string(message), "the moves go on")
}
