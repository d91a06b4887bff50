package operations

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"testing"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/tools/devcluster"
)

// Published fixtures depend on these values. No lifecycle rule applies to a stored object, whatever the date.
const (
	versionedBucket   = "history"
	fixtureRackCount  = 4
	firstPartSize     = 5 << 20
	multipartSize     = firstPartSize + 1000
	largeInlineSize   = 400 << 10
	partChecksumField = "X-Amz-Checksum-Sha256"
	fixtureCORSRule   = "<CORSRule><AllowedOrigin>https://viewer.example.test</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>"
	fixtureLifecycle  = "<Rule><ID>scratch</ID><Filter><Prefix>scratch/</Prefix></Filter><Status>Enabled</Status><Expiration><Days>30</Days></Expiration></Rule>" +
		"<Rule><ID>history</ID><Filter><Prefix>kept</Prefix></Filter><Status>Disabled</Status><NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration></Rule>"
)

// version5Index describes what disk version 5 added to a fixture.
type version5Index struct {
	// Versions is the listing of versionedBucket. The content of each version is generateContent's.
	Versions   []s3client.Version
	Versioning s3client.Versioning
	// RemovedVersion has a retired id.
	RemovedVersion s3client.Version
	// ManagerKey and WriterKey may write to versionedBucket. Only the first has --manage-versions.
	ManagerKey, WriterKey accesskey.Key
}

func computePartChecksum(content []byte) string {
	digest := sha256.Sum256(content)
	return base64.StdEncoding.EncodeToString(digest[:])
}

func generateParts() [][]byte {
	content := generateContent("parts", multipartSize)
	return [][]byte{content[:firstPartSize], content[firstPartSize:]}
}

func newSettingRequest(method, setting, body string) s3client.Request {
	return s3client.Request{Method: method, Bucket: versionedBucket, Query: url.Values{setting: {""}}, Body: []byte(body)}
}

func newVersionRequest(version s3client.Version) s3client.Request {
	return s3client.Request{Method: http.MethodGet, Bucket: versionedBucket, Key: version.Key, Query: url.Values{"versionId": {version.ID}}}
}

func requireResponse(t *testing.T, client *s3client.Client, request s3client.Request) []byte {
	t.Helper()
	body, err := client.Fetch(t.Context(), request)
	requireNoError(t, err)
	return body
}

func putFixtureVersion(t *testing.T, client *s3client.Client, key string, size int, header http.Header) s3client.Version {
	t.Helper()
	_, header, err := client.Write(t.Context(), s3client.Request{Method: http.MethodPut, Bucket: versionedBucket, Key: key, Body: generateContent(key, size), Header: header})
	requireNoError(t, err)
	return s3client.Version{Key: key, ID: header.Get("X-Amz-Version-Id")}
}

