package operations

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/version"
)

var writesFixture = flag.Bool("write-fixture", false, "write this release's data directory to testdata")

const (
	fixtureIndexName   = "fixture.json"
	currentFixturePath = "testdata/release-" + version.Release + ".zip"
)

// fixtureIndex is stored in a fixture, and says what it must contain. Its credentials open nothing else.
type fixtureIndex struct {
	// Objects maps each key of testBucket to its size. The content is generateContent's.
	Objects     map[string]int
	ReadOnlyKey accesskey.Key
	// PrefixKey may read and write under "a/", and may not delete. The fixture of 0.1.0 has none.
	PrefixKey *accesskey.Key
	// Version5 is nil before release 0.4.0.
	Version5 *version5Index
}

// generateContent is compressible, which keeps the archive small. Published fixtures depend on it.
func generateContent(key string, size int) []byte {
	return bytes.Repeat([]byte(key+"\n"), size/len(key)+1)[:size]
}

func populateFixture(t *testing.T, cluster *devcluster.Cluster, client *s3client.Client) fixtureIndex {
	ctx := t.Context()
	index := fixtureIndex{Objects: map[string]int{"empty": 0, "a/small": 100, "a/medium": 40 << 10, "b/inline": largeInlineSize, "b/large": 1<<20 + 1, "b/ü \x01/..": 7}}
	for _, key := range []string{"a/small", "deleted"} {
		_, err := client.PutObject(ctx, testBucket, key, []byte("earlier version"))
		requireNoError(t, err)
	}
	requireNoError(t, client.DeleteObject(ctx, testBucket, "deleted"))
	for key, size := range index.Objects {
		putFixtureObject(t, client, key, size)
	}
	upload, err := client.CreateMultipartUpload(ctx, testBucket, "multipart")
	requireNoError(t, err)
	part, err := client.UploadPart(ctx, upload, 1, generateContent("multipart", 1000))
	requireNoError(t, err)
	_, err = client.CompleteMultipartUpload(ctx, upload, []s3client.Part{part})
	requireNoError(t, err)
	index.Objects["multipart"] = 1000
	index.ReadOnlyKey = runForJSON[accesskey.Key](t, cluster.ClusterFilePath, "key", "add", "--read-only", testBucket)
	index.PrefixKey = runForJSON[*accesskey.Key](t, cluster.ClusterFilePath, "key", "add", "--read-write", testBucket+"/a/", "--no-delete")
	index.Version5 = populateVersionedBucket(t, cluster, client)

	// A restart moves the writes above into the index's tables. Those below are only in the journal.
	for nodeIndex := range cluster.Info.Nodes {
		cluster.StopNode(nodeIndex, syscall.SIGTERM)
		startNodes(t, cluster, nodeIndex)
	}
	waitForReadyNodes(t, cluster)
	client.Close()
	for key, size := range map[string]int{"journal/small": 100, "journal/medium": 40 << 10} {
		index.Objects[key] = size
		putFixtureObject(t, client, key, size)
	}
	finishVersionedBucket(t, client, index.Version5)
	// A copy onto itself stores a version counter with the rewrite bit.
	_, err = client.Fetch(ctx, s3client.Request{Method: http.MethodPut, Bucket: testBucket, Key: "a/medium", Header: http.Header{
		"X-Amz-Copy-Source": {testBucket + "/a/medium"}, "X-Amz-Metadata-Directive": {"REPLACE"}, "X-Amz-Meta-Origin": {"fixture"},
	}})
	requireNoError(t, err)
	return index
}

func putFixtureObject(t *testing.T, client *s3client.Client, key string, size int) {
	t.Helper()
	_, err := client.Fetch(t.Context(), s3client.Request{
		Method: http.MethodPut, Bucket: testBucket, Key: key, Body: generateContent(key, size), Header: http.Header{"X-Amz-Meta-Origin": {"fixture"}},
	})
	requireNoError(t, err)
}

func TestWriteFixture(t *testing.T) {
	if !*writesFixture {
		t.Skip("scripts/write-fixture.sh runs this")
	}
	cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1, RackCount: fixtureRackCount})
	// A restore gives the placement table a restore id and the access keys an epoch, and pauses expiry.
	runShardwalk(t, "restore", "--assume-copies", "--confirm", "--cluster", cluster.ClusterFilePath)
	waitForReadyNodes(t, cluster)
	client := newRootClient(t, cluster.Info, 0)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	content, err := json.MarshalIndent(populateFixture(t, cluster, client), "", "  ")
	requireNoError(t, err)
	requireNoError(t, cluster.Stop())
	directory := filepath.Dir(cluster.InfoPath)
	requireNoError(t, os.WriteFile(filepath.Join(directory, fixtureIndexName), content, 0o600))
	// With its creation stamps, the extracted fixture would be a copy that awaits a restore.
	for _, pattern := range []string{"*/*/shardwalk-index/created-*", "*.pid", "*/*.pid", "*/*.log", "*/*/shardwalk-ballast", "state"} {
		paths, err := fs.Glob(os.DirFS(directory), pattern)
		requireNoError(t, err)
		for _, path := range paths {
			requireNoError(t, os.RemoveAll(filepath.Join(directory, path)))
		}
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	requireNoError(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close(), os.MkdirAll("testdata", 0o755)))
	requireNoError(t, os.WriteFile(currentFixturePath, archive.Bytes(), 0o644))
}

