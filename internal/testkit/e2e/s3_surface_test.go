package e2e

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/config"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

type s3Scenarios map[string]func(*s3Fixture)

const testDomain = "s3.example.test"

func (s s3Scenarios) runAll(t *testing.T, options devcluster.Options) {
	t.Parallel()
	options.Settings = config.Overrides{"s3.domains": testDomain}
	clusterInfo := devtest.StartCluster(t, options).Info
	routes := map[string]*devcluster.Info{"": clusterInfo}
	if clusterInfo.CACertificate == "" {
		routes[" through a proxy"] = devtest.StartProxy(t, clusterInfo).Info
	}
	for suffix, route := range routes {
		for name, scenario := range s {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				scenario(newS3Fixture(t, route))
			})
		}
	}
}

func TestS3OverHTTP(t *testing.T) {
	s3Scenarios{
		"buckets": testBuckets, "bucket paging": testBucketPaging, "sizes": testSizes, "keys": testKeys,
		"metadata": testMetadata, "checksums": testChecksums, "ranges and conditions": testRangesAndConditions,
		"copy": testCopy, "delete objects": testDeleteObjects, "presigned URLs": testPresignedURLs,
		"multipart": testMultipart, "multipart errors": testMultipartErrors, "multipart checksums": testMultipartChecksums,
		"upload listing": testUploadListing, "bad requests": testBadRequests, "truncated uploads": testTruncatedUploads,
		"unknown size": testUnknownSize, "authentication": testAuthentication, "permissions": testPermissions,
		"semicolons in queries": testSemicolonsInQueries, "uploads without a length": testUploadsWithoutLength, "unusual reads": testUnusualReads,
		"presigned empty checksum": testPresignedEmptyChecksum, "checksum vectors": testChecksumVectors, "part algorithm": testPartAlgorithm,
		"virtual hosts": testVirtualHosts, "reserved bucket names": testReservedBucketNames, "unknown upload": testCompletionOfUnknownUpload,
		"prefix permissions": testPrefixPermissions, "key without delete": testKeyWithoutDelete,
		"error elements": testErrorElements, "response fields": testResponseFields, "part checksums": testPartChecksums,
		"response namespaces": testResponseNamespaces, "checksum type of a completion": testCompletionKeepsTheChecksumOfItsUpload,
		"only sent headers are stored": testOnlySentHeadersAreStored, "unset settings": testUnsetSettings,
		"unsigned requests for missing features": testUnsignedRequestsForMissingFeatures,
		"CORS requests":                          testCORSRequests, "CORS configuration": testCORSConfiguration,
	}.runAll(t, devcluster.Options{})
}

// Over TLS the SDK sends aws-chunked bodies with the checksum in the trailer.
func TestS3OverTLS(t *testing.T) {
	s3Scenarios{
		"sizes": testSizes, "metadata": testMetadata, "checksums": testChecksums, "multipart": testMultipart,
		"virtual hosts": testVirtualHosts, "HTTP/2 is declined": testClientThatOffersHTTP2,
	}.runAll(t, devcluster.Options{TLS: new(true)})
}

func TestS3LostQuorumIsUnavailable(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{})
	f := newS3Fixture(t, cluster.Info)
	f.putObject("key", []byte("content"))
	cluster.StopNode(2, syscall.SIGKILL)
	cluster.StopNode(3, syscall.SIGKILL)
	for _, test := range []struct{ method, target, body string }{
		{http.MethodGet, "/key", ""}, {http.MethodHead, "/absent", ""}, {http.MethodPut, "/key", "new"}, {http.MethodDelete, "/key", ""},
		{http.MethodHead, "", ""}, {http.MethodGet, "-absent/key", ""}, {http.MethodGet, "?list-type=2", ""}, {http.MethodGet, "?uploads", ""},
		{http.MethodPost, "?delete", "<Delete><Object><Key>key</Key></Object></Delete>"},
	} {
		t.Run(test.method+test.target, func(t *testing.T) {
			t.Parallel()
			f := *f
			f.T = t
			f.expectEqual("status", http.StatusServiceUnavailable, f.sendRequest(f.newRequest(test.method, test.target, test.body)).statusCode)
		})
	}
}

