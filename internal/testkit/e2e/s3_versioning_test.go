package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/tools/devcluster"
)

// absentVersionID is well formed, and older than any version.
const absentVersionID = "00000000000100000000v"

func TestS3Versioning(t *testing.T) {
	s3Scenarios{
		"configuration": testVersioningConfiguration, "null version": testNullVersion, "removal orders": testRemovalOrders,
		"delete markers": testDeleteMarkers, "keys": testVersionedKeys, "listing": testVersionListing, "copies": testVersionCopies,
		"multipart": testMultipartVersions, "batch deletes": testBatchDeletesOfVersions, "concurrent removals": testConcurrentRemovals,
		"conditions": testConditionsOnVersions, "permission": testVersionPermission,
	}.runAll(t, devcluster.Options{})
}

func (f *s3Fixture) setVersioning(status types.BucketVersioningStatus) error {
	_, err := f.client.PutBucketVersioning(f.Context(), &s3.PutBucketVersioningInput{Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
	return err
}

func (f *s3Fixture) enableVersioning() {
	f.Helper()
	f.expectSuccess(f.setVersioning(types.BucketVersioningStatusEnabled))
}

func (f *s3Fixture) putVersion(key, content string) (versionID string) {
	f.Helper()
	output, err := f.client.PutObject(f.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: strings.NewReader(content)})
	f.expectSuccess(err)
	return aws.ToString(output.VersionId)
}

func (f *s3Fixture) addMarker(key string) (versionID string) {
	f.Helper()
	output, err := f.client.DeleteObject(f.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
	f.expectSuccess(err)
	f.expectEqual("DeleteMarker", true, aws.ToBool(output.DeleteMarker))
	return *output.VersionId
}

func (f *s3Fixture) removeVersion(key, versionID string) *s3.DeleteObjectOutput {
	f.Helper()
	output, err := f.client.DeleteObject(f.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key, VersionId: &versionID})
	f.expectSuccess(err)
	return output
}

func (f *s3Fixture) expectVersionContent(key, versionID, expected string) {
	f.Helper()
	output, err := f.client.GetObject(f.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key, VersionId: &versionID})
	f.expectSuccess(err)
	defer output.Body.Close()
	if actual, err := io.ReadAll(output.Body); err != nil || string(actual) != expected || aws.ToString(output.VersionId) != versionID {
		f.Errorf("version %s of %q: expected %.40q, actual %.40q of version %q, error %v", versionID, key, expected, actual, aws.ToString(output.VersionId), err)
	}
}

// listVersions keeps the order of versions and markers, which the SDK separates.
func (f *s3Fixture) listVersions(prefix string, pageSize int) (versions []s3client.Version) {
	f.Helper()
	client := f.newAdminClient().S3
	for request := (s3client.VersionsRequest{Bucket: *f.bucket, Prefix: prefix, MaxKeys: pageSize}); ; {
		page, err := client.ListVersions(f.Context(), request)
		f.expectSuccess(err)
		if versions = append(versions, page.Versions...); !page.IsTruncated {
			return versions
		}
		request.Advance(page)
	}
}

// expectHistory takes the ids of key, newest first.
func (f *s3Fixture) expectHistory(key string, expected ...string) {
	f.Helper()
	var actual []string
	for _, version := range f.listVersions(key, 2) {
		if version.Key == key {
			f.expectEqual("IsLatest of "+version.ID, len(actual) == 0, version.IsLatest)
			actual = append(actual, version.ID)
		}
	}
	if !slices.Equal(actual, expected) {
		f.Errorf("key %.40q: expected the versions %q, actual %q", key, expected, actual)
	}
}

// expectResponse takes the expected header as name, value, name, value... An empty value means an absent header.
func (f *s3Fixture) expectResponse(request *http.Request, statusCode int, bodyPart string, header ...string) {
	f.Helper()
	response := f.sendRequest(request)
	isExpected := response.statusCode == statusCode && strings.Contains(response.body, bodyPart)
	for pair := range slices.Chunk(header, 2) {
		isExpected = isExpected && response.header.Get(pair[0]) == pair[1]
	}
	if !isExpected {
		f.Errorf("%s %s: expected %d, %q and the header %q, actual %+v", request.Method, request.URL.RequestURI(), statusCode, bodyPart, header, response)
	}
}

