//go:build clients && linux

package mirrors

import (
	"fmt"
	"testing"

	"shardwalk/internal/testkit/devtest"
)

func startMinIO(t *testing.T) *store {
	config := devtest.StartMinIO(t, "results")
	return newStore(t, config, config.Endpoint)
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
