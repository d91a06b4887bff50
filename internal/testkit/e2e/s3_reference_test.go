package e2e

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/s3/sigv4"
)

// This file has valid but unusual requests, whose expected answers come from the S3 reference and RFC 9110.

// presignURL returns a Version 4 URL for a PUT of a target that follows the bucket name and has a query.
func (f *s3Fixture) presignURL(target string) string {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), http.MethodPut, f.clusterInfo.Nodes[0].Endpoint+"/"+*f.bucket+target+"&X-Amz-Expires=600", nil)
	f.expectSuccess(err)
	credentials := aws.Credentials{AccessKeyID: f.clusterInfo.AccessKey, SecretAccessKey: f.clusterInfo.SecretKey}
	signed, _, err := signer.NewSigner().PresignHTTP(f.Context(), credentials, request, sigv4.UnsignedPayload, "s3", f.clusterInfo.Region, time.Now())
	f.expectSuccess(err)
	return signed
}

func testSemicolonsInQueries(f *s3Fixture) {
	put := strings.ReplaceAll(f.presignURL("/key?x-amz-meta-a=b%3Bc"), "%3B", ";")
	f.expectEqual("PUT", http.StatusOK, f.sendUnsignedRequest(http.MethodPut, put, "content").statusCode)
	f.expectEqual("metadata", map[string]string{"a": "b;c"}, f.expectContent("key", []byte("content")).Metadata)

	resource, expires := "/"+*f.bucket+"/key?response-content-disposition=attachment;filename=a", time.Now().Add(time.Hour).Unix()
	mac := hmac.New(sha1.New, []byte(f.clusterInfo.SecretKey))
	fmt.Fprintf(mac, "GET\n\n\n%d\n%s", expires, resource)
	version2 := fmt.Sprintf("%s%s&AWSAccessKeyId=%s&Expires=%d&Signature=%s",
		f.clusterInfo.Nodes[0].Endpoint, resource, f.clusterInfo.AccessKey, expires, url.QueryEscape(base64.StdEncoding.EncodeToString(mac.Sum(nil))))
	f.expectEqual("signed override", "attachment;filename=a", f.sendUnsignedRequest(http.MethodGet, version2, "").header.Get("Content-Disposition"))
	f.expectEqual("unsigned override", http.StatusForbidden, f.sendUnsignedRequest(http.MethodGet, version2+"&response-content-type=text/html;x", "").statusCode)

	scrub, err := http.NewRequestWithContext(f.Context(), http.MethodPost, f.clusterInfo.Nodes[0].Endpoint+"/-/admin/disk/scrub?node=absent;node", nil)
	f.expectSuccess(err)
	f.expectSuccess(sigv4.NewSigner(f.clusterInfo.AccessKey, f.clusterInfo.SecretKey, f.clusterInfo.Region).Sign(scrub, sigv4.EmptyPayloadHash, time.Now()))
	f.expectEqual("scrub of an unknown node", http.StatusBadRequest, f.sendRequest(scrub).statusCode)
}

func testUploadsWithoutLength(f *s3Fixture) {
	f.putObject("key", []byte("original"))
	for _, query := range []string{"x-id=PutObject", "partNumber=1&uploadId=" + *f.createUpload("key", "", "").id} {
		target, err := url.Parse(f.presignURL("/key?" + query))
		f.expectSuccess(err)
		connection, err := net.Dial("tcp", target.Host)
		f.expectSuccess(err)
		fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\n\r\n", target.RequestURI(), target.Host)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		f.expectSuccess(err)
		f.expectEqual(query, http.StatusLengthRequired, response.StatusCode)
		f.expectSuccess(response.Body.Close())
		f.expectSuccess(connection.Close())
	}
	f.expectContent("key", []byte("original"))
}

