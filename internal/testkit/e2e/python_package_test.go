//go:build clients && linux

package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// pythonPathSetting lets the examples import the package from the checkout.
const pythonPathSetting = "PYTHONPATH=../../../python/src"

// TestClientPythonPackage starts the stores for the tests in python/tests, and runs those.
func TestClientPythonPackage(t *testing.T) {
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	stores := map[string][]string{}
	for name, config := range map[string]s3client.Config{
		"shardwalk": {Endpoint: clusterInfo.Nodes[0].Endpoint, AccessKey: clusterInfo.AccessKey, SecretKey: clusterInfo.SecretKey},
		"minio":     devtest.StartMinIO(t, "unused"),
	} {
		stores[name] = []string{config.Endpoint, config.AccessKey, config.SecretKey}
	}
	encodedStores, err := json.Marshal(stores)
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), "package-python", "-B", "-m", "pytest", "-q", "-p", "no:cacheprovider", "--durations=5", "--basetemp", t.TempDir())
	command.Dir, command.Stdout, command.Stderr, command.Env = "../../../python", t.Output(), t.Output(), []string{
		"PATH=" + filepath.Dir(devtest.BuildExecutable(t)) + ":" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true",
		"SHARDWALK_TEST_STORES=" + string(encodedStores),
	}
	if err := command.Run(); err != nil {
		t.Fatal(err)
	}
}
