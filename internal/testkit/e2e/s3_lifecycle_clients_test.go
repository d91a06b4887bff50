//go:build clients && linux

package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestClientLifecycleCommands(t *testing.T) {
	t.Parallel()
	const (
		rules = `{"Rules": [{"ID": "past-date", "Status": "Enabled", "Filter": {"Prefix": "due/"}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}},
			{"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}}]}`
		aws, boto3 = "aws s3api ", "python testdata/boto3_client.py "
	)
	clusterInfo := devtest.StartCluster(t, devcluster.Options{Settings: frequentLifecycleScans}).Info
	// $1 is the bucket, and $2 the file with the rules.
	for name, commands := range map[string]struct{ put, get, delete string }{
		"aws": {
			aws + "put-bucket-lifecycle-configuration --bucket $1 --lifecycle-configuration file://$2",
			aws + "get-bucket-lifecycle-configuration --bucket $1", aws + "delete-bucket-lifecycle --bucket $1",
		},
		"boto3": {boto3 + "put_lifecycle $1 $2", boto3 + "print_lifecycle $1", boto3 + "delete_lifecycle $1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newClientSession(newS3Fixture(t, clusterInfo), clientProgram{name: name})
			s.putObject("due/key", nil)
			s.putObject("kept", []byte("content"))
			s.writeFile("rules", []byte(rules))
			s.runStep("put", commands.put, *s.bucket, filepath.Join(s.directory, "rules"))
			s.expectEqual("the rules are printed", true, strings.Contains(s.runStep("get", commands.get, *s.bucket), "past-date"))
			s.waitForResponse("/due/key", func(response rawResponse) bool { return response.statusCode == http.StatusNotFound })
			s.runStep("delete", commands.delete, *s.bucket)
			s.expectStatus(http.StatusNotFound, http.MethodGet, "?lifecycle")
			s.expectContent("kept", []byte("content"))
		})
	}
}
