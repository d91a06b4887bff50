package e2e

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/s3/sigv4"
)

// This file compares the fields of responses and errors with those of S3.

// expectErrorElements checks the status, and the elements in expected, which has the form "Name=value Name=value".
func (f *s3Fixture) expectErrorElements(description string, response rawResponse, expectedStatus int, expected string) {
	f.Helper()
	var document struct {
		Elements []struct {
			XMLName xml.Name
			Value   string `xml:",chardata"`
		} `xml:",any"`
	}
	err := xml.Unmarshal([]byte(response.body), &document)
	actual := map[string]bool{}
	for _, element := range document.Elements {
		actual[element.XMLName.Local+"="+element.Value] = true
	}
	for element := range strings.FieldsSeq(expected) {
		if err != nil || response.statusCode != expectedStatus || !actual[element] {
			f.Errorf("%.80s: expected status %d and %s, actual %d %.600s", description, expectedStatus, element, response.statusCode, response.body)
		}
	}
}

func testErrorElements(f *s3Fixture) {
	etag, source := f.putObject("key", []byte("0123456789")), *f.bucket+"/key"
	f.putObject("empty", nil)
	upload := f.createUpload("parts", "", "")
	partETag, wrongETag := strings.Trim(*upload.putPart(1, []byte("small")).ETag, `"`), strings.Repeat("0", 32)
	upload.putPart(2, []byte("small"))
	complete := "POST /parts?uploadId=" + *upload.id
	listParts := func(etag string, numbers ...int) (document string) {
		for _, number := range numbers {
			document += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, etag)
		}
		return "<CompleteMultipartUpload>" + document + "</CompleteMultipartUpload>"
	}
	for _, test := range []struct {
		request, body  string
		header         []string
		expectedStatus int
		expected       string
	}{
		{"GET /key", "", []string{"Range", "bytes=10-"}, 416, "Code=InvalidRange RangeRequested=bytes=10- ActualObjectSize=10"},
		{"GET /key", "", []string{"Range", "bytes=-0"}, 416, "RangeRequested=bytes=-0 ActualObjectSize=10"},
		{"GET /empty", "", []string{"Range", "bytes=0-"}, 416, "RangeRequested=bytes=0- ActualObjectSize=0"},
		{"GET /key?partNumber=2", "", nil, 400, "Code=InvalidPart PartNumberRequested=2 ActualPartCount=1"},
		{"GET /key", "", []string{"If-Match", "W/" + etag}, 412, "Code=PreconditionFailed Condition=If-Match"},
		{"GET /key", "", []string{"If-Unmodified-Since", "Sat, 03 Jan 2015 00:00:00 GMT"}, 412, "Condition=If-Unmodified-Since"},
		{"PUT /copy", "", []string{"X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-Match", "W/" + etag}, 412, "Condition=x-amz-copy-source-If-Match"},
		{"PUT /copy", "", []string{"X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-None-Match", "W/" + etag}, 412, "Condition=x-amz-copy-source-If-None-Match"},
		{"GET /absent", "", nil, 404, "Code=NoSuchKey Key=absent"},
		{"PUT /copy", "", []string{"X-Amz-Copy-Source", source + "2"}, 404, "Code=NoSuchKey Key=key2"},
		{"GET -absent/key", "", nil, 404, "Code=NoSuchBucket BucketName=" + *f.bucket + "-absent"},
		{"PUT /copy", "", []string{"X-Amz-Copy-Source", "absent-source/key"}, 404, "Code=NoSuchBucket BucketName=absent-source"},
		{"DELETE ", "", nil, 409, "Code=BucketNotEmpty BucketName=" + *f.bucket},
		{"PUT _", "", nil, 400, "Code=InvalidBucketName BucketName=" + *f.bucket + "_"},
		{"PUT /" + strings.Repeat("k", 1025), "", nil, 400, "Code=KeyTooLongError Size=1025 MaxSizeAllowed=1024"},
		{"PUT /key", "", []string{"X-Amz-Meta-A", strings.Repeat("v", 2048)}, 400, "Code=MetadataTooLarge Size=2049 MaxSizeAllowed=2048"},
		{"PUT /key", "x", []string{"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Decoded-Content-Length", "5368709121"}, 400, "Code=EntityTooLarge ProposedSize=5368709121 MaxSizeAllowed=5368709120"},
		{"PUT /key", "", []string{"Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA=="}, 400, "Code=BadDigest ExpectedDigest=AAAAAAAAAAAAAAAAAAAAAA== CalculatedDigest=1B2M2Y8AsgTpgAmY7PhCfg=="},
		{"PUT /key", "", []string{"Content-MD5", "short"}, 400, "Code=InvalidDigest Content-MD5=short"},
		{"PUT /key", "x", []string{"X-Amz-Content-Sha256", sigv4.EmptyPayloadHash}, 400, "ClientComputedContentSHA256=" + sigv4.EmptyPayloadHash + " S3ComputedContentSHA256=" + sigv4.HashPayload([]byte("x"))},
		{"PUT /key", "", []string{"X-Amz-Acl", "public-read"}, 501, "Code=NotImplemented Header=x-amz-acl"},
		{"PATCH /key", "", nil, 405, "Code=MethodNotAllowed Method=PATCH ResourceType=OBJECT"},
		{"GET ?max-keys=%3C", "", nil, 400, "Code=InvalidArgument ArgumentName=max-keys ArgumentValue=<"},
		{"GET ?list-type=2&continuation-token=x", "", nil, 400, "ArgumentName=continuation-token"},
		{"PUT /key?x-amz-meta-%C3%A9=1", "", nil, 400, "Code=InvalidArgument ArgumentName=x-amz-meta-é"},
		{"GET /key?attributes=true", "", nil, 501, "Code=NotImplemented"},
		{"GET ?metadataTable=true", "", nil, 501, "Code=NotImplemented"},
		{"GET ?uploadId=" + *upload.id, "", nil, 501, "Code=NotImplemented"},
		{"POST /key?uploads", "", []string{"X-Amz-Checksum-Type", "FULL_OBJECT"}, 400, "Code=InvalidRequest"},
		{"GET /key?versionId=1", "", nil, 400, "ArgumentName=versionId ArgumentValue=1"},
		{"DELETE /key?uploadId=absent", "", nil, 404, "Code=NoSuchUpload UploadId=absent"},
		{complete, listParts(partETag, 1, 2), nil, 400, "Code=EntityTooSmall ProposedSize=5 MinSizeAllowed=5242880 PartNumber=1 ETag=" + partETag},
		{complete, listParts(wrongETag, 2), nil, 400, "Code=InvalidPart PartNumber=2 ETag=" + wrongETag + " UploadId=" + *upload.id},
		{complete, listParts(partETag, 3), nil, 400, "Code=InvalidPart PartNumber=3 ETag=" + partETag},
		{complete, listParts(partETag, 2, 1), nil, 400, "Code=InvalidPartOrder UploadId=" + *upload.id},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		f.expectErrorElements(fmt.Sprint(test.request, test.header), f.sendRequest(f.newRequest(method, target, test.body, test.header...)), test.expectedStatus, test.expected)
	}
	f.expectEqual("Allow", "GET, HEAD, PUT, POST, DELETE", f.sendRequest(f.newRequest(http.MethodPatch, "/key", "")).header.Get("Allow"))
	unsigned := f.newRequest(http.MethodGet, "/key", "")
	unsigned.Header.Set("X-Amz-Meta-Added", "1")
	f.expectErrorElements("unsigned header", f.sendRequest(unsigned), 403, "Code=AccessDenied HeadersNotSigned=x-amz-meta-added")
	expired := f.clusterInfo.Nodes[0].Endpoint + "/" + source + "?AWSAccessKeyId=a&Signature=b&Expires=60"
	f.expectErrorElements("expired URL", f.sendUnsignedRequest(http.MethodGet, expired, ""), 403, "Code=AccessDenied Expires=1970-01-01T00:01:00Z")
}

