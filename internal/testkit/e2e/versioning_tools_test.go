package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestToolsOnVersionedBuckets(t *testing.T) {
	s3Scenarios{
		"undelete": testUndelete, "undelete of parts": testUndeleteKeepsParts, "undelete after two deletes": testUndeleteKeepsEarlierDeletes,
		"ls, du and sync": testToolsWithVersions,
	}.runAll(t, devcluster.Options{})
}

// runTool runs shardwalk with the fixture's endpoint and access key, and returns its standard output.
func (f *s3Fixture) runTool(arguments ...string) (string, error) {
	command := exec.CommandContext(f.Context(), devtest.BuildExecutable(f), arguments...)
	command.Env = []string{
		"HOME=" + f.TempDir(), "AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL=" + f.clusterInfo.Nodes[0].Endpoint,
		"AWS_ACCESS_KEY_ID=" + f.clusterInfo.AccessKey, "AWS_SECRET_ACCESS_KEY=" + f.clusterInfo.SecretKey,
	}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("shardwalk %q: %w: %s", arguments, err, &stderr)
	}
	return string(output), err
}

// expectUndelete compares the sorted lines. expectedError is part of the message of a failure, or empty.
func (f *s3Fixture) expectUndelete(flags, expectedError string, expectedLines ...string) {
	f.Helper()
	output, err := f.runTool(append([]string{"undelete", "s3://" + *f.bucket + "/p/"}, strings.Fields(flags)...)...)
	if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
		f.Errorf("undelete %s: expected the error %q, actual %v", flags, expectedError, err)
	}
	f.expectEqual("undelete "+flags, strings.Join(expectedLines, ""), strings.Join(slices.Sorted(strings.Lines(output)), ""))
}

// waitForNextSecond returns the start of the second after the newest version or marker, once that has come.
func (f *s3Fixture) waitForNextSecond() time.Time {
	newest := slices.MaxFunc(f.listVersions("", 0), func(a, b s3client.Version) int { return a.LastModified.Compare(b.LastModified) })
	next := newest.LastModified.Add(time.Second)
	time.Sleep(time.Until(next))
	return next
}

func testUndelete(root *s3Fixture) {
	// It has no permission to remove a version.
	f := root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket + "/p/"}})
	root.putVersion("p/null", "unversioned")
	f.expectUndelete("--since 1h", "versioning is not enabled")
	root.enableVersioning()
	ids := map[string]string{"p/null": "null"}
	root.putVersion("p/a b+c.bam", "older")
	for _, key := range []string{"outside", "p/early", "p/a b+c.bam", "p/twice", "p/rewritten", "p/late", "p/kept"} {
		ids[key] = root.sendRequest(root.newRequest("PUT", "/"+key, key, "X-Amz-Meta-Name", "value", "Content-Type", "text/plain")).header.Get("X-Amz-Version-Id")
	}
	root.addMarker("p/early")
	since := "--since " + root.waitForNextSecond().Format(time.RFC3339)
	for _, key := range []string{"outside", "p/null", "p/a b+c.bam", "p/twice", "p/twice", "p/rewritten", "p/never written"} {
		root.addMarker(key)
	}
	root.putVersion("p/rewritten", "newer")
	interval := since + " --until " + root.waitForNextSecond().Add(-time.Second).Format(time.RFC3339)
	root.addMarker("p/late")
	formatLine := func(outcome, key string) string { return outcome + "\t" + key + "\t" + ids[key] + "\n" }
	versionCount, noVersion := len(root.listVersions("", 0)), formatLine("no-version", "p/never written")

	f.expectUndelete(interval+" --dry-run", "", formatLine("exists", "p/rewritten"), noVersion,
		formatLine("would-restore", "p/a b+c.bam"), formatLine("would-restore", "p/null"), formatLine("would-restore", "p/twice"))
	root.withNewKey(accesskey.Grant{ReadOnlyScopes: []string{*root.bucket}}).expectUndelete(since+" --include late", "AccessDenied", formatLine("failed", "p/late"))
	f.expectEqual("versions after the dry run", versionCount, len(root.listVersions("", 0)))
	f.expectUndelete(interval+" --include *.bam", "", formatLine("restored", "p/a b+c.bam"))
	f.expectResponse(f.newRequest("GET", "/p/a b%2Bc.bam", ""), http.StatusOK, "p/a b+c.bam", "X-Amz-Meta-Name", "value", "Content-Type", "text/plain")
	f.expectUndelete(interval+" --exclude twice", "", formatLine("exists", "p/a b+c.bam"), formatLine("exists", "p/rewritten"), noVersion, formatLine("restored", "p/null"))
	f.expectContent("p/null", []byte("unversioned"))
	f.expectContent("p/rewritten", []byte("newer"))
	f.expectUndelete(since+" --overwrite --include {rewritten,twice,late,kept}", "", formatLine("restored", "p/late"), formatLine("restored", "p/rewritten"), formatLine("restored", "p/twice"))
	f.expectContent("p/rewritten", []byte("p/rewritten"))
	f.expectUndelete("--since 2h --include early", "is versioned only since", formatLine("restored", "p/early"))
	f.expectEqual("versions at the end", versionCount+6, len(root.listVersions("", 0)))
	f.expectEqual("objects at the end", 7, len(root.listObjects("")))
	f.expectUndelete("--since 1h --until 2h", "is before --since")
}

