package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/subprocess"
	"shardwalk/internal/tools/devcluster"
)

// The tools read blocks, so they must agree with the pages that an SDK reads.
func TestListingToolsAgreeWithPages(t *testing.T) {
	dataDirectory := t.TempDir()
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{DataDir: dataDirectory}).Info)
	runTool := func(arguments ...string) string {
		command := subprocess.NewCommand(t, devtest.BuildExecutable(t), append(arguments, "--dev-dir", dataDirectory)...)
		command.Stderr = t.Output()
		output, err := command.Output()
		f.expectSuccess(err)
		return string(output)
	}
	for _, key := range []string{"before", "p/a/1", "p/a/2", "p/b/c/1", "q"} {
		f.putObject(key, []byte(key))
	}
	upload, err := f.client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("p/parts")})
	f.expectSuccess(err)
	part, err := f.client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("x")})
	f.expectSuccess(err)
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}}
	_, err = f.client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: parts})
	f.expectSuccess(err)

	var lines []string
	for _, object := range f.listObjects("p/") {
		lines = append(lines, fmt.Sprintf("%s\t%d\t%s\t%s\n", *object.Key, *object.Size, strings.Trim(*object.ETag, `"`), object.LastModified.Format("2006-01-02T15:04:05.000Z")))
	}
	location, manifestPath := "s3://"+*f.bucket+"/p/", filepath.Join(t.TempDir(), "manifest.parquet")
	f.expectEqual("ls", strings.Join(lines, ""), runTool("ls", location))
	f.expectEqual("filtered ls", lines[2], runTool("ls", location, "--include=1", "--min-size=6 b", "--modified-since=24h"))
	f.expectEqual("du", `{"prefix":"p/a/","objects":2,"bytes":10}
{"prefix":"p/b/","objects":1,"bytes":7}
{"prefix":"p/","objects":4,"bytes":18}
`, runTool("du", location, "--json"))
	runTool("ls", location, "--output", manifestPath)
	f.putObject("p/a/2", nil)
	f.putObject("p/new", nil)
	f.expectEqual("diff", "changed\ta/2\nadded\tnew\n", runTool("diff", manifestPath, location, "--times"))
}