func extractFixture(t *testing.T, path string) (directory string, index fixtureIndex) {
	t.Helper()
	archive, err := zip.OpenReader(path)
	requireNoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	requireNoError(t, os.CopyFS(directory, archive))
	requireNoError(t, os.Chmod(filepath.Join(directory, config.SecretsFileName), config.SecretsFileMode))
	content, err := fs.ReadFile(archive, fixtureIndexName)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(content, &index))
	return directory, index
}

func TestOpenFixtures(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/release-*.zip")
	if !slices.Contains(paths, currentFixturePath) {
		t.Fatalf("%s is missing; run scripts/write-fixture.sh: error=%v", currentFixturePath, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory, index := extractFixture(t, path)
			cluster := devtest.StartCluster(t, devcluster.Options{DataDir: directory})
			client := newClient(t, cluster.Info.Nodes[3].Endpoint, index.ReadOnlyKey.ID, index.ReadOnlyKey.Secret)
			assertFixtureContent(t, client, &index)
			if key := index.PrefixKey; key != nil {
				assertPrefixKeyLimits(t, newClient(t, client.Endpoint(), key.ID, key.Secret))
			}
			rootClient := newRootClient(t, cluster.Info, 3)
			if index.Version5 != nil {
				assertVersionedBucket(t, rootClient, index.Version5)
				assertRackMetric(t, cluster.Info.Nodes[3], 1)
				assertContains(t, runShardwalk(t, "status", "--cluster", cluster.ClusterFilePath), "Lifecycle:")
			}
			// Without the first data shard, reads depend on the stored parity.
			cluster.StopNode(0, syscall.SIGTERM)
			assertFixtureContent(t, client, &index)
			if index.Version5 != nil {
				assertVersionedBucket(t, rootClient, index.Version5)
				assertVersion5Permissions(t, client.Endpoint(), index.Version5)
			}
			deleteAndUndelete(t, rootClient, &index)
			assertFixtureContent(t, client, &index)
		})
	}
}

// deleteAndUndelete enables versioning, archives each object by a delete, and promotes it again.
func deleteAndUndelete(t *testing.T, client *s3client.Client, index *fixtureIndex) {
	t.Helper()
	requireNoError(t, client.EnableVersioning(t.Context(), testBucket))
	for key := range index.Objects {
		requireNoError(t, client.DeleteObject(t.Context(), testBucket, key))
	}
	page, err := client.ListVersions(t.Context(), s3client.VersionsRequest{Bucket: testBucket})
	requireNoError(t, err)
	if expected := 2 * len(index.Objects); len(page.Versions) != expected {
		t.Errorf("expected %d versions and markers, actual %+v", expected, page.Versions)
	}
	for _, listed := range page.Versions {
		if listed.IsDeleteMarker {
			requireNoError(t, client.DeleteVersion(t.Context(), testBucket, listed.Key, listed.ID))
		} else if listed.ID != "null" {
			t.Errorf("key %q: expected the version null, actual %s", listed.Key, listed.ID)
		}
	}
}

func assertPrefixKeyLimits(t *testing.T, client *s3client.Client) {
	t.Helper()
	_, _, err := client.GetObject(t.Context(), testBucket, "a/small")
	requireNoError(t, err)
	if _, _, err := client.GetObject(t.Context(), testBucket, "b/large"); s3client.GetStatusCode(err) != http.StatusForbidden {
		t.Errorf("read outside the prefix: expected status 403, actual error %v", err)
	}
	if err := client.DeleteObject(t.Context(), testBucket, "a/small"); s3client.GetStatusCode(err) != http.StatusForbidden {
		t.Errorf("delete: expected status 403, actual error %v", err)
	}
}

func assertFixtureContent(t *testing.T, client *s3client.Client, index *fixtureIndex) {
	t.Helper()
	if expected, actual := slices.Sorted(maps.Keys(index.Objects)), listKeys(t, client, 2); !slices.Equal(actual, expected) {
		t.Errorf("expected keys %q, actual %q", expected, actual)
	}
	for key, size := range index.Objects {
		content, info, err := client.GetObject(t.Context(), testBucket, key)
		requireNoError(t, err)
		isMultipart := strings.HasSuffix(info.ETag, "-1")
		if !bytes.Equal(content, generateContent(key, size)) || !isMultipart && info.Header.Get("X-Amz-Meta-Origin") != "fixture" {
			t.Errorf("key %q: unexpected content of %d bytes, or headers %v", key, len(content), info.Header)
		}
	}
}
