//go:build clients && linux

package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// These tests show faults of the clients themselves, and the safe commands that docs/user/clients.md names.

func newMockSession(t *testing.T, serve http.HandlerFunc) *clientSession {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	clusterInfo := &devcluster.Info{AccessKey: "access", SecretKey: "secretkey", Region: "us-east-1", Nodes: []devcluster.Node{{Endpoint: server.URL}}}
	return newClientSession(&s3Fixture{T: t, clusterInfo: clusterInfo}, clientProgram{})
}

// expectSafeFailures runs each command, whose $1 is a directory with one file. It must fail and keep that file, unless it is known to be faulty.
func (s *clientSession) expectSafeFailures(isFaultyByTemplate map[string]bool) {
	for template, isFaulty := range isFaultyByTemplate {
		s.Run(template, func(t *testing.T) {
			s.writeFile("local/file", []byte("content"))
			output, err := s.newCommand(template, s.directory+"/local/").CombinedOutput()
			_, statErr := os.Stat(s.directory + "/local/file")
			if isSafe := err != nil && statErr == nil; !isSafe && isFaulty {
				t.Skipf("expected failure: error %v, state of the file: %v", err, statErr)
			} else if !isSafe {
				t.Errorf("expected an error and the file, actual %v and %v\n%s", err, statErr, output)
			}
		})
	}
}

func TestClientsReportALostConnection(t *testing.T) {
	t.Parallel()
	s := newMockSession(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	s.environment = append(s.environment, "AWS_MAX_ATTEMPTS=1")
	s.expectSafeFailures(map[string]bool{"aws s3 cp $1file s3://bucket/": true, "aws s3api put-object --bucket bucket --key file --body $1file": false})
}

func TestClientsKeepTheirMirrorAfterAFailedListing(t *testing.T) {
	t.Parallel()
	newMockSession(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(writer, "<Error><Code>SignatureDoesNotMatch</Code><Message>The secret was rotated.</Message></Error>")
	}).expectSafeFailures(map[string]bool{"s5cmd sync --delete s3://bucket/* $1": true, "aws s3 sync --delete s3://bucket/ $1": false, "rclone sync store:bucket $1": false})
}

// s3cmd reads only the status of DeleteObjects.
func TestClientsReportARefusedDelete(t *testing.T) {
	t.Parallel()
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	for _, program := range clientPrograms {
		t.Run(program.name, func(t *testing.T) {
			t.Parallel()
			f := newS3Fixture(t, clusterInfo)
			f.putObject("tree/allowed/file", nil)
			f.putObject("tree/refused/file", nil)
			limited := f.withNewKey(accesskey.Grant{ReadOnlyScopes: []string{*f.bucket}, ReadWriteScopes: []string{*f.bucket + "/tree/allowed/"}})
			s := newClientSession(limited, program)
			output, err := s.newCommand(program.deleteTree, s.getRemotePath("tree/")).CombinedOutput()
			if remainingCount := len(f.listObjects("")); err == nil || remainingCount != 1 {
				t.Errorf("expected an error and 1 object, actual %v and %d\n%s", err, remainingCount, output)
			}
		})
	}
}