func testVersioningConfiguration(f *s3Fixture) {
	getStatus := func() types.BucketVersioningStatus {
		output, err := f.client.GetBucketVersioning(f.Context(), &s3.GetBucketVersioningInput{Bucket: f.bucket})
		f.expectSuccess(err)
		return output.Status
	}
	for content, code := range map[string]string{
		"<Status>Suspended</Status>": "NotImplemented", "<Status>Enabled</Status><MfaDelete>Enabled</MfaDelete>": "NotImplemented",
		"<Status>On</Status>": "IllegalVersioningConfigurationException", "": "IllegalVersioningConfigurationException",
		"<Status>Enabled</Status><ExcludeFolders>true</ExcludeFolders>": "MalformedXML", "<Status>": "MalformedXML",
	} {
		if response := f.sendRequest(f.newRequest("PUT", "?versioning", "<VersioningConfiguration>"+content+"</VersioningConfiguration>")); !strings.Contains(response.body, "<Code>"+code+"<") {
			f.Errorf("configuration %q: expected %s, actual %+v", content, code, response)
		}
	}
	f.expectEqual("status after the refusals", types.BucketVersioningStatus(""), getStatus())
	f.expectEqual("version of an unversioned PUT", "", f.putVersion("key", "content"))
	f.enableVersioning()
	f.enableVersioning()
	f.expectCode(f.setVersioning(types.BucketVersioningStatusSuspended), "NotImplemented")
	f.expectEqual("status", types.BucketVersioningStatusEnabled, getStatus())

	marker := f.addMarker("key")
	for _, versionID := range []string{"null", marker} {
		f.expectResponse(f.newRequest("DELETE", "", ""), http.StatusConflict, "BucketNotEmpty")
		f.removeVersion("key", versionID)
	}
	f.expectResponse(f.newRequest("DELETE", "", ""), http.StatusNoContent, "")
	f.expectCode(f.setVersioning(types.BucketVersioningStatusEnabled), "NoSuchBucket")
	f.expectResponse(f.newRequest("PUT", "", ""), http.StatusOK, "")
	f.expectEqual("status of the new bucket", types.BucketVersioningStatus(""), getStatus())
}

func testNullVersion(f *s3Fixture) {
	f.putVersion("removed", "old")
	f.putVersion("replaced", "old")
	f.expectResponse(f.newRequest("GET", "/removed?versionId=null", ""), http.StatusOK, "old", "X-Amz-Version-Id", "")
	f.expectResponse(f.newRequest("GET", "/removed?versionId="+absentVersionID, ""), http.StatusNotFound, "NoSuchVersion")
	f.expectResponse(f.newRequest("DELETE", "/removed?versionId="+absentVersionID, ""), http.StatusNoContent, "")
	f.enableVersioning()
	f.expectHistory("removed", "null")
	f.expectEqual("removed version", "null", *f.removeVersion("removed", "null").VersionId)
	f.expectHistory("removed")
	f.expectResponse(f.newRequest("GET", "/removed", ""), http.StatusNotFound, "NoSuchKey", "X-Amz-Delete-Marker", "")

	newer := f.putVersion("replaced", "new")
	f.expectHistory("replaced", newer, "null")
	f.expectVersionContent("replaced", "null", "old")
	f.removeVersion("replaced", newer)
	f.expectEqual("current version", "null", *f.expectContent("replaced", []byte("old")).VersionId)
	f.expectHistory("replaced", "null")
}

// testRemovalOrders removes the newest version each time, the oldest, and one in between. The contents repeat.
func testRemovalOrders(f *s3Fixture) {
	f.enableVersioning()
	for key, selectIndex := range map[string]func(count int) int{
		"newest": func(int) int { return 0 }, "oldest": func(count int) int { return count - 1 }, "middle": func(count int) int { return count / 2 },
	} {
		var ids []string
		contents := map[string]string{}
		for index := range 5 {
			content := strings.Repeat(fmt.Sprint(index/2), 1+index/2*300_000)
			ids = slices.Insert(ids, 0, f.putVersion(key, content))
			contents[ids[0]] = content
		}
		for len(ids) > 0 {
			f.expectHistory(key, ids...)
			f.expectEqual("current version", ids[0], *f.expectContent(key, []byte(contents[ids[0]])).VersionId)
			for _, id := range ids {
				f.expectVersionContent(key, id, contents[id])
			}
			index := selectIndex(len(ids))
			for range 2 {
				f.expectResponse(f.newRequest("DELETE", "/"+key+"?versionId="+ids[index], ""), http.StatusNoContent, "", "X-Amz-Version-Id", ids[index], "X-Amz-Delete-Marker", "")
			}
			f.expectResponse(f.newRequest("GET", "/"+key+"?versionId="+ids[index], ""), http.StatusNotFound, "<Key>"+key+"</Key><VersionId>"+ids[index]+"<")
			ids = slices.Delete(ids, index, index+1)
		}
		f.expectHistory(key)
	}
}

