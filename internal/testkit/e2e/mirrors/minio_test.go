//go:build clients && linux

package mirrors

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/ports"
)

func startMinIO(t *testing.T) *store {
	reservation, err := ports.Reserve(2)
	requireSuccess(t, err)
	address, config := fmt.Sprint("127.0.0.1:", reservation.FirstPort), s3client.Config{AccessKey: "test-user", SecretKey: "test-password"}
	server := exec.CommandContext(t.Context(), "minio", "server", t.TempDir(), "--quiet", "--address", address, "--console-address", fmt.Sprint("127.0.0.1:", reservation.FirstPort+1))
	server.Stderr, server.Env = t.Output(), []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + config.AccessKey, "MINIO_ROOT_PASSWORD=" + config.SecretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off",
	}
	requireSuccess(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // The end of the context kills it.
		_ = reservation.Close()
	})
	s := newStore(t, config, "http://"+address)
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if err := s.endpoints.Clients[0].CreateBucket(t.Context(), "results"); err == nil {
			return s
		} else if time.Now().After(deadline) {
			t.Fatalf("MinIO has not started: %v", err)
		}
	}
}

func TestClientMovingInFromMinIO(t *testing.T) {
	cluster, minio := startCluster(t, "results"), startMinIO(t)
	operator := newUser(cluster)
	operator.writeProfile("old-store", minio)
	commands := operator.readProcedure("Moving in from another store", 2)
	minio.putObjects("", 1100)
	requireSuccess(t, minio.tryPut("marker/", nil, nil))
	for seed := range uint64(2) {
		minio.putVariedObjects(seed)
		requireSuccess(t, minio.tryDelete(fmt.Sprintf("%02d/%05[1]d", seed)))
		operator.runSync(1, commands[1]...)
		operator.runSync(0, commands[0]...)
		operator.runSync(0, commands[1]...)
		expectDigests(t, minio.describeObjects("results"), cluster.describeObjects("results"))
	}

	// MinIO is also a destination, and copies by itself.
	minio.createBuckets("returned", "copied")
	operator.runSync(0, "s3://results", "s3://returned", "--destination-profile", "old-store")
	operator.runSync(0, "s3://returned", "s3://copied", "--source-profile", "old-store", "--destination-profile", "old-store")
	expectDigests(t, cluster.describeObjects("results"), minio.describeObjects("copied"))
	if summary := operator.runSync(0, "s3://results", "s3://returned", "--destination-profile", "old-store"); summary.CopiedCount != 0 {
		t.Fatalf("a second sync has copied: %+v", summary)
	}

	// MinIO takes the key "/leading-slash" for "leading-slash".
	requireSuccess(t, cluster.tryPut("leading-slash", []byte("own content"), nil))
	operator.runSync(0, "s3://results", "s3://returned", "--destination-profile", "old-store")
	expected := cluster.describeObjects("results")
	requireSuccess(t, cluster.tryPut("/leading-slash", []byte("other content"), nil))
	operator.runSync(1, "s3://results", "s3://returned", "--destination-profile", "old-store")
	expectDigests(t, expected, minio.describeObjects("returned"))
}
