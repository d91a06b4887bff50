//go:build clients && linux

package e2e

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"shardwalk/internal/testkit/devcluster"
	"shardwalk/internal/testkit/devcluster/devtest"
)

// runJob runs a program with shardwalk in its PATH and the fixture's cluster as its store, and returns its output.
func (f *s3Fixture) runJob(program string, arguments ...string) string {
	f.Helper()
	endpoint, command := f.clusterInfo.Nodes[0].Endpoint, exec.CommandContext(f.Context(), program, arguments...)
	command.Stderr, command.Env = f.Output(), []string{
		"PATH=" + filepath.Dir(devtest.BuildExecutable(f.T)) + ":" + os.Getenv("PATH"), "HOME=" + f.TempDir(), "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ACCESS_KEY_ID=" + f.clusterInfo.AccessKey, "AWS_SECRET_ACCESS_KEY=" + f.clusterInfo.SecretKey,
		"RCLONE_CONFIG_STORE_TYPE=s3", "RCLONE_CONFIG_STORE_PROVIDER=Other", "RCLONE_CONFIG_STORE_ENV_AUTH=true", "RCLONE_CONFIG_STORE_ENDPOINT=" + endpoint,
	}
	output, err := command.Output()
	f.expectSuccess(err)
	return string(output)
}

func TestClientNightlyJobs(t *testing.T) {
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	t.Run("sync", func(t *testing.T) {
		f, destination, stateDirectory := newS3Fixture(t, clusterInfo), filepath.Join(t.TempDir(), "mirror"), t.TempDir()
		expected := map[string]string{}
		putObjects := func(content string, keys ...string) {
			for _, key := range keys {
				f.putObject(key, []byte(content))
				expected[key] = content
			}
		}
		requireMirror := func() {
			f.runJob("../../../examples/nightly_sync.sh", "s3://"+*f.bucket, "store:"+*f.bucket, destination, stateDirectory)
			actual := map[string]string{}
			f.expectSuccess(fs.WalkDir(os.DirFS(destination), ".", func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				content, err := os.ReadFile(filepath.Join(destination, path))
				actual[path] = string(content)
				return err
			}))
			f.expectEqual("mirror", expected, actual)
		}
		unusualKeys := []string{"#comment", ";comment", " padded ", "line\nbreak", "escape\x1b", "symbol␊", "glob[1]*", "日本/語"}
		putObjects("first", append(unusualKeys, "a/kept", "a/deleted")...)
		f.putObject("directory-marker/", nil)
		requireMirror()
		putObjects("other", append(unusualKeys, "b/added")...)
		requireMirror()
		for _, key := range append(unusualKeys, "a/deleted") {
			_, err := f.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
			f.expectSuccess(err)
			delete(expected, key)
		}
		requireMirror()
		requireMirror() // Empty lists must select nothing.
	})
	t.Run("billing", func(t *testing.T) {
		f := newS3Fixture(t, clusterInfo)
		for key, size := range map[string]int{"p1/a": 1000, "p1/b/c": 24, "=p2/a": 2048, "loose": 0} {
			f.putObject(key, generateContent(size))
		}
		actual := f.runJob("pyarrow-python", "../../../examples/billing.py", "s3://"+*f.bucket, filepath.Join(t.TempDir(), "manifest"), "--price-per-gib=1048576")
		f.expectEqual("bill", "project,objects,bytes,charge\n/,1,0,0.00\n/%3Dp2/,1,2048,2.00\n/p1/,2,1024,1.00\n", actual)
	})
}
