//go:build clients && linux

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// TestClientsWithVersioning runs each program's commands for versions, on a node and through a proxy.
func TestClientsWithVersioning(t *testing.T) {
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	for routeName, route := range map[string]*devcluster.Info{"node": clusterInfo, "proxy": devtest.StartProxy(t, clusterInfo).Info} {
		for name, run := range map[string]func(*clientSession){"aws": runAWSVersioning, "boto3": runBoto3Versioning, "rclone": runRcloneVersioning, "mc": runMCVersioning} {
			t.Run(routeName+"/"+name, func(t *testing.T) {
				t.Parallel()
				run(newClientSession(newS3Fixture(t, route), clientProgram{name: name}))
			})
		}
	}
}

// runAWSVersioning undoes a recursive delete. The large file takes a multipart upload.
func runAWSVersioning(s *clientSession) {
	s.runStep("enable", "aws s3api put-bucket-versioning --bucket $1 --versioning-configuration Status=Enabled", *s.bucket)
	since, location := time.Now().Format(time.RFC3339Nano), "s3://"+*s.bucket
	s.writeFile("tree/a b+é", []byte("small"))
	s.writeFile("tree/large", generateContent(9<<20))
	s.runStep("upload", "aws s3 sync $1/tree $2", s.directory, location)
	s.runStep("delete", "aws s3 rm --recursive $1", location)
	listed := s.runStep("list", "aws s3api list-object-versions --bucket $1 --page-size 1 --output json --query [length(Versions),length(DeleteMarkers)]", *s.bucket)
	s.expectEqual("versions and markers", "[2,2]", strings.Join(strings.Fields(listed), ""))
	s.runStep("read", "aws s3api get-object --bucket "+*s.bucket+" --key large --version-id $1 $2/large", s.listVersions("large", 0)[1].ID, s.directory)
	_, err := s.runTool("undelete", location, "--since", since)
	s.expectSuccess(err)
	s.runStep("download", "aws s3 sync $1 $2/restored", location, s.directory)
	expected, _ := s.describeFiles("tree")
	actual, _ := s.describeFiles("restored")
	s.expectEqual("restored files", expected, actual)
}

func runBoto3Versioning(s *clientSession) {
	s.runStep("versions", "python testdata/boto3_versioning.py $1", *s.bucket)
}

// rclone names a version by its time, so the versions are in different seconds.
func runRcloneVersioning(s *clientSession) {
	remote := "store:" + *s.bucket
	s.runStep("enable", "rclone backend versioning $1 Enabled", remote)
	for _, content := range []string{"first", "the second"} {
		s.writeFile("tree/directory/file", []byte(content))
		s.runStep("upload", "rclone sync $1/tree $2", s.directory, remote)
		time.Sleep(time.Until(s.listVersions("", 0)[0].LastModified.Add(time.Second)))
	}
	firstTime := s.listVersions("", 0)[1].LastModified.Add(time.Second / 2)
	s.expectEqual("listed versions", 2, len(strings.Fields(s.runStep("list", "rclone -q lsf -R --files-only --s3-versions $1", remote))))
	s.expectEqual("earlier content", "first", s.runStep("read", "rclone -q cat --s3-version-at $1 $2/directory/file", firstTime.Format(time.RFC3339Nano), remote))
	s.runStep("clean up", "rclone backend cleanup-hidden $1", remote)
	s.expectEqual("versions after the clean-up", 1, len(s.listVersions("", 0)))
	s.expectContent("directory/file", []byte("the second"))
	s.runStep("delete", "rclone delete $1", remote)
	s.runStep("purge", "rclone purge $1", remote)
	s.expectResponse(s.newRequest("HEAD", "", ""), http.StatusNotFound, "")
}

func runMCVersioning(s *clientSession) {
	remote := "store/" + *s.bucket
	s.runStep("enable", "mc version enable $1", remote)
	for index := range 2 {
		s.putVersion("key", fmt.Sprint(index))
	}
	s.runStep("delete", "mc rm $1/key", remote)
	s.runStep("undo", "mc undo $1/key", remote)
	s.expectContent("key", []byte("1"))
	s.runStep("remove", "mc rb --force $1", remote)
	s.expectResponse(s.newRequest("HEAD", "", ""), http.StatusNotFound, "")
}