func testBuckets(f *s3Fixture) {
	ctx := f.Context()
	f.putObject("key", []byte("content"))
	_, err := f.client.CreateBucket(ctx, &s3.CreateBucketInput{
		Bucket: f.bucket, CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "eu-west-1"},
	})
	f.expectSuccess(err)
	f.expectContent("key", []byte("content"))
	location, err := f.client.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: f.bucket})
	f.expectSuccess(err)
	f.expectEqual("location", "", location.LocationConstraint)
	f.expectEqual("HEAD /bucket/", http.StatusOK, f.sendRequest(f.newRequest(http.MethodHead, "/", "")).statusCode)
	_, err = f.client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})
	f.expectCode(err, "BucketNotEmpty")

	f.createUpload("incomplete", "", "")
	for range 2 {
		f.expectEqual("DELETE", http.StatusNoContent, f.sendRequest(f.newRequest(http.MethodDelete, "/key", "")).statusCode)
	}
	otherNode := f.newClient(1, f.clusterInfo.AccessKey, f.clusterInfo.SecretKey)
	_, err = otherNode.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})
	f.expectSuccess(err)
	_, err = f.client.PutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: new("key")})
	f.expectCode(err, "NoSuchBucket")
	_, err = f.client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: f.bucket})
	f.expectCode(err, "NotFound")

	_, err = otherNode.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket})
	f.expectSuccess(err)
	uploads, err := f.client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	f.expectSuccess(err)
	f.expectEqual("uploads of the new bucket", 0, len(uploads.Uploads))
}

func testBucketPaging(f *s3Fixture) {
	expected := []string{*f.bucket}
	for index := range 4 {
		expected = append(expected, fmt.Sprintf("%s-%d", *f.bucket, index))
		_, err := f.client.CreateBucket(f.Context(), &s3.CreateBucketInput{Bucket: &expected[index+1]})
		f.expectSuccess(err)
	}
	var actual []string
	pageCount := 0
	for paginator := s3.NewListBucketsPaginator(f.client, &s3.ListBucketsInput{Prefix: f.bucket, MaxBuckets: new(int32(2))}); paginator.HasMorePages(); pageCount++ {
		page, err := paginator.NextPage(f.Context())
		f.expectSuccess(err)
		for _, listed := range page.Buckets {
			actual = append(actual, *listed.Name)
		}
	}
	f.expectEqual("buckets", expected, actual)
	f.expectEqual("page count", 3, pageCount)
	_, err := f.client.ListBuckets(f.Context(), &s3.ListBucketsInput{ContinuationToken: new("100000000_abc")})
	f.expectCode(err, "InvalidArgument")
}

func testSizes(f *s3Fixture) {
	for _, size := range []int{0, 1, 4096, 16<<10 + 1, 128<<10 + 1, 1 << 20, 9<<20 + 7} {
		content := generateContent(size)
		f.expectEqual("ETag of PUT", computeETag(content), f.putObject("key", content))
		f.expectEqual("ETag of GET", computeETag(content), *f.expectContent("key", content).ETag)
		head, err := f.client.HeadObject(f.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: new("key")})
		f.expectSuccess(err)
		listed := f.listObjects("")[0]
		f.expectEqual("HEAD", []any{size, computeETag(content)}, []any{*head.ContentLength, *head.ETag})
		f.expectEqual("listing", []any{size, *head.ETag, head.LastModified.UnixMilli()}, []any{*listed.Size, *listed.ETag, listed.LastModified.UnixMilli()})
	}
}

