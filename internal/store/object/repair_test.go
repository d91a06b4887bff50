package object

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/replication/quorum"
)

// A failed write has k - 1 shards on reachable disks, and none on disk 0, which is under repair. P disks are
// down. Only if disk 0 lost data can the write have had k + P shards, and then P + 1 disks are out.
func TestRebuildPrepareWaitsOnlyBeyondParity(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 100_000} {
		runFixture(t, disktest.Options{SetSize: 8, Parity: 2}, Options{}, func(f *fixture) {
			f.dropRequests(diskapi.Prepare.ID, 0b111)
			// The timeout precedes the retry, whose prepares would have a lower k.
			ctx, cancel := context.WithTimeout(f.Context(), time.Second)
			defer cancel()
			_, err := f.store.Put(ctx, testBucket, "key", nil, newBody(newData(size)))
			if err == nil {
				f.Fatal("expected a Put without 3 of 8 disks to fail")
			}
			prepared, err := diskapi.ListOrphans.Call(f.Context(), f.Client, 7, &diskapi.OrphansRequest{Disk: layout.DiskID{Index: 7}, Limit: 1})
			f.check(err)
			f.StopNode(1)
			f.StopNode(2)
			rebuild := func(witnesses layout.DiskMask) error {
				return f.store.RebuildPrepare(f.Context(), layout.DiskID{}, prepared.Marks[0].Key, prepared.Marks[0].WriteID, witnesses)
			}
			f.expectError(rebuild(f.Layout.AllDisks()), ErrShardsLost)
			if err := rebuild(f.Layout.AllDisks().Without(0)); !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrShardsLost) {
				f.Errorf("size=%d, disk 0 is no witness: expected ErrUnreadable but not ErrShardsLost, actual %v", size, err)
			}
		})
	}
}

// Without the target, the set has no spare shard, and one source is unreachable for 1 s in every 4 s.
func TestLongRebuildOutlastsBriefFaultsOfASource(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		f.put("key", newData(16<<20))
		target, stored := f.readStored()
		startTime, failureCount := time.Now(), new(atomic.Int32)
		transport := &blockReadTransport{Transport: f.Client, getFailure: func(node layout.NodeIndex) error {
			if node == 0 {
				return diskapi.ErrNoPayload
			} else if node != 1 || time.Since(startTime)%(4*time.Second) < 3*time.Second {
				return nil
			}
			failureCount.Add(1)
			return rpc.ErrUnreachable
		}}
		healer := New(Options{Quorum: quorum.NewClient(f.Layout, transport, time.Now)})
		_, err := healer.RebuildPayload(f.Context(), target.Set, target.Key, stored, 1, nil, nil)
		if f.check(err); failureCount.Load() == 0 {
			f.Error("expected a failed read")
		}
		f.check(f.store.VerifyPayload(f.Context(), layout.DiskID{}, stored, nil))
	})
}

// blockReadTransport delays each read of a block by 700 ms, and then fails it unless getFailure returns nil.
type blockReadTransport struct {
	rpc.Transport
	getFailure func(layout.NodeIndex) error
}

func (t *blockReadTransport) Start(call rpc.Call) {
	if _, isBlockRead := call.Reply.(*diskapi.ReadSegmentReply); isBlockRead {
		done := call.Done
		call.Done = func(err error) {
			time.AfterFunc(700*time.Millisecond, func() { done(errors.Join(err, t.getFailure(call.Node))) })
		}
	}
	t.Transport.Start(call)
}
