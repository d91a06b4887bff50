//go:build clients && linux

package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/proxy"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// listCommands print the name of every object under $1.
var listCommands = map[string]string{
	"aws": "aws s3 ls --recursive $1", "boto3": "python testdata/boto3_client.py print_keys $1", "rclone": "rclone lsf --recursive $1",
	"s5cmd": "s5cmd ls $1*", "s3cmd": "s3cmd ls --recursive $1", "mc": "mc ls --recursive $1",
}

// A node is killed as soon as the first client has listed its first tree, while the others are in mid-request.
func TestClientWorkflowsThroughProxyWhileANodeDies(t *testing.T) {
	const objectCount = 2100
	cluster := devtest.StartCluster(t, devcluster.Options{TLS: new(true)})
	clusterInfo := devtest.StartProxy(t, cluster.Info).Info
	listed := newS3Fixture(t, clusterInfo)
	var expectedNames []string
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for index := range objectCount {
		name := fmt.Sprintf("object-%04d", index)
		expectedNames = append(expectedNames, name)
		uploads.Go(func() error {
			_, err := listed.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: listed.bucket, Key: new("tree/" + name), Body: strings.NewReader(name)})
			return err
		})
	}
	listed.expectSuccess(uploads.Wait())
	// The fixture's own client does not retry, so it creates the buckets before the node dies.
	fixtures := make([]*s3Fixture, len(clientPrograms))
	for index := range fixtures {
		fixtures[index] = newS3Fixture(t, clusterInfo)
	}
	killNode := sync.OnceFunc(func() { cluster.StopNode(0, syscall.SIGKILL) })
	t.Run("clients", func(t *testing.T) {
		for index, program := range clientPrograms {
			t.Run(program.name, func(t *testing.T) {
				t.Parallel()
				fixtures[index].T = t
				session := newClientSession(fixtures[index], program)
				for range 2 {
					output := session.runStep("list", listCommands[program.name], program.remotePrefix+*listed.bucket+"/tree/")
					session.expectEqual("listed names", expectedNames, regexp.MustCompile(`object-\d+`).FindAllString(output, -1))
					killNode()
				}
				session.runWorkflows()
			})
		}
	})
	if metrics := listed.sendUnsignedRequest(http.MethodGet, clusterInfo.Nodes[0].Endpoint+proxy.MetricsPath, "").body; strings.Contains(metrics, "shardwalk_proxy_page_seconds_count 0") {
		t.Error("no page came from blocks")
	}
}
