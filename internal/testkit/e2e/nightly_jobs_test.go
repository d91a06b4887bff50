//go:build clients && linux

package e2e

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// runJob runs a program with shardwalk in its PATH and the fixture's cluster as its store, and returns its output.
func (f *s3Fixture) runJob(program string, arguments ...string) string {
	f.Helper()
	endpoint, command := f.clusterInfo.Nodes[0].Endpoint, exec.CommandContext(f.Context(), program, arguments...)
	command.Stderr, command.Env = f.Output(), []string{
		"PATH=" + filepath.Dir(devtest.BuildExecutable(f.T)) + ":" + os.Getenv("PATH"), "HOME=" + f.TempDir(), "AWS_EC2_METADATA_DISABLED=true", pythonPathSetting,
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ACCESS_KEY_ID=" + f.clusterInfo.AccessKey, "AWS_SECRET_ACCESS_KEY=" + f.clusterInfo.SecretKey,
		"RCLONE_CONFIG_STORE_TYPE=s3", "RCLONE_CONFIG_STORE_PROVIDER=Other", "RCLONE_CONFIG_STORE_ENV_AUTH=true", "RCLONE_CONFIG_STORE_ENDPOINT=" + endpoint,
	}
	output, err := command.Output()
	f.expectSuccess(err)
	return string(output)
}

func TestClientNightlyJobs(t *testing.T) {
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	t.Run("lists for rclone", func(t *testing.T) {
		f, destination, stateDirectory := newS3Fixture(t, clusterInfo), filepath.Join(t.TempDir(), "mirror"), t.TempDir()
		expected := map[string]string{}
		putObjects := func(content string, keys ...string) {
			for _, key := range keys {
				f.putObject(key, []byte(content))
				expected[key] = content
			}
		}
		previous, runCount := os.DevNull, 0
		requireMirror := func() {
			runCount++
			current, copyList, deleteList := filepath.Join(stateDirectory, strconv.Itoa(runCount)), filepath.Join(stateDirectory, "copy"), filepath.Join(stateDirectory, "delete")
			f.runJob(devtest.BuildExecutable(t), "ls", "s3://"+*f.bucket, "--format=parquet", "--output", current)
			f.runJob(devtest.BuildExecutable(t), "diff", previous, current, "--times", "--added", copyList, "--changed", copyList, "--deleted", deleteList)
			f.runJob("rclone", "copy", "store:"+*f.bucket, destination, "--files-from", copyList, "--no-traverse", "--ignore-times")
			f.runJob("rclone", "delete", destination, "--files-from", deleteList, "--no-traverse")
			previous = current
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
		unusualKeys := []string{"#comment", ";comment", " padded ", "line\nbreak", "escape\x1b", "symbol␊", "symbol␀", "glob[1]*", "日本/語"}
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
		manifestPath := filepath.Join(t.TempDir(), "manifest")
		actual := f.runJob("pyarrow-python", "../../../examples/billing.py", "s3://"+*f.bucket, manifestPath, "--price-per-gib=1048576")
		f.expectEqual("bill", "project,objects,bytes,charge\n/,1,0,0.00\n/%3Dp2/,1,2048,2.00\n/p1/,2,1024,1.00\n", actual)
		f.expectEqual("bill without a manifest", actual, f.runJob("pyarrow-python", "../../../examples/billing.py", "s3://"+*f.bucket, "--price-per-gib=1048576"))
		actual = f.runJob("sh", "-c", `pyarrow-python ../../../examples/billing.py "$0" "$1" --price-per-gib=1; echo $?`, "s3://"+*f.bucket+"/mistyped/", manifestPath)
		f.expectEqual("exit status for a mistyped prefix", "1\n", actual)
		f.expectEqual("differences from the first manifest", "", f.runJob(devtest.BuildExecutable(t), "diff", "--times", manifestPath, "s3://"+*f.bucket))
	})
	t.Run("manifests saved by other tools", func(t *testing.T) {
		f, path := newS3Fixture(t, clusterInfo), filepath.Join(t.TempDir(), "manifest")
		for index, key := range []string{"'=a", "a b+c%20", `a,"b"`, "日本/語"} {
			f.putObject(key, generateContent(index))
		}
		f.runJob(devtest.BuildExecutable(t), "ls", "s3://"+*f.bucket, "--output", path+".parquet")
		f.runJob("pyarrow-python", "-c", "import sys, pyarrow.parquet as pq; pq.write_table(pq.read_table(sys.argv[1]), sys.argv[2])", path+".parquet", path+"-pyarrow.parquet")
		suffixes := []string{"-duckdb.parquet", "-duckdb.csv.gz", "-duckdb.json"}
		for _, suffix := range suffixes {
			f.runJob("duckdb", "-c", "SET autoinstall_known_extensions = false; COPY (FROM '"+path+".parquet') TO '"+path+suffix+"'")
		}
		for _, suffix := range append(suffixes, "-pyarrow.parquet") {
			f.expectEqual(suffix, "", f.runJob(devtest.BuildExecutable(t), "diff", "--times", path+suffix, "s3://"+*f.bucket))
		}
	})
}
