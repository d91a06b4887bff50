package e2e

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const minPartSize = 5 << 20

type s3Upload struct {
	*s3Fixture
	key, id   *string
	algorithm types.ChecksumAlgorithm
}

func (f *s3Fixture) createUpload(key string, algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType) s3Upload {
	f.Helper()
	output, err := f.client.CreateMultipartUpload(f.Context(), &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: checksumType, Metadata: map[string]string{"a": "1"},
	})
	f.expectSuccess(err)
	return s3Upload{f, &key, output.UploadId, algorithm}
}

func (u s3Upload) putPart(number int32, content []byte) types.CompletedPart {
	u.Helper()
	output, err := u.client.UploadPart(u.Context(), &s3.UploadPartInput{
		Bucket: u.bucket, Key: u.key, UploadId: u.id, PartNumber: &number, Body: bytes.NewReader(content), ChecksumAlgorithm: u.algorithm,
	})
	u.expectSuccess(err)
	return types.CompletedPart{PartNumber: &number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32, ChecksumCRC64NVME: output.ChecksumCRC64NVME}
}

func (u s3Upload) newCompletion(parts ...types.CompletedPart) *s3.CompleteMultipartUploadInput {
	return &s3.CompleteMultipartUploadInput{Bucket: u.bucket, Key: u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}
}

func testMultipart(f *s3Fixture) {
	ctx := f.Context()
	first, source, last := generateContent(minPartSize+1), generateContent(minPartSize+100), []byte("last")
	f.putObject("source", source)
	upload := f.createUpload("target", "", "")
	upload.putPart(2, []byte("replaced"))
	upload.putPart(3, []byte("not in the completion"))
	copied, err := f.client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: upload.key, UploadId: upload.id, PartNumber: new(int32(5)),
		CopySource: new(*f.bucket + "/source"), CopySourceRange: new(fmt.Sprintf("bytes=100-%d", len(source)-1)),
	})
	f.expectSuccess(err)
	completion := upload.newCompletion(upload.putPart(2, first),
		types.CompletedPart{PartNumber: new(int32(5)), ETag: copied.CopyPartResult.ETag}, upload.putPart(10000, last))
	f.expectEqual("objects during the upload", 0, len(f.listObjects("target")))

	var listedParts []string
	paginator := s3.NewListPartsPaginator(f.client, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.key, UploadId: upload.id, MaxParts: new(int32(3))})
	for paginator.HasMorePages() {
		page, err := paginator.NextPage(ctx)
		f.expectSuccess(err)
		for _, part := range page.Parts {
			listedParts = append(listedParts, fmt.Sprint(*part.PartNumber, *part.Size))
		}
	}
	f.expectEqual("parts", []string{"2 5242881", "3 21", "5 5242880", "10000 4"}, listedParts)

	contents := [][]byte{first, source[100:], last}
	digest := md5.New()
	for _, content := range contents {
		sum := md5.Sum(content)
		digest.Write(sum[:])
	}
	expectedETag := fmt.Sprintf(`"%x-3"`, digest.Sum(nil))
	for nodeIndex := range 2 {
		output, err := f.newClient(nodeIndex, f.clusterInfo.AccessKey, f.clusterInfo.SecretKey).CompleteMultipartUpload(ctx, completion)
		f.expectSuccess(err)
		f.expectEqual("ETag", expectedETag, *output.ETag)
	}
	f.expectEqual("metadata", map[string]string{"a": "1"}, f.expectContent("target", slices.Concat(contents...)).Metadata)
	f.expectEqual("listed ETag", expectedETag, *f.listObjects("target")[0].ETag)
	for index, content := range contents {
		response := f.sendRequest(f.newRequest(http.MethodGet, fmt.Sprint("/target?partNumber=", index+1), ""))
		f.expectEqual("part", []any{http.StatusPartialContent, "3", computeETag(content)},
			[]any{response.statusCode, response.header.Get("X-Amz-Mp-Parts-Count"), computeETag([]byte(response.body))})
	}
	_, err = f.client.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: upload.key, PartNumber: new(int32(4))})
	f.expectCode(err, "InvalidPart")
	_, err = f.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: upload.key, UploadId: upload.id})
	f.expectCode(err, "NoSuchUpload")
	acrossParts := f.sendRequest(f.newRequest(http.MethodGet, "/target", "", "Range", "bytes=-6"))
	f.expectEqual("range across parts", string(source[len(source)-2:])+"last", acrossParts.body)
}

