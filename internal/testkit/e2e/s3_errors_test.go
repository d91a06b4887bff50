package e2e

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/accesskey"
)

// testBadRequests checks that every bad request gets its error and changes nothing.
func testBadRequests(f *s3Fixture) {
	etag := f.putObject("key", []byte("original"))
	const deletion = "<Delete><Object><Key>key</Key></Object></Delete>"
	const wrongMD5 = "AAAAAAAAAAAAAAAAAAAAAA=="
	large := strings.Repeat("x", 3<<20)
	source := *f.bucket + "/key"
	chunked := []string{"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Decoded-Content-Length", "1", "X-Amz-Trailer", "x-amz-checksum-crc32"}
	for _, test := range []struct {
		request, body, expected string
		header                  []string
	}{
		{"GET /absent", "", "404 NoSuchKey", nil},
		{"GET /absent?tagging", "", "404 NoSuchKey", nil},
		{"GET -absent/key", "", "404 NoSuchBucket", nil},
		{"GET -absent?location", "", "404 NoSuchBucket", nil},
		{"GET -absent?list-type=2", "", "404 NoSuchBucket", nil},
		{"DELETE -absent", "", "404 NoSuchBucket", nil},
		{"DELETE -absent/key", "", "404 NoSuchBucket", nil},
		{"POST -absent?delete", deletion, "404 NoSuchBucket", nil},
		{"PUT _invalid", "", "400 InvalidBucketName", nil},
		{"PUT ", "<CreateBucket", "400 MalformedXML", nil},
		{"PUT /" + strings.Repeat("k", 1025), "", "400 KeyTooLongError", nil},
		{"PUT /%FF", "", "400 InvalidURI", nil},
		{"PATCH /key", "", "405 MethodNotAllowed", nil},
		{"DELETE /key?versionId=1", "", "400 InvalidArgument", nil},
		{"GET /key?partNumber=2", "", "400 InvalidPart", nil},
		{"GET ?max-keys=-1", "", "400 InvalidArgument", nil},
		{"GET ?list-type=2&max-keys=many", "", "400 InvalidArgument", nil},
		{"GET ?uploads&delimiter=%C3", "", "400 InvalidArgument", nil},
		{"GET /key", "", "412 PreconditionFailed", []string{"If-Unmodified-Since", "Sat, 3 Jan 2015 00:00:00 GMT"}},
		{"GET ?encoding-type=hex", "", "400 InvalidArgument", nil},
		{"GET ?list-type=2&continuation-token=", "", "400 InvalidArgument", nil},
		{"GET ?list-type=2&continuation-token=AQID", "", "400 InvalidArgument", nil},

		{"PUT /key", "x", "400 BadDigest", []string{"Content-MD5", wrongMD5}},
		{"PUT /key", "", "400 BadDigest", []string{"Content-MD5", wrongMD5}},
		{"PUT /key", large, "400 BadDigest", []string{"Content-MD5", wrongMD5}},
		{"PUT /key", "x", "400 InvalidDigest", []string{"Content-MD5", "short"}},
		{"PUT /key", large, "400 BadDigest", []string{"X-Amz-Checksum-Crc32c", "AAAAAA=="}},
		{"PUT /key", "x", "400 InvalidRequest", []string{"X-Amz-Checksum-Crc32c", "AAAAAA==", "X-Amz-Checksum-Crc32", "AAAAAA=="}},
		{"PUT /key", large, "400 XAmzContentSHA256Mismatch", []string{"X-Amz-Content-Sha256", sigv4.EmptyPayloadHash}},
		{"PUT /key", "", "400 XAmzContentSHA256Mismatch", []string{"X-Amz-Content-Sha256", sigv4.HashPayload([]byte("x"))}},
		{"PUT /key", "x", "400 InvalidArgument", []string{"X-Amz-Content-Sha256", "STREAMING-OTHER"}},
		{"PUT /key", "1\r\nx\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", "400 BadDigest", chunked},
		{"PUT /key", "1\r\nx\r\n0\r\n\r\n", "400 MalformedTrailerError", chunked},
		{"PUT /key", "1\r\nx\r\n", "400 IncompleteBody", chunked},
		{"PUT /key", "2\r\nxx\r\n0\r\n\r\n", "400 IncompleteBody", chunked},
		{"PUT /key", "1;chunk-signature=0\r\nx\r\n0;chunk-signature=0\r\n\r\n", "403 SignatureDoesNotMatch", []string{chunked[0], "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"}},
		{"PUT /key", "x", "400 EntityTooLarge", []string{chunked[0], chunked[1], chunked[2], strconv.Itoa(5<<30 + 1)}},
		{"PUT /key", "1\r\nx\r\n0\r\n\r\n", "400 InvalidRequest", []string{chunked[2], chunked[3]}},
		{"DELETE /key", "", "403 AccessDenied", []string{"X-Amz-Expected-Bucket-Owner", "111122223333"}},
		{"PUT /copy", "", "403 AccessDenied", []string{"X-Amz-Copy-Source", source, "X-Amz-Source-Expected-Bucket-Owner", "111122223333"}},
		{"PUT /key", "x", "400 MetadataTooLarge", []string{"X-Amz-Meta-A", strings.Repeat("v", 2048)}},

		{"POST ?delete", deletion[:40], "400 MalformedXML", nil},
		{"POST ?delete", deletion, "400 BadDigest", []string{"Content-MD5", wrongMD5}},
		{"POST ?delete", deletion + strings.Repeat(" ", 8<<20), "400 MaxMessageLengthExceeded", []string{"Expect", "100-continue"}},
		{"PUT /key", "", "400 InvalidRequest", []string{"X-Amz-Copy-Source", source}},
		{"PUT /copy", "", "400 InvalidArgument", []string{"X-Amz-Copy-Source", *f.bucket}},
		{"PUT /key", "", "400 InvalidArgument", []string{"X-Amz-Copy-Source", ""}},
		{"PUT /copy", "", "404 NoSuchKey", []string{"X-Amz-Copy-Source", source + "-absent"}},
		{"PUT /copy", "", "412 PreconditionFailed", []string{"X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-None-Match", etag}},
		{"PUT /copy", "", "412 PreconditionFailed", []string{"X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-Unmodified-Since", "Sat, 3 Jan 2015 00:00:00 +0000"}},
		{"PUT -absent/", "", "400 InvalidRequest", []string{"X-Amz-Copy-Source", source}},
		{"PUT /key?uploadId=absent&partNumber=1", "x", "404 NoSuchUpload", nil},
		{"PUT /key?uploadId=&partNumber=1", "x", "404 NoSuchUpload", nil},
		{"PUT /key?uploadId=absent&partNumber=10001", "x", "400 InvalidArgument", nil},
		{"DELETE /key?uploadId=", "", "404 NoSuchUpload", nil},

		{"PUT /key?partNumber=1", "x", "501 NotImplemented", nil},
		{"PUT /key?acl", "x", "501 NotImplemented", nil},
		{"PUT /key?future=1", "x", "501 NotImplemented", nil},
		{"DELETE /key?tagging", "", "501 NotImplemented", nil},
		{"POST /key?restore", "", "501 NotImplemented", nil},
		{"PUT ?logging", "", "501 NotImplemented", nil},
		{"PUT ?object-lock", "", "501 NotImplemented", nil},
		{"GET ?future", "", "501 NotImplemented", nil},
		{"GET /key?attributes", "", "501 NotImplemented", nil},
		{"DELETE ?policy", "", "501 NotImplemented", nil},
		{"PUT /key", "x", "501 NotImplemented", []string{"If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT"}},
		{"DELETE /key", "", "501 NotImplemented", []string{"If-None-Match", etag}},
		{"PUT /key", "x", "501 NotImplemented", []string{"X-Amz-Server-Side-Encryption", "AES256"}},
		{"PUT /key", "x", "501 NotImplemented", []string{"X-Amz-Object-Lock-Mode", "COMPLIANCE"}},
		{"PUT /key", "x", "501 NotImplemented", []string{"X-Amz-Acl", "public-read"}},
		{"PUT /key", "x", "501 NotImplemented", []string{"X-Amz-Checksum-Future", "AAAA"}},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		response := f.sendRequest(f.newRequest(method, target, test.body, test.header...))
		var document struct {
			Code, Message string
			RequestID     string `xml:"RequestId"`
		}
		err := xml.Unmarshal([]byte(response.body), &document)
		if err != nil || fmt.Sprintf("%d %s", response.statusCode, document.Code) != test.expected ||
			document.Message == "" || document.RequestID == "" || document.RequestID != response.header.Get("X-Amz-Request-Id") {
			f.Errorf("%.60s %.60q: expected %s, actual %d %.400s", test.request, test.header, test.expected, response.statusCode, response.body)
		}
	}
	oversized := f.newRequest(http.MethodGet, "/key", "", "X-Padding", strings.Repeat("x", 64<<10))
	f.expectEqual("oversized header", http.StatusRequestHeaderFieldsTooLarge, f.sendRequest(oversized).statusCode)
	f.expectContent("key", []byte("original"))
	f.expectEqual("object count", 1, len(f.listObjects("")))
}