func testKeys(f *s3Fixture) {
	keys := []string{
		"a", "a/", "a/b", "a//b", "/", "//a", ".", "..", "a/../b", "./a", "a-b", "a.b", "a0", " ", "a b", "a+b", "a%2Fb", "%", "a?b=c&d#e",
		"a?versionId=1", `<>&"'`, `a\b`, "\x00", "\x01\x1f\x7f", "a\r\n\tb", "é", "e\u0301", "日本語/😀", "\uFFFF", "\U0010FFFF", "-/ready", ".minio.sys",
		strings.Repeat("k", 1024), strings.Repeat("/", 1024), strings.Repeat("é", 512),
	}
	slices.Sort(keys)
	for _, key := range keys {
		f.putObject(key, []byte(key))
	}
	var listedKeys []string
	for _, listed := range f.listObjects("") {
		key, err := url.QueryUnescape(*listed.Key)
		f.expectSuccess(err)
		listedKeys = append(listedKeys, key)
	}
	f.expectEqual("keys", keys, listedKeys)
	for _, key := range keys {
		f.expectContent(key, []byte(key))
		_, err := f.client.CopyObject(f.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/" + strings.ReplaceAll(url.QueryEscape(key), "+", "%20"))})
		f.expectSuccess(err)
		f.expectContent("copy", []byte(key))
		_, err = f.client.DeleteObject(f.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
		f.expectSuccess(err)
	}
	f.expectEqual("remaining objects", 1, len(f.listObjects("")))
}

func testMetadata(f *s3Fixture) {
	metadata := map[string]string{"mtime": "1.5", "note": "two  words", "empty": ""}
	_, err := f.client.PutObject(f.Context(), &s3.PutObjectInput{
		Bucket: f.bucket, Key: new("key"), Body: strings.NewReader("x"), Metadata: metadata, StorageClass: types.StorageClassStandard,
		ContentType: new("text/csv"), ContentEncoding: new("gzip"), CacheControl: new("no-cache"), ContentLanguage: new("en"),
		ContentDisposition: new("inline"), Expires: new(time.Unix(0, 0)),
	})
	f.expectSuccess(err)
	output := f.expectContent("key", []byte("x"))
	f.expectEqual("user metadata", metadata, output.Metadata)
	f.expectEqual("headers", []string{"text/csv", "gzip", "no-cache", "en", "inline", "Thu, 01 Jan 1970 00:00:00 GMT"}, aws.ToStringSlice([]*string{
		output.ContentType, output.ContentEncoding, output.CacheControl, output.ContentLanguage, output.ContentDisposition, output.ExpiresString,
	}))
	overridden := f.sendRequest(f.newRequest(http.MethodGet, "/key?response-content-type=a%2Fb", ""))
	f.expectEqual("overridden Content-Type", "a/b", overridden.header.Get("Content-Type"))
	tags, err := f.client.GetObjectTagging(f.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: new("key")})
	f.expectSuccess(err)
	f.expectEqual("tag count", 0, len(tags.TagSet))

	f.putObject("key", nil)
	output = f.expectContent("key", nil)
	f.expectEqual("headers after an overwrite", []any{0, ""}, []any{len(output.Metadata), aws.ToString(output.ContentEncoding)})
}

func testChecksums(f *s3Fixture) {
	content := generateContent(200_000)
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		_, err := f.client.PutObject(f.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), Body: bytes.NewReader(content), ChecksumAlgorithm: algorithm})
		f.expectSuccess(err)
		f.expectContent("key", content)
		hasChecksum := func(header ...string) bool {
			return f.sendRequest(f.newRequest(http.MethodGet, "/key", "", header...)).header.Get("X-Amz-Checksum-"+string(algorithm)) != ""
		}
		f.expectEqual(string(algorithm)+" with the mode, without it, and for a range", []bool{true, false, false}, []bool{
			hasChecksum("X-Amz-Checksum-Mode", "ENABLED"), hasChecksum(), hasChecksum("X-Amz-Checksum-Mode", "ENABLED", "Range", "bytes=0-9"),
		})
	}
}

func testRangesAndConditions(f *s3Fixture) {
	const content = "0123456789"
	etag := f.putObject("key", []byte(content))
	modified := f.sendRequest(f.newRequest(http.MethodHead, "/key", "")).header.Get("Last-Modified")
	const past = "Thu, 01 Jan 2015 00:00:00 GMT"
	for _, test := range []struct {
		header                      []string
		expectedStatus              int
		expectedBody, expectedRange string
	}{
		{[]string{"Range", "bytes=2-4"}, 206, "234", "bytes 2-4/10"},
		{[]string{"Range", "bytes=7-"}, 206, "789", "bytes 7-9/10"},
		{[]string{"Range", "bytes=-2"}, 206, "89", "bytes 8-9/10"},
		{[]string{"Range", "bytes=-20"}, 206, content, "bytes 0-9/10"},
		{[]string{"Range", "bytes=9-99"}, 206, "9", "bytes 9-9/10"},
		{[]string{"Range", "bytes=10-"}, 416, "", "bytes */10"},
		{[]string{"Range", "bytes=-0"}, 416, "", "bytes */10"},
		{[]string{"Range", "bytes=4-2"}, 200, content, ""},
		{[]string{"Range", "bytes=0-0", "If-Range", `"other"`}, 200, content, ""},
		{[]string{"Range", "bytes=0-0", "If-Range", "*"}, 200, content, ""},
		{[]string{"Range", "bytes=0-0", "If-Range", "W/" + etag}, 200, content, ""},
		{[]string{"Range", "bytes=0-0", "If-Range", etag, "If-Match", etag}, 206, "0", "bytes 0-0/10"},
		{[]string{"Range", "bytes=0-0", "If-Range", modified}, 206, "0", "bytes 0-0/10"},
		{[]string{"If-Match", `"other"`}, 412, "", ""},
		{[]string{"If-Match", `"other", ` + etag, "If-Unmodified-Since", past}, 200, content, ""},
		{[]string{"If-Unmodified-Since", past}, 412, "", ""},
		{[]string{"If-Unmodified-Since", modified}, 200, content, ""},
		{[]string{"If-None-Match", etag, "If-Modified-Since", past}, 304, "", ""},
		{[]string{"If-None-Match", "*"}, 304, "", ""},
		{[]string{"If-None-Match", `"other"`, "If-Modified-Since", modified}, 200, content, ""},
		{[]string{"If-Modified-Since", modified}, 304, "", ""},
		{[]string{"If-Modified-Since", past}, 200, content, ""},
	} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			response := f.sendRequest(f.newRequest(method, "/key", "", test.header...))
			description := fmt.Sprint(method, test.header)
			f.expectEqual(description, []any{test.expectedStatus, test.expectedRange}, []any{response.statusCode, response.header.Get("Content-Range")})
			if method == http.MethodGet && test.expectedStatus < http.StatusBadRequest {
				f.expectEqual(description, []string{test.expectedBody, etag}, []string{response.body, response.header.Get("ETag")})
			}
		}
	}
	large := generateContent(7 << 20)
	f.putObject("large", large)
	for _, span := range [][2]int{{0, 0}, {1<<20 - 1, 1 << 20}, {12345, 6 << 20}, {len(large) - 1, len(large) - 1}} {
		response := f.sendRequest(f.newRequest(http.MethodGet, "/large", "", "Range", fmt.Sprintf("bytes=%d-%d", span[0], span[1])))
		f.expectEqual(fmt.Sprint("MD5 of range ", span), md5.Sum(large[span[0]:span[1]+1]), md5.Sum([]byte(response.body)))
	}
}

