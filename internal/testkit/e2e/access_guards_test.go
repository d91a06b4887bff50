package e2e

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestDeletionOfAProtectedBucketNeedsManageVersions(t *testing.T) {
	t.Parallel()
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	for target, document := range map[string]string{
		"?versioning": "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
		"?lifecycle":  "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>",
	} {
		root := newS3Fixture(t, clusterInfo)
		writer := root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket}})
		writer.expectStatus(http.StatusNoContent, http.MethodDelete, "")
		writer.expectStatus(http.StatusOK, http.MethodPut, "")
		root.expectEqual("status", http.StatusOK, root.sendRequest(root.newRequest(http.MethodPut, target, document)).statusCode)
		writer.expectStatus(http.StatusForbidden, http.MethodDelete, "")
		root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket}, ManagesVersions: true}).expectStatus(http.StatusNoContent, http.MethodDelete, "")
	}
}

// creatingBody runs create before its first read, which follows the node's 100 Continue.
type creatingBody struct {
	io.ReadCloser
	create func()
}

func (b creatingBody) Read(buffer []byte) (int, error) {
	b.create()
	return b.ReadCloser.Read(buffer)
}

func TestOverwriteOfAnObjectThatAppearedDuringTheUploadIsLogged(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{})
	root := newS3Fixture(t, cluster.Info)
	f := root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket}, DeniesDelete: true})
	f.httpClient = &http.Client{Transport: &http.Transport{ExpectContinueTimeout: time.Minute, DisableKeepAlives: true}}
	request := f.newRequest(http.MethodPut, "/key", "later", "Expect", "100-continue")
	request.Body = creatingBody{request.Body, sync.OnceFunc(func() { root.putObject("key", []byte("original")) })}
	response := f.sendRequest(request)
	cluster.StopNode(0, syscall.SIGTERM)
	log, err := os.ReadFile(cluster.GetLogPath(0))
	f.expectSuccess(err)
	// A refusal of the overtaken write replaces nothing.
	if response.statusCode == http.StatusOK && !strings.Contains(string(log), response.header.Get("X-Amz-Request-Id")) {
		t.Error("the overwrite is not in the log")
	}
}

func TestProxyEscapesTerminalControlsInItsLog(t *testing.T) {
	t.Parallel()
	// The node is available, and breaks off every request for an object.
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/bucket/") {
			panic(http.ErrAbortHandler)
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer node.Close()
	command := devtest.NewProxyCommand(t, &devcluster.Info{AccessKey: "id", SecretKey: "secret"}, "--listen", "127.0.0.1:0", "--endpoints", node.URL)
	log, err := command.StderrPipe()
	if err := cmp.Or(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	for lines := bufio.NewScanner(log); lines.Scan(); {
		var line struct{ Msg, Endpoint, Path string }
		if json.Unmarshal(lines.Bytes(), &line) == nil && line.Msg == "proxy started" {
			if response, err := http.Get(line.Endpoint + "/bucket/%C2%9B%E2%80%AE"); err == nil {
				_ = response.Body.Close()
			}
		} else if line.Path != "" {
			if strings.ContainsAny(lines.Text(), "\u009b\u202e") {
				t.Errorf("the log has the line %q", lines.Text())
			}
			return
		}
	}
	t.Error("the proxy has not logged the failure")
}