func testTruncatedUploads(f *s3Fixture) {
	f.putObject("key", []byte("original"))
	for _, size := range []int{100, 6 << 20} {
		for _, isChunked := range []bool{false, true} {
			request := f.newRequest(http.MethodPut, "/key", strings.Repeat("x", size), "X-Amz-Content-Sha256", sigv4.UnsignedPayload)
			if isChunked {
				request.ContentLength = -1
			}
			var encoded bytes.Buffer
			f.expectSuccess(request.Write(&encoded))
			connection, err := net.Dial("tcp", request.URL.Host)
			f.expectSuccess(err)
			_, err = connection.Write(encoded.Bytes()[:encoded.Len()-5])
			f.expectSuccess(err)
			f.expectSuccess(connection.(*net.TCPConn).CloseWrite())
			response, err := http.ReadResponse(bufio.NewReader(connection), request)
			f.expectSuccess(err)
			f.expectEqual(fmt.Sprintf("size=%d isChunked=%t", size, isChunked), http.StatusBadRequest, response.StatusCode)
			f.expectSuccess(response.Body.Close())
			f.expectSuccess(connection.Close())
			f.expectContent("key", []byte("original"))
		}
	}
}

func testUnknownSize(f *s3Fixture) {
	for _, size := range []int{0, 100, 5<<20 + 1} {
		content := generateContent(size)
		request := f.newRequest(http.MethodPut, "/key", string(content), "Expect", "100-continue")
		request.ContentLength, request.TransferEncoding, request.Body = -1, []string{"chunked"}, io.NopCloser(bytes.NewReader(content))
		f.expectEqual("ETag", computeETag(content), f.sendRequest(request).header.Get("ETag"))
		f.expectContent("key", content)
	}
}

