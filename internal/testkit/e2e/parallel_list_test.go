//go:build clients && linux

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// TestClientParallelListExample runs the boto3 example. The in-memory store
// has split points in a small bucket, which a real cluster does not.
func TestClientParallelListExample(t *testing.T) {
	const bucket, prefix = "example", "a b+/"
	var keys []string
	for index := range 1100 {
		keys = append(keys, fmt.Sprintf("%s%s%04d", prefix, []string{"%20", "é", "\uffee", "😀", "\x01 +&"}[index%5], index))
	}
	slices.Sort(keys)
	requireExactListing := func(t *testing.T, endpoint, accessKey, secretKey string) {
		client, err := s3client.New(s3client.Config{Endpoint: endpoint, AccessKey: accessKey, SecretKey: secretKey})
		if err != nil || client.CreateBucket(t.Context(), bucket) != nil {
			t.Fatalf("create the bucket: %v", err)
		}
		defer client.Close()
		var group errgroup.Group
		group.SetLimit(32)
		for _, key := range append([]string{"a", "z"}, keys...) {
			group.Go(func() error {
				_, err := client.PutObject(t.Context(), bucket, key, nil)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		command := exec.CommandContext(t.Context(), "python", "../../../examples/parallel_list.py", "s3://"+bucket+"/"+prefix, "--processes=2")
		command.Stderr, command.Env = t.Output(), []string{
			"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true", pythonPathSetting,
			"AWS_ENDPOINT_URL=" + endpoint, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey,
		}
		output, err := command.Output()
		var listed []string
		for line := range strings.Lines(string(output)) {
			var entry struct{ Key string }
			if err := json.Unmarshal([]byte(line), &entry); err != nil {
				t.Fatal(err)
			}
			listed = append(listed, entry.Key)
		}
		if err != nil || !slices.Equal(listed, keys) {
			t.Fatalf("the example listed %d keys that differ from the %d stored (%v)", len(listed), len(keys), err)
		}
	}

	t.Run("shardwalk", func(t *testing.T) {
		clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
		requireExactListing(t, clusterInfo.Nodes[0].Endpoint, clusterInfo.AccessKey, clusterInfo.SecretKey)
	})
	for name, hasSplitPoints := range map[string]bool{"many ranges": true, "no split points": false} {
		t.Run(name, func(t *testing.T) {
			store := s3test.NewStore()
			store.SetHooks(s3test.Hooks{HasSplitPoints: hasSplitPoints})
			_, servers := store.StartEndpoints(t, 1)
			requireExactListing(t, servers[0].URL, "test", "test")
		})
	}
}