func testResponseFields(f *s3Fixture) {
	f.putObject("key", []byte("content"))
	page, err := f.client.ListObjects(f.Context(), &s3.ListObjectsInput{Bucket: f.bucket})
	f.expectSuccess(err)
	if owner := page.Contents[0].Owner; owner == nil || aws.ToString(owner.ID) != "shardwalk" {
		f.Errorf("ListObjects: expected the owner shardwalk, actual %+v", owner)
	}
	copied, err := f.client.CopyObject(f.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/key")})
	f.expectSuccess(err)
	f.expectEqual("checksum type of a copy", types.ChecksumTypeFullObject, copied.CopyObjectResult.ChecksumType)
	for region, expected := range map[string][]string{"us-east-1": {"us-east-1"}, "eu-west-1": nil} {
		listed, err := f.client.ListBuckets(f.Context(), &s3.ListBucketsInput{Prefix: f.bucket, BucketRegion: &region})
		f.expectSuccess(err)
		var actual []string
		for _, entry := range listed.Buckets {
			actual = append(actual, aws.ToString(entry.BucketRegion))
		}
		f.expectEqual("regions of the buckets in "+region, expected, actual)
	}
}

// expectS3Namespace checks that response is a 200 whose document has the element expectedName, and no element outside S3's namespace.
func (f *s3Fixture) expectS3Namespace(response rawResponse, expectedName string) {
	f.Helper()
	if response.statusCode != http.StatusOK || !strings.Contains(response.body, "</"+expectedName+">") {
		f.Fatalf("expected status 200 and the element %s, actual %d %s", expectedName, response.statusCode, response.body)
	}
	decoder := xml.NewDecoder(strings.NewReader(response.body))
	for token, err := decoder.Token(); !errors.Is(err, io.EOF); token, err = decoder.Token() {
		f.expectSuccess(err)
		if element, isStart := token.(xml.StartElement); isStart && element.Name.Space != "http://s3.amazonaws.com/doc/2006-03-01/" {
			f.Errorf("the element %s has the namespace %q in %s", element.Name.Local, element.Name.Space, response.body)
		}
	}
}

func testResponseNamespaces(f *s3Fixture) {
	f.putObject("key", []byte("content"))
	f.putCORSRules()
	upload := f.createUpload("parts", types.ChecksumAlgorithmCrc32, "")
	uploadTarget, copyHeader := "/parts?uploadId="+*upload.id, []string{"X-Amz-Copy-Source", *f.bucket + "/key"}
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + *upload.putPart(1, []byte("part")).ETag + "</ETag></Part></CompleteMultipartUpload>"
	for _, test := range []struct {
		request, body string
		header        []string
		expectedName  string
	}{
		{"PUT /copy", "", copyHeader, "ChecksumCRC32"},
		{"PUT " + uploadTarget + "&partNumber=2", "", copyHeader, "ChecksumCRC32"},
		{"GET " + uploadTarget, "", nil, "ChecksumCRC32"},
		{"GET ?uploads", "", nil, "Key"},
		{"POST " + uploadTarget, completion, nil, "ChecksumCRC32"},
		{"POST /other?uploads", "", nil, "UploadId"},
		{"GET ?acl", "", nil, "Grantee"},
		{"GET ?cors", "", nil, "CORSRule"},
		{"GET ?versions", "", nil, "Owner"},
		{"POST ?delete", "<Delete><Object><Key>copy</Key></Object></Delete>", nil, "Deleted"},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		f.expectS3Namespace(f.sendRequest(f.newRequest(method, target, test.body, test.header...)), test.expectedName)
	}
}

func testCompletionKeepsTheChecksumOfItsUpload(f *s3Fixture) {
	for uploadType, otherType := range map[types.ChecksumType]types.ChecksumType{
		types.ChecksumTypeComposite: types.ChecksumTypeFullObject, types.ChecksumTypeFullObject: types.ChecksumTypeComposite,
	} {
		upload := f.createUpload("key", types.ChecksumAlgorithmCrc32, uploadType)
		completion := upload.newCompletion(upload.putPart(1, []byte("part")))
		completion.ChecksumType = otherType
		_, err := f.client.CompleteMultipartUpload(f.Context(), completion)
		f.expectCode(err, "BadDigest")
		completion.ChecksumType = uploadType
		completed, err := f.client.CompleteMultipartUpload(f.Context(), completion)
		f.expectSuccess(err)
		f.expectEqual("checksum type", uploadType, completed.ChecksumType)
	}
}

func testPartChecksums(f *s3Fixture) {
	// readChecksum has the SDK validate the checksum of the response.
	readChecksum := func(key string, partNumber *int32, byteRange *string) []string {
		output, err := f.client.GetObject(f.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key, PartNumber: partNumber, Range: byteRange})
		f.expectSuccess(err)
		defer output.Body.Close()
		_, err = io.Copy(io.Discard, output.Body)
		f.expectSuccess(err)
		return []string{aws.ToString(output.ChecksumCRC32), string(output.ChecksumType)}
	}
	for _, checksumType := range []types.ChecksumType{types.ChecksumTypeComposite, types.ChecksumTypeFullObject} {
		upload := f.createUpload("parts", types.ChecksumAlgorithmCrc32, checksumType)
		parts := []types.CompletedPart{upload.putPart(1, generateContent(minPartSize)), upload.putPart(2, []byte("last"))}
		_, err := f.client.CompleteMultipartUpload(f.Context(), upload.newCompletion(parts...))
		f.expectSuccess(err)
		for _, part := range parts {
			f.expectEqual("GET of a part", []string{*part.ChecksumCRC32, string(checksumType)}, readChecksum("parts", part.PartNumber, nil))
			for mode, expected := range map[string]string{"ENABLED": *part.ChecksumCRC32, "": ""} {
				head := f.newRequest(http.MethodHead, "/parts?partNumber="+strconv.Itoa(int(*part.PartNumber)), "", "X-Amz-Checksum-Mode", mode)
				f.expectEqual("HEAD of a part with the mode "+mode, expected, f.sendRequest(head).header.Get("X-Amz-Checksum-Crc32"))
			}
		}
		f.expectEqual("range", []string{"", ""}, readChecksum("parts", nil, new("bytes=0-9")))
	}
	f.putObject("single", []byte("123456789"))
	f.expectEqual("the only part of a PUT", []string{"y/Q5Jg==", "FULL_OBJECT"}, readChecksum("single", new(int32(1)), nil))
}

