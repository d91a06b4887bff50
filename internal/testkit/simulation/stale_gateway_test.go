package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that no cache of a gateway outlives its bucket.

// Without these edits, the history id would mask a variant that lacks the fence of a recovery.
var (
	keepCachedBuckets      = sourceEdit{"store/bucket/store.go", " && cached.lineageID == placement.GetLineageID()", ""}
	skipBucketConfirmation = sourceEdit{"store/bucket/store.go", "return s.confirmBucket(ctx, current)", "return nil"}
)

// Without this edit, a coordinator would supply the fence that a variant or its test withholds from a set.
var skipRecordSpread = sourceEdit{"store/heal/coordinator.go", "c.spreadLastRecovery(ctx, current.members)", ""}

var _ = registerMutations([]mutation{
	{"listings ignore the fence of a recovery", "TestRecoveryInvalidatesCachedListings", []sourceEdit{
		{"disk/view.go", "v.bucketFences[record.AllBuckets]", "0"},
		{"listing/changefeed/feed_server.go", "h.log.fences[record.AllBuckets]", "uint64(record.AllBuckets)"}, keepCachedBuckets, skipBucketConfirmation,
	}},
	{"a request outlasts the history of its bucket", "TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket", []sourceEdit{skipBucketConfirmation}},
	{"a feed ignores the fence of a write-back", "TestCachedListingOfAnObjectPreventsBucketDeletion", []sourceEdit{
		{"listing/changefeed/unstable.go", "read.result.BucketFence)", "0)"},
		{"listing/changefeed/unstable.go", "h.log.fences[bucket] = result.BucketFence", ""},
	}},
})

// Both sets are lost, and with them the record of a bucket. Set 0 is recovered, and set 1 gets its old disks back.
func TestSetThatMissedARecoveryLearnsItsFence(t *testing.T) {
	t.Parallel()
	runWorkload(t, new(newQuietScenario(topologyTwoGroups)), func(w *workload) {
		c, ctx := w.cluster, context.Background()
		name, gateway := c.findBucketName("lost"), c.getProcess(8)
		c.requireNoError(gateway.Buckets.Create(ctx, name))
		key := c.putIntoLastSet(gateway, name)
		originals := map[*machine]*vfs.MemFS{}
		for _, m := range c.getMachinesOfSet(1) {
			originals[m] = c.copyStorage(m, 0)
		}
		c.destroyDisks(c.getStorageMachines()...)
		c.recoverSet(0, heal.RecoverOptions{})
		for _, m := range c.getMachinesOfSet(1) {
			c.crash(m)
			m.storage = originals[m]
		}
		c.startAll()
		c.waitUntilReady(c.machines...)
		c.expectError(putText(ctx, gateway, name, key), bucket.ErrNotFound)
	})
}

// The home set of a bucket is recovered while the sets with its copies are blank. Those then get their old disks back, and
// cannot reach a set that has the fence. The gateway learns of the recovery either before its PUT or during it.
func TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isGatewayAbsent := range []bool{false, true} {
		runWorkload(t, new(newQuietScenario(topology{nodeCount: 16, disksPerNode: 1, setSize: 4, parity: 1})), func(w *workload) {
			c, ctx, name := w.cluster, context.Background(), "lost"
			for c.layout.LocateSet(0, name) != 2 {
				name += "x"
			}
			gateway, returning := c.getProcess(16), slices.Concat(c.getMachinesOfSet(1), c.getMachinesOfSet(3))
			c.requireNoError(gateway.Buckets.Create(ctx, name))
			key, originals := c.putIntoLastSet(gateway, name), map[*machine]*vfs.MemFS{}
			for _, m := range returning {
				originals[m] = c.copyStorage(m, 0)
			}
			if isGatewayAbsent {
				c.setFilter(isolateNodes(16))
			}
			c.destroyDisks(c.machines[4:16]...)
			c.recoverSet(2, heal.RecoverOptions{}, 16)
			isBetweenSets := func(e rpctest.Envelope) bool { return e.From/4 != e.To/4 }
			dropFenceReads, dropRecordSpread := matchRequests(rpctest.Drop, diskapi.Scan.ID, isBetweenSets), matchRequests(rpctest.Drop, diskapi.Read.ID, isBetweenSets)
			c.setFilter(combineFilters([]rule{isolateNodes(16), dropFenceReads, dropRecordSpread}))
			for _, m := range returning {
				c.crash(m)
				m.storage = originals[m]
			}
			c.startAll()
			// The nodes are not ready, because they cannot scan the set that has the tables either.
			for _, m := range returning {
				c.waitUntil("the disk is healthy", m.process.Load().Heal.IsReady)
			}
			c.setFilter(nil)
			c.expectError(putText(ctx, gateway, name, key), bucket.ErrNotFound)
		})
	}
}

