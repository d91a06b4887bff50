package devtest

import (
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/subprocess"
	"shardwalk/internal/tools/ports"
)

// StartMinIO runs the program minio until the test ends, and creates a bucket in it.
func StartMinIO(t *testing.T, bucket string) s3client.Config {
	t.Helper()
	reservation, err := ports.Reserve(2)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	address := fmt.Sprint("127.0.0.1:", reservation.FirstPort)
	config := s3client.Config{Endpoint: "http://" + address, AccessKey: "test-user", SecretKey: "test-password"}
	server := subprocess.NewCommand(t, "minio", "server", t.TempDir(), "--quiet", "--address", address, "--console-address", fmt.Sprint("127.0.0.1:", reservation.FirstPort+1))
	server.Stderr, server.Env = t.Output(), []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + config.AccessKey, "MINIO_ROOT_PASSWORD=" + config.SecretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off",
	}
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // The end of the context kills it.
	client, err := s3client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if err := client.CreateBucket(t.Context(), bucket); err == nil {
			return config
		} else if time.Now().After(deadline) {
			t.Fatalf("MinIO has not started: %v", err)
		}
	}
}
