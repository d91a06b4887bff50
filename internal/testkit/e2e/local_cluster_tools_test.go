package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/subprocess"
	"shardwalk/internal/tools/devcluster"
)

func TestListingToolsFindTheLocalClusterAndSumEveryBucket(t *testing.T) {
	info, directory := devtest.StartCluster(t, devcluster.Options{}).Info, t.TempDir()
	first, second := newS3Fixture(t, info), newS3Fixture(t, info)
	if *first.bucket > *second.bucket {
		first, second = second, first
	}
	first.putObject("d/a", generateContent(3))
	first.putObject("b", generateContent(4))
	second.putObject("c", generateContent(5))
	clusterPath := info.Nodes[0].Command[slices.Index(info.Nodes[0].Command, "--cluster")+1]
	first.expectSuccess(os.Symlink(filepath.Dir(clusterPath), filepath.Join(directory, devcluster.DefaultDataDir)))
	runTool := func(arguments string, environment ...string) string {
		command := subprocess.NewCommand(t, devtest.BuildExecutable(t), strings.Fields(arguments)...)
		command.Dir, command.Env, command.Stderr = directory, append([]string{"HOME=" + directory}, environment...), t.Output()
		output, err := command.Output()
		first.expectSuccess(err)
		return strings.NewReplacer(*first.bucket, "first", *second.bucket, "second").Replace(strings.Join(strings.Fields(string(output)), " "))
	}
	for arguments, expected := range map[string]string{
		"du --bytes":                            "2 7 s3://first/ 1 5 s3://second/ 3 12 s3://",
		"du --bytes --depth 2":                  "1 3 s3://first/d/ 2 7 s3://first/ 1 5 s3://second/ 3 12 s3://",
		"du --bytes --depth 0":                  "3 12 s3://",
		"du --json":                             `{"bucket":"first","prefix":"","objects":2,"bytes":7} {"bucket":"second","prefix":"","objects":1,"bytes":5} {"prefix":"","objects":3,"bytes":12}`,
		"diff /dev/null s3://" + *second.bucket: "added c",
	} {
		first.expectEqual(arguments, expected, runTool(arguments))
	}
	runTool("ls -o manifest s3://" + *first.bucket)
	record, err := os.ReadFile(filepath.Join(directory, ".manifest.scope"))
	if err != nil || !strings.Contains(string(record), `"objects":2`) {
		t.Errorf("the scope record is %s (%v)", record, err)
	}

	_, servers := s3test.NewStore(*first.bucket).StartEndpoints(t, 1)
	first.expectEqual("a configured endpoint takes precedence", "",
		runTool("ls s3://"+*first.bucket, "AWS_ENDPOINT_URL="+servers[0].URL, "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"))
}
