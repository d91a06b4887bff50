package operations

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
)

func TestNodeThatDrainsItsRequestsIsNotHealthy(t *testing.T) {
	cluster, _ := startSmallCluster(t)
	stopping := cluster.Info.Nodes[0]
	body, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, stopping.Endpoint+"/"+testBucket+"/slow", body)
	requireNoError(t, err)
	request.Header.Set("Expect", "100-continue")
	requireNoError(t, sigv4.NewSigner(cluster.Info.AccessKey, cluster.Info.SecretKey, config.Region).Sign(request, sigv4.UnsignedPayload, time.Now()))
	go func() {
		if response, err := (&http.Transport{ExpectContinueTimeout: waitTimeout}).RoundTrip(request); err == nil {
			_ = response.Body.Close()
		}
	}()
	_, err = bodyWriter.Write([]byte("x")) // This returns once the node's handler reads the body.
	requireNoError(t, err)
	requireNoError(t, syscall.Kill(stopping.PID, syscall.SIGTERM))
	waitUntil(t, func() error {
		connection, err := net.Dial("tcp", request.URL.Host)
		if err != nil {
			return nil //nolint:nilerr // The refusal is the expected state.
		}
		_ = connection.Close()
		return fmt.Errorf("%s still accepts connections", stopping.Endpoint)
	})
	status, err := (&admin.Client{S3: newRootClient(t, cluster.Info, 1)}).GetStatus(t.Context())
	requireNoError(t, err)
	if status.Health == admin.HealthOK || status.CheckSafeToStop([]string{"node1"}) == nil || status.CheckRejoined([]string{"node0"}) == nil {
		t.Errorf("a check passed while node0 was shutting down: %+v", status.Nodes[0])
	}
}

func TestStatusChecksWorkWhileTheRootKeyChanges(t *testing.T) {
	cluster, client := startSmallCluster(t)
	path := filepath.Join(filepath.Dir(cluster.ClusterFilePath), config.SecretsFileName)
	secrets, err := config.LoadSecrets(path)
	requireNoError(t, err)
	secrets.RootSecretKey = strings.Repeat("n", 32)
	requireNoError(t, os.WriteFile(path, secrets.FormatFile(), config.SecretsFileMode))
	runShardwalk(t, "status", "--cluster", cluster.ClusterFilePath, "--safe-to-stop", "node0", "--wait", "1m")

	limited := client.WithKey(admin.StatusKeyID, string(admin.DeriveStatusKey(secrets)))
	for _, path := range []string{"/-/admin/keys", "/" + testBucket} {
		if _, err := limited.Fetch(t.Context(), s3client.Request{Method: http.MethodGet, Path: path}); s3client.GetStatusCode(err) != http.StatusForbidden {
			t.Errorf("GET %s with the status key: expected status 403, actual %v", path, err)
		}
	}
	secrets.ClusterSecret[0]++
	requireNoError(t, os.WriteFile(path, secrets.FormatFile(), config.SecretsFileMode))
	assertRefused(t, "SignatureDoesNotMatch", "status", "--cluster", cluster.ClusterFilePath)
}

func TestStatusWaitsForTheFirstNodeToListen(t *testing.T) {
	t.Parallel()
	cluster, _ := startSmallCluster(t)
	for index := range cluster.Info.Nodes {
		cluster.StopNode(index, syscall.SIGTERM)
	}
	// This listener refuses the command's first attempt, which thus precedes the start.
	listener, err := net.Listen("tcp", strings.TrimPrefix(cluster.Info.Nodes[0].Endpoint, "http://"))
	requireNoError(t, err)
	command := newCommand(t, "status", "--check", "--wait", waitTimeout.String(), "--cluster", cluster.ClusterFilePath)
	command.Stderr = t.Output()
	requireNoError(t, command.Start())
	connection, err := listener.Accept()
	requireNoError(t, errors.Join(err, listener.Close()))
	requireNoError(t, connection.Close())
	for index := range cluster.Info.Nodes {
		requireNoError(t, cluster.StartNode(index))
	}
	requireNoError(t, command.Wait())
}
