package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/tools/devcluster"
)

func TestS3ConditionalWrites(t *testing.T) {
	s3Scenarios{
		"conditions": testWriteConditions, "deletes": testConditionalDeletes, "batch deletes": testConditionalBatchDeletes,
		"self-copies": testConditionalSelfCopies, "completions": testConditionalCompletions, "refusals": testRefusedConditions,
		"overwrite during the upload": testOverwriteDuringConditionalUpload, "races": testConditionalRaces, "large body without Expect": testRejectionOfALargeBody,
	}.runAll(t, devcluster.Options{})
}

// writeCondition has the values of If-Match and If-None-Match. An empty one is not sent.
type writeCondition struct{ ifMatch, ifNoneMatch string }

func getOptional(value string) *string {
	if value == "" {
		return nil
	}
	return &value
}

// conditionalWrite prepares a write of content to key, and returns the function that sends its last request.
type conditionalWrite func(f *s3Fixture, key string, content []byte) func(*s3.Client, writeCondition) error

var conditionalWrites = map[string]conditionalWrite{
	"PutObject": func(f *s3Fixture, key string, content []byte) func(*s3.Client, writeCondition) error {
		return func(client *s3.Client, condition writeCondition) error {
			_, err := client.PutObject(f.Context(), &s3.PutObjectInput{
				Bucket: f.bucket, Key: &key, Body: bytes.NewReader(content), IfMatch: getOptional(condition.ifMatch), IfNoneMatch: getOptional(condition.ifNoneMatch),
			})
			return err
		}
	},
	"CopyObject": func(f *s3Fixture, key string, content []byte) func(*s3.Client, writeCondition) error {
		sourceKey := "sources/" + strings.Trim(computeETag(content), `"`)
		f.putObject(sourceKey, content)
		return func(client *s3.Client, condition writeCondition) error {
			return f.copyObjectIf(client, sourceKey, key, condition)
		}
	},
	"CompleteMultipartUpload": func(f *s3Fixture, key string, content []byte) func(*s3.Client, writeCondition) error {
		return f.prepareCompletion(key, func(uploadID *string) *string {
			part, err := f.client.UploadPart(f.Context(), &s3.UploadPartInput{Bucket: f.bucket, Key: &key, UploadId: uploadID, PartNumber: new(int32(1)), Body: bytes.NewReader(content)})
			f.expectSuccess(err)
			return part.ETag
		})
	},
}

func (f *s3Fixture) copyObjectIf(client *s3.Client, sourceKey, key string, condition writeCondition) error {
	_, err := client.CopyObject(f.Context(), &s3.CopyObjectInput{
		Bucket: f.bucket, Key: &key, CopySource: new(*f.bucket + "/" + sourceKey), MetadataDirective: types.MetadataDirectiveReplace,
		Metadata: map[string]string{"copied": "yes"}, IfMatch: getOptional(condition.ifMatch), IfNoneMatch: getOptional(condition.ifNoneMatch),
	})
	return err
}

// prepareCompletion creates an upload, whose only part putPart stores.
func (f *s3Fixture) prepareCompletion(key string, putPart func(uploadID *string) (etag *string)) func(*s3.Client, writeCondition) error {
	upload, err := f.client.CreateMultipartUpload(f.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &key})
	f.expectSuccess(err)
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: putPart(upload.UploadId)}}}
	return func(client *s3.Client, condition writeCondition) error {
		_, err := client.CompleteMultipartUpload(f.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: parts, IfMatch: getOptional(condition.ifMatch), IfNoneMatch: getOptional(condition.ifNoneMatch),
		})
		return err
	}
}

func (f *s3Fixture) deleteObjectIf(key, etag string) error {
	_, err := f.client.DeleteObject(f.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key, IfMatch: getOptional(etag)})
	return err
}

func (f *s3Fixture) readETag(key string) string {
	f.Helper()
	output, err := f.client.HeadObject(f.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: &key})
	f.expectSuccess(err)
	return *output.ETag
}

func (f *s3Fixture) expectNoObject(key string) {
	f.Helper()
	_, err := f.client.GetObject(f.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})
	f.expectCode(err, "NoSuchKey")
}

