//go:build linux

package mirrors

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// destroyDisksOfFirstSet empties two disks of set 0, and waits until the set can be recovered.
func destroyDisksOfFirstSet(s *store) {
	for index := range s.cluster.Info.Nodes {
		s.cluster.StopNode(index, syscall.SIGTERM)
	}
	for index, node := range s.cluster.Info.Nodes {
		for _, disk := range node.Disks {
			if index >= 2 && disk.Set == 0 {
				requireSuccess(s.T, errors.Join(os.RemoveAll(disk.Path), os.Mkdir(disk.Path, 0o700)))
			}
		}
		requireSuccess(s.T, s.cluster.StartNode(index))
	}
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		client, err := admin.Connect(s.Context(), s.endpoints.Clients[:1])
		var status *admin.Status
		if err == nil {
			status, err = client.GetStatus(s.Context())
		}
		if err == nil && status.Sets[1].VotingCount == len(status.Sets[1].Disks) &&
			!slices.ContainsFunc(status.Sets[0].Disks, func(disk admin.DiskStatus) bool { return disk.State != admin.DiskCatchingUp }) {
			return
		} else if time.Now().After(deadline) {
			s.Fatalf("set 0 cannot be recovered: status=%+v, error=%v", status, err)
		}
	}
}

func TestRecoveryRunbookPutsBackOnlyWhatWasLost(t *testing.T) {
	t.Parallel()
	const keyCount, objectBytes = 60, 40_000
	running := devtest.StartCluster(t, devcluster.Options{NodeCount: 4, DisksPerNode: 2, SetSize: 4, Parity: new(1)})
	cluster := newStore(t, s3client.Config{AccessKey: running.Info.AccessKey, SecretKey: running.Info.SecretKey}, running.Info.GetEndpoints()...)
	cluster.cluster = running
	cluster.createBuckets("results")
	operator := newUser(cluster)
	operator.environment = append(operator.environment, "SHARDWALK_CLUSTER="+running.ClusterFilePath)
	backupPath, mirrorPath := operator.home+"/backup/results", operator.home+"/mirror"
	for index := range keyCount {
		requireSuccess(t, cluster.tryPut(fmt.Sprint("key", index), generateContent(objectBytes, uint64(index)), nil))
	}
	operator.runSync(0, "s3://results", backupPath)
	backup := readDirectory(t, backupPath)
	for index := 0; index < keyCount; index += 3 {
		requireSuccess(t, errors.Join(cluster.tryPut(fmt.Sprint("key", index), generateContent(objectBytes, uint64(keyCount+index)), nil), cluster.tryDelete(fmt.Sprint("key", index+1))))
	}
	mirrorJob := []string{"s3://results", mirrorPath, "--delete"}
	operator.runSync(0, mirrorJob...)
	acknowledged := cluster.readDigests("results")

	destroyDisksOfFirstSet(cluster)
	operator.runStep("operator/recover.md", "4. Accept the loss")
	requireSuccess(t, running.WaitUntilReady(t.Context()))
	expected, lostCount := maps.Clone(acknowledged), 0
	lostKeys, err := os.ReadFile(operator.home + "/lost-at-recovery.txt")
	requireSuccess(t, err)
	for _, match := range regexp.MustCompile(`(?m)^lost\tresults\t(.*)$`).FindAllStringSubmatch(string(lostKeys), -1) {
		// Clients delete one lost key and write another, before the operator goes on.
		switch key := match[1]; lostCount {
		case 0:
			requireSuccess(t, cluster.tryDelete(key))
			delete(expected, key)
		case 1:
			requireSuccess(t, cluster.tryPut(key, []byte("newer"), nil))
			expected[key] = computeDigest([]byte("newer"))
		default:
			expected[key] = backup[key]
		}
		lostCount++
	}
	if lostCount < 3 || lostCount == len(acknowledged) {
		t.Fatalf("expected the loss of some of the %d objects, actual %d", len(acknowledged), lostCount)
	}
	acceptance := regexp.MustCompile(`--accept-recovery (\w+)`)
	earlierID := acceptance.FindStringSubmatch(operator.runSync(1, mirrorJob...).Error)[1]
	operator.runStep("operator/recover.md", "6. Delete the lost objects")
	expectDigests(t, expected, cluster.readDigests("results"))
	for key, digest := range expected {
		requireSuccess(t, cluster.tryRequest(func(ctx context.Context, client *s3client.Client) error {
			content, _, err := client.GetObject(ctx, "results", key)
			if err == nil && computeDigest(content) != digest {
				t.Errorf("key %q: expected the digest %s, actual %s", key, digest, computeDigest(content))
			}
			return err
		}))
	}

	// The mirror has the only copy of the lost overwrites. It takes new keys, and keeps the rest until this loss is accepted.
	requireSuccess(t, cluster.tryPut("new", []byte("new"), nil))
	acknowledged["new"], expected["new"] = computeDigest([]byte("new")), computeDigest([]byte("new"))
	id := acceptance.FindStringSubmatch(operator.runSync(1, append(mirrorJob, "--accept-recovery", earlierID)...).Error)[1]
	expectDigests(t, acknowledged, readDirectory(t, mirrorPath))
	operator.runSync(0, append(mirrorJob, "--accept-recovery", id)...)
	expectDigests(t, expected, readDirectory(t, mirrorPath))
	operator.runSync(0, mirrorJob...)
	// A job that begins after the recovery has nothing to protect.
	for range 2 {
		operator.runSync(0, "s3://results", operator.home+"/later", "--delete")
	}
}