func testDeleteMarkers(f *s3Fixture) {
	f.enableVersioning()
	f.expectHistory("never written", f.addMarker("never written"))
	version := f.putVersion("key", "content")
	first, second := f.addMarker("key"), f.addMarker("key")
	f.expectHistory("key", second, first, version)
	f.expectEqual("listed objects", 0, len(f.listObjects("")))
	for _, method := range []string{"GET", "HEAD"} {
		f.expectResponse(f.newRequest(method, "/key", ""), http.StatusNotFound, "", "X-Amz-Delete-Marker", "true", "X-Amz-Version-Id", second)
		f.expectResponse(f.newRequest(method, "/key?versionId="+first, ""), http.StatusMethodNotAllowed, "", "X-Amz-Delete-Marker", "true", "X-Amz-Version-Id", first, "Allow", "DELETE")
		f.expectResponse(f.newRequest(method, "/key?versionId="+version, "", "Range", "bytes=1-2"), http.StatusPartialContent, "", "X-Amz-Version-Id", version, "Content-Length", "2")
	}
	f.expectResponse(f.newRequest("GET", "/key?tagging&versionId="+version, ""), http.StatusOK, "TagSet")
	for _, method := range []string{"GET", "DELETE"} {
		for _, invalid := range []string{"", "1", absentVersionID + "0"} {
			f.expectResponse(f.newRequest(method, "/key?versionId="+invalid, ""), http.StatusBadRequest, "InvalidArgument")
		}
	}
	f.expectEqual("DeleteMarker", true, *f.removeVersion("key", second).DeleteMarker)
	f.expectResponse(f.newRequest("GET", "/key", ""), http.StatusNotFound, "NoSuchKey", "X-Amz-Version-Id", first)
	f.removeVersion("key", first)
	f.expectContent("key", []byte("content"))
	f.expectEqual("listed objects", 1, len(f.listObjects("")))
}

func testVersionedKeys(f *s3Fixture) {
	f.enableVersioning()
	for _, key := range []string{"_", ":", " ", "a?versionId=null", "a+b%2F", `<>&"'`, "\x00", "\x01\r\n", "日本語/😀", strings.Repeat("k", 1024), strings.Repeat("\x00", 1024)} {
		first, second := f.putVersion(key, "first"), f.putVersion(key, "second")
		marker := f.addMarker(key)
		copied, err := f.client.CopyObject(f.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: &key, CopySource: new(*f.bucket + "/" + url.QueryEscape(key) + "?versionId=" + first)})
		f.expectSuccess(err)
		f.expectHistory(key, *copied.VersionId, marker, second, first)
		f.expectContent(key, []byte("first"))
		for _, id := range []string{marker, *copied.VersionId, first, second} {
			f.removeVersion(key, id)
		}
	}
	f.expectEqual("remaining versions", 0, len(f.listVersions("", 0)))
}

