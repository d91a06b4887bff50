package operations

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
)

func TestAccessKeys(t *testing.T) {
	t.Parallel()
	cluster, root := startSmallCluster(t)
	ctx, path, endpoint := t.Context(), cluster.ClusterFilePath, cluster.Info.Nodes[3].Endpoint
	keys := putObjects(t, root, 1)
	requireNoError(t, root.CreateBucket(ctx, "scratch"))
	requireNoError(t, root.CreateBucket(ctx, "private"))

	key := runForJSON[accesskey.Key](t, path, "key", "add", "--read-only", testBucket, "--read-write", "scratch", "--description", "nightly audit")
	auditor := newClient(t, endpoint, key.ID, key.Secret)
	assertObjects(t, auditor, keys)
	_, err := auditor.PutObject(ctx, "scratch", "report", nil)
	requireNoError(t, err)
	_, statusErr := (&admin.Client{S3: auditor}).GetStatus(ctx)
	_, addErr := (&admin.Client{S3: auditor}).AddKey(ctx, accesskey.Grant{IsAdmin: true})
	for operation, err := range map[string]error{
		"delete": auditor.DeleteObject(ctx, testBucket, keys[0]), "other bucket": auditor.HeadBucket(ctx, "private"), "status": statusErr, "add key": addErr,
	} {
		if s3client.GetStatusCode(err) != http.StatusForbidden {
			t.Errorf("%s: expected status 403, actual %v", operation, err)
		}
	}
	listing := runShardwalk(t, "key", "list", "--cluster", path)
	assertContains(t, listing, key.ID, "nightly audit")

	rotated := runForJSON[accesskey.Key](t, path, "key", "rotate", key.ID)
	waitForErrorCode := func(client *s3client.Client, expected string) {
		t.Helper()
		waitUntil(t, func() error {
			if _, _, err := client.GetObject(ctx, testBucket, keys[0]); s3client.GetErrorCode(err) != expected {
				return fmt.Errorf("expected %s, actual %v", expected, err)
			}
			return nil
		})
	}
	waitForErrorCode(auditor, "SignatureDoesNotMatch")
	auditor = newClient(t, endpoint, key.ID, rotated.Secret)
	assertObjects(t, auditor, keys)
	runShardwalk(t, "key", "revoke", key.ID, "--cluster", path)
	waitForErrorCode(auditor, "InvalidAccessKeyId")
	assertRefused(t, "no such access key", "key", "revoke", cluster.Info.AccessKey, "--cluster", path)

	texts := []string{listing}
	for index, node := range cluster.Info.Nodes {
		log, err := os.ReadFile(cluster.GetLogPath(index))
		requireNoError(t, err)
		_, metrics := fetchUnsigned(t, http.MethodGet, node.MetricsURL)
		texts = append(append(texts, string(log), metrics), node.Command...)
	}
	published := strings.Join(texts, "\n")
	assertContains(t, published, "access key revoked", `"request_id"`)
	for _, secret := range []string{key.Secret, rotated.Secret, cluster.Info.SecretKey} {
		if strings.Contains(published, secret) {
			t.Error("a secret key appears in a key listing, a log, a metric or a command line")
		}
	}
}

func TestAdminPathsNeedCredentials(t *testing.T) {
	t.Parallel()
	cluster, root := startSmallCluster(t)
	endpoint := root.Endpoint()
	link := strings.TrimSpace(runShardwalk(t, "status", "--link", "--cluster", cluster.ClusterFilePath))
	statusCode, page := fetchUnsigned(t, http.MethodGet, link)
	if statusCode != http.StatusOK || !strings.Contains(page, "<title>Shardwalk status") {
		t.Errorf("signed link: actual status %d with %q", statusCode, page)
	}
	requests := [][2]string{{http.MethodPost, link}, {http.MethodGet, strings.Replace(link, admin.PagePath, "/-/admin/keys", 1)}}
	for _, path := range []string{admin.PagePath, "/-/admin/status", "/-/admin/keys", "/-/admin/cache/drop", "/-/admin/fault?partition=1", "/-/debug/pprof/heap"} {
		requests = append(requests, [2]string{http.MethodGet, endpoint + path}, [2]string{http.MethodPost, endpoint + path})
	}
	for _, request := range requests {
		if statusCode, _ := fetchUnsigned(t, request[0], request[1]); statusCode != http.StatusForbidden {
			t.Errorf("%q: expected status 403, actual %d", request, statusCode)
		}
	}
	profile, err := root.Fetch(t.Context(), s3client.Request{Method: http.MethodGet, Path: "/-/debug/pprof/heap"})
	if err != nil || !strings.HasPrefix(string(profile), "\x1f\x8b") {
		t.Errorf("expected a compressed heap profile, error=%v", err)
	}
}
