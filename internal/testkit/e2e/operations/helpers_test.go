package operations

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/subprocess"
	"shardwalk/internal/tools/devcluster"
)

const (
	testBucket  = "results"
	waitTimeout = time.Minute
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func assertContains(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Errorf("expected %q in:\n%s", part, text)
		}
	}
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v: %v", waitTimeout, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// requireOutput runs command, which must succeed, and returns its standard output.
func requireOutput(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s%s", command.Args, err, output, &stderr)
	}
	return string(output)
}

// newCommand returns a shardwalk command with an empty environment, so that no cluster of the user is in reach.
func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	command := subprocess.NewCommand(t, devtest.BuildExecutable(t), arguments...)
	command.Env, command.Dir = []string{}, t.TempDir()
	return command
}

func runShardwalk(t *testing.T, arguments ...string) string {
	t.Helper()
	return requireOutput(t, newCommand(t, arguments...))
}

func assertRefused(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	output, err := newCommand(t, arguments...).CombinedOutput()
	if err == nil {
		t.Errorf("%q succeeded, expected a refusal", arguments)
	}
	assertContains(t, string(output), expected)
}

func runForJSON[Result any](t *testing.T, clusterPath string, arguments ...string) (result Result) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(runShardwalk(t, append(arguments, "--json", "--cluster", clusterPath)...)), &result))
	return result
}

// startProcess returns a function that sends SIGTERM and waits. The test's end calls it too.
func startProcess(t *testing.T, command *exec.Cmd) (stop func() error) {
	t.Helper()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	requireNoError(t, command.Start())
	stop = func() error {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
		return command.Wait()
	}
	t.Cleanup(func() { _ = stop() })
	return stop
}

// startSmallCluster starts one 3+1 set on 4 nodes, with an empty testBucket.
func startSmallCluster(t *testing.T) (*devcluster.Cluster, *s3client.Client) {
	t.Helper()
	cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 1})
	client := newRootClient(t, cluster.Info, 0)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	return cluster, client
}

func newClient(t *testing.T, endpoint, accessKey, secretKey string) *s3client.Client {
	t.Helper()
	client, err := s3client.New(s3client.Config{Endpoint: endpoint, AccessKey: accessKey, SecretKey: secretKey})
	requireNoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func newRootClient(t *testing.T, clusterInfo *devcluster.Info, nodeIndex int) *s3client.Client {
	t.Helper()
	return newClient(t, clusterInfo.Nodes[nodeIndex].Endpoint, clusterInfo.AccessKey, clusterInfo.SecretKey)
}

// putObjects stores count objects whose content is their key.
func putObjects(t *testing.T, client *s3client.Client, count int) (keys []string) {
	t.Helper()
	for index := range count {
		key := fmt.Sprintf("object%03d", index)
		_, err := client.PutObject(t.Context(), testBucket, key, []byte(key))
		requireNoError(t, err)
		keys = append(keys, key)
	}
	return keys
}

func assertObjects(t *testing.T, client *s3client.Client, keys []string) {
	t.Helper()
	for _, key := range keys {
		if content, _, err := client.GetObject(t.Context(), testBucket, key); err != nil || string(content) != key {
			t.Errorf("key %q: actual content %q, error=%v", key, content, err)
		}
	}
}

// fetchUnsigned sends a request without credentials.
func fetchUnsigned(t *testing.T, method, url string) (statusCode int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(content)
}

func waitForStatus(t *testing.T, client *s3client.Client, isExpected func(*admin.Status) bool) {
	t.Helper()
	waitUntil(t, func() error {
		status, err := (&admin.Client{S3: client}).GetStatus(t.Context())
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("unexpected status %+v", status)
		}
		return err
	})
}

func emptyDirectory(t *testing.T, path string) {
	t.Helper()
	entries, err := os.ReadDir(path)
	requireNoError(t, err)
	for _, entry := range entries {
		requireNoError(t, os.RemoveAll(filepath.Join(path, entry.Name())))
	}
}
