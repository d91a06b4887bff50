//go:build linux

package mirrors

import (
	"os"
	"slices"
	"testing"
)

func TestLocalClusterUsesTheRootKeyOnlyIfNoKeyIsGiven(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "results")
	cluster.putObjects("", 3)
	operator, expected := newUser(cluster), cluster.readDigests("results")
	environment := []string{"HOME=" + operator.home, "AWS_EC2_METADATA_DISABLED=true", "SHARDWALK_CLUSTER=" + cluster.cluster.ClusterFilePath}
	deleteAll := []string{t.TempDir(), "s3://results", "--delete", "--max-delete", "100%"}
	for _, variables := range [][]string{
		{"AWS_ACCESS_KEY_ID=unknown", "AWS_SECRET_ACCESS_KEY=unknown"}, {"AWS_ACCESS_KEY=unknown", "AWS_SECRET_KEY=unknown"}, {"AWS_DEFAULT_PROFILE=unknown"},
	} {
		operator.environment = slices.Concat(environment, variables)
		operator.runSync(1, deleteAll...)
	}
	operator.environment = environment
	credentialsPath := operator.home + "/.aws/credentials"
	requireSuccess(t, os.WriteFile(credentialsPath, []byte("[default]\naws_access_key_id = unknown\naws_secret_access_key = unknown\n"), 0o600))
	operator.runSync(1, deleteAll...)
	expectDigests(t, expected, cluster.readDigests("results"))

	operator.environment = slices.Concat(environment, []string{"AWS_ACCESS_KEY_ID=" + cluster.config.AccessKey, "AWS_SECRET_ACCESS_KEY=" + cluster.config.SecretKey})
	operator.runSync(0, "s3://results", operator.home+"/given")
	requireSuccess(t, os.Remove(credentialsPath))
	operator.environment = environment
	operator.runSync(0, deleteAll...)
	expectDigests(t, digests{}, cluster.readDigests("results"))
}