func testOnlySentHeadersAreStored(f *s3Fixture) {
	for expected, header := range map[string][]string{
		"":          {"Pragma", "no-cache"},
		"no-cache":  {"Pragma", "no-cache", "Cache-Control", "no-cache"},
		"max-age=5": {"Pragma", "no-cache", "Cache-Control", "max-age=5"},
	} {
		f.expectEqual("PUT", http.StatusOK, f.sendRequest(f.newRequest(http.MethodPut, "/key", "<html>", header...)).statusCode)
		copyHeader := append([]string{"X-Amz-Copy-Source", *f.bucket + "/key", "X-Amz-Metadata-Directive", "REPLACE"}, header...)
		f.expectEqual("copy", http.StatusOK, f.sendRequest(f.newRequest(http.MethodPut, "/copy", "", copyHeader...)).statusCode)
		for _, target := range []string{"/key", "/copy"} {
			actual := f.sendRequest(f.newRequest(http.MethodGet, target, "")).header
			f.expectEqual(fmt.Sprint(target, header), []string{expected, "binary/octet-stream"}, []string{actual.Get("Cache-Control"), actual.Get("Content-Type")})
		}
	}
}

func testUnsetSettings(f *s3Fixture) {
	f.putObject("key", nil)
	for target, expected := range map[string]string{
		"?policy": "404 NoSuchBucketPolicy", "?cors": "404 NoSuchCORSConfiguration", "?lifecycle": "404 NoSuchLifecycleConfiguration",
		"?tagging": "404 NoSuchTagSet", "?encryption": "404 ServerSideEncryptionConfigurationNotFoundError",
		"?object-lock": "404 ObjectLockConfigurationNotFoundError", "?replication": "404 ReplicationConfigurationNotFoundError",
		"?website": "404 NoSuchWebsiteConfiguration", "?metrics&id=a": "404 NoSuchConfiguration", "/key?retention": "400 InvalidRequest",
		"-absent?policy": "404 NoSuchBucket", "-absent?versioning": "404 NoSuchBucket", "/absent?acl": "404 NoSuchKey",
	} {
		status, code, _ := strings.Cut(expected, " ")
		expectedStatus, err := strconv.Atoi(status)
		f.expectSuccess(err)
		f.expectErrorElements(target, f.sendRequest(f.newRequest(http.MethodGet, target, "")), expectedStatus, "Code="+code)
	}
	versioning, err := f.client.GetBucketVersioning(f.Context(), &s3.GetBucketVersioningInput{Bucket: f.bucket})
	f.expectSuccess(err)
	f.expectEqual("versioning status", types.BucketVersioningStatus(""), versioning.Status)
	bucketACL, err := f.client.GetBucketAcl(f.Context(), &s3.GetBucketAclInput{Bucket: f.bucket})
	f.expectSuccess(err)
	objectACL, err := f.client.GetObjectAcl(f.Context(), &s3.GetObjectAclInput{Bucket: f.bucket, Key: new("key")})
	f.expectSuccess(err)
	for _, grants := range [][]types.Grant{bucketACL.Grants, objectACL.Grants} {
		f.expectEqual("grants", "1 FULL_CONTROL CanonicalUser shardwalk", fmt.Sprintf("%d %s %s %s", len(grants), grants[0].Permission, grants[0].Grantee.Type, *grants[0].Grantee.ID))
	}
}

func testUnsignedRequestsForMissingFeatures(f *s3Fixture) {
	bucketURL := f.clusterInfo.Nodes[0].Endpoint + "/" + *f.bucket
	for request, expectedStatus := range map[string]int{"POST ": 501, "POST /key?select": 501, "GET /key?torrent": 501, "PUT ?policy": 501, "GET ?policy": 403, "POST ?delete": 403} {
		method, target, _ := strings.Cut(request, " ")
		f.expectEqual(request, expectedStatus, f.sendUnsignedRequest(method, bucketURL+target, "--form").statusCode)
	}
}