func testUnusualReads(f *s3Fixture) {
	f.expectEqual("PUT", http.StatusOK, f.sendRequest(f.newRequest(http.MethodPut, "/%01empty", "", "Cache-Control", "max-age=5", "Content-Type", "a/b")).statusCode)
	for _, test := range []struct {
		request                     string
		header                      []string
		expectedStatus              int
		expectedName, expectedValue string
	}{
		{"GET /%01empty", []string{"Range", "bytes=-8"}, http.StatusOK, "Content-Length", "0"},
		{"GET /%01empty", []string{"Range", "bytes=0-"}, http.StatusRequestedRangeNotSatisfiable, "Content-Range", "bytes */0"},
		{"GET /%01empty", []string{"If-None-Match", "*"}, http.StatusNotModified, "Cache-Control", "max-age=5"},
		{"GET /%01empty?response-content-type=", nil, http.StatusOK, "Content-Type", "a/b"},
		{"GET ?list-type=2&marker=", nil, http.StatusOK, "Content-Type", "application/xml"},
		{"HEAD ", []string{"X-Amz-Expected-Bucket-Owner", "shardwalk"}, http.StatusOK, "X-Amz-Bucket-Region", "us-east-1"},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		response := f.sendRequest(f.newRequest(method, target, "", test.header...))
		f.expectEqual(fmt.Sprint(test.request, test.header), []any{test.expectedStatus, test.expectedValue}, []any{response.statusCode, response.header.Get(test.expectedName)})
	}
	page, err := f.client.ListObjects(f.Context(), &s3.ListObjectsInput{Bucket: f.bucket, Prefix: new("\x01"), EncodingType: types.EncodingTypeUrl})
	f.expectSuccess(err)
	f.expectEqual("key under a prefix that XML forbids", "%01empty", *page.Contents[0].Key)
}

func testPresignedEmptyChecksum(f *s3Fixture) {
	for checksum, expectedStatus := range map[string]int{"AAAAAA==": http.StatusOK, "AAAAAQ==": http.StatusBadRequest} {
		put := f.presignURL("/key?x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32=" + url.QueryEscape(checksum))
		f.expectEqual(checksum, expectedStatus, f.sendUnsignedRequest(http.MethodPut, put, "content").statusCode)
	}
	explicit := f.presignURL("/key?x-amz-checksum-crc32=" + url.QueryEscape("AAAAAA=="))
	f.expectEqual("status with a checksum that the caller has supplied", http.StatusBadRequest, f.sendUnsignedRequest(http.MethodPut, explicit, "other").statusCode)
	f.expectContent("key", []byte("content"))
}

// testChecksumVectors covers the algorithms that the Go SDK does not compute. botocore and hashlib computed the values.
func testChecksumVectors(f *s3Fixture) {
	for algorithm, checksum := range map[string]string{
		"SHA512":    "2eZ2LdHI6vbWGzxhkvxAjU1tXxF20MKRabwk5xw/J0rSf81YEbMT1oH35V7ALXPUmclUVba1u1A6z1dPuo/+hQ==",
		"XXHASH64":  "jLhB20DmroM=",
		"XXHASH3":   "ctyxi2ehff8=",
		"XXHASH128": "MxGUd+3l3NXpcWQnaB1YYA==",
		"MD5":       "JfnnlDI7RTiF9RgfG2JNCw==",
	} {
		for content, expectedStatus := range map[string]int{"123456789": http.StatusOK, "other": http.StatusBadRequest} {
			f.expectEqual(algorithm, expectedStatus, f.sendRequest(f.newRequest(http.MethodPut, "/key", content, "X-Amz-Checksum-"+algorithm, checksum)).statusCode)
		}
	}
}

func testPartAlgorithm(f *s3Fixture) {
	upload := f.createUpload("key", types.ChecksumAlgorithmCrc64nvme, "")
	_, err := f.client.UploadPart(f.Context(), &s3.UploadPartInput{
		Bucket: f.bucket, Key: upload.key, UploadId: upload.id, PartNumber: new(int32(1)), Body: strings.NewReader("other"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
	})
	f.expectCode(err, "InvalidRequest")
	etag := f.sendRequest(f.newRequest(http.MethodPut, "/key?partNumber=1&uploadId="+*upload.id, "no checksum")).header.Get("ETag")
	completed, err := f.client.CompleteMultipartUpload(f.Context(), upload.newCompletion(types.CompletedPart{PartNumber: new(int32(1)), ETag: &etag}))
	f.expectSuccess(err)
	f.expectEqual("CRC64NVME, which the SDK validates", *completed.ChecksumCRC64NVME, *f.expectContent("key", []byte("no checksum")).ChecksumCRC64NVME)
}
