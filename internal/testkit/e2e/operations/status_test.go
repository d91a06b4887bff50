package operations

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func injectFault(t *testing.T, client *s3client.Client, query string) error {
	t.Helper()
	fault, err := url.ParseQuery(query)
	requireNoError(t, err)
	return (&admin.Client{S3: client}).InjectFault(t.Context(), fault)
}

func listKeys(t *testing.T, client *s3client.Client, pageSize int) (keys []string) {
	t.Helper()
	requireNoError(t, client.VisitPages(t.Context(), s3client.ListRequest{Bucket: testBucket, MaxKeys: pageSize, EncodeURL: true}, func(page *s3client.ListPage) error {
		for _, entry := range page.Objects {
			keys = append(keys, string(entry.Key))
		}
		return nil
	}))
	return keys
}

func TestStatusFollowsFailures(t *testing.T) {
	t.Parallel()
	cluster, client := startSmallCluster(t)
	path := cluster.ClusterFilePath
	putObjects(t, client, 10)
	listKeys(t, client, 2)
	status := runForJSON[admin.Status](t, path, "status", "--check")
	if listing := status.Listing; listing.CachePages+listing.WalkPages < 5 || listing.HitRate == 0 || status.Sets[0].FaultTolerance != 1 ||
		status.Capacity.TotalBytes != status.Sets[0].Disks[0].TotalBytes || status.Nodes[3].ResidentBytes == 0 && runtime.GOOS == "linux" {
		t.Errorf("unexpected status %+v", status)
	}

	cluster.StopNode(0, syscall.SIGKILL)
	assertRefused(t, "the cluster is degraded", "status", "--check", "--cluster", path)
	assertContains(t, runShardwalk(t, "disk", "retire", "node0", "--cluster", path), "retired")
	client = newRootClient(t, cluster.Info, 3)
	waitForStatus(t, client, func(status *admin.Status) bool {
		return status.Sets[0].Disks[0].IsRetired && status.Sets[0].FaultTolerance == 0
	})
	assertRefused(t, "cannot spare", "disk", "replace", "node1", cluster.Info.Nodes[1].Disks[0].Path, "--cluster", path)

	// The root key and the status need no quorum.
	cluster.StopNode(1, syscall.SIGKILL)
	assertContains(t, runShardwalk(t, "status", "--cluster", path), "unavailable", "2/4", "??", "UNREACHABLE NODE")
}

func TestStatusMarksSlowDisk(t *testing.T) {
	t.Parallel()
	cluster, client := startSmallCluster(t)
	assertContains(t, fmt.Sprint(injectFault(t, client, "disk=/absent&slowdown=10")), "not a disk directory")
	assertContains(t, fmt.Sprint(injectFault(t, client, "partition=4")), "expected an index from 0 to 3")
	requireNoError(t, injectFault(t, client, "slowdown=200&disk="+url.QueryEscape(cluster.Info.Nodes[0].Disks[0].Path)))
	waitForStatus(t, client, func(status *admin.Status) bool {
		putObjects(t, client, 5)
		return status.Sets[0].Disks[0].IsSlow
	})
}

func TestScrubAndReplaceDisk(t *testing.T) {
	t.Parallel()
	cluster, client := startSmallCluster(t)
	path, keys := cluster.ClusterFilePath, putObjects(t, client, 10)
	assertRefused(t, "has no disk", "disk", "replace", "node1", "/absent", "--cluster", path)
	assertRefused(t, "is online", "disk", "retire", "node1", "--cluster", path)
	if results := runForJSON[[]admin.DiskResult](t, path, "disk", "scrub"); len(results) != 4 {
		t.Errorf("expected 4 results, actual %+v", results)
	}
	waitForStatus(t, client, func(status *admin.Status) bool { return status.Sets[0].Disks[2].Scrub.VerifiedBytes > 0 })

	runShardwalk(t, "disk", "replace", "node1", cluster.Info.Nodes[1].Disks[0].Path, "--cluster", path)
	waitForStatus(t, client, func(status *admin.Status) bool {
		return status.Health == admin.HealthOK && status.Sets[0].Disks[1].RebuiltObjects >= int64(len(keys))
	})
	cluster.StopNode(2, syscall.SIGKILL)
	assertObjects(t, client, keys)
}

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	t.Parallel()
	// Only a cluster with racks exports shardwalk_node_rack_tolerance.
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 4, DisksPerNode: 1, SetSize: 4, RackCount: 4})
	client := newRootClient(t, cluster.Info, 0)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	listKeys(t, client, 1)
	rules, err := os.ReadFile("../../../../packaging/alerts.yml")
	requireNoError(t, err)
	_, metrics := fetchUnsigned(t, http.MethodGet, cluster.Info.Nodes[0].MetricsURL)
	for _, name := range regexp.MustCompile(`shardwalk_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(metrics, "\n"+name+"{") && !strings.Contains(metrics, "\n"+name+" ") {
			t.Errorf("the alert rules use %s, which a node does not export", name)
		}
	}
}

func TestRecoverSetBeyondParity(t *testing.T) {
	t.Parallel()
	cluster, client := startSmallCluster(t)
	path := cluster.ClusterFilePath
	// Small objects need 2 of the 4 shards, and the large one needs 3.
	keys := putObjects(t, client, 3)
	_, err := client.PutObject(t.Context(), testBucket, "large", make([]byte, 64<<10))
	requireNoError(t, err)
	for index := range cluster.Info.Nodes {
		cluster.StopNode(index, syscall.SIGTERM)
	}
	for index, node := range cluster.Info.Nodes {
		if index >= 2 {
			emptyDirectory(t, node.Disks[0].Path)
		}
		requireNoError(t, cluster.StartNode(index))
	}
	waitForStatus(t, client, func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Sets[0].Disks, func(disk admin.DiskStatus) bool { return disk.State != admin.DiskCatchingUp })
	})
	assertRefused(t, "expected an index from 0 to 0", "recover", "--set", "1", "--cluster", path)
	preview := runForJSON[admin.RecoveryReport](t, path, "recover", "--set", "0")
	if _, _, err := client.GetObject(t.Context(), testBucket, keys[0]); s3client.GetStatusCode(err) != http.StatusServiceUnavailable || preview.IsApplied {
		t.Errorf("expected status 503 after a dry run, actual %v", err)
	}

	output := runShardwalk(t, "recover", "--set", "0", "--confirm", "--delete-lost", "--cluster", path)
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	// A write that found a disk late has more parity, so the report, not the size, says which keys remain.
	remaining := append([]string{"large"}, keys...)
	for _, lost := range preview.Lost {
		assertContains(t, preview.BucketNames[lost.BucketID], testBucket)
		assertContains(t, output, fmt.Sprintf("lost object: %s %q", testBucket, lost.Name))
		remaining = slices.DeleteFunc(remaining, func(key string) bool { return key == lost.Name })
	}
	if actual := listKeys(t, client, 10); !slices.Equal(actual, remaining) || len(actual) != preview.IntactCount {
		t.Errorf("expected keys %q, actual %q", remaining, actual)
	}
	for _, key := range remaining {
		_, _, err := client.GetObject(t.Context(), testBucket, key)
		requireNoError(t, err)
	}
}
