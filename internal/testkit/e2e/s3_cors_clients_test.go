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

func TestClientCORSCommands(t *testing.T) {
	t.Parallel()
	const (
		jsonRules = `{"CORSRules": [{"AllowedOrigins": ["` + viewerOrigin + `"], "AllowedMethods": ["GET"], "AllowedHeaders": ["Range"]}]}`
		xmlRules  = "<CORSConfiguration><CORSRule><AllowedOrigin>" + viewerOrigin + "</AllowedOrigin><AllowedMethod>GET</AllowedMethod>" +
			"<AllowedHeader>Range</AllowedHeader></CORSRule></CORSConfiguration>"
		boto3 = "python testdata/boto3_client.py "
	)
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	// $1 is the bucket, and $2 the file with the rules.
	for name, commands := range map[string]struct{ rules, put, get, delete string }{
		"aws":   {jsonRules, "aws s3api put-bucket-cors --bucket $1 --cors-configuration file://$2", "aws s3api get-bucket-cors --bucket $1", "aws s3api delete-bucket-cors --bucket $1"},
		"boto3": {jsonRules, boto3 + "put_cors $1 $2", boto3 + "print_cors $1", boto3 + "delete_cors $1"},
		"s3cmd": {xmlRules, "s3cmd setcors $2 s3://$1", "s3cmd info s3://$1", "s3cmd delcors s3://$1"},
		"mc":    {xmlRules, "mc cors set store/$1 $2", "mc cors get store/$1", "mc cors remove store/$1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newClientSession(newS3Fixture(t, clusterInfo), clientProgram{name: name})
			url := clusterInfo.Nodes[1].Endpoint + "/" + *s.bucket + "/key"
			s.writeFile("rules", []byte(commands.rules))
			s.runStep("put", commands.put, *s.bucket, filepath.Join(s.directory, "rules"))
			s.expectEqual("preflight", http.StatusOK, s.sendPreflight(url, viewerOrigin, "GET", "range").statusCode)
			s.expectEqual("the rules are printed", true, strings.Contains(s.runStep("get", commands.get, *s.bucket), viewerOrigin))
			s.runStep("delete", commands.delete, *s.bucket)
			s.expectEqual("preflight after the delete", http.StatusForbidden, s.sendPreflight(url, viewerOrigin, "GET", "range").statusCode)
			if name == "mc" {
				s.expectEqual("mc calls the bucket private", true, strings.Contains(s.runStep("stat", "mc stat store/$1", *s.bucket), "Anonymous: Disabled"))
			}
		})
	}
}