func uploadPartsWithChecksums(t *testing.T, client *s3client.Client) {
	t.Helper()
	upload, err := client.CreateUploadWithHeader(t.Context(), versionedBucket, "parts", http.Header{"X-Amz-Checksum-Algorithm": {"SHA256"}})
	requireNoError(t, err)
	document := []byte("<CompleteMultipartUpload>")
	for index, content := range generateParts() {
		request := upload.BuildPartRequest(index + 1)
		request.Body, request.Header = content, http.Header{partChecksumField: {computePartChecksum(content)}}
		etag, _, err := client.Write(t.Context(), request)
		requireNoError(t, err)
		document = fmt.Appendf(document, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><ChecksumSHA256>%s</ChecksumSHA256></Part>", index+1, etag, computePartChecksum(content))
	}
	requireResponse(t, client, s3client.Request{
		Method: http.MethodPost, Bucket: upload.Bucket, Key: upload.Key, Query: url.Values{"uploadId": {upload.ID}}, Body: append(document, "</CompleteMultipartUpload>"...),
	})
}

func populateVersionedBucket(t *testing.T, cluster *devcluster.Cluster, client *s3client.Client) *version5Index {
	ctx, index := t.Context(), &version5Index{}
	requireNoError(t, client.CreateBucket(ctx, versionedBucket))
	putFixtureVersion(t, client, "kept", 10, nil) // The version null.
	requireNoError(t, client.EnableVersioning(ctx, versionedBucket))
	requireResponse(t, client, newSettingRequest(http.MethodPut, "cors", "<CORSConfiguration>"+fixtureCORSRule+"</CORSConfiguration>"))
	requireResponse(t, client, newSettingRequest(http.MethodPut, "lifecycle", "<LifecycleConfiguration>"+fixtureLifecycle+"</LifecycleConfiguration>"))
	for _, size := range []int{largeInlineSize, 1<<20 + 1, 20} {
		putFixtureVersion(t, client, "kept", size, nil)
	}
	putFixtureVersion(t, client, "hidden", 30, http.Header{"If-None-Match": {"*"}})
	requireNoError(t, client.DeleteObject(ctx, versionedBucket, "hidden"))
	putFixtureVersion(t, client, "promoted", 40, nil)
	index.RemovedVersion = putFixtureVersion(t, client, "promoted", 50, nil)
	requireNoError(t, client.DeleteVersion(ctx, versionedBucket, "promoted", index.RemovedVersion.ID))
	uploadPartsWithChecksums(t, client)
	index.ManagerKey = runForJSON[accesskey.Key](t, cluster.ClusterFilePath, "key", "add", "--read-write", versionedBucket, "--manage-versions")
	index.WriterKey = runForJSON[accesskey.Key](t, cluster.ClusterFilePath, "key", "add", "--read-write", versionedBucket)
	return index
}

// finishVersionedBucket adds versions that are only in the journal, and records the bucket's state in index.
func finishVersionedBucket(t *testing.T, client *s3client.Client, index *version5Index) {
	putFixtureVersion(t, client, "journal", largeInlineSize, nil)
	requireNoError(t, client.DeleteObject(t.Context(), versionedBucket, "journal"))
	putFixtureVersion(t, client, "journal", 60, http.Header{"If-None-Match": {"*"}})
	var err error
	index.Versioning, err = client.GetVersioning(t.Context(), versionedBucket)
	requireNoError(t, err)
	index.Versions = listFixtureVersions(t, client)
	var sizes []int64
	for _, version := range index.Versions {
		sizes = append(sizes, version.Size)
	}
	if expected := []int64{0, 30, 60, 0, largeInlineSize, 20, 1<<20 + 1, largeInlineSize, 10, multipartSize, 40}; !slices.Equal(sizes, expected) {
		t.Fatalf("expected versions of the sizes %d, actual %+v", expected, index.Versions)
	}
}

func listFixtureVersions(t *testing.T, client *s3client.Client) []s3client.Version {
	t.Helper()
	page, err := client.ListVersions(t.Context(), s3client.VersionsRequest{Bucket: versionedBucket})
	requireNoError(t, err)
	return page.Versions
}

func assertStatusCode(t *testing.T, client *s3client.Client, request s3client.Request, expected int) {
	t.Helper()
	if _, err := client.Fetch(t.Context(), request); s3client.GetStatusCode(err) != expected {
		t.Errorf("%s of key %q with query %v: expected status %d, actual error %v", request.Method, request.Key, request.Query, expected, err)
	}
}

func assertVersionedBucket(t *testing.T, client *s3client.Client, index *version5Index) {
	t.Helper()
	if expected, actual := fmt.Sprintf("%+v", index.Versions), fmt.Sprintf("%+v", listFixtureVersions(t, client)); actual != expected {
		t.Errorf("expected versions %s, actual %s", expected, actual)
	}
	for _, version := range index.Versions {
		if version.IsDeleteMarker {
			assertStatusCode(t, client, newVersionRequest(version), http.StatusMethodNotAllowed)
		} else if content := requireResponse(t, client, newVersionRequest(version)); !bytes.Equal(content, generateContent(version.Key, int(version.Size))) {
			t.Errorf("version %+v: unexpected content of %d bytes", version, len(content))
		}
	}
	assertStatusCode(t, client, newVersionRequest(index.RemovedVersion), http.StatusNotFound)
	for partIndex, content := range generateParts() {
		response, err := client.Do(t.Context(), s3client.Request{
			Method: http.MethodHead, Bucket: versionedBucket, Key: "parts",
			Query: url.Values{"partNumber": {strconv.Itoa(partIndex + 1)}}, Header: http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}},
		})
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if expected, actual := computePartChecksum(content), response.Header.Get(partChecksumField); actual != expected {
			t.Errorf("part %d: expected checksum %q, actual %q", partIndex+1, expected, actual)
		}
	}
	if actual, err := client.GetVersioning(t.Context(), versionedBucket); !actual.IsEnabled || !actual.EnabledTime.Equal(index.Versioning.EnabledTime) {
		t.Errorf("expected versioning %+v, actual %+v, error=%v", index.Versioning, actual, err)
	}
	assertContains(t, string(requireResponse(t, client, newSettingRequest(http.MethodGet, "cors", ""))), fixtureCORSRule)
	assertContains(t, string(requireResponse(t, client, newSettingRequest(http.MethodGet, "lifecycle", ""))), fixtureLifecycle)
}

// assertVersion5Permissions removes the first delete marker, which only index.ManagerKey may do.
func assertVersion5Permissions(t *testing.T, endpoint string, index *version5Index) {
	t.Helper()
	marker := index.Versions[0]
	removal := newVersionRequest(marker)
	removal.Method = http.MethodDelete
	writer := newClient(t, endpoint, index.WriterKey.ID, index.WriterKey.Secret)
	assertStatusCode(t, writer, removal, http.StatusForbidden)
	requireResponse(t, newClient(t, endpoint, index.ManagerKey.ID, index.ManagerKey.Secret), removal)
	if content, info, err := writer.GetObject(t.Context(), versionedBucket, marker.Key); !bytes.Equal(content, generateContent(marker.Key, int(index.Versions[1].Size))) {
		t.Errorf("key %q without its delete marker: unexpected content %q, headers %v, error=%v", marker.Key, content, info.Header, err)
	}
}
