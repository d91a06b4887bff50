package simulation

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

var _ = registerMutations([]mutation{
	{"a change of a setting ignores a recovery", "TestSettingFromBeforeARecoveryIsRefused", []sourceEdit{
		{"store/bucket/settings.go", "s.swapUnlessRecovered(", "s.swap("},
	}},
})

func (c *cluster) expectSetting(node int, bucketName, expected string) {
	c.test.Helper()
	settings, err := c.getProcess(node).Buckets.GetRecentSettings(context.Background(), bucketName, true)
	if actual := settings.Get(bucket.SettingCORS); err != nil || actual != expected {
		c.test.Errorf("node %d: expected the setting %.40q, actual %.40q, error=%v", node, expected, actual, err)
	}
}

func newLargestSetting() string {
	value := make([]byte, bucket.MaxSettingSize)
	_, _ = rand.Read(value) // crypto/rand.Read never returns an error.
	return string(value)
}

func TestRecoveryRestoresBucketSettings(t *testing.T) {
	t.Parallel()
	runWorkload(t, new(newQuietScenario(topologyTwoGroups)), func(w *workload) {
		c, ctx, value := w.cluster, context.Background(), newLargestSetting()
		name, gateway := c.findBucketName("viewed"), c.getProcess(8)
		c.requireNoError(errors.Join(gateway.Buckets.Create(ctx, name), gateway.Buckets.SetSetting(ctx, name, bucket.SettingCORS, "replaced")))
		c.requireNoError(gateway.Buckets.SetSetting(ctx, name, bucket.SettingCORS, value))
		c.destroyDisks(c.getMachinesOfSet(0)...)
		c.recoverSet(0, heal.RecoverOptions{})
		c.expectSetting(0, name, value)
		// The first write after a recovery renews the generation.
		c.requireNoError(putText(ctx, gateway, name, "key"))
		c.expectSetting(8, name, value)
	})
}

// The network drops messages above maxMessageBytes, which stands for rpc.MaxMessageBytes.
func TestRecoveryRestoresMoreSettingsThanOneMessageHolds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runWorkload(t, new(newQuietScenario(topologyTwoGroups)), func(w *workload) {
		const maxMessageBytes = 5 << 20
		c, ctx, value := w.cluster, context.Background(), newLargestSetting()
		var names []string
		for index := range maxMessageBytes/len(value) + 1 {
			name, buckets := c.findBucketName(fmt.Sprintf("viewed-%d-", index)), c.getProcess(8).Buckets
			c.requireNoError(errors.Join(buckets.Create(ctx, name), buckets.SetSetting(ctx, name, bucket.SettingCORS, value)))
			names = append(names, name)
		}
		c.destroyDisks(c.getMachinesOfSet(0)...)
		c.setFilter(matchRequests(rpctest.Drop, diskapi.Recover.ID, func(e rpctest.Envelope) bool { return len(e.Payload) > maxMessageBytes }))
		c.recoverSet(0, heal.RecoverOptions{})
		for _, name := range names {
			c.expectSetting(0, name, value)
		}
	})
}

func TestBucketSettingsFollowAMove(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		ctx, buckets, value := context.Background(), s.getProcess(4).Buckets, newLargestSetting()
		s.requireNoError(buckets.SetSetting(ctx, mainBucket, bucket.SettingCORS, value))
		s.startFullMove()
		s.requireNoError(buckets.SetSetting(ctx, copyBucket, bucket.SettingCORS, "during the move"))
		s.waitUntilMoved()
		for _, m := range s.machines[:4] {
			s.kill(m)
		}
		s.expectSetting(5, mainBucket, value)
		s.expectSetting(5, copyBucket, "during the move")
	})
}

// A change is delayed while a recovery loses its bucket, and another of the same name takes the slot that it has read.
func TestSettingFromBeforeARecoveryIsRefused(t *testing.T) {
	t.Parallel()
	runWorkload(t, new(newQuietScenario(topologyTwoGroups)), func(w *workload) {
		c, ctx := w.cluster, context.Background()
		name, delayed := c.findBucketName("lost"), c.getProcess(8)
		c.createBucketWithoutCopies(delayed, name)
		ballot := binary.BigEndian.AppendUint64([]byte("p"+name+"\x00"), 2)
		c.setFilter(matchRequests(rpctest.Hold, diskapi.Reserve.ID, func(e rpctest.Envelope) bool { return bytes.Contains(e.Payload, ballot) }))
		waitForChange := startTask(func() bool { return delayed.Buckets.SetSetting(ctx, name, bucket.SettingCORS, "delayed") == nil })
		time.Sleep(100 * time.Millisecond)
		for _, m := range c.getMachinesOfSet(0) {
			c.emptyDisks(m)
		}
		c.recoverSet(0, heal.RecoverOptions{})
		c.requireNoError(errors.Join(c.getProcess(0).Buckets.Create(ctx, name), putText(ctx, c.getProcess(0), name, "key")))
		c.setFilter(nil)
		waitForChange()
		_, err := c.getProcess(5).Objects.Head(ctx, name, "key")
		c.requireNoError(err)
	})
}