// listFromCache repeats a listing without a token until the gateway answers it from its cache.
func (c *cluster) listFromCache(gateway *process, bucketName string) {
	c.test.Helper()
	c.waitUntil("a page comes from the cache", func() bool {
		page, err := gateway.s3.ListObjects(context.Background(), s3client.ListRequest{Bucket: bucketName, V1: true})
		c.requireNoError(err)
		return page.Source == "cache"
	})
}

// A gateway has cached the listing of a bucket that loses its record and has no copy.
func TestRecoveryInvalidatesCachedListings(t *testing.T) {
	t.Parallel()
	runWorkload(t, new(newQuietScenario(topologyTwoGroups)), func(w *workload) {
		c, ctx := w.cluster, context.Background()
		name, gateway := c.findBucketName("lost"), c.getProcess(8)
		c.createBucketWithoutCopies(gateway, name)
		c.putIntoLastSet(gateway, name)
		c.listFromCache(gateway, name)
		c.destroyDisks(c.getMachinesOfSet(0)...)
		c.recoverSet(0, heal.RecoverOptions{})
		if _, err := gateway.s3.ListObjects(ctx, s3client.ListRequest{Bucket: name}); s3client.GetErrorCode(err) != "NoSuchBucket" {
			c.test.Errorf("expected NoSuchBucket, actual error %v", err)
		}
	})
}

// A failed PUT has reached disk 0. A cached listing resolves that key, and its write-back is delayed until after the
// scans of a DeleteBucket, which miss disk 0.
func TestCachedListingOfAnObjectPreventsBucketDeletion(t *testing.T) {
	t.Parallel()
	const name, key = "second", "partial"
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		ctx, gateway := context.Background(), s.getProcess(4)
		s.requireNoError(gateway.Buckets.Create(ctx, name))
		s.requireNoError(putText(ctx, gateway, name, "first"))
		s.listFromCache(gateway, name)
		s.requireNoError(gateway.Objects.Delete(ctx, name, "first"))
		s.listFromCache(gateway, name)
		holdWriteBacks := matchRequests(rpctest.Hold, diskapi.WriteBack.ID, func(e rpctest.Envelope) bool { return bytes.Contains(e.Payload, []byte(key)) })
		s.setRules(holdWriteBacks, deliverCommitsOnlyTo(0), matchRequestsTo(rpctest.Drop, diskapi.Read.ID, 3), matchRequestsTo(rpctest.Drop, diskapi.Scan.ID, 0, 1, 2, 3))
		putContext, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		defer cancel()
		if err := putText(putContext, gateway, name, key); !errors.Is(err, context.DeadlineExceeded) {
			s.test.Fatalf("expected the PUT to time out, actual error %v", err)
		}
		waitForListing := startTask(func() bool {
			page, err := gateway.s3.ListObjects(ctx, s3client.ListRequest{Bucket: name, V1: true})
			return err == nil && len(s.collectEntries(page)) != 0
		})
		time.Sleep(100 * time.Millisecond)
		// The feed does not see the fence, so only the reply to the write-back can reveal it.
		holdChanges := matchRequestsTo(rpctest.Hold, diskapi.Changes.ID, 0, 1, 2, 3)
		s.setRules(holdWriteBacks, holdChanges, matchRequestsTo(rpctest.Drop, diskapi.Scan.ID, 0))
		s.requireNoError(s.getProcess(1).Buckets.Delete(ctx, name))
		if s.setRules(holdChanges); waitForListing() {
			s.test.Error("a listing returned the object, and DeleteBucket succeeded without a DELETE of it")
		}
	})
}

// A DeleteBucket has found its bucket empty, and is delayed while a recovery restores that bucket from its copy.
func TestDeletionFromBeforeARecoveryIsRefused(t *testing.T) {
	t.Parallel()
	runWorkload(t, new(newQuietScenario(topologyTwoGroups)), func(w *workload) {
		c, ctx := w.cluster, context.Background()
		name, delayed := c.findBucketName("restored"), c.getProcess(8)
		c.requireNoError(delayed.Buckets.Create(ctx, name))
		lastBallot := binary.BigEndian.AppendUint64([]byte("p"+name+"\x00"), 3)
		c.setFilter(matchRequests(rpctest.Hold, diskapi.Reserve.ID, func(e rpctest.Envelope) bool { return bytes.Contains(e.Payload, lastBallot) }))
		waitForDeletion := startTask(func() bool { return delayed.Buckets.Delete(ctx, name) == nil })
		time.Sleep(100 * time.Millisecond)
		for _, m := range c.getMachinesOfSet(0) {
			c.emptyDisks(m)
		}
		c.recoverSet(0, heal.RecoverOptions{})
		c.requireNoError(putText(ctx, c.getProcess(0), name, "key"))
		c.setFilter(nil)
		if waitForDeletion() {
			c.test.Error("DeleteBucket succeeded after an acknowledged PUT")
		}
		_, err := c.getProcess(1).Objects.Head(ctx, name, "key")
		c.requireNoError(err)
	})
}