func testVersionListing(f *s3Fixture) {
	f.enableVersioning()
	old, current := f.putVersion("a", "1"), f.putVersion("a", "22")
	f.putVersion("deleted/key", "1")
	f.addMarker("deleted/key")
	marker := f.addMarker("m")
	var listed []string
	paginator := s3.NewListObjectVersionsPaginator(f.client, &s3.ListObjectVersionsInput{Bucket: f.bucket, Delimiter: new("/"), MaxKeys: new(int32(1))})
	for paginator.HasMorePages() && len(listed) < 10 {
		page, err := paginator.NextPage(f.Context())
		f.expectSuccess(err)
		for _, version := range page.Versions {
			listed = append(listed, fmt.Sprintln(*version.Key, *version.VersionId, *version.IsLatest, *version.Size, *version.ETag, version.StorageClass, *version.Owner.ID))
		}
		for _, version := range page.DeleteMarkers {
			listed = append(listed, fmt.Sprintln(*version.Key, *version.VersionId, *version.IsLatest, version.LastModified.Year() > 2000, *version.Owner.ID))
		}
		for _, prefix := range page.CommonPrefixes {
			listed = append(listed, *prefix.Prefix)
		}
	}
	f.expectEqual("entries", []string{
		fmt.Sprintln("a", current, true, 2, computeETag([]byte("22")), "STANDARD shardwalk"), fmt.Sprintln("a", old, false, 1, computeETag([]byte("1")), "STANDARD shardwalk"),
		"deleted/", fmt.Sprintln("m", marker, true, true, "shardwalk"),
	}, listed)
	f.removeVersion("a", current)
	f.expectResponse(f.newRequest("GET", "?versions&prefix=a&key-marker=a&version-id-marker="+current, ""), http.StatusOK, "<VersionId>"+old+"</VersionId><IsLatest>true<")
	for _, query := range []string{"&version-id-marker=" + old, "&key-marker=a&version-id-marker=1"} {
		f.expectResponse(f.newRequest("GET", "?versions"+query, ""), http.StatusBadRequest, "InvalidArgument")
	}
}

func testVersionCopies(f *s3Fixture) {
	plain := newS3Fixture(f.T, f.clusterInfo)
	f.enableVersioning()
	f.expectResponse(f.newRequest("PUT", "/key", "old", "X-Amz-Meta-Name", "value"), http.StatusOK, "")
	old, current := f.listVersions("key", 0)[0].ID, f.putVersion("key", "new")
	copyVersion := func(target *s3Fixture, key, suffix string) *http.Request {
		return target.newRequest("PUT", "/"+key, "", "X-Amz-Copy-Source", *f.bucket+"/key"+suffix)
	}
	f.expectResponse(copyVersion(plain, "copy", "?versionId="+old), http.StatusOK, "", "X-Amz-Copy-Source-Version-Id", old, "X-Amz-Version-Id", "")
	f.expectEqual("metadata", map[string]string{"name": "value"}, plain.expectContent("copy", []byte("old")).Metadata)
	f.expectResponse(copyVersion(f, "copy", ""), http.StatusOK, "", "X-Amz-Copy-Source-Version-Id", current)
	f.expectContent("copy", []byte("new"))
	f.expectResponse(copyVersion(f, "key", ""), http.StatusBadRequest, "InvalidRequest")
	f.expectResponse(plain.newRequest("PUT", "/copy", "", "X-Amz-Copy-Source", *plain.bucket+"/copy?versionId=null"), http.StatusBadRequest, "InvalidRequest")

	marker := f.addMarker("key")
	for suffix, code := range map[string]string{"": "NoSuchKey", "?versionId=" + marker: "InvalidRequest", "?versionId=" + absentVersionID: "NoSuchVersion", "?versionId=": "InvalidArgument"} {
		if response := f.sendRequest(copyVersion(f, "copy", suffix)); !strings.Contains(response.body, "<Code>"+code+"<") {
			f.Errorf("source key%s: expected %s, actual %+v", suffix, code, response)
		}
	}
	restored := f.sendRequest(copyVersion(f, "key", "?versionId="+old)).header.Get("X-Amz-Version-Id")
	retitled := f.sendRequest(f.newRequest("PUT", "/key", "", "X-Amz-Copy-Source", *f.bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE")).header.Get("X-Amz-Version-Id")
	f.expectHistory("key", retitled, restored, marker, current, old)
	f.expectResponse(f.newRequest("GET", "/key?versionId="+restored, ""), http.StatusOK, "old", "X-Amz-Meta-Name", "value")
	f.expectResponse(f.newRequest("GET", "/key", ""), http.StatusOK, "old", "X-Amz-Meta-Name", "")
}

func testMultipartVersions(f *s3Fixture) {
	f.enableVersioning()
	first, last := generateContent(minPartSize), []byte("last")
	upload := f.createUpload("key", "", "")
	completion := upload.newCompletion(upload.putPart(1, first), upload.putPart(2, last))
	completed, err := f.client.CompleteMultipartUpload(f.Context(), completion)
	f.expectSuccess(err)
	repeated, err := f.client.CompleteMultipartUpload(f.Context(), completion)
	f.expectSuccess(err)
	f.expectEqual("version of a repeated completion", *completed.VersionId, *repeated.VersionId)
	small := f.putVersion("key", "small")
	f.expectVersionContent("key", *completed.VersionId, string(first)+"last")
	f.expectResponse(f.newRequest("GET", "/key?partNumber=2&versionId="+*completed.VersionId, ""), http.StatusPartialContent, "last", "X-Amz-Mp-Parts-Count", "2")

	upload = f.createUpload("key", "", "")
	part, err := f.client.UploadPartCopy(f.Context(), &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: upload.key, UploadId: upload.id, PartNumber: new(int32(1)), CopySource: new(*f.bucket + "/key?versionId=" + *completed.VersionId),
	})
	f.expectSuccess(err)
	f.expectEqual("source version", *completed.VersionId, *part.CopySourceVersionId)
	copied, err := f.client.CompleteMultipartUpload(f.Context(), upload.newCompletion(types.CompletedPart{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}))
	f.expectSuccess(err)
	f.expectHistory("key", *copied.VersionId, small, *completed.VersionId)
	f.expectContent("key", slices.Concat(first, last))
	f.removeVersion("key", *copied.VersionId)
	f.removeVersion("key", small)
	f.expectEqual("ETag", *completed.ETag, *f.expectContent("key", slices.Concat(first, last)).ETag)
}

// deleteInBatch describes the result of each target.
func (f *s3Fixture) deleteInBatch(targets ...types.ObjectIdentifier) (results []string, _ error) {
	output, err := f.client.DeleteObjects(f.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: targets}})
	if err != nil {
		return nil, err
	}
	for _, deleted := range output.Deleted {
		results = append(results, fmt.Sprintf("%s %s %t %s", *deleted.Key, aws.ToString(deleted.VersionId), aws.ToBool(deleted.DeleteMarker), aws.ToString(deleted.DeleteMarkerVersionId)))
	}
	for _, failure := range output.Errors {
		results = append(results, *failure.Key+" "+*failure.Code)
	}
	return results, nil
}