func testUndeleteKeepsEarlierDeletes(f *s3Fixture) {
	f.enableVersioning()
	f.putVersion("p/key", "deleted on purpose")
	f.addMarker("p/key")
	since := "--since " + f.waitForNextSecond().Format(time.RFC3339)
	f.addMarker("p/key")
	f.expectUndelete(since, "", "no-version\tp/key\t\n")
	f.expectEqual("objects", 0, len(f.listObjects("")))
}

func testUndeleteKeepsParts(f *s3Fixture) {
	f.enableVersioning()
	since := "--since " + time.Now().Format(time.RFC3339Nano)
	describeObject := func(key string) string {
		header := f.sendRequest(f.newRequest("HEAD", "/"+key, "", "X-Amz-Checksum-Mode", "ENABLED")).header
		for _, name := range []string{"Date", "Last-Modified", "X-Amz-Request-Id", "X-Amz-Version-Id"} {
			header.Del(name)
		}
		return fmt.Sprint(header)
	}
	contents, descriptions := map[string][]byte{}, map[string]string{}
	var expectedLines []string
	for index, sizes := range [][]int{{minPartSize + 1, minPartSize, 3}, {minPartSize, 0}, {10}, {0}} {
		key := fmt.Sprint("p/", index)
		upload := f.createUpload(key, []types.ChecksumAlgorithm{types.ChecksumAlgorithmCrc32, types.ChecksumAlgorithmCrc64nvme}[index%2], "")
		var parts []types.CompletedPart
		for partIndex, size := range sizes {
			content := generateContent(size)
			parts, contents[key] = append(parts, upload.putPart(int32(2*partIndex+1), content)), append(contents[key], content...)
		}
		completed, err := f.client.CompleteMultipartUpload(f.Context(), upload.newCompletion(parts...))
		f.expectSuccess(err)
		descriptions[key], expectedLines = describeObject(key), append(expectedLines, "restored\t"+key+"\t"+*completed.VersionId+"\n")
		f.addMarker(key)
	}
	f.expectUndelete(since, "", expectedLines...)
	for key, content := range contents {
		f.expectContent(key, content)
		f.expectEqual("headers of "+key, descriptions[key], describeObject(key))
	}
	uploads, err := f.client.ListMultipartUploads(f.Context(), &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	f.expectSuccess(err)
	f.expectEqual("open uploads", 0, len(uploads.Uploads))
}

func testToolsWithVersions(root *s3Fixture) {
	root.enableVersioning()
	f := root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket}})
	requireOutput := func(arguments ...string) string {
		output, err := f.runTool(arguments...)
		f.expectSuccess(err)
		return output
	}
	source, location := newS3Fixture(f.T, root.clusterInfo), "s3://"+*f.bucket
	directory := f.TempDir()
	for _, contents := range []map[string]string{{"a/changed": "1", "a/kept": "22", "b/deleted": "333"}, {"a/changed": "4444", "b/deleted": ""}, {}} {
		for key, content := range contents {
			if source.putVersion(key, content); content == "" {
				source.removeVersion(key, "null")
			}
		}
		_, err := root.runTool("sync", "s3://"+*source.bucket, directory, "--delete")
		f.expectSuccess(err)
		requireOutput("sync", directory, location, "--delete")
	}
	versions := f.listVersions("", 0)
	var text, csv, json, history string
	for _, version := range versions {
		columns := []any{version.Key, version.Size, version.ETag, version.LastModified.Format("2006-01-02T15:04:05.000Z"), version.ID, version.IsLatest, version.IsDeleteMarker}
		text, csv = text+fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%t\t%t\n", columns...), csv+fmt.Sprintf("%s,%d,%s,%s,%s,%t,%t\n", columns...)
		json += fmt.Sprintf(`{"key":%q,"size":%d,"etag":%q,"last_modified":%q,"version_id":%q,"is_latest":%t,"is_delete_marker":%t}`+"\n", columns...)
		history += fmt.Sprintf("%s=%d ", version.Key, version.Size)
	}
	f.expectEqual("history after three syncs", "a/changed=4 a/changed=1 a/kept=2 b/deleted=0 b/deleted=3 ", history)
	f.expectEqual("text", text, requireOutput("ls", location, "--versions"))
	f.expectEqual("jsonl", json, requireOutput("ls", location, "--versions", "--format", "jsonl"))
	f.expectEqual("filtered lines", 1, strings.Count(requireOutput("ls", location, "--versions", "--include", "changed", "--max-size", "3"), "\n"))
	path := filepath.Join(f.TempDir(), "versions.csv")
	requireOutput("ls", location, "--versions", "--format", "csv", "--output", path)
	content, err := os.ReadFile(path)
	f.expectSuccess(err)
	f.expectEqual("csv", "key,size,etag,last_modified,version_id,is_latest,is_delete_marker\n"+csv, string(content))
	f.expectEqual("differences from the current versions", "", requireOutput("diff", path, location))
	for _, arguments := range [][]string{{"ls", location, "--versions", "--format=arrow"}, {"ls", location, "--versions", "--apply-changes"}} {
		if _, err := f.runTool(arguments...); err == nil {
			f.Errorf("%q: expected a refusal", arguments)
		}
	}
	f.expectEqual("du", `{"prefix":"a/","objects":3,"bytes":7}
{"prefix":"b/","objects":1,"bytes":3}
{"prefix":"","objects":4,"bytes":10}
`, requireOutput("du", location, "--versions", "--json"))
	f.expectEqual("du of the current versions", `{"prefix":"","objects":2,"bytes":6}`+"\n", requireOutput("du", location, "--depth=0", "--json"))
}