func testAuthentication(f *s3Fixture) {
	f.putObject("key", []byte("original"))
	input := &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")}
	_, err := f.newClient(0, f.clusterInfo.AccessKey, "wrong").DeleteObject(f.Context(), input)
	f.expectCode(err, "SignatureDoesNotMatch")
	_, err = f.newClient(0, "UNKNOWN", f.clusterInfo.SecretKey).DeleteObject(f.Context(), input)
	f.expectCode(err, "InvalidAccessKeyId")
	endpoint := f.clusterInfo.Nodes[0].Endpoint
	f.expectEqual("anonymous GET", http.StatusForbidden, f.sendUnsignedRequest(http.MethodGet, endpoint+"/"+*f.bucket+"/key", "").statusCode)
	otherService := *f
	otherService.bucket = new("")
	f.expectEqual("POST /", http.StatusMethodNotAllowed, f.sendRequest(otherService.newRequest(http.MethodPost, "", "Action=ListUsers")).statusCode)
	f.expectContent("key", []byte("original"))
}

func testPermissions(f *s3Fixture) {
	ctx, readable, private := f.Context(), newS3Fixture(f.T, f.clusterInfo), newS3Fixture(f.T, f.clusterInfo)
	readable.putObject("key", []byte("readable"))
	private.putObject("key", []byte("private"))
	root, err := s3client.New(s3client.Config{Endpoint: f.clusterInfo.Nodes[0].Endpoint, AccessKey: f.clusterInfo.AccessKey, SecretKey: f.clusterInfo.SecretKey})
	f.expectSuccess(err)
	key, err := (&admin.Client{S3: root}).AddKey(ctx, accesskey.Grant{ReadWriteScopes: []string{*f.bucket}, ReadOnlyScopes: []string{*readable.bucket}})
	f.expectSuccess(err)
	client := f.newClient(1, key.ID, key.Secret)

	_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*readable.bucket + "/key")})
	f.expectSuccess(err)
	_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*private.bucket + "/key")})
	f.expectCode(err, "AccessDenied")
	upload := f.createUpload("copy", "", "")
	_, err = client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: upload.key, UploadId: upload.id, PartNumber: new(int32(1)), CopySource: new(*private.bucket + "/key"),
	})
	f.expectCode(err, "AccessDenied")
	f.expectContent("copy", []byte("readable"))

	listed, err := client.ListBuckets(ctx, &s3.ListBucketsInput{})
	f.expectSuccess(err)
	var names []string
	for _, entry := range listed.Buckets {
		names = append(names, *entry.Name)
	}
	f.expectEqual("visible buckets", []string{min(*f.bucket, *readable.bucket), max(*f.bucket, *readable.bucket)}, names)
}