func (f *s3Fixture) expectBatchResults(targets []types.ObjectIdentifier, expected ...string) {
	f.Helper()
	actual, err := f.deleteInBatch(targets...)
	f.expectSuccess(err)
	f.expectEqual("results of the batch", expected, actual)
}

func testBatchDeletesOfVersions(f *s3Fixture) {
	f.enableVersioning()
	key, first, second := new("key"), f.putVersion("key", "first"), f.putVersion("key", "second")
	results, err := f.deleteInBatch(types.ObjectIdentifier{Key: key})
	f.expectSuccess(err)
	marker := f.listVersions("", 0)[0].ID
	f.expectEqual("result of a delete without an id", []string{"key  true " + marker}, results)
	for range 2 {
		f.expectBatchResults([]types.ObjectIdentifier{{Key: key, VersionId: &marker}, {Key: key, VersionId: new("invalid")}, {Key: key, VersionId: &second}},
			"key "+marker+" true "+marker, "key "+second+" false ", "key InvalidArgument")
		f.expectHistory("key", first)
	}
}

// testConcurrentRemovals has every batch remove every version, while others are added. No key may report the contention.
func testConcurrentRemovals(f *s3Fixture) {
	f.enableVersioning()
	var targets []types.ObjectIdentifier
	for index := range 15 {
		key := fmt.Sprint("key-", index%3)
		targets = append(targets, types.ObjectIdentifier{Key: &key, VersionId: new(f.putVersion(key, fmt.Sprint(index)))})
	}
	var tasks errgroup.Group
	for range 5 {
		tasks.Go(func() error {
			results, err := f.deleteInBatch(targets...)
			if err == nil && slices.ContainsFunc(results, func(result string) bool { return !strings.HasSuffix(result, " false ") }) {
				return fmt.Errorf("expected only deleted versions, actual %q", results)
			}
			return err
		})
	}
	added := make([]string, 5)
	for index := range added {
		tasks.Go(func() error {
			output, err := f.client.PutObject(f.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("key-0"), Body: bytes.NewReader([]byte{byte(index)})})
			if err == nil {
				added[index] = *output.VersionId
			}
			return err
		})
	}
	f.expectSuccess(tasks.Wait())
	var remaining []string
	for _, version := range f.listVersions("", 0) {
		remaining = append(remaining, version.ID)
		tasks.Go(func() error {
			return f.newAdminClient().S3.DeleteVersion(f.Context(), *f.bucket, version.Key, version.ID)
		})
	}
	f.expectEqual("remaining versions", slices.Sorted(slices.Values(added)), slices.Sorted(slices.Values(remaining)))
	f.expectSuccess(tasks.Wait())
	f.expectEqual("versions at the end", 0, len(f.listVersions("", 0)))
}

