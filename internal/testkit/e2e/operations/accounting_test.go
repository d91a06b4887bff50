package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3/usage"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func sendSigned(t *testing.T, key accesskey.Key, method, url, body string, header http.Header) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	requireNoError(t, err)
	request.Header = header
	requireNoError(t, sigv4.NewSigner(key.ID, key.Secret, config.Region).Sign(request, sigv4.UnsignedPayload, time.Now()))
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
}

// readRequestLog returns the sorted summaries of the first node's request log lines for accessKeyID.
func readRequestLog(t *testing.T, cluster *devcluster.Cluster, accessKeyID string) (summaries []string) {
	t.Helper()
	content, err := os.ReadFile(cluster.GetLogPath(0))
	requireNoError(t, err)
	if strings.ContainsAny(string(content), "\x1b\u009b\u202e") {
		t.Error("the log has a raw control character")
	}
	for text := range strings.Lines(string(content)) {
		var line struct {
			Msg, Operation, Bucket, Key string
			Status                      int
			AccessKeyID                 string `json:"access_key_id"`
			RemoteAddress               string `json:"remote_address"`
		}
		requireNoError(t, json.Unmarshal([]byte(text), &line))
		if line.AccessKeyID == accessKeyID && line.Msg != "S3 request failed" {
			assertContains(t, line.RemoteAddress, "127.0.0.1:")
			summaries = append(summaries, fmt.Sprint(line.Operation, " ", line.Bucket, "/", line.Key, " ", line.Status))
		}
	}
	slices.Sort(summaries)
	return summaries
}

func TestRequestLog(t *testing.T) {
	t.Parallel()
	audited := []string{
		"CreateBucket results/ 200", "DeleteBucket results/ 204", "DeleteObject private/a 403", "DeleteObject results/object000 204",
		"DeleteObjects results/ 200", "DeleteObjects results/a\u009b\u202e 204", "DeleteObjects results/b 204",
	}
	for name, test := range map[string]struct {
		settings config.Overrides
		expected []string
	}{
		"default": {config.Overrides{"runtime.log_level": "error"}, audited},
		"all":     {config.Overrides{"s3.request_log": "all"}, append(slices.Clone(audited), "PutObject results/object000 200")},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, DisksPerNode: 1, Settings: test.settings})
			key := runForJSON[accesskey.Key](t, cluster.ClusterFilePath, "key", "add", "--read-write", testBucket)
			client := newClient(t, cluster.Info.Nodes[0].Endpoint, key.ID, key.Secret)
			requireNoError(t, client.CreateBucket(t.Context(), testBucket))
			requireNoError(t, client.DeleteObject(t.Context(), testBucket, putObjects(t, client, 1)[0]))
			bucketURL := client.Endpoint() + "/" + testBucket
			sendSigned(t, key, http.MethodPost, bucketURL+"?delete", "<Delete><Object><Key>a\u009b\u202e</Key></Object><Object><Key>b</Key></Object></Delete>", http.Header{})
			sendSigned(t, key, http.MethodDelete, client.Endpoint()+"/private/a", "", http.Header{})
			sendSigned(t, key, http.MethodDelete, bucketURL, "", http.Header{})
			cluster.StopNode(0, syscall.SIGTERM)
			if actual := readRequestLog(t, cluster, key.ID); !slices.Equal(actual, test.expected) {
				t.Errorf("expected %q, actual %q", test.expected, actual)
			}
		})
	}
}

func TestUsageAndLastUseByKey(t *testing.T) {
	t.Parallel()
	cluster, root := startSmallCluster(t)
	path, nodes := cluster.ClusterFilePath, cluster.Info.Nodes
	key := runForJSON[accesskey.Key](t, path, "key", "add", "--read-write", testBucket, "--description", "nightly audit")
	if listed := runForJSON[[]accesskey.Key](t, path, "key", "list"); !listed[0].LastUsed.IsZero() {
		t.Errorf("a new key was last used at %v", listed[0].LastUsed)
	}
	start := time.Now().Truncate(time.Second)
	sendSigned(t, key, http.MethodPut, nodes[1].Endpoint+"/results/key", "content", http.Header{})
	sendSigned(t, key, http.MethodGet, nodes[1].Endpoint+"/results/absent", "", http.Header{})
	sendSigned(t, key, http.MethodGet, nodes[2].Endpoint+"/results", "", http.Header{usage.ProxyHeader: {"40,1000000,2"}})
	waitUntil(t, func() error {
		busiest := runForJSON[admin.Usage](t, path, "top").Accounts[0]
		if total := busiest.Total; busiest.AccessKeyID != key.ID || busiest.Bucket != testBucket ||
			total.Requests != 45 || total.Errors != 3 || total.Pages != 41 || total.ProxiedPages != 40 || total.ReceivedBytes != 7 || total.SentBytes < 1000100 {
			return fmt.Errorf("unexpected usage %+v", busiest)
		}
		return nil
	})
	assertContains(t, runShardwalk(t, "top", "--cluster", path), key.ID, "nightly audit", "root key")
	_, metrics := fetchUnsigned(t, http.MethodGet, nodes[1].MetricsURL)
	assertContains(t, metrics, fmt.Sprintf(`shardwalk_usage_requests_total{access_key=%q,bucket="results"} 2`, key.ID))
	waitUntil(t, func() error {
		listed, err := (&admin.Client{S3: root}).ListKeys(t.Context())
		if err == nil && listed[0].LastUsed.Before(start) {
			err = errors.New("the key has no last use")
		}
		return err
	})
}

func TestRollingRestartWithFailedDrive(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 8, DisksPerNode: 1})
	nodes, flags := cluster.Info.Nodes, []string{"status", "--cluster", cluster.ClusterFilePath}
	requireNoError(t, os.Rename(nodes[0].Disks[0].Path, nodes[0].Disks[0].Path+".failed"))
	waitForStatusCode(t, nodes[0].Endpoint+admin.ReadyPath, http.StatusServiceUnavailable)
	for index, node := range nodes[:2] {
		runShardwalk(t, append(flags, "--safe-to-stop", node.Name, "--wait", "2m")...)
		cluster.StopNode(index, syscall.SIGTERM)
		if index == 1 {
			assertRefused(t, "node1 has not rejoined", append(flags, "--rejoined", node.Name)...)
			assertRefused(t, "it is not safe to stop node2", append(flags, "--safe-to-stop", "node2")...)
		}
		requireNoError(t, cluster.StartNode(index))
		runShardwalk(t, append(flags, "--rejoined", node.Name, "--wait", "2m")...)
	}
	assertRefused(t, "it is not safe to stop", append(flags, "--safe-to-stop", "node2,node3")...)
	assertRefused(t, `no node named "absent"`, append(flags, "--safe-to-stop", "absent", "--wait", "1h")...)
	assertRefused(t, "need a node name", append(flags, "--safe-to-stop", "")...)
}