func testWriteConditions(f *s3Fixture) {
	const absent, deleted, present = "absent", "deleted", "present"
	oldContent := []byte("old")
	etag := computeETag(oldContent)
	for method, prepareWrite := range conditionalWrites {
		for index, test := range []struct {
			state        string
			condition    writeCondition
			expectedCode string
		}{
			{absent, writeCondition{ifNoneMatch: "*"}, ""},
			{deleted, writeCondition{ifNoneMatch: "*"}, ""},
			{present, writeCondition{ifNoneMatch: "*"}, "PreconditionFailed"},
			{absent, writeCondition{ifNoneMatch: etag}, ""},
			{present, writeCondition{ifNoneMatch: "other"}, ""},
			{present, writeCondition{ifNoneMatch: etag}, "PreconditionFailed"},
			{present, writeCondition{ifNoneMatch: "W/" + etag}, "PreconditionFailed"},
			{absent, writeCondition{ifMatch: "*"}, "NoSuchKey"},
			{absent, writeCondition{ifMatch: etag}, "NoSuchKey"},
			{deleted, writeCondition{ifMatch: etag}, "NoSuchKey"},
			{present, writeCondition{ifMatch: "*"}, ""},
			{present, writeCondition{ifMatch: etag}, ""},
			{present, writeCondition{ifMatch: strings.Trim(etag, `"`)}, ""},
			{present, writeCondition{ifMatch: `"other", ` + etag}, ""},
			{present, writeCondition{ifMatch: `"other"`}, "PreconditionFailed"},
			{present, writeCondition{ifMatch: "W/" + etag}, "PreconditionFailed"},
			{present, writeCondition{ifMatch: etag, ifNoneMatch: "*"}, "PreconditionFailed"},
			{absent, writeCondition{ifMatch: etag, ifNoneMatch: "*"}, "NoSuchKey"},
		} {
			key, content := fmt.Sprint(method, "/", index), generateContent([]int{0, 100, 600 << 10}[index%3])
			if test.state != absent {
				f.putObject(key, oldContent)
			}
			if test.state == deleted {
				f.expectSuccess(f.deleteObjectIf(key, ""))
			}
			err := prepareWrite(f, key, content)(f.client, test.condition)
			if test.expectedCode == "" {
				f.expectSuccess(err)
				f.expectContent(key, content)
			} else if f.expectCode(err, test.expectedCode); test.state == present {
				f.expectContent(key, oldContent)
			} else {
				f.expectNoObject(key)
			}
		}
	}
}

func testConditionalDeletes(f *s3Fixture) {
	for _, matching := range []string{computeETag([]byte("content")), "*"} {
		f.putObject("key", []byte("content"))
		f.expectCode(f.deleteObjectIf("key", "other"), "PreconditionFailed")
		f.expectContent("key", []byte("content"))
		f.expectSuccess(f.deleteObjectIf("key", matching))
		f.expectNoObject("key")
		for _, etag := range []string{matching, "other"} {
			f.expectSuccess(f.deleteObjectIf("key", etag))
		}
	}
}

func testConditionalBatchDeletes(f *s3Fixture) {
	etags := map[string]*string{"matching": new(computeETag(nil)), "formatted": new("\n  " + computeETag(nil) + "\n"), "wildcard": new("*"), "plain": nil, "other": new("other"), "empty": new("")}
	targets := []types.ObjectIdentifier{{Key: new("absent"), ETag: new("other")}}
	for key, etag := range etags {
		f.putObject(key, nil)
		targets = append(targets, types.ObjectIdentifier{Key: &key, ETag: etag})
	}
	output, err := f.client.DeleteObjects(f.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: targets}})
	f.expectSuccess(err)
	codes := map[string]string{}
	for _, failure := range output.Errors {
		codes[*failure.Key] = *failure.Code
		f.expectContent(*failure.Key, nil)
	}
	f.expectEqual("errors", map[string]string{"other": "PreconditionFailed", "empty": "InvalidArgument"}, codes)
	f.expectEqual("deleted keys", 5, len(output.Deleted))
	f.expectEqual("remaining objects", 2, len(f.listObjects("")))
}

// The copy of a multipart object has another ETag, and so has a copy in parts.
func testConditionalSelfCopies(f *s3Fixture) {
	content := generateContent(100)
	plainETag := f.putObject("key", content)
	copyInParts := func(condition writeCondition) error {
		return f.prepareCompletion("key", func(uploadID *string) *string {
			part, err := f.client.UploadPartCopy(f.Context(), &s3.UploadPartCopyInput{Bucket: f.bucket, Key: new("key"), UploadId: uploadID, PartNumber: new(int32(1)), CopySource: new(*f.bucket + "/key")})
			f.expectSuccess(err)
			return part.CopyPartResult.ETag
		})(f.client, condition)
	}
	f.expectCode(copyInParts(writeCondition{ifNoneMatch: "*"}), "PreconditionFailed")
	f.expectSuccess(copyInParts(writeCondition{ifMatch: plainETag}))
	multipartETag := f.readETag("key")
	for _, condition := range []writeCondition{{ifMatch: plainETag}, {ifNoneMatch: "*"}} {
		f.expectCode(f.copyObjectIf(f.client, "key", "key", condition), "PreconditionFailed")
	}
	f.expectSuccess(f.copyObjectIf(f.client, "key", "key", writeCondition{ifMatch: multipartETag}))
	f.expectEqual("metadata", map[string]string{"copied": "yes"}, f.expectContent("key", content).Metadata)
	f.expectEqual("ETag", plainETag, f.readETag("key"))
}

func testConditionalCompletions(f *s3Fixture) {
	content, isAbsent := generateContent(100), writeCondition{ifNoneMatch: "*"}
	complete := conditionalWrites["CompleteMultipartUpload"](f, "key", content)
	f.putObject("key", nil)
	f.expectCode(complete(f.client, isAbsent), "PreconditionFailed")
	f.expectSuccess(f.deleteObjectIf("key", ""))
	// The rejection has left the upload in progress, and a repeat does not fail on the upload's own object.
	for range 2 {
		f.expectSuccess(complete(f.client, isAbsent))
	}
	f.expectContent("key", content)
}