func testConditionsOnVersions(f *s3Fixture) {
	f.enableVersioning()
	oldETag, newETag := computeETag([]byte("old")), computeETag([]byte("new"))
	old, current := f.putVersion("key", "old"), f.putVersion("key", "new")
	completeUpload := func(header ...string) *http.Request {
		upload := f.createUpload("key", "", "")
		document := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + *upload.putPart(1, []byte("part")).ETag + "</ETag></Part></CompleteMultipartUpload>"
		return f.newRequest("POST", "/key?uploadId="+url.QueryEscape(*upload.id), document, header...)
	}
	putObject := func(header ...string) *http.Request { return f.newRequest("PUT", "/key", "other", header...) }
	for _, write := range []func(...string) *http.Request{putObject, completeUpload} {
		f.expectResponse(write("If-None-Match", "*"), http.StatusPreconditionFailed, "")
		f.expectResponse(write("If-Match", oldETag), http.StatusPreconditionFailed, "")
		marker := f.addMarker("key")
		f.expectResponse(write("If-Match", newETag), http.StatusNotFound, "NoSuchKey")
		created := f.sendRequest(write("If-None-Match", "*")).header.Get("X-Amz-Version-Id")
		replaced := f.sendRequest(write("If-Match", "*")).header.Get("X-Amz-Version-Id")
		f.expectHistory("key", replaced, created, marker, current, old)
		for _, id := range []string{marker, created, replaced} {
			f.removeVersion("key", id)
		}
	}
	f.expectResponse(f.newRequest("DELETE", "/key", "", "If-Match", oldETag), http.StatusPreconditionFailed, "")
	f.expectResponse(f.newRequest("DELETE", "/key?versionId="+old, "", "If-Match", newETag), http.StatusPreconditionFailed, "")
	f.expectBatchResults([]types.ObjectIdentifier{{Key: new("key"), VersionId: &current, ETag: &oldETag}}, "key PreconditionFailed")
	f.expectHistory("key", current, old)
	for range 2 {
		f.expectResponse(f.newRequest("DELETE", "/key?versionId="+old, "", "If-Match", oldETag), http.StatusNoContent, "")
		f.expectBatchResults([]types.ObjectIdentifier{{Key: new("key"), VersionId: &current, ETag: &newETag}}, "key "+current+" false ")
	}
	f.expectHistory("key")
}

func testVersionPermission(root *s3Fixture) {
	pipeline := root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket}})
	manager := root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket}, ManagesVersions: true})
	prefixManager := root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket + "/own/"}, ManagesVersions: true})
	root.putVersion("key", "unversioned")
	pipeline.removeVersion("key", "null")
	root.expectHistory("key")
	root.putVersion("key", "old")
	pipeline.expectCode(pipeline.setVersioning(types.BucketVersioningStatusEnabled), "AccessDenied")
	pipeline.expectCode(prefixManager.setVersioning(types.BucketVersioningStatusEnabled), "AccessDenied")
	manager.enableVersioning()

	current := pipeline.putVersion("key", "new")
	marker := pipeline.addMarker("key")
	for _, id := range []string{"null", current, marker} {
		for _, denied := range []*s3Fixture{pipeline, prefixManager} {
			denied.expectResponse(denied.newRequest("DELETE", "/key?versionId="+id, ""), http.StatusForbidden, "AccessDenied")
			denied.expectBatchResults([]types.ObjectIdentifier{{Key: new("key"), VersionId: &id}}, "key AccessDenied")
		}
	}
	pipeline.expectHistory("key", marker, current, "null")
	pipeline.expectVersionContent("key", "null", "old")
	prefixManager.removeVersion("own/key", prefixManager.putVersion("own/key", "content"))
	manager.removeVersion("key", marker)
	root.withNewKey(accesskey.Grant{IsAdmin: true}).removeVersion("key", current)
	root.expectHistory("key", "null")
}
