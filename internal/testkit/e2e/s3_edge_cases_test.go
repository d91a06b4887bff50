package e2e

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestS3EdgeCases(t *testing.T) {
	t.Parallel()
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	for name, scenario := range map[string]func(*s3Fixture){"part ranges": testPartRanges, "echoed parameters": testEchoedParameters} {
		t.Run(name, func(t *testing.T) { scenario(newS3Fixture(t, clusterInfo)) })
	}
}

func testPartRanges(f *s3Fixture) {
	upload, err := f.client.CreateMultipartUpload(f.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")})
	f.expectSuccess(err)
	f.putObject("source", []byte("12345"))
	_, err = f.client.UploadPartCopy(f.Context(), &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: new("key"), UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new(*f.bucket + "/source"), CopySourceRange: new("bytes=0-21"),
	})
	f.expectCode(err, "InvalidRange")
	target, parts := "/key?uploadId="+*upload.UploadId, ""
	for index, content := range []string{strings.Repeat("x", 5<<20), ""} {
		response := f.sendRequest(f.newRequest(http.MethodPut, fmt.Sprint(target, "&partNumber=", index+1), content))
		parts += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, response.header.Get("ETag"))
	}
	for index, header := range [][]string{nil, {"X-Amz-Mp-Object-Size", "5242880"}, {"X-Amz-Mp-Object-Size", "1"}, {"X-Amz-Checksum-Crc32", "AAAAAA=="}} {
		response := f.sendRequest(f.newRequest(http.MethodPost, target, "<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>", header...))
		f.expectEqual(fmt.Sprint("success of the completion with ", header), index < 2, response.statusCode == http.StatusOK)
	}
	response := f.sendRequest(f.newRequest(http.MethodGet, "/key?partNumber=2", ""))
	f.expectEqual("response for an empty part", "416 bytes */5242880", fmt.Sprint(response.statusCode, " ", response.header.Get("Content-Range")))
}

func testEchoedParameters(f *s3Fixture) {
	var page struct{ Prefix, KeyMarker string }
	f.expectSuccess(xml.Unmarshal([]byte(f.sendRequest(f.newRequest(http.MethodGet, "?uploads&prefix=a%FF&key-marker=b%FF", "")).body), &page))
	f.expectEqual("prefix and marker that are not UTF-8", "a\uFFFDb\uFFFD", page.Prefix+page.KeyMarker)
	for _, expected := range []string{"cd4+/", "t=08%3A00/", "a b/"} {
		f.expectSuccess(xml.Unmarshal([]byte(f.sendRequest(f.newRequest(http.MethodGet, "?encoding-type=url&prefix="+url.QueryEscape(expected), "")).body), &page))
		actual, err := url.QueryUnescape(page.Prefix)
		f.expectSuccess(err)
		f.expectEqual("decoded prefix", expected, actual)
	}
}

func TestS3OverwriteByAKeyThatMustNotDeleteIsLogged(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{})
	root := newS3Fixture(t, cluster.Info)
	f := root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket}, DeniesDelete: true})
	var requestIDs []string
	for _, sender := range []*s3Fixture{f, root, f} {
		requestIDs = append(requestIDs, sender.sendRequest(sender.newRequest(http.MethodPut, "/key", "")).header.Get("X-Amz-Request-Id"))
	}
	cluster.StopNode(0, syscall.SIGTERM)
	log, err := os.ReadFile(cluster.GetLogPath(0))
	f.expectSuccess(err)
	for index, expected := range []bool{false, false, true} {
		f.expectEqual(fmt.Sprint("presence of PUT ", index, " in the log"), expected, strings.Contains(string(log), requestIDs[index]))
	}
}