func testRefusedConditions(f *s3Fixture) {
	f.putObject("key", []byte("old"))
	for _, test := range []struct {
		method, target, header, value string
		expectedStatus                int
	}{
		{http.MethodPut, "/key", "If-Match", "", http.StatusBadRequest},
		{http.MethodPut, "/key", "If-None-Match", ",", http.StatusBadRequest},
		{http.MethodPut, "/key", "If-None-Match", `"*"`, http.StatusBadRequest},
		{http.MethodPut, "/key", "If-None-Match", `W/"*"`, http.StatusBadRequest},
		{http.MethodPut, "/key", "If-None-Match", "'*'", http.StatusBadRequest},
		{http.MethodPut, "/key", "If-None-Match", `\*`, http.StatusBadRequest},
		{http.MethodPut, "/key", "If-None-Match", `""`, http.StatusBadRequest},
		{http.MethodPut, "/key", "If-None-Match", "owner.txt", http.StatusBadRequest},
		{http.MethodPut, "/key", "If-Modified-Since", "Sat, 01 Jan 2050 00:00:00 GMT", http.StatusNotImplemented},
		{http.MethodDelete, "/key", "If-Match", "", http.StatusBadRequest},
		{http.MethodDelete, "/key", "If-None-Match", "*", http.StatusNotImplemented},
		{http.MethodDelete, "/key", "X-Amz-If-Match-Size", "3", http.StatusNotImplemented},
		{http.MethodPost, "/key?uploads", "If-None-Match", "*", http.StatusNotImplemented},
		{http.MethodPut, "/key?uploadId=1&partNumber=1", "If-Match", "*", http.StatusNotImplemented},
		{http.MethodPost, "?delete", "If-Match", "*", http.StatusNotImplemented},
		{http.MethodDelete, "", "If-Match", "*", http.StatusNotImplemented},
	} {
		response := f.sendRequest(f.newRequest(test.method, test.target, "", test.header, test.value))
		f.expectEqual(fmt.Sprintf("status of %+v", test), test.expectedStatus, response.statusCode)
	}
	f.expectContent("key", []byte("old"))
}

// callbackReader calls its function when it is read, and is empty.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// The condition counts at the commit, not only before the body.
func testOverwriteDuringConditionalUpload(f *s3Fixture) {
	for _, size := range []int{1 << 10, 1 << 20} {
		slow, fast := generateContent(size), generateContent(size)
		request := f.newRequest(http.MethodPut, "/key", string(slow), "If-Match", f.putObject("key", nil), "Expect", "100-continue")
		var overwriteErr error
		request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(slow[:size-1]), callbackReader(func() {
			overwriteErr = conditionalWrites["PutObject"](f, "key", fast)(f.client, writeCondition{})
		}), bytes.NewReader(slow[size-1:])))
		f.expectEqual("status", http.StatusPreconditionFailed, f.sendRequest(request).statusCode)
		f.expectSuccess(overwriteErr)
		f.expectContent("key", fast)
	}
}

// Like Python's http.client, the client reads its answer only after the body, which is larger than a node or proxy discards.
func testRejectionOfALargeBody(f *s3Fixture) {
	f.putObject("key", nil)
	request := f.newRequest(http.MethodPut, "/key", strings.Repeat("x", 80<<20), "If-None-Match", "*")
	connection, err := new(net.Dialer).DialContext(f.Context(), "tcp", request.URL.Host)
	f.expectSuccess(err)
	defer connection.Close()
	f.expectSuccess(request.Write(connection))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	f.expectSuccess(err)
	defer response.Body.Close()
	f.expectEqual("status", http.StatusPreconditionFailed, response.StatusCode)
}

// testConditionalRaces requires that the winner of each race is unique, and that its content is stored. The simulation
// checks the answers of the losers, because a loaded machine may pause a node for as long as a fault.
func testConditionalRaces(f *s3Fixture) {
	const contenderCount = 8
	for method, prepareWrite := range conditionalWrites {
		condition := writeCondition{ifNoneMatch: "*"}
		for range 3 {
			var contents [contenderCount][]byte
			var writes [contenderCount]func(*s3.Client, writeCondition) error
			for index := range writes {
				contents[index] = generateContent(100)
				writes[index] = prepareWrite(f, method, contents[index])
			}
			var results [contenderCount]error
			var race sync.WaitGroup
			for index, write := range writes {
				client := f.newClient(index%len(f.clusterInfo.Nodes), f.clusterInfo.AccessKey, f.clusterInfo.SecretKey)
				race.Go(func() { results[index] = write(client, condition) })
			}
			race.Wait()
			for index, err := range results {
				if err == nil {
					f.expectContent(method, contents[index])
				}
			}
			condition = writeCondition{ifMatch: f.readETag(method)}
		}
	}
}