func testMultipartErrors(f *s3Fixture) {
	upload := f.createUpload("key", "", "")
	first, second := upload.putPart(1, []byte("small")), upload.putPart(2, generateContent(minPartSize))
	for _, test := range []struct {
		parts        []types.CompletedPart
		expectedCode string
	}{
		{nil, "MalformedXML"},
		{[]types.CompletedPart{first, second}, "EntityTooSmall"},
		{[]types.CompletedPart{second, first}, "InvalidPartOrder"},
		{[]types.CompletedPart{second, second}, "InvalidPartOrder"},
		{[]types.CompletedPart{{PartNumber: first.PartNumber, ETag: second.ETag}}, "InvalidPart"},
		{[]types.CompletedPart{{PartNumber: new(int32(3)), ETag: first.ETag}}, "InvalidPart"},
		{[]types.CompletedPart{{PartNumber: new(int32(65537)), ETag: first.ETag}}, "InvalidPart"},
		{[]types.CompletedPart{{PartNumber: first.PartNumber, ETag: first.ETag, ChecksumCRC32: second.ChecksumCRC32}}, "InvalidPart"},
	} {
		_, err := f.client.CompleteMultipartUpload(f.Context(), upload.newCompletion(test.parts...))
		f.expectCode(err, test.expectedCode)
	}
	_, err := f.client.UploadPart(f.Context(), &s3.UploadPartInput{Bucket: f.bucket, Key: new("other"), UploadId: upload.id, PartNumber: first.PartNumber})
	f.expectCode(err, "NoSuchUpload")
	_, err = f.client.AbortMultipartUpload(f.Context(), &s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: upload.key, UploadId: upload.id})
	f.expectSuccess(err)
	_, err = f.client.CompleteMultipartUpload(f.Context(), upload.newCompletion(first))
	f.expectCode(err, "NoSuchUpload")
	f.expectEqual("objects", 0, len(f.listObjects("")))
}

func testMultipartChecksums(f *s3Fixture) {
	first, last := generateContent(minPartSize), generateContent(1000)
	content := slices.Concat(first, last)
	computeCRC := func(data []byte) []byte {
		digest := crc32.NewIEEE()
		digest.Write(data)
		return digest.Sum(nil)
	}
	for checksumType, expected := range map[types.ChecksumType]string{
		types.ChecksumTypeFullObject: base64.StdEncoding.EncodeToString(computeCRC(content)),
		types.ChecksumTypeComposite:  base64.StdEncoding.EncodeToString(computeCRC(append(computeCRC(first), computeCRC(last)...))) + "-2",
	} {
		upload := f.createUpload("key", types.ChecksumAlgorithmCrc32, checksumType)
		completion := upload.newCompletion(upload.putPart(1, first), upload.putPart(2, last))
		completion.ChecksumCRC32 = new("AAAAAA==")
		_, err := f.client.CompleteMultipartUpload(f.Context(), completion)
		f.expectCode(err, "BadDigest")
		completion.ChecksumCRC32, completion.MpuObjectSize = &expected, new(int64(len(content)))
		_, err = f.client.CompleteMultipartUpload(f.Context(), completion)
		f.expectSuccess(err)
		output := f.expectContent("key", content)
		f.expectEqual("checksum", []any{expected, checksumType}, []any{*output.ChecksumCRC32, output.ChecksumType})
	}
	upload := f.createUpload("key", types.ChecksumAlgorithmCrc64nvme, "")
	completed, err := f.client.CompleteMultipartUpload(f.Context(), upload.newCompletion(upload.putPart(1, first), upload.putPart(2, last)))
	f.expectSuccess(err)
	f.expectEqual("CRC64NVME, which the SDK validates", *completed.ChecksumCRC64NVME, *f.expectContent("key", content).ChecksumCRC64NVME)
}

func testUploadListing(f *s3Fixture) {
	var expected []string
	for _, key := range []string{"a", "a", "a", "b/1", "b/2", "c"} {
		expected = append(expected, key+" "+*f.createUpload(key, "", "").id)
	}
	listUploads := func(input s3.ListMultipartUploadsInput) (entries []string) {
		input.Bucket, input.MaxUploads = f.bucket, new(int32(2))
		for paginator := s3.NewListMultipartUploadsPaginator(f.client, &input); paginator.HasMorePages(); {
			page, err := paginator.NextPage(f.Context())
			f.expectSuccess(err)
			for _, upload := range page.Uploads {
				entries = append(entries, *upload.Key+" "+*upload.UploadId)
			}
			for _, commonPrefix := range page.CommonPrefixes {
				entries = append(entries, *commonPrefix.Prefix)
			}
		}
		return entries
	}
	slices.Sort(expected) // Uploads of one key that begin in the same millisecond have no defined order.
	f.expectEqual("uploads", expected, slices.Sorted(slices.Values(listUploads(s3.ListMultipartUploadsInput{}))))
	f.expectEqual("with a prefix", expected[3:5], listUploads(s3.ListMultipartUploadsInput{Prefix: new("b")}))
	f.expectEqual("with a delimiter", []string{"b/", expected[5]}, listUploads(s3.ListMultipartUploadsInput{Delimiter: new("/")})[3:])
}