func testCopy(f *s3Fixture) {
	content := generateContent(3 << 20)
	original, replacement := map[string]string{"a": "1"}, map[string]string{"b": "2"}
	_, err := f.client.PutObject(f.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("a+b"), Body: bytes.NewReader(content), Metadata: original})
	f.expectSuccess(err)
	destination := newS3Fixture(f.T, f.clusterInfo)
	source := new("/" + *f.bucket + "/a+b?versionId=null")
	output, err := f.client.CopyObject(f.Context(), &s3.CopyObjectInput{
		Bucket: destination.bucket, Key: new("copy"), CopySource: source, Metadata: replacement, CopySourceIfMatch: new(computeETag(content)),
	})
	f.expectSuccess(err)
	f.expectEqual("ETag", computeETag(content), *output.CopyObjectResult.ETag)
	_, err = f.client.CopyObject(f.Context(), &s3.CopyObjectInput{
		Bucket: f.bucket, Key: new("a+b"), CopySource: source, Metadata: replacement, MetadataDirective: types.MetadataDirectiveReplace,
	})
	f.expectSuccess(err)
	f.expectEqual("replaced metadata", replacement, f.expectContent("a+b", content).Metadata)
	f.putObject("a+b", nil)
	copied := destination.expectContent("copy", content)
	f.expectEqual("copied metadata and checksum", []any{original, *output.CopyObjectResult.ChecksumCRC32}, []any{copied.Metadata, *copied.ChecksumCRC32})

	f.putObject("a b", []byte("space"))
	ambiguous := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: source}
	_, err = f.client.CopyObject(f.Context(), ambiguous)
	f.expectCode(err, "InvalidArgument")
	f.sendRequest(f.newRequest(http.MethodDelete, "/a+b", ""))
	_, err = f.client.CopyObject(f.Context(), ambiguous)
	f.expectSuccess(err)
	f.expectContent("copy", []byte("space"))
}

func testDeleteObjects(f *s3Fixture) {
	var targets []types.ObjectIdentifier
	for index := range 1000 {
		targets = append(targets, types.ObjectIdentifier{Key: new(fmt.Sprintf(" <&\r\n%d ", index)), VersionId: new("null")})
		if index < 20 {
			f.putObject(*targets[index].Key, nil)
		}
	}
	targets[0].VersionId = new("other")
	for _, isQuiet := range []bool{false, true} {
		output, err := f.client.DeleteObjects(f.Context(), &s3.DeleteObjectsInput{
			Bucket: f.bucket, Delete: &types.Delete{Objects: targets, Quiet: &isQuiet}, BypassGovernanceRetention: new(true),
		})
		f.expectSuccess(err)
		if len(output.Errors) != 1 || *output.Errors[0].Key != *targets[0].Key || isQuiet != (len(output.Deleted) == 0) || !isQuiet && len(output.Deleted) != 999 {
			f.Fatalf("isQuiet=%t: %d deleted, %d errors", isQuiet, len(output.Deleted), len(output.Errors))
		}
		f.expectEqual("remaining objects", 1, len(f.listObjects("")))
		targets = targets[:30]
	}
}

func testPresignedURLs(f *s3Fixture) {
	presigner := s3.NewPresignClient(f.client)
	put, err := presigner.PresignPutObject(f.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("a b+c")})
	f.expectSuccess(err)
	get, err := presigner.PresignGetObject(f.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("a b+c")})
	f.expectSuccess(err)
	f.expectEqual("PUT", http.StatusOK, f.sendUnsignedRequest(http.MethodPut, put.URL, "content").statusCode)
	f.expectEqual("GET", "content", f.sendUnsignedRequest(http.MethodGet, get.URL, "").body)
	f.expectEqual("DELETE with the URL of a GET", http.StatusForbidden, f.sendUnsignedRequest(http.MethodDelete, get.URL, "").statusCode)
}
